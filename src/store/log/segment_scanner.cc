#include "store/log/segment_scanner.h"

#include "codec/checksum.h"

namespace dodeca::store {
namespace {

constexpr std::uint64_t kSearchSize = 256 << 10;

// A damaged header is tolerated, because the marker of each record also identifies the disk.
Status check_file_header(std::string_view bytes, const FileHeader& expected) {
  const Result<FileHeader> header = decode_file_header(bytes);
  if (has_error_code(header, ErrorCode::kCorruption)) return {};
  if (!header) {
    return make_error(header.error().code, "file={}: {}", format_segment_name(expected.segment),
                      header.error().message);
  }
  if (encode_file_header(*header) == encode_file_header(expected)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "file={} is segment={:x} of disk_id={:016x}, but this is disk_id={:016x}",
                    format_segment_name(expected.segment), to_integer(header->segment),
                    to_integer(header->identity.disk_id), to_integer(expected.identity.disk_id));
}

}  // namespace

Task<Result<SegmentScanner>> SegmentScanner::open(SegmentFiles& files, SegmentId segment,
                                                  std::uint64_t first_offset, ScanOptions options) {
  const auto file = co_await files.open_segment(segment);
  DODECA_CO_RETURN_IF_ERROR(file);
  const auto size = co_await (*file)->get_size();
  DODECA_CO_RETURN_IF_ERROR(size);
  SegmentScanner scanner;
  scanner.files_ = &files;
  scanner.file_ = *file;
  scanner.disk_ = files.get_identity().disk_id;
  scanner.segment_ = segment;
  scanner.options_ = options;
  scanner.file_size_ = std::min(*size, options.max_file_size);
  scanner.offset_ = std::max<std::uint64_t>(first_offset, kFileHeaderSize);
  const auto header =
      co_await (first_offset == 0 ? scanner.read_range(0, kFileHeaderSize)
                                  : scanner.read_file(0, kFileHeaderSize, ReadMode::kCached));
  DODECA_CO_RETURN_IF_ERROR(header);
  DODECA_CO_RETURN_IF_ERROR(check_file_header(header->get_view(), {files.get_identity(), segment}));
  co_return scanner;
}

Task<Result<std::optional<ScannedRecord>>> SegmentScanner::read_next_record() {
  while (offset_ < file_size_) {
    auto scanned = co_await parse_record();
    DODECA_CO_RETURN_IF_ERROR(scanned);
    if (*scanned) {
      offset_ = (*scanned)->end_offset;
      co_return scanned;
    }
    const std::uint64_t damage_offset = offset_;
    DODECA_CO_RETURN_IF_ERROR(co_await skip_to_next_marker());
    skipped_bytes_ += offset_ - damage_offset;
  }
  co_return std::nullopt;
}

Task<Result<Buffer>> SegmentScanner::read_range(std::uint64_t offset, std::uint64_t size) {
  if (offset >= file_size_) co_return Buffer();
  size = std::min(size, file_size_ - offset);
  const std::uint64_t window_end = window_offset_ + window_.size();
  if (offset < window_offset_ || offset + size > window_end) {
    // No byte is read twice, which would cost a hard disk a seek.
    const bool overlaps = offset >= window_offset_ && offset < window_end;
    const std::uint64_t read_offset = overlaps ? window_end : offset;
    const std::uint64_t read_size =
        std::max(offset + size, std::min({read_offset + options_.read_ahead_size,
                                          options_.read_ahead_end_offset, file_size_})) -
        read_offset;
    auto bytes = co_await read_file(read_offset, read_size, options_.mode);
    DODECA_CO_RETURN_IF_ERROR(bytes);
    window_ = overlaps
                  ? join_buffers(BufferChain{
                        window_.get_slice(offset - window_offset_, window_end - offset), *bytes})
                  : std::move(*bytes);
    window_offset_ = offset;
  }
  co_return window_.get_slice(offset - window_offset_, std::min(size, window_.size()));
}

Task<Result<Buffer>> SegmentScanner::read_file(std::uint64_t offset, std::uint64_t size,
                                               ReadMode mode) {
  Result<Buffer> bytes = co_await (mode == ReadMode::kCached ? file_->read(offset, size)
                                                             : file_->read_uncached(offset, size));
  if (!options_.skips_unreadable_pages || !has_error_code(bytes, ErrorCode::kIoError))
    co_return bytes;
  std::string content(size, '\0');
  // A failed read can take seconds, so each consecutive failure skips twice as many pages.
  std::uint64_t skip_size = kPageSize;
  for (std::uint64_t position = offset; position < offset + size;) {
    const std::uint64_t page_offset = position / kPageSize * kPageSize;
    bytes =
        co_await file_->read(position, std::min(page_offset + kPageSize, offset + size) - position);
    if (bytes) {
      content.replace(position - offset, bytes->size(), bytes->get_view());
      position = page_offset + kPageSize;
      skip_size = kPageSize;
      continue;
    }
    if (!has_unreadable_pages_ || bytes.error().code != ErrorCode::kIoError)
      DODECA_CO_RETURN_IF_ERROR(co_await files_->confirm_skip(bytes.error()));
    has_unreadable_pages_ = true;
    position = page_offset + std::exchange(skip_size, 2 * skip_size);
  }
  co_return Buffer(std::move(content));
}

// The kernel first reads each page of which a write covers only a part, even at the end of a file.
Task<Status> SegmentScanner::overwrite_range(std::uint64_t offset, BufferChain bytes) {
  const Status status = co_await file_->write(offset, bytes, Durability::kBuffered);
  if (!has_error_code(status, ErrorCode::kIoError)) co_return status;
  const Result<std::uint64_t> old_size = co_await file_->get_size();
  DODECA_CO_RETURN_IF_ERROR(old_size);
  const std::uint64_t end_offset = offset + get_total_size(bytes);
  const std::uint64_t first_page_offset = offset / kPageSize * kPageSize;
  std::string pages(round_up_to_page(end_offset) - first_page_offset, '\0');
  for (const std::uint64_t position : {std::uint64_t{0}, pages.size() - kPageSize}) {
    const auto page =
        co_await read_file(first_page_offset + position, kPageSize, ReadMode::kCached);
    DODECA_CO_RETURN_IF_ERROR(page);
    pages.replace(position, page->size(), page->get_view());
  }
  if (!has_unreadable_pages_) co_return status;
  pages.replace(offset - first_page_offset, end_offset - offset, join_buffers(bytes).get_view());
  const Buffer content(std::move(pages));
  DODECA_CO_RETURN_IF_ERROR(
      co_await file_->write(first_page_offset, {content}, Durability::kBuffered));
  co_return co_await file_->truncate(std::max(*old_size, end_offset));
}

Task<Result<DecodedExtent>> SegmentScanner::verify_blocks(const ScannedRecord& scanned) {
  DecodedExtent result;
  for (const Extent& extent : locate_blocks(scanned.record, scanned.location)) {
    const auto bytes = co_await read_range(extent.offset, extent.rows.get_stored_size());
    DODECA_CO_RETURN_IF_ERROR(bytes);
    const DecodedExtent decoded =
        decode_extent(*scanned.record.find_id(), scanned.record.shard.slot, extent, *bytes);
    std::ranges::copy(decoded.intact_extents, std::back_inserter(result.intact_extents));
    std::ranges::copy(decoded.damaged_extents, std::back_inserter(result.damaged_extents));
  }
  co_return result;
}

Task<Result<std::optional<ScannedRecord>>> SegmentScanner::parse_record() {
  RecordHeader header;
  const auto header_bytes = co_await read_range(offset_, sizeof(header));
  DODECA_CO_RETURN_IF_ERROR(header_bytes);
  if (header_bytes->size() < sizeof(header)) co_return std::nullopt;
  std::memcpy(&header, header_bytes->data(), sizeof(header));
  if (header.marker != compute_record_marker(disk_, segment_, offset_) ||
      header.metadata_size > kMaxMetadataSize) {
    co_return std::nullopt;
  }
  const auto metadata = co_await read_range(offset_ + sizeof(header), header.metadata_size);
  DODECA_CO_RETURN_IF_ERROR(metadata);
  if (compute_crc32c(metadata->get_view()) != header.metadata_checksum) co_return std::nullopt;
  Result<LogRecord> record = decode_record_metadata(metadata->get_view());
  if (!record || !is_valid_record(*record)) co_return std::nullopt;

  const RecordLocation location{segment_, offset_,
                                std::uint32_t(sizeof(header) + header.metadata_size)};
  std::uint64_t end_offset = offset_ + location.size;
  for (const RowRun& run : record->runs) end_offset += run.get_stored_size();
  co_return ScannedRecord{std::move(*record), location, end_offset};
}

Task<Status> SegmentScanner::skip_to_next_marker() {
  std::uint64_t marker = 0;
  ++offset_;
  while (true) {
    const auto bytes = co_await read_range(offset_, kSearchSize);
    DODECA_CO_RETURN_IF_ERROR(bytes);
    if (bytes->size() < sizeof(marker)) break;
    for (std::size_t index = 0; index + sizeof(marker) <= bytes->size(); ++index, ++offset_) {
      std::memcpy(&marker, bytes->data() + index, sizeof(marker));
      if (marker == compute_record_marker(disk_, segment_, offset_)) co_return Status();
    }
  }
  offset_ = file_size_;
  co_return Status();
}

}  // namespace dodeca::store
