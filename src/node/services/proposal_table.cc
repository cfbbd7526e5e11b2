#include "node/services/proposal_table.h"

#include "map/cluster_map.h"
#include "record/version_date.h"

namespace dodeca {
namespace {

std::uint64_t compute_table_key(const PutWriteRequest& request) {
  return std::uint64_t{to_integer(request.header.shard.group)} << 32 |
         compute_key_hash(request.record.key);
}

}  // namespace

ProposalTable::Update ProposalTable::begin_update(const PutWriteRequest& request) {
  const WriteRecord& record = request.record;
  Update update{compute_table_key(request)};
  // Uploads and parts have the hash of their object, but do not raise its highest tag.
  if (record.key.kind != KeyKind::kObject) return update;
  if (record.version) {
    update.committed_proposal = {record.version->tag.epoch, get_time_bound_ms(record.version->tag)};
  } else if (request.proposal) {
    const bool is_new_key = entries_.find_value(update.key_hash) == nullptr;
    Entry& entry = entries_.put_value(update.key_hash);
    if (is_new_key) entry.only_write = record.id;
    if (entry.only_write != record.id) {
      entry.only_write.reset();
      update.concurrent_proposal = entry.proposal;
    }
    entry.proposal.merge_proposal(*request.proposal);
  }
  return update;
}

void ProposalTable::finish_update(const Update& update) {
  if (!update.committed_proposal) return;
  Entry* entry = entries_.find_value(update.key_hash);
  if (entry != nullptr && entry->proposal.epoch <= update.committed_proposal->epoch &&
      entry->proposal.time_ms <= update.committed_proposal->time_ms) {
    entries_.erase_value(update.key_hash);
  }
}

}  // namespace dodeca
