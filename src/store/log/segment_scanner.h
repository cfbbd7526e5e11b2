#pragma once

#include "store/log/segment_files.h"

namespace dodeca::store {

struct ScannedRecord {
  LogRecord record;
  RecordLocation location;
  std::uint64_t end_offset = 0;  // After the blocks, which the scanner does not verify.
};

struct ScanOptions {
  ReadMode mode = ReadMode::kCached;
  std::uint64_t read_ahead_size = 256 << 10;
  std::uint64_t read_ahead_end_offset = UINT64_MAX;
  std::uint64_t max_file_size = UINT64_MAX;  // Later bytes are ignored.
  // Reads unreadable pages as zeros, provided that SegmentFiles::confirm_skip succeeds.
  bool skips_unreadable_pages = false;
};

inline constexpr ScanOptions kRecoveryScanOptions{.skips_unreadable_pages = true};

// Reads the records of one segment in order, and skips torn or corrupt ranges.
class SegmentScanner {
 public:
  // Fails if the file has an intact header of another disk or format version.
  static Task<Result<SegmentScanner>> open(SegmentFiles& files, SegmentId segment,
                                           std::uint64_t first_offset, ScanOptions options = {});

  // The result is empty at the end of the file.
  Task<Result<std::optional<ScannedRecord>>> read_next_record();
  // Returns fewer than `size` bytes only at the end of the file.
  Task<Result<Buffer>> read_range(std::uint64_t offset, std::uint64_t size);

  // Returns the blocks of `scanned` by whether they are intact. The field `blocks` stays empty.
  Task<Result<DecodedExtent>> verify_blocks(const ScannedRecord& scanned);

  // A buffered write. If it covers a part of an unreadable page, zeros replace the rest of that
  // page, under the conditions of ScanOptions::skips_unreadable_pages.
  Task<Status> overwrite_range(std::uint64_t offset, BufferChain bytes);

  File& get_file() const { return *file_; }
  std::uint64_t get_file_size() const { return file_size_; }
  std::uint64_t get_offset() const { return offset_; }  // Of the next record.
  std::uint64_t get_skipped_bytes() const { return skipped_bytes_; }
  bool has_unreadable_pages() const { return has_unreadable_pages_; }

 private:
  Task<Result<std::optional<ScannedRecord>>> parse_record();
  Task<Status> skip_to_next_marker();
  Task<Result<Buffer>> read_file(std::uint64_t offset, std::uint64_t size, ReadMode mode);

  SegmentFiles* files_ = nullptr;
  std::shared_ptr<File> file_;
  ScanOptions options_;
  DiskId disk_{};
  SegmentId segment_{};
  std::uint64_t file_size_ = 0;
  std::uint64_t offset_ = 0;
  std::uint64_t skipped_bytes_ = 0;
  bool has_unreadable_pages_ = false;
  Buffer window_;
  std::uint64_t window_offset_ = 0;
};

}  // namespace dodeca::store
