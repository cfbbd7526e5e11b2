#include "monitor/services/witness_service.h"

#include "common/rare_path.h"

namespace dodeca {
namespace {

// Each one costs a copy of the map, during which the monitor answers no request.
constexpr std::size_t kMaxTentativeCommandCount = 4;

}  // namespace

WitnessService::WitnessService(const LeaderContext& context, MonitorId id,
                               std::size_t announcement_capacity)
    : context_(context),
      id_(id),
      end_{.process_id = context.runtime.generate_random() | 1},
      key_hashes_(announcement_capacity) {}

void WitnessService::record_announcements(std::span<const KeyHash> key_hashes) {
  for (const KeyHash key_hash : key_hashes) key_hashes_.push_back(key_hash);
  end_.position += key_hashes.size();
}

Task<Result<PollFeedResponse>> WitnessService::handle_request(PollFeedRequest request) {
  PollFeedResponse response{.monitor = id_,
                            .is_recovered = context_.raft.get_status().is_recovered,
                            .confirms_map = confirm_map(request),
                            .cursor = end_};
  const std::uint64_t backlog_count =
      request.cursor.process_id == end_.process_id
          ? end_.position - request.cursor.position
          : std::min<std::uint64_t>(request.initial_backlog_count, key_hashes_.size());
  if (backlog_count <= key_hashes_.size()) {
    response.cursor.position -= backlog_count;
    response.key_hashes.assign(key_hashes_.end() - backlog_count, key_hashes_.end());
  }
  co_return response;
}

bool WitnessService::confirm_map(const PollFeedRequest& request) {
  const ClusterMap* map = find_map_at_end_of_log();
  return map != nullptr && map->header.placement_id == request.placement_id &&
         map->header.witness_epoch <= request.witness_epoch &&
         map->contains_shard({request.group, 0}) &&
         get_ownership_epoch(*map, request.group) <= request.ownership_epoch;
}

// An unapplied entry may be committed. Refusing every poll meanwhile would send the reads to the
// owners just when maintenance changes the map many times per second.
const ClusterMap* WitnessService::find_map_at_end_of_log() {
  std::optional<std::vector<Buffer>> commands =
      context_.raft.list_unapplied_commands(kMaxTentativeCommandCount);
  if (!commands) return nullptr;
  if (commands->empty()) return &context_.map;
  if (tentative_.base_epoch != context_.map.epoch || tentative_.commands != *commands) {
    count_rare_path("monitor evaluates unapplied commands for a poll");
    MonitorState state = context_.state;
    for (const Buffer& command : *commands) {
      const Result<CommandBatch> batch = deserialize<CommandBatch>(command);
      if (!batch) return nullptr;
      apply_batch(state, *batch);
    }
    tentative_ = {context_.map.epoch, std::move(*commands), std::move(state.map)};
  }
  return &tentative_.map;
}

}  // namespace dodeca
