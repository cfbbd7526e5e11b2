#pragma once

#include <map>
#include <ranges>
#include <set>

#include "runtime/disk.h"
#include "runtime/synchronization.h"
#include "store/log/read_ahead.h"
#include "store/log/store_layout.h"

namespace dodeca::store {

enum class ReadMode {
  kCached,
  kUncached,
  kRecheck,  // Like kUncached, for a range whose failure is counted already.
};

// The segment files of a store, of which a bounded number stay open.
class SegmentFiles {
 public:
  explicit SegmentFiles(const StoreLayout& layout,
                        std::function<Task<Status>()> confirm_redundancy = {})
      : layout_(layout), confirm_redundancy_(std::move(confirm_redundancy)) {}

  const StoreLayout& get_layout() const { return layout_; }
  // The identity in the file headers.
  DiskIdentity get_identity() const {
    return {layout_.data_identity.cluster_id, layout_.log_disk_id};
  }
  // Call first. The identity files stay open, as the reference of verify_directory.
  Task<Status> open_identity_files();
  // See Store.
  FeatureVersion get_format_version() const { return layout_.format_version; }
  Task<Status> raise_format_version(FeatureVersion version);
  // Fails if either directory was emptied, replaced or unmounted.
  Status verify_directory();
  // Returns the ids in ascending order, so the cold segments come last.
  Task<Result<std::vector<SegmentId>>> list_segments();
  Task<Result<std::shared_ptr<File>>> open_segment(SegmentId segment);
  // Each creates an empty file in the log directory that survives a power loss.
  Task<Result<std::shared_ptr<File>>> create_file(std::string name);
  Task<Result<std::shared_ptr<File>>> create_segment(SegmentId segment);
  // Call after a write or a truncation has completed.
  void mark_unsynced(SegmentId segment, const std::shared_ptr<File>& file) {
    unsynced_files_.try_emplace(segment, file);
  }
  // Syncs the segments that were marked before the call, except the unlinked ones. After one
  // failure, every call fails.
  Task<Status> sync_segments();
  // The removal is durable. Succeeds if the file does not exist.
  Task<Status> remove_segment(SegmentId segment);
  // See quarantine_file.
  Task<Status> quarantine_segment(SegmentId segment, std::string reason);
  // Succeeds if a start may continue without the bytes whose read has failed with `error`. See
  // StoreOptions::confirm_redundancy.
  Task<Status> confirm_skip(Error error);
  // Later reads of the segment report damage without an access to the disk or a warning.
  void mark_missing(SegmentId segment) { missing_segments_.insert(segment); }
  // Returns fewer than `size` bytes if the file is missing or short. kUnavailable says nothing
  // about the stored bytes, and any other error means that they are unreadable.
  Task<Result<Buffer>> read_range(SegmentId segment, std::uint64_t offset, std::size_t size,
                                  ReadMode mode, TimePoint deadline = kNoDeadline);
  // Reads the range into the page cache. Later reads within it are not lengthened.
  Task<Status> prefetch_range(SegmentId segment, std::uint64_t offset, std::size_t size,
                              TimePoint deadline);
  // If another program has removed or replaced the open file of `segment`, finds all open files to
  // which that has happened. They stay open until remove_segment, because their bytes end with
  // that.
  Status detect_unlinked_segments(SegmentId segment);
  // The same, for a `file` of `segment` that the caller keeps open.
  Status detect_unlinked_segments(SegmentId segment, const std::shared_ptr<File>& file);
  // The same, whichever file has lost its path.
  void detect_unlinked_segments();
  auto get_unlinked_segments() const { return std::views::keys(unlinked_files_); }
  bool is_unlinked(SegmentId segment) const { return unlinked_files_.contains(segment); }
  // See File::map_cached_range. The result is also empty if the segment is not open.
  Buffer map_cached_extent(const Extent& extent);
  std::uint64_t get_read_error_count() const { return read_error_count_; }

 private:
  struct OpenFile {
    std::shared_ptr<File> file;
    std::uint64_t last_use = 0;
  };

  void retain_file_if_unlinked(SegmentId segment, const std::shared_ptr<File>& file);
  void cache_file(SegmentId segment, std::shared_ptr<File> file);

  StoreLayout layout_;
  std::function<Task<Status>()> confirm_redundancy_;
  std::shared_ptr<File> identity_file_;
  std::shared_ptr<File> fast_identity_file_;
  bool is_replacing_identity_ = false;
  std::map<SegmentId, OpenFile> open_files_;
  std::map<SegmentId, std::shared_ptr<File>> unlinked_files_;
  std::set<SegmentId> missing_segments_;
  ReadAhead read_ahead_;
  std::uint64_t use_count_ = 0;
  std::uint64_t read_error_count_ = 0;
  std::map<SegmentId, std::shared_ptr<File>> unsynced_files_;
  // Of two concurrent syncs of a file, only one would report a failure.
  Semaphore sync_mutex_{1};
  Status sync_status_;
};

// Whether `file` was removed, renamed or replaced.
bool has_lost_path(File& file);
std::string format_segment_name(SegmentId segment);
std::optional<SegmentId> parse_segment_name(std::string_view name);

}  // namespace dodeca::store
