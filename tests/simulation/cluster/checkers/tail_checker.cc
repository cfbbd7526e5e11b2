#include "simulation/cluster/checkers/tail_checker.h"

#include "record/tail_key.h"
#include "simulation/cluster/checkers/garbage_checker.h"

namespace dodeca {

std::vector<WriteRecord> list_highest_versions(SimulatedCluster& cluster, const ObjectKey& key) {
  std::vector<WriteRecord> records;
  const GroupId group = get_group_of_key(cluster.get_map(), key);
  for (SlotIndex slot = 0; const Machine* owner : cluster.list_owners(key)) {
    const ShardId shard{group, slot++};
    if (owner->node == nullptr) continue;
    auto write = owner->node->get_store().find_highest_version(shard, key).value_or(std::nullopt);
    if (write) records.push_back(std::move(write->record));
  }
  return records;
}

void check_tails_are_kept(SimulatedCluster& cluster, const ObjectKey& key) {
  const std::vector<WriteRecord> heads = list_highest_versions(cluster, key);
  const auto head = std::ranges::find_if(heads, [&](const WriteRecord& record) {
    return record.has_tails() &&
           std::ranges::count(heads, record.blobs, &WriteRecord::blobs) >= kReadQuorum;
  });
  if (head == heads.end()) return;
  const BlobReference& anchor = head->blobs.front();
  for (std::size_t index = 0; index < anchor.manifest->tails.size(); ++index) {
    for (const WriteRecord& tail :
         list_highest_versions(cluster, make_tail_key(key, anchor, index))) {
      if (!tail.version->is_tombstone || tail.version->kind != WriteKind::kUnconditional) continue;
      cluster.report.add_violation("P1: key={} value={} has lost tail_index={} to its collector",
                                   key.name, head->version->attributes.etag, index);
    }
  }
  cluster.report.count_event("check: tails of a visible head");
}

Status check_no_orphaned_tails(SimulatedCluster& cluster) {
  std::set<BlobId> anchors;
  std::set<ObjectKey> tail_keys;
  for (const ShardId shard : list_map_shards(cluster.get_map())) {
    const Machine& owner = cluster.get_node(cluster.get_map().get_slot(shard).owner);
    if (owner.node == nullptr) continue;
    for (const WriteRecord& record : list_records(owner.node->get_store(), shard)) {
      if (record.has_tails()) anchors.insert(record.blobs.front().id);
      if (record.key.bucket == kTailBucket) tail_keys.insert(record.key);
    }
  }
  for (const ObjectKey& key : tail_keys) {
    if (anchors.contains(parse_tail_key(key).value().anchor)) continue;
    return make_error(ErrorCode::kUnavailable, "key={} belongs to no head", key.name);
  }
  return {};
}

}  // namespace dodeca
