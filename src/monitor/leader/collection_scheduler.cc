#include "monitor/leader/collection_scheduler.h"

#include <algorithm>

#include "map/availability.h"
#include "map/id_ranges.h"
#include "map/upgrade_state.h"

namespace dodeca {
namespace {

// The checkpoints that finish within one interval share an epoch.
constexpr Duration kRunInterval = 1s;
constexpr std::size_t kMaxAttemptCount = 16;
constexpr Duration kAttemptTimeout = 1min;
constexpr Duration kBucketMarkTimeout = 30s;
// Per abandoned_upload_timeout. A restart of all monitors delays an expiry by at most one step.
constexpr int kEpochAgeStepCount = 16;

}  // namespace

void CollectionScheduler::append_commands(std::vector<Command>& commands) {
  if (context_.get_time() < next_run_time_) return;
  next_run_time_ = context_.get_time() + kRunInterval;
  start_attempts();
  finish_attempts(commands);
  if (is_horizon_due()) {
    commands.emplace_back(command::AdvanceWriteHorizon{context_.map.header.next_write_horizon});
  }
  early_horizons_.append_commands(commands, kMaxAttemptCount);
  const Duration elapsed_time = context_.get_time() - context_.timers.get_epoch_ages_time();
  if (elapsed_time >= context_.get_settings().abandoned_upload_timeout / kEpochAgeStepCount) {
    commands.emplace_back(
        command::AdvanceEpochAges{context_.map.header.get_last_aged_epoch(), elapsed_time});
  }
  expire_bucket_marks(commands);
}

std::vector<CheckpointAttempt> CollectionScheduler::get_attempts(NodeId node) const {
  std::vector<CheckpointAttempt> attempts;
  for (const auto& [group, attempt] : attempts_) {
    if (std::ranges::count(context_.map.get_group(group).slots, node, &SlotAssignment::owner) > 0) {
      attempts.push_back({group, attempt.checkpoint.epoch});
    }
  }
  return attempts;
}

bool CollectionScheduler::is_horizon_due() const {
  const Duration age = context_.get_time() - context_.timers.get_write_horizon_time();
  return age >= context_.get_settings().max_write_duration &&
         std::ranges::any_of(get_node_ids(context_.map), [&](NodeId node) {
           const HeartbeatRequest* heartbeat = detector_.find_recent_heartbeat(node);
           return heartbeat != nullptr && heartbeat->garbage.needs_horizon;
         });
}

// A checkpoint needs only the records, and may be what frees the space for an owner's pieces. The
// fence of a commit would restart the pulls of a barrier.
bool CollectionScheduler::can_run_checkpoint(GroupId group) const {
  const ClusterMap& map = context_.map;
  return (get_synced_slots(map, group) | get_slots_on_full_disks(map, group)) ==
             SlotSet::make_full() &&
         get_barrier_slots(map, group).empty();
}

bool CollectionScheduler::have_owners_marked(const CheckpointAttempt& attempt) const {
  return std::ranges::all_of(context_.map.get_group(attempt.group).slots, [&](const auto& slot) {
    const HeartbeatRequest* heartbeat = detector_.find_heartbeat(slot.owner);
    return heartbeat != nullptr &&
           std::ranges::count(heartbeat->garbage.marked_attempts, attempt) > 0;
  });
}

void CollectionScheduler::finish_attempts(std::vector<Command>& commands) {
  std::erase_if(attempts_, [&](const auto& entry) {
    const auto& [group, attempt] = entry;
    if (get_changed_epoch(context_.map, group) > attempt.checkpoint.epoch ||
        !can_run_checkpoint(group)) {
      return true;
    }
    if (!have_owners_marked({group, attempt.checkpoint.epoch})) {
      return context_.get_time() >= attempt.deadline;
    }
    commands.emplace_back(command::CommitCheckpoint{group, attempt.checkpoint});
    return true;
  });
}

void CollectionScheduler::start_attempts() {
  const ClusterMap& map = context_.map;
  const std::vector<GroupId> unguarded_groups = list_unguarded_groups(map);
  std::set<GroupId> groups(unguarded_groups.begin(), unguarded_groups.end());
  for (const NodeId node : get_node_ids(map)) {
    if (const HeartbeatRequest* heartbeat = detector_.find_recent_heartbeat(node)) {
      groups.insert(heartbeat->garbage.checkpoint_groups.begin(),
                    heartbeat->garbage.checkpoint_groups.end());
    }
  }
  while (!groups.empty() && attempts_.size() < kMaxAttemptCount) {
    const auto next = groups.upper_bound(last_started_group_);
    const GroupId group = groups.extract(next == groups.end() ? groups.begin() : next).value();
    if (!map.contains_shard({group}) || !can_run_checkpoint(group) ||
        map.get_group(group).checkpoint.horizon >= get_write_horizon(map, group)) {
      continue;
    }
    attempts_.emplace(group, Attempt{{map.epoch, get_write_horizon(map, group)},
                                     context_.get_time() + kAttemptTimeout});
    last_started_group_ = group;
  }
}

void CollectionScheduler::expire_bucket_marks(std::vector<Command>& commands) {
  const std::map<BucketId, Epoch>& marks = context_.map.header.deleting_buckets;
  std::map<Epoch, TimePoint> old_deadlines = std::exchange(mark_deadlines_, {});
  for (const auto& [bucket, epoch] : marks) {
    const TimePoint deadline =
        old_deadlines.emplace(epoch, context_.get_time() + kBucketMarkTimeout).first->second;
    mark_deadlines_[epoch] = deadline;
    if (context_.get_time() < deadline) continue;
    commands.emplace_back(command::DeleteBucket{{bucket, BucketDeletionStep::kUnmark, epoch}});
  }
}

}  // namespace dodeca
