#include "node/copies/copy_service.h"

#include "cluster/group_route.h"
#include "map/id_ranges.h"
#include "node/copies/copy_encoder.h"

namespace dodeca {
namespace {

// Well within the announcements that monitors and gateways remember.
constexpr Duration kPollInterval = 1s;
constexpr Duration kRequestTimeout = 5s;
// Covers the marks that arrive before the first poll.
constexpr std::uint32_t kInitialBacklogCount = 8192;
// In announcements per second, from one monitor to all homes. Above it they pause, so their feeds
// have gaps, and the owners validate each copy whose mark is too old for the gateways.
constexpr double kMaxFeedRate = 6e6;
constexpr Duration kFeedPause = 30s;
constexpr std::size_t kBytesPerMissedKey = 16 << 10;

}  // namespace

CopyService::CopyService(const ServiceContext& node, std::size_t memory_bytes,
                         CopyStoreOptions store_options)
    : node_(node), table_(memory_bytes), missed_keys_(memory_bytes / kBytesPerMissedKey + 1) {
  if (store_options.fast_directory != nullptr && memory_bytes > 0) {
    store_.emplace(node.connection.get_runtime(), node.store, std::move(store_options));
  }
  node_.register_client_handlers<GetCopyRequest, PutCopyRequest>(
      tasks_, [this](const auto& request) { return handle_request(request); });
  node_.server.register_handler<EncodeCopiesRequest>(tasks_, [this](EncodeCopiesRequest request) {
    return encode_copies(node_.connection.get_runtime(), table_, std::move(request));
  });
}

Task<Result<GetCopyResponse>> CopyService::handle_request(const GetCopyRequest& request) {
  const CopyTable::Entry* entry = table_.find_copy(request.key_hash);
  CopyTable::Entry stored_entry;
  // The owners find a record or a tag without a seek.
  const bool needs_content = request.max_content_size > 0 && !request.known_tag;
  if (entry == nullptr && store_ && !request.known_tag) {
    if (auto stored = co_await store_->read_copy(request.key_hash, needs_content)) {
      table_.insert_copy(request.key_hash, stored->tag, stored->copy);
      stored_entry = {request.key_hash, std::move(stored->tag), {}, std::move(stored->copy)};
    }
    entry = table_.find_copy(request.key_hash);
    if (entry == nullptr && !stored_entry.copy.record.empty()) entry = &stored_entry;
  }
  GetCopyResponse response{.is_persistent = store_.has_value()};
  if (entry == nullptr) {
    // A scan must not evict the copies in memory, nor a record hide the content on the hard disk.
    response.admits_copy =
        store_ ? needs_content : table_.has_free_space() || record_miss(request.key_hash);
    co_return response;
  }
  response.admits_copy = true;
  response.has_content = !entry->copy.content.empty();
  response.tag = entry->tag;
  response.mark = table_.get_advanced_mark(*entry);
  if (entry->tag > request.known_tag) {
    BufferChain& content = response.copy.emplace(entry->copy).content;
    if (get_total_size(content) > request.max_content_size) content.clear();
  }
  co_return response;
}

bool CopyService::record_miss(std::uint64_t key_hash) {
  const auto fingerprint = static_cast<KeyHash>(mix_bits(key_hash));
  return std::exchange(missed_keys_[key_hash % missed_keys_.size()], fingerprint) == fingerprint;
}

Task<Result<PutCopyResponse>> CopyService::handle_request(const PutCopyRequest& request) {
  const std::uint64_t key_hash = request.key_hash;
  if (request.invalid_tag) table_.erase_copy(key_hash, *request.invalid_tag);
  // The memory of a second home is for the keys that it has been asked for.
  const bool skips_memory = request.is_passed_on && !table_.contains_key(key_hash);
  const bool is_new =
      request.copy && (skips_memory || table_.insert_copy(key_hash, request.tag, *request.copy));
  table_.attach_mark(key_hash, request.tag, request.mark);
  if (!request.mark.cursors.empty() && !std::exchange(is_following_, true)) {
    tasks_.spawn(follow_feeds());
  }
  if (store_ && (is_new || (request.invalid_tag && !request.copy))) {
    if (is_new && !request.copy->content.empty()) {
      store_->write_copy({key_hash, request.tag, *request.copy}, !request.is_passed_on);
    } else {
      store_->erase_copy(key_hash);
    }
    pass_on_request(request);
  }
  co_return PutCopyResponse{store_.has_value()};
}

void CopyService::pass_on_request(PutCopyRequest request) {
  const MapPointer map = node_.connection.get_map();
  const std::optional<NodeId> home = std::exchange(request.second_home, std::nullopt);
  if (!home || !contains_node(*map, *home)) return;
  RpcClient& client = node_.connection.get_rpc_client();
  const Address address = map->get_node(*home).address;
  if (client.get_unresponsive_duration(address) >= kUnreachableDuration) return;
  request.is_passed_on = true;
  client.prepare_call(address, request, kRequestTimeout)
      .set_callback([](const Result<PutCopyResponse>& /*response*/) {});
}

Task<> CopyService::follow_feeds() {
  Runtime& runtime = node_.connection.get_runtime();
  // The homes of a cluster get their first marks at about the same time.
  co_await runtime.sleep_for(Duration(runtime.generate_random() % kPollInterval.count()));
  while (true) {
    for (const MapPointer map = node_.connection.get_map();
         const MonitorInfo& monitor : map->header.monitors) {
      if (monitor.is_voter && polled_monitors_.insert(monitor.id).second) {
        tasks_.spawn(poll_monitor(monitor));
      }
    }
    co_await runtime.sleep_for(kPollInterval);
  }
}

Task<> CopyService::poll_monitor(MonitorInfo monitor) {
  Runtime& runtime = node_.connection.get_runtime();
  const PollFeedRequest request{.cursor = table_.get_feed_end(monitor.id),
                                .initial_backlog_count = kInitialBacklogCount};
  const Result<PollFeedResponse> response =
      co_await node_.connection.get_rpc_client().call(monitor.address, request, kRequestTimeout);
  if (response && response->monitor == monitor.id) {
    table_.record_poll(*response);
    const TimePoint now = runtime.get_time();
    const TimePoint previous_time = std::exchange(response_times_[monitor.id], now);
    const auto total_count =
        static_cast<double>(response->key_hashes.size() * node_.connection.get_map()->nodes.size());
    if (response->cursor.process_id == request.cursor.process_id &&
        total_count > kMaxFeedRate * convert_to_float_seconds(now - previous_time)) {
      co_await runtime.sleep_for(kFeedPause);
    }
  }
  polled_monitors_.erase(monitor.id);
}

void CopyService::write_metrics(MetricsWriter& writer) const {
  for (const auto& [medium, byte_count] : {std::pair("memory", table_.get_used_bytes()),
                                           {"flash", store_ ? store_->get_fast_bytes() : 0},
                                           {"hard_disk", store_ ? store_->get_slow_bytes() : 0}}) {
    writer.add_gauge("dodeca_node_copy_bytes", "Bytes of read copies.", byte_count,
                     {{"medium", medium}});
  }
}

}  // namespace dodeca
