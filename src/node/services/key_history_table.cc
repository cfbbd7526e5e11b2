#include "node/services/key_history_table.h"

namespace dodeca {
namespace {

bool has_history(const ObjectKey& key) {
  return key.kind == KeyKind::kObject || key.kind == KeyKind::kPart;
}

// The bound keeps the differences of any two results within the range of Duration.
TimePoint compute_arrival_time(std::optional<Duration> request_age, TimePoint now) {
  return now - std::clamp<Duration>(request_age.value_or(0s), 0s, std::chrono::years(1));
}

std::uint64_t compute_table_key(ShardId shard, const ObjectKey& key) {
  std::uint64_t hash = std::hash<std::string>()(key.name);
  hash = mix_bits(hash + to_integer(key.bucket)) + key.upload_id.write_id.random;
  return mix_bits(mix_bits(hash) + (std::uint64_t{key.part_number} << 8 | shard.slot));
}

}  // namespace

std::optional<TagProposal> KeyHistoryTable::add_stage(const PutWriteRequest& stage, TimePoint now) {
  const WriteRecord& record = stage.record;
  if (record.version || !has_history(record.key)) return std::nullopt;
  // A repeated stage without an age may follow a commit of its write.
  const bool has_arrival_time = stage.request_age || !stage.is_repeated;
  if (!has_arrival_time && !stage.proposal) return std::nullopt;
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

  std::optional<TagProposal> concurrent_proposal;
  for (const PendingWrite& write : writes) {
    if (write.id == record.id || !write.proposal || write.arrival_time > arrival_time) continue;
    if (!concurrent_proposal) concurrent_proposal.emplace();
    concurrent_proposal->merge_proposal(*write.proposal);
  }
  return concurrent_proposal;
}

std::optional<KeyHistoryTable::Commit> KeyHistoryTable::prepare_commit(
    const PutWriteRequest& request, TimePoint now) {
  const WriteRecord& record = request.record;
  if (!record.version || !has_history(record.key)) return std::nullopt;
  return Commit{compute_table_key(request.header.shard, record.key),
                record.id,
                {record.version->tag.epoch, record.version->tag.counter},
                record.version->kind,
                compute_arrival_time(request.request_age, now)};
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
    // The version now stands for the earlier writes that have failed or are still running.
    const auto is_covered = [&](const PendingWrite& write) {
      const TagProposal proposal = write.proposal.value_or(TagProposal{});
      return write.arrival_time <= arrival_time && proposal.epoch <= commit.tag.epoch &&
             proposal.time_ms <= commit.tag.time_ms;
    };
    writes->erase(std::ranges::remove_if(*writes, is_covered).begin(), writes->end());
  }
  if (writes->empty()) pending_writes_.erase_value(commit.key_hash);
}

KeyHistory KeyHistoryTable::answer_query(ShardId shard, const ObjectKey& key,
                                         const HistoryQuery& query, TimePoint now) {
  const TimePoint arrival_time = compute_arrival_time(query.request_age, now);
  const auto get_delay = [&](TimePoint time) {
    return time == kUnknownTime ? std::nullopt : std::optional(time - arrival_time);
  };
  const std::uint64_t key_hash = compute_table_key(shard, key);
  KeyHistory history;
  if (const CommittedWrites& entry = committed_writes_[key_hash % kMaxKeyCount];
      entry.key_hash == key_hash) {
    history.version_delay = get_delay(entry.arrival_time);
    history.unconditional_version_delay = get_delay(entry.unconditional_arrival_time);
  }
  PendingWrites* const writes = pending_writes_.find_value(key_hash);
  if (writes == nullptr) return history;
  for (PendingWrite& write : *writes) {
    if (write.id == query.write_id) {
      write.arrival_time = std::min(write.arrival_time, arrival_time);
    } else if (write.proposal) {
      history.pending_write_delay =
          std::max(history.pending_write_delay, get_delay(write.arrival_time));
    }
  }
  return history;
}

}  // namespace dodeca
