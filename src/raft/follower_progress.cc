#include "raft/follower_progress.h"

#include <algorithm>
#include <utility>

namespace dodeca::raft {
namespace {

constexpr std::size_t kMaxUnacknowledgedBatches = 8;
constexpr std::size_t kMaxBatchEntries = 256;
constexpr std::size_t kTargetBatchBytes = 256 << 10;

}  // namespace

void FollowerProgress::handle_tick() {
  missed_ticks_ = std::min(missed_ticks_ + 1, kMaxElectionTicks);
  snapshot_retry_ticks_ = std::max(snapshot_retry_ticks_ - 1, 0);
}

void FollowerProgress::handle_reply(const AppendReply& reply, bool is_recovering, const Log& log) {
  missed_ticks_ = 0;
  is_recovering_ = is_recovering;
  acknowledged_round_.raise_to(reply.round, is_recovering);
  if (reply.is_accepted) {
    match_index_.raise_to(reply.index, is_recovering);
    std::erase_if(unacknowledged_batches_, [&](LogIndex index) { return index <= reply.index; });
    if (reply.index + 1 < next_index_) return;
    next_index_ = reply.index + 1;
    is_probing_ = false;
    return;
  }
  // The follower may have restarted on an old disk, which lacks entries that it acknowledged.
  match_index_.lower_to(reply.index);
  if (reply.index < log.get_snapshot_index() && snapshot_retry_ticks_ == 0) is_snapshot_due_ = true;
  const LogIndex next_index = std::max(reply.index, log.get_snapshot_index()) + 1;
  if (next_index < next_index_) start_probing(next_index);
}

bool FollowerProgress::claim_start_entry(BootId boot_id, const AppendReply& reply,
                                         LogIndex entry_index) {
  // A reply that does not cover the previous start entry may be from an earlier process. Answering
  // each such reply with an entry would cause more replies, without bound.
  if (started_boot_id_ == boot_id || !reply.is_accepted || reply.index < start_entry_index_) {
    return false;
  }
  started_boot_id_ = boot_id;
  start_entry_index_ = entry_index;
  return true;
}

std::optional<Message::Body> FollowerProgress::take_request(const Log& log, LogIndex commit_index,
                                                            std::uint64_t round) {
  if (next_index_ <= log.get_snapshot_index()) start_probing(log.get_snapshot_index() + 1);
  if (std::exchange(is_snapshot_due_, false)) {
    snapshot_retry_ticks_ = kSnapshotRetryTicks;
    started_boot_id_.reset();  // The snapshot may replace the start entry of the follower.
    return log.get_snapshot();
  }
  AppendRequest request{log.get_position(next_index_ - 1), {}, commit_index, round};
  if (!is_probing_) request.entries = take_batch(log);
  const bool has_news =
      is_probing_ ? is_probe_due_ : !request.entries.empty() || commit_index > sent_commit_index_;
  if (!has_news && round == sent_round_) return std::nullopt;
  is_probe_due_ = false;
  sent_commit_index_ = commit_index;
  sent_round_ = round;
  return request;
}

void FollowerProgress::start_probing(LogIndex next_index) {
  next_index_ = next_index;
  is_probing_ = is_probe_due_ = true;
  unacknowledged_batches_.clear();
}

std::vector<LogEntry> FollowerProgress::take_batch(const Log& log) {
  std::vector<LogEntry> batch;
  if (unacknowledged_batches_.size() >= kMaxUnacknowledgedBatches) return batch;
  std::size_t byte_count = 0;
  while (next_index_ <= log.get_last_index() && batch.size() < kMaxBatchEntries &&
         byte_count < kTargetBatchBytes) {
    batch.push_back(log.get_entry(next_index_++));
    if (const auto* command = std::get_if<Buffer>(&batch.back().payload)) {
      byte_count += command->size();
    }
  }
  if (!batch.empty()) unacknowledged_batches_.push_back(next_index_ - 1);
  return batch;
}

}  // namespace dodeca::raft
