#include "object/cache/read_copy.h"

#include "codec/checksum.h"
#include "record/record_validation.h"

namespace dodeca {
namespace {

std::uint32_t compute_content_checksum(const ReadCopy& copy) {
  std::uint32_t checksum = copy.record_checksum;
  for (const Buffer& part : copy.content) checksum = compute_crc32c(part.get_view(), checksum);
  return checksum;
}

}  // namespace

bool is_content_copyable(const WriteRecord& record) {
  return record.blobs.size() == 1 && !record.has_tails() &&
         record.blobs.front().size <= kMaxCopySize;
}

ReadCopy encode_copy(const WriteRecord& record, BufferChain content) {
  ReadCopy copy{.record = Buffer(serialize(record)), .content = std::move(content)};
  copy.record_checksum = compute_crc32c(copy.record.get_view());
  copy.content_checksum = compute_content_checksum(copy);
  return copy;
}

std::optional<VerifiedCopy> decode_copy(const ReadCopy& copy) {
  if (compute_crc32c(copy.record.get_view()) != copy.record_checksum) return std::nullopt;
  Result<WriteRecord> record = deserialize<WriteRecord>(copy.record);
  if (!record || !record->version || record->version->is_tombstone ||
      !check_record_support(*record)) {
    return std::nullopt;
  }
  if (copy.content.empty()) return VerifiedCopy{std::move(*record)};
  if (!is_content_copyable(*record) || get_total_size(copy.content) != record->get_object_size() ||
      compute_content_checksum(copy) != copy.content_checksum) {
    return std::nullopt;
  }
  return VerifiedCopy{std::move(*record), join_buffers(copy.content)};
}

std::optional<VerifiedCopy> verify_copy(const ReadCopy& copy, const ObjectKey& key,
                                        const Tag& tag) {
  std::optional<VerifiedCopy> decoded = decode_copy(copy);
  if (decoded && (decoded->record.key != key || decoded->record.version->tag != tag))
    decoded.reset();
  return decoded;
}

}  // namespace dodeca
