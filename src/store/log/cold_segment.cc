#include "store/log/cold_segment.h"

#include "codec/checksum.h"
#include "common/serialization.h"

namespace dodeca::store {
namespace {

// Covers the manifest of a segment with large pieces, which then costs one seek.
constexpr std::uint64_t kTailSize = 64 << 10;
constexpr std::string_view kUnfinishedSuffix = ".tmp";

bool is_valid_entry(const LogRecord& record) {
  return std::holds_alternative<BlocksMutation>(record.mutation) && record.runs.size() == 1 &&
         is_valid_record(record);
}

Failure make_manifest_error(SegmentId segment) {
  return make_error(ErrorCode::kCorruption, "file={} has no intact manifest of this disk",
                    format_segment_name(segment));
}

}  // namespace

std::vector<ColdEntry> locate_cold_entries(SegmentId segment, ColdManifest manifest) {
  std::vector<ColdEntry> entries;
  entries.reserve(manifest.size());
  std::uint64_t offset = kFileHeaderSize;
  for (LogRecord& record : manifest) {
    const Extent extent{record.runs.front(), segment, offset};
    offset += extent.rows.get_stored_size();
    entries.push_back({std::move(record), extent});
  }
  return entries;
}

Buffer encode_cold_trailer(DiskId disk, SegmentId segment, std::uint64_t offset,
                           const ColdManifest& manifest) {
  std::string bytes = serialize(manifest);
  const RecordHeader header{compute_record_marker(disk, segment, offset), compute_crc32c(bytes),
                            static_cast<std::uint32_t>(bytes.size())};
  bytes.append(reinterpret_cast<const char*>(&header), sizeof(header));
  return Buffer(std::move(bytes));
}

Task<Result<std::vector<ColdEntry>>> read_cold_entries(SegmentFiles& files, SegmentId segment,
                                                       ReadMode mode) {
  const auto file = co_await files.open_segment(segment);
  DODECA_CO_RETURN_IF_ERROR(file);
  const Result<std::uint64_t> size = co_await (*file)->get_size();
  DODECA_CO_RETURN_IF_ERROR(size);
  RecordHeader header;
  const std::uint64_t tail_size = std::min(*size, kTailSize);
  Result<Buffer> tail = co_await files.read_range(segment, *size - tail_size, tail_size, mode);
  DODECA_CO_RETURN_IF_ERROR(tail);
  if (tail->size() < std::max(tail_size, sizeof(header))) co_return make_manifest_error(segment);
  std::memcpy(&header, tail->data() + tail_size - sizeof(header), sizeof(header));
  const std::uint64_t trailer_size = sizeof(header) + header.metadata_size;
  const std::uint64_t offset = *size - trailer_size;
  if (trailer_size > std::min(*size, kMaxMetadataSize) ||
      header.marker != compute_record_marker(files.get_identity().disk_id, segment, offset)) {
    co_return make_manifest_error(segment);
  }
  if (trailer_size > tail_size)
    tail = co_await files.read_range(segment, offset, trailer_size, mode);
  DODECA_CO_RETURN_IF_ERROR(tail);
  if (tail->size() < trailer_size) co_return make_manifest_error(segment);
  const std::string_view bytes =
      tail->get_view().substr(tail->size() - trailer_size, header.metadata_size);
  if (compute_crc32c(bytes) != header.metadata_checksum) co_return make_manifest_error(segment);
  Result<ColdManifest> manifest = deserialize<ColdManifest>(bytes);
  if (!manifest || manifest->empty() || !std::ranges::all_of(*manifest, is_valid_entry))
    co_return make_manifest_error(segment);
  std::vector<ColdEntry> entries = locate_cold_entries(segment, std::move(*manifest));
  const Extent& last = entries.back().extent;
  if (last.offset + last.rows.get_stored_size() != offset) co_return make_manifest_error(segment);
  co_return entries;
}

std::string format_unfinished_name(SegmentId segment) {
  return format_segment_name(segment).append(kUnfinishedSuffix);
}

Task<Status> remove_unfinished_segments(Directory& directory) {
  const auto names = co_await directory.list_names();
  DODECA_CO_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    const auto segment = parse_segment_name(std::string_view(name).substr(0, name.rfind('.')));
    if (segment && is_cold_segment(*segment) && name == format_unfinished_name(*segment)) {
      DODECA_CO_RETURN_IF_ERROR(co_await directory.remove_file(name));
    }
  }
  co_return Status();
}

}  // namespace dodeca::store
