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
  SlotSet missing_slots;
  int max_missing_count = 0;
  for (const auto& [row, slots] : damage_boundaries) {
    missing_slots = (missing_slots - slots) | (slots - missing_slots);
    max_missing_count = std::max(max_missing_count, missing_slots.size());
  }
  return std::min(verified_slots.size() - max_missing_count, tail_piece_count);
}

void FixityCollector::add_page(ShardId shard, const std::vector<AuditedRecord>& records,
                               WallTime time) {
  for (const AuditedRecord& audited : records) {
    const WriteRecord& record = audited.record;
    const std::optional<ObjectKey> key =
        record.key.kind == KeyKind::kVersion ? record.key : find_version_key(record);
    if (!record.version || !key) continue;
    ObjectFixity& object = groups_[shard.group].objects[*key];
    if (record.version->tag > object.version.tag) {
      object = {make_head_key(record.key), *record.version, record.get_object_size()};
      for (std::size_t index = 0;
           record.has_tails() && index < record.blobs.front().manifest->tails.size(); ++index) {
        object.tail_keys.push_back(make_tail_key(record.key, record.blobs.front(), index));
      }
    }
    if (record.version->tag != object.version.tag || !has_verified_blocks(audited)) continue;
    if (audited.missing_row_ranges) {
      for (const auto& [first_row, end_row] : *audited.missing_row_ranges) {
        object.damage_boundaries[first_row].insert(shard.slot);
        object.damage_boundaries[end_row].insert(shard.slot);
      }
    }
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
    if (is_deleted(object.version)) continue;
    if (key.bucket == kTailBucket) {
      tails_[object.key] = {object.count_verified_pieces(), object.verification_time};
    } else if (!object.tail_keys.empty()) {
      heads_.push_back(object);
    } else {
      handle_object_(object);
    }
  }
  groups_.erase(shard.group);
}

void FixityCollector::finish_heads() {
  for (ObjectFixity& head : std::exchange(heads_, {})) {
    for (const ObjectKey& key : head.tail_keys) {
      const auto [piece_count, time] =
          tails_.try_emplace(key, 0, head.verification_time).first->second;
      head.tail_piece_count = std::min(head.tail_piece_count, piece_count);
      head.verification_time = std::min(head.verification_time, time);
    }
    handle_object_(head);
  }
}

}  // namespace dodeca
