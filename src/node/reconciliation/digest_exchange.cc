#include "node/reconciliation/digest_exchange.h"

#include "map/barrier_owners.h"
#include "map/id_ranges.h"
#include "node/reconciliation/staggering.h"

namespace dodeca {
namespace {

// How long a collector waits for missing requests. It covers the spread of the map and of the
// nodes' clocks, and a busy collector: the peers of a late node all ask it directly, which adds to
// the load.
constexpr Duration kCollectionWindow = 700ms;
constexpr Duration kExchangeTimeout = kCollectionWindow + 1s;
constexpr Duration kDelayWindow = 120ms;
constexpr Duration kRoundRetention = 2s;
constexpr std::size_t kMaxRoundCount = 16;
constexpr std::size_t kMaxEntriesPerGroup = 2 * kSlotCount;

// Returns the result by node id. A leased node may be stopped at any time, and a node that a
// barrier omits may have failed.
std::vector<bool> find_nodes_in_service(const ClusterMap& map, ExchangeRound round) {
  const bool is_limited_to_barrier = round.kind == ExchangeKind::kBarrier && map.barrier &&
                                     map.header.feature_version >= kFeatureVersion5;
  std::vector<bool> is_in_service =
      is_limited_to_barrier ? find_barrier_owners(map) : std::vector<bool>(map.nodes.size(), true);
  for (std::size_t index = 0; index < map.nodes.size(); ++index) {
    if (!map.nodes[index].is_up || map.nodes[index].lease) is_in_service[index] = false;
  }
  return is_in_service;
}

// Nodes whose maps differ slightly still choose the same collector in most rounds.
std::optional<Address> find_collector(const ClusterMap& map, ExchangeRound round) {
  const std::size_t first_index = mix_bits(round.number) % map.nodes.size();
  const std::vector<bool> is_in_service = find_nodes_in_service(map, round);
  for (std::size_t offset = 0; offset < map.nodes.size(); ++offset) {
    const std::size_t index = (first_index + offset) % map.nodes.size();
    if (is_in_service[index]) return map.nodes[index].address;
  }
  return std::nullopt;
}

// A node whose clock is ahead must not end a round before the others have begun it. One that is
// further ahead opens a round that has expired by then.
Duration get_start_delay(Runtime& runtime, ExchangeRound round) {
  const Duration wall_time = runtime.get_wall_time().time_since_epoch();
  const std::uint64_t lead = round.number - wall_time / kRoundInterval;
  if (round.kind != ExchangeKind::kAntiEntropy || lead < 1 || lead > 2) return 0s;
  return static_cast<int>(lead) * kRoundInterval - wall_time % kRoundInterval;
}

}  // namespace

Duration draw_exchange_delay(ClusterConnection& connection) {
  return draw_staggering_delay(connection, kDelayWindow);
}

Task<Result<std::vector<DigestClasses>>> exchange_digests(ClusterConnection& connection,
                                                          NodeId self, ExchangeRound round,
                                                          std::vector<ShardDigest> digests) {
  const std::optional<Address> collector = find_collector(*connection.get_map(), round);
  if (!collector) co_return make_error(ErrorCode::kUnavailable, "no node can be the collector");
  const std::size_t digest_count = digests.size();
  auto response = co_await connection.get_rpc_client().call(
      *collector, ExchangeDigestsRequest{round, self, std::move(digests)}, kExchangeTimeout);
  if (!response || response->size() == digest_count) co_return response;
  co_return make_error(ErrorCode::kCorruption, "the response has digest_count={}, expected {}",
                       response->size(), digest_count);
}

DigestCollector::DigestCollector(RpcServer& server, ClusterConnection& connection)
    : connection_(connection), runtime_(connection.get_runtime()) {
  server.register_handler<ExchangeDigestsRequest>(tasks_, [this](ExchangeDigestsRequest request) {
    return handle_request(std::move(request));
  });
}

Task<Result<std::vector<DigestClasses>>> DigestCollector::handle_request(
    ExchangeDigestsRequest request) {
  if (request.round.kind == ExchangeKind::kBarrier) {
    // An older map would await the nodes of the pending lease.
    co_await connection_.get_map_history().wait_for_epoch(request.round.number,
                                                          runtime_.get_time() + kCollectionWindow);
  }
  const Result<std::shared_ptr<Round>> opened_round = open_round(request.round);
  DODECA_CO_RETURN_IF_ERROR(opened_round);
  Round& round = **opened_round;
  for (const ShardDigest& digest : request.digests) {
    DODECA_CO_RETURN_IF_ERROR(add_digest(round, digest));
  }
  if (round.awaited_nodes.erase(request.sender) > 0 && round.awaited_nodes.empty()) {
    round.reply_time = runtime_.get_time();
    round.completed.notify_all();
  }
  while (runtime_.get_time() < round.reply_time) {
    co_await round.completed.wait_until(runtime_, round.reply_time);
  }

  std::vector<DigestClasses> response;
  for (const ShardDigest& digest : request.digests) {
    DigestClasses& classes = response.emplace_back();
    for (const Entry& entry : round.entries_by_group[to_integer(digest.shard.group)]) {
      if (entry.changed_epoch == digest.changed_epoch) classes.push_back(entry.digests);
    }
  }
  co_return response;
}

Result<std::shared_ptr<DigestCollector::Round>> DigestCollector::open_round(ExchangeRound id) {
  const TimePoint now = runtime_.get_time();
  std::erase_if(rounds_, [now](const auto& entry) {
    return now - entry.second->reply_time > kRoundRetention;
  });
  if (const auto entry = rounds_.find(id); entry != rounds_.end()) return entry->second;
  if (rounds_.size() == kMaxRoundCount) {
    return make_error(ErrorCode::kOverloaded, "the collector has round_count={}", rounds_.size());
  }
  const MapPointer map = connection_.get_map();
  const auto round = std::make_shared<Round>();
  round->reply_time = now + get_start_delay(runtime_, id) + kCollectionWindow;
  round->entries_by_group.resize(map->groups.size());
  const std::vector<bool> is_in_service = find_nodes_in_service(*map, id);
  for (const NodeId node : get_node_ids(*map)) {
    if (id.kind == ExchangeKind::kBarrier ? is_in_service[to_integer(node)]
                                          : map->get_node(node).is_up) {
      round->awaited_nodes.insert(node);
    }
  }
  return rounds_[id] = round;
}

Status DigestCollector::add_digest(Round& round, const ShardDigest& digest) {
  const auto [group, slot] = digest.shard;
  if (to_integer(group) >= round.entries_by_group.size() || slot >= kSlotCount) {
    return make_error(ErrorCode::kInvalidArgument, "group={} slot={} does not exist",
                      to_integer(group), slot);
  }
  auto& entries = round.entries_by_group[to_integer(group)];
  const auto entry = std::ranges::find_if(entries, [&](const Entry& other) {
    return other.changed_epoch == digest.changed_epoch && other.digests.hash == digest.hash;
  });
  if (entry != entries.end()) {
    entry->digests.slots.insert(slot);
  } else if (entries.size() < kMaxEntriesPerGroup) {
    entries.push_back({digest.changed_epoch, {digest.hash, SlotSet::make_single(slot)}});
  }
  return {};
}

}  // namespace dodeca
