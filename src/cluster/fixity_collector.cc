#include "cluster/fixity_collector.h"

#include "codec/erasure_code.h"
#include "record/tail_key.h"
#include "record/version_history.h"

namespace dodeca {
namespace {

bool has_verified_blocks(const AuditedRecord& audited) {
  if (audited.is_intact) return true;
  if (!audited.missing_row_ranges) return false;
  std::uint64_t row_count = 0;
  for (const BlobReference& blob : audited.record.blobs) row_count += get_row_count(blob.size);
  return std::ranges::none_of(*audited.missing_row_ranges, [&](const auto& range) {
    return range.second - range.first >= row_count;
  });
}

}  // namespace

int ObjectFixity::count_verified_pieces() const {
  if (!tail_keys.empty()) return tail_piece_count;
  SlotSet missing_slots;
  int max_missing_count = 0;
  for (const auto& [row, slots] : damage_boundaries) {
    missing_slots = (missing_slots - slots) | (slots - missing_slots);
    max_missing_count = std::max(max_missing_count, missing_slots.size());
  }
  return verified_slots.size() - max_missing_count;
}

ObjectFixity make_object_fixity(const WriteRecord& record) {
  ObjectFixity object{make_head_key(record.key), *record.version, record.get_object_size()};
  for (std::size_t index = 0;
       record.has_tails() && index < record.blobs.front().manifest->tails.size(); ++index) {
    object.tail_keys.push_back(make_tail_key(record.key, record.blobs.front(), index));
  }
  return object;
}

void FixityCollector::add_record(ShardId shard, const AuditedRecord& audited, WallTime time) {
  const WriteRecord& record = audited.record;
  if (!record.version) {
    groups_[shard.group].changing_keys.insert(record.key.kind == KeyKind::kVersion
                                                  ? record.key
                                                  : make_version_key(record.key, kNullVersionId));
    return;
  }
  const std::optional<ObjectKey> key =
      record.key.kind == KeyKind::kVersion ? record.key : find_version_key(record);
  if (!key) return;
  ObjectFixity& object = groups_[shard.group].objects[*key];
  if (record.version->tag > object.version.tag) object = make_object_fixity(record);
  if (record.version->tag != object.version.tag) return;
  object.listing_slots.insert(shard.slot);
  if (!has_verified_blocks(audited)) return;
  if (audited.missing_row_ranges) {
    for (const auto& [first_row, end_row] : *audited.missing_row_ranges) {
      object.damage_boundaries[first_row].insert(shard.slot);
      object.damage_boundaries[end_row].insert(shard.slot);
    }
  }
  object.verified_slots.insert(shard.slot);
  object.verification_time = std::min(object.verification_time, time);
}

void FixityCollector::finish_shard(ShardId shard, bool has_failed) {
  Group& group = groups_[shard.group];
  if (has_failed) group.failed_slots.insert(shard.slot);
  if (++group.finished_count < kSlotCount) return;
  if (kSlotCount - group.failed_slots.size() < kReadQuorum) mark_group_incomplete(shard.group);
  for (const ObjectKey& key : group.changing_keys) {
    if (group.objects.contains(key)) continue;
    ObjectFixity& object = deferred_objects_.emplace_back(make_head_key(key));
    if (*key.version_id != kNullVersionId)
      object.version.extension.modify_value().history_id = *key.version_id;
  }
  for (auto& [key, object] : group.objects) {
    if (is_deleted(object.version)) continue;
    object.listing_slots = object.listing_slots | group.failed_slots;
    const bool is_complete = object.listing_slots.size() == kSlotCount;
    if (key.bucket == kTailBucket) {
      if (is_complete)
        tails_[object.key] = {object.count_verified_pieces(), object.verification_time};
    } else if (!object.tail_keys.empty() || !is_complete) {
      deferred_objects_.push_back(std::move(object));
    } else {
      handle_object_(object);
    }
  }
  groups_.erase(shard.group);
}

std::optional<ObjectFixity> FixityCollector::take_deferred_object() {
  if (deferred_objects_.empty()) return std::nullopt;
  ObjectFixity object = std::move(deferred_objects_.back());
  deferred_objects_.pop_back();
  return object;
}

const TailFixity* FixityCollector::find_tail(const ObjectKey& key) const {
  const auto entry = tails_.find(key);
  return entry != tails_.end() ? &entry->second : nullptr;
}

}  // namespace dodeca
