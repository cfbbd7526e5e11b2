#include "node/services/proposal_table.h"

#include "map/cluster_map.h"

namespace dodeca {
namespace {

std::uint64_t compute_table_key(const PutWriteRequest& request) {
  return std::uint64_t{to_integer(request.header.shard.group)} << 32 |
         compute_key_hash(request.record.key);
}

}  // namespace

ProposalTable::Update ProposalTable::begin_update(const PutWriteRequest& request, TimePoint now,
                                                  FeatureVersion feature_version) {
  const WriteRecord& record = request.record;
  Update update{compute_table_key(request), record.id};
  // Uploads and parts have the hash of their object, but do not raise its highest tag.
  if (record.key.kind != KeyKind::kObject) return update;
  if (record.version) {
    const Duration time = record.version->attributes.modification_time.time_since_epoch();
    update.committed_proposal = {record.version->tag.epoch, static_cast<std::uint64_t>(time / 1ms)};
    if (!record.version->tag.revisions.empty()) {
      Version& revision = last_revisions_.put_value(update.key_hash);
      if (record.version->tag > revision.tag) {
        revision.tag = record.version->tag;
        revision.attributes.modification_time = record.version->attributes.modification_time;
      }
    }
  } else if (request.proposal) {
    const bool is_new_key = entries_.find_value(update.key_hash) == nullptr;
    Entry& entry = entries_.put_value(update.key_hash);
    if (is_new_key) entry.only_write = record.id;
    if (entry.only_write != record.id) {
      entry.only_write.reset();
      update.concurrent_proposal = entry.proposal;
    }
    const Duration timeout = feature_version >= kFeatureVersion3 ? kPendingWriteTimeout
                                                                 : kUncorrectedPendingWriteTimeout;
    std::erase_if(entry.pending_writes, [&](const PendingWrite& write) {
      return write.id == record.id || now - write.stage_time > timeout;
    });
    if (!entry.pending_writes.empty()) {
      update.concurrent_proposal->min_unconditional_time_ms =
          std::ranges::min(entry.pending_writes, {}, &PendingWrite::time_ms).time_ms;
    }
    const auto& [epoch, time_ms, unconditional_time_ms] = *request.proposal;
    if (unconditional_time_ms && entry.pending_writes.size() < kMaxPendingWriteCount)
      entry.pending_writes.push_back({record.id, *unconditional_time_ms, now});
    entry.proposal.merge_proposal({epoch, time_ms});
  }
  return update;
}

const Version* ProposalTable::find_last_revision(const PutWriteRequest& request) {
  return request.record.version ? last_revisions_.find_value(compute_table_key(request)) : nullptr;
}

void ProposalTable::finish_update(const Update& update) {
  if (!update.committed_proposal) return;
  Entry* entry = entries_.find_value(update.key_hash);
  if (entry == nullptr) return;
  std::erase_if(entry->pending_writes,
                [&](const PendingWrite& write) { return write.id == update.write_id; });
  if (entry->pending_writes.empty() && entry->proposal.epoch <= update.committed_proposal->epoch &&
      entry->proposal.time_ms <= update.committed_proposal->time_ms) {
    entries_.erase_value(update.key_hash);
  }
}

}  // namespace dodeca
