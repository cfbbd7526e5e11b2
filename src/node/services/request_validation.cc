#include "node/services/request_validation.h"

#include "codec/erasure_code.h"
#include "record/record_validation.h"

namespace dodeca {

Status check_write_horizon(const ClusterMap& map, GroupId group, Epoch begin_epoch) {
  const Epoch horizon = get_write_horizon(map, group);
  if (begin_epoch >= horizon) return {};
  return make_error(ErrorCode::kPermissionDenied, "the write {}: begin_epoch={} write_horizon={}",
                    begin_epoch < map.header.write_horizon
                        ? "has exceeded max_write_duration"
                        : "began before its group ran out of space",
                    begin_epoch, horizon);
}

Status check_write_allowed(const ClusterMap& map, const PutWriteRequest& request) {
  const WriteRecord& record = request.record;
  const BucketId bucket = record.key.bucket;
  if (map.deleted_buckets.contains(bucket)) {
    return make_error(ErrorCode::kNotFound, "bucket_id={} is deleted", to_integer(bucket));
  }
  if (record.version && (record.is_saved || request.is_write_back)) return {};
  DODECA_RETURN_IF_ERROR(check_write_horizon(map, request.header.shard.group, record.begin_epoch));
  if (record.version && map.header.deleting_buckets.contains(bucket)) {
    return make_error(ErrorCode::kUnavailable, "bucket_id={} is being deleted", to_integer(bucket));
  }
  return {};
}

Status validate_record(const ClusterMap& map, GroupId group, const WriteRecord& record) {
  DODECA_RETURN_IF_ERROR(validate_record(record));
  if (get_group_of_key(map, record.key) != group) {
    return make_error(ErrorCode::kInvalidArgument, "the key does not belong to group={}",
                      to_integer(group));
  }
  return {};
}

Status validate_blocks(const BlobId& blob, SlotIndex slot, const std::vector<Block>& blocks) {
  if (blocks.size() > kMaxBlocksPerMessage) {
    return make_error(ErrorCode::kInvalidArgument, "block_count={} exceeds {}", blocks.size(),
                      kMaxBlocksPerMessage);
  }
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    if (index > 0 && blocks[index].row <= blocks[index - 1].row) {
      return make_error(ErrorCode::kInvalidArgument, "row={} is out of order", blocks[index].row);
    }
    if (!verify_block(blob, slot, blocks[index])) {
      return make_error(ErrorCode::kCorruption, "the block of slot={} row={} fails its checksum",
                        slot, blocks[index].row);
    }
  }
  return {};
}

bool has_expected_size(const BlobReference& blob, const Block& block) {
  return block.row < get_row_count(blob.size) &&
         block.data.size() == get_block_size(get_row_size(blob.size, block.row));
}

}  // namespace dodeca
