#include "cluster/fixity_collector.h"

namespace dodeca {

void FixityCollector::add_page(ShardId shard, const std::vector<AuditedRecord>& records,
                               WallTime time) {
  for (const auto& [record, is_intact] : records) {
    if (!record.version) continue;
    ObjectFixity& object = groups_[shard.group].objects[record.key];
    if (record.version->tag > object.version.tag)
      object = {record.key, *record.version, record.get_object_size()};
    if (record.version->tag != object.version.tag || !is_intact) continue;
    object.verified_slots.insert(shard.slot);
    object.verification_time = std::min(object.verification_time, time);
  }
}

void FixityCollector::finish_shard(ShardId shard, bool has_failed) {
  Group& group = groups_[shard.group];
  group.failed_count += has_failed ? 1 : 0;
  if (++group.finished_count < kSlotCount) return;
  if (kSlotCount - group.failed_count < kReadQuorum) ++incomplete_group_count_;
  for (const auto& [key, object] : group.objects) {
    if (!object.version.is_tombstone) handle_object_(object);
  }
  groups_.erase(shard.group);
}

}  // namespace dodeca
