#include "node/services/key_history_table.h"

#include "common/rare_path.h"
#include "object/requester.h"
#include "store/record_store.h"

namespace dodeca {
namespace {

// Leaves the rest of kMaxPromptWriteAge for the error of the arrival times.
constexpr Duration kMinPredecessorLead = kMaxPromptWriteAge / 2;
// For how long a commit that waits for the disk counts as running.
constexpr Duration kMaxCommitDuration = 5s;
constexpr Duration kMaxAge = std::chrono::years(1);

bool has_history(const ObjectKey& key) {
  return key.kind == KeyKind::kObject || key.kind == KeyKind::kPart ||
         key.kind == KeyKind::kVersion;
}

// The bound keeps the differences of any two results within the range of Duration.
TimePoint compute_arrival_time(std::optional<Duration> request_age, TimePoint now) {
  return now - std::clamp<Duration>(request_age.value_or(0s), 0s, kMaxAge);
}

std::uint64_t compute_table_key(ShardId shard, const ObjectKey& key) {
  std::uint64_t hash = std::hash<std::string>()(key.name);
  hash = mix_bits(hash + to_integer(key.bucket)) + key.upload_id.write_id.random;
  return mix_bits(mix_bits(hash) + (std::uint64_t{key.part_number} << 8 | shard.slot));
}

}  // namespace

bool KeyHistoryTable::is_well_before(const PendingWrite& write, TimePoint arrival_time) {
  return write.arrival_time != kUnknownTime &&
         arrival_time - write.arrival_time > kMinPredecessorLead;
}

KeyHistoryTable::EarlierWrites KeyHistoryTable::add_stage(const PutWriteRequest& stage,
                                                          TimePoint now) {
  const WriteRecord& record = stage.record;
  if (record.version || !has_history(record.key)) return {};
  // A repeated stage without an age may follow a commit of its write.
  const bool has_arrival_time = stage.request_age || !stage.is_repeated;
  if (!has_arrival_time && !stage.proposal) return {};
  const TimePoint arrival_time = compute_arrival_time(stage.request_age, now);
  PendingWrites& writes =
      pending_writes_.put_value(compute_table_key(stage.header.shard, record.key));
  auto own_write = std::ranges::find(writes, record.id, &PendingWrite::id);
  if (own_write == writes.end()) {
    if (writes.size() == kMaxPendingWriteCount) writes.erase(writes.begin());
    own_write =
        writes.insert(writes.end(), {record.id, has_arrival_time ? arrival_time : kUnknownTime});
  }
  own_write->arrival_time = std::min(own_write->arrival_time, arrival_time);
  if (stage.proposal) own_write->proposal = stage.proposal;
  own_write->expiry_time = now + kRunningWriteTimeout;

  EarlierWrites earlier_writes;
  for (const PendingWrite& write : writes) {
    if (write.id == record.id || write.arrival_time > arrival_time) continue;
    earlier_writes.has_predecessor |= is_well_before(write, arrival_time);
    if (!write.proposal) continue;
    if (!earlier_writes.proposal) earlier_writes.proposal.emplace();
    earlier_writes.proposal->merge_proposal(*write.proposal);
  }
  return earlier_writes;
}

std::optional<KeyHistoryTable::Commit> KeyHistoryTable::prepare_commit(
    const PutWriteRequest& request, TimePoint now) {
  const WriteRecord& record = request.record;
  if (!record.version || !has_history(record.key)) return std::nullopt;
  const Version& version = *record.version;
  return Commit{compute_table_key(request.header.shard, record.key),
                record.id,
                {version.tag.epoch, version.tag.counter},
                version.kind,
                compute_arrival_time(request.request_age, now),
                now,
                version.kind == WriteKind::kUnconditional && !version.attributes.upload_id &&
                    !has_linked_blobs(record) && !request.is_write_back && !record.is_saved};
}

Status KeyHistoryTable::admit_commit(const Commit& commit) {
  PendingWrites* const writes = pending_writes_.find_value(commit.key_hash);
  if (writes == nullptr) return {};
  const auto own_write = std::ranges::find(*writes, commit.write_id, &PendingWrite::id);
  if (own_write == writes->end()) return {};
  if (own_write->is_overtaken && commit.is_refusable) {
    count_rare_path("owner refuses an overtaken commit");
    return make_error(ErrorCode::kAlreadyExists,
                      "the commit was delayed, and a later write of the key has overtaken it");
  }
  own_write->expiry_time = commit.receipt_time + kMaxCommitDuration;
  return {};
}

void KeyHistoryTable::add_commit(const Commit& commit, const std::optional<Tag>& highest_tag) {
  PendingWrites* const writes = pending_writes_.find_value(commit.key_hash);
  if (writes == nullptr) return;
  const auto own_write = std::ranges::find(*writes, commit.write_id, &PendingWrite::id);
  if (own_write == writes->end()) return;
  const TimePoint arrival_time = std::min(own_write->arrival_time, commit.arrival_time);
  writes->erase(own_write);
  if (commit.kind != WriteKind::kWithdrawal && arrival_time != kUnknownTime && highest_tag &&
      highest_tag->get_record_id() == commit.write_id) {
    CommittedWrites& entry = committed_writes_[commit.key_hash % kMaxKeyCount];
    if (entry.key_hash != commit.key_hash) entry = {commit.key_hash};
    entry.arrival_time = std::max(entry.arrival_time, arrival_time);
    if (commit.kind == WriteKind::kUnconditional) {
      entry.unconditional_arrival_time = std::max(entry.unconditional_arrival_time, arrival_time);
    }
    if (commit.kind != WriteKind::kTagRevision) {
      entry.modification_arrival_time = std::max(entry.modification_arrival_time, arrival_time);
    }
    // The version now stands for the earlier writes that have failed, or whose tags are lower.
    const auto is_covered = [&](const PendingWrite& write) {
      if ((write.is_ordered || !write.proposal) && write.expiry_time > commit.receipt_time)
        return false;
      const TagProposal proposal = write.proposal.value_or(TagProposal{});
      return write.arrival_time <= arrival_time && proposal.epoch <= commit.tag.epoch &&
             proposal.time_ms <= commit.tag.time_ms;
    };
    writes->erase(std::ranges::remove_if(*writes, is_covered).begin(), writes->end());
  }
  if (writes->empty()) pending_writes_.erase_value(commit.key_hash);
}

// A proposal remains, because some owners may have the commit.
void KeyHistoryTable::end_failed_write(std::uint64_t key_hash, const WriteId& id) {
  PendingWrites* const writes = pending_writes_.find_value(key_hash);
  if (writes == nullptr) return;
  const auto write = std::ranges::find(*writes, id, &PendingWrite::id);
  if (write == writes->end()) return;
  write->expiry_time = kUnknownTime;
  if (!write->proposal) writes->erase(write);
  if (writes->empty()) pending_writes_.erase_value(key_hash);
}

KeyHistory KeyHistoryTable::answer_query(ShardId shard, const ObjectKey& key,
                                         const HistoryQuery& query, TimePoint now) {
  const std::uint64_t key_hash = compute_table_key(shard, key);
  KeyHistory history;
  if (query.has_failed) {
    end_failed_write(key_hash, query.write_id);
    return history;
  }
  const TimePoint arrival_time = compute_arrival_time(query.request_age, now);
  const auto get_delay = [&](TimePoint time) {
    return time == kUnknownTime ? std::nullopt : std::optional(time - arrival_time);
  };
  if (const CommittedWrites& entry = committed_writes_[key_hash % kMaxKeyCount];
      entry.key_hash == key_hash) {
    history.version_delay = query.ignores_tag_revisions
                                ? get_delay(entry.modification_arrival_time).value_or(-kMaxAge)
                                : get_delay(entry.arrival_time);
    history.unconditional_version_delay = get_delay(entry.unconditional_arrival_time);
  }
  PendingWrites* const writes = pending_writes_.find_value(key_hash);
  if (writes == nullptr) return history;
  for (PendingWrite& write : *writes) {
    if (write.id == query.write_id) continue;
    const bool is_running = write.expiry_time > now;
    if (query.is_ordered && is_well_before(write, arrival_time)) {
      history.predecessor_count += is_running ? 1 : 0;
      write.is_overtaken |= !is_running;
    }
    if (!write.is_waiting && (write.proposal || is_running)) {
      history.pending_write_delay =
          std::max(history.pending_write_delay, get_delay(write.arrival_time));
    }
  }
  if (const auto write = std::ranges::find(*writes, query.write_id, &PendingWrite::id);
      write != writes->end()) {
    write->arrival_time = std::min(write->arrival_time, arrival_time);
    write->expiry_time = now + kRunningWriteTimeout;
    write->is_ordered = query.is_ordered;
    write->is_waiting = history.predecessor_count > 0;
    write->is_overtaken = false;
  }
  return history;
}

}  // namespace dodeca
