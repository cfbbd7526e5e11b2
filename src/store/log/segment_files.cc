#include "store/log/segment_files.h"

#include <charconv>

#include "common/log.h"
#include "store/log/quarantine.h"

namespace dodeca::store {
namespace {

constexpr std::size_t kMaxOpenFileCount = 128;

}  // namespace

bool has_lost_path(File& file) { return has_error_code(file.verify_path(), ErrorCode::kNotFound); }

std::string format_segment_name(SegmentId segment) {
  return fmt::format("segment-{}{:012x}", is_cold_segment(segment) ? "cold-" : "",
                     to_integer(segment));
}

std::optional<SegmentId> parse_segment_name(std::string_view name) {
  std::uint64_t number = 0;
  std::from_chars(name.data() + (name.rfind('-') + 1), name.data() + name.size(), number, 16);
  if (name != format_segment_name(SegmentId{number})) return std::nullopt;
  return SegmentId{number};
}

Task<Status> SegmentFiles::open_identity_files() {
  auto file = co_await layout_.data_directory->open_file(kIdentityFileName, OpenMode::kExisting);
  DODECA_CO_RETURN_IF_ERROR(file);
  identity_file_ = std::move(*file);
  if (layout_.fast_directory == nullptr) co_return {};
  file = co_await layout_.fast_directory->open_file(kIdentityFileName, OpenMode::kExisting);
  DODECA_CO_RETURN_IF_ERROR(file);
  fast_identity_file_ = std::move(*file);
  co_return {};
}

Task<Status> SegmentFiles::raise_format_version(FeatureVersion version) {
  if (version <= layout_.format_version) co_return {};
  DODECA_CO_RETURN_IF_ERROR(verify_directory());
  is_replacing_identity_ = true;
  const Status status =
      co_await replace_file(*layout_.data_directory, kIdentityFileName,
                            {encode_file_header({layout_.data_identity}, version)});
  // A failed replacement may also have renamed the file.
  auto file = co_await layout_.data_directory->open_file(kIdentityFileName, OpenMode::kExisting);
  is_replacing_identity_ = false;
  DODECA_CO_RETURN_IF_ERROR(file);
  identity_file_ = std::move(*file);
  if (status) layout_.format_version = version;
  co_return status;
}

Status SegmentFiles::verify_directory() {
  if (is_replacing_identity_) return {};
  Status status = identity_file_->verify_path();
  if (status && fast_identity_file_) status = fast_identity_file_->verify_path();
  if (status) return {};
  return make_error(ErrorCode::kIoError, "the disk is missing: {}", status.error().message);
}

Task<Result<std::vector<SegmentId>>> SegmentFiles::list_segments() {
  std::vector<SegmentId> segments;
  for (Directory* directory : {layout_.data_directory, layout_.fast_directory}) {
    if (directory == nullptr) continue;
    const auto names = co_await directory->list_names();
    DODECA_CO_RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      const auto segment = parse_segment_name(name);
      if (segment && &layout_.get_directory(*segment) == directory) segments.push_back(*segment);
    }
  }
  std::ranges::sort(segments);
  co_return segments;
}

Task<Result<std::shared_ptr<File>>> SegmentFiles::open_segment(SegmentId segment) {
  if (const auto cached = open_files_.find(segment); cached != open_files_.end()) {
    cached->second.last_use = ++use_count_;
    co_return cached->second.file;
  }
  if (is_unlinked(segment)) co_return unlinked_files_.at(segment);
  auto file = co_await layout_.get_directory(segment).open_file(format_segment_name(segment),
                                                                OpenMode::kExisting);
  if (file) cache_file(segment, *file);
  co_return file;
}

Task<Result<std::shared_ptr<File>>> SegmentFiles::create_file(std::string name) {
  constexpr int kMaxAttemptCount = 8;
  for (int attempt_count = 1;; ++attempt_count) {
    DODECA_CO_RETURN_IF_ERROR(verify_directory());
    auto file = co_await layout_.get_log_directory().open_file(name, OpenMode::kCreateNew);
    DODECA_CO_RETURN_IF_ERROR(file);
    // The journal can restore the bytes of a segment, but not its inode.
    Status status = co_await (*file)->sync();
    // A failure would close the other files that the same program has removed.
    if (!status && has_lost_path(**file) && attempt_count < kMaxAttemptCount) continue;
    if (status) status = co_await layout_.get_log_directory().sync();
    if (status) co_return file;
    co_return make_error(ErrorCode::kIoError, "cannot make a new file durable: {}",
                         status.error().message);
  }
}

Task<Result<std::shared_ptr<File>>> SegmentFiles::create_segment(SegmentId segment) {
  auto file = co_await create_file(format_segment_name(segment));
  if (file) cache_file(segment, *file);
  co_return file;
}

Task<Status> SegmentFiles::sync_segments() {
  const Semaphore::Permit permit = co_await sync_mutex_.acquire();
  const auto files = std::exchange(unsynced_files_, {});
  for (const auto& [segment, file] : files) {
    if (!sync_status_) break;
    const Status status = co_await file->sync();
    if (status || (detect_unlinked_segments(segment, file) && is_unlinked(segment))) continue;
    sync_status_ = status;
  }
  co_return sync_status_;
}

Task<Status> SegmentFiles::remove_segment(SegmentId segment) {
  {
    // A sync fails if its file is deleted meanwhile.
    const Semaphore::Permit permit = co_await sync_mutex_.acquire();
    unsynced_files_.erase(segment);
  }
  open_files_.erase(segment);
  unlinked_files_.erase(segment);
  missing_segments_.erase(segment);
  Directory& directory = layout_.get_directory(segment);
  const Status status = co_await directory.remove_file(format_segment_name(segment));
  if (!status && !has_error_code(status, ErrorCode::kNotFound)) co_return status;
  const Status sync_status = co_await directory.sync();
  // An open that overlapped the removal has cached the file again.
  open_files_.erase(segment);
  unlinked_files_.erase(segment);
  co_return sync_status;
}

Task<Status> SegmentFiles::quarantine_segment(SegmentId segment, std::string reason) {
  open_files_.erase(segment);
  return quarantine_file(layout_.get_directory(segment), format_segment_name(segment),
                         std::move(reason));
}

Task<Status> SegmentFiles::confirm_skip(Error error) {
  if (error.code != ErrorCode::kIoError || !confirm_redundancy_) co_return Failure(error);
  if (const Status status = co_await confirm_redundancy_(); !status) {
    co_return make_error(ErrorCode::kIoError, "{}; the unreadable bytes are not skipped yet: {}",
                         error.message, status.error().message);
  }
  ++read_error_count_;
  log_warning("skipping unreadable bytes, which the other owners will replace: {}", error.message);
  co_return Status();
}

Task<Result<Buffer>> SegmentFiles::read_range(SegmentId segment, std::uint64_t offset,
                                              std::size_t size, ReadMode mode, TimePoint deadline) {
  if (missing_segments_.contains(segment)) co_return Buffer();
  const auto file = co_await open_segment(segment);
  if (has_error_code(file, ErrorCode::kNotFound)) co_return Buffer();
  read_error_count_ += mode != ReadMode::kRecheck && has_error_code(file, ErrorCode::kIoError);
  DODECA_CO_RETURN_IF_ERROR(file);
  if (mode == ReadMode::kCached && layout_.is_on_slow_tier(segment)) {
    const std::size_t long_size = read_ahead_.plan_read(segment, offset, size);
    Result<Buffer> run;
    if (long_size > size) run = co_await (*file)->read_before(offset, long_size, deadline);
    if (has_error_code(run, ErrorCode::kOverloaded)) co_return run;
    // A copy frees the rest. A failure may belong to a later range.
    if (run && run->size() >= size) co_return Buffer::copy_from(run->get_view().substr(0, size));
  }
  Result<Buffer> bytes =
      co_await (mode == ReadMode::kCached ? (*file)->read_before(offset, size, deadline)
                                          : (*file)->read_uncached(offset, size));
  read_error_count_ += mode != ReadMode::kRecheck && has_error_code(bytes, ErrorCode::kIoError);
  co_return bytes;
}

Task<Status> SegmentFiles::prefetch_range(SegmentId segment, std::uint64_t offset, std::size_t size,
                                          TimePoint deadline) {
  if (missing_segments_.contains(segment)) co_return {};
  const auto file = co_await open_segment(segment);
  DODECA_CO_RETURN_IF_ERROR(file);
  read_ahead_.add_stream(segment, offset, size);
  DODECA_CO_RETURN_IF_ERROR(co_await (*file)->read_before(offset, size, deadline));
  co_return {};
}

Status SegmentFiles::detect_unlinked_segments(SegmentId segment) {
  const auto cached = open_files_.find(segment);
  if (cached == open_files_.end()) return {};
  return detect_unlinked_segments(segment, cached->second.file);
}

Status SegmentFiles::detect_unlinked_segments(SegmentId segment,
                                              const std::shared_ptr<File>& file) {
  if (is_unlinked(segment) || !has_lost_path(*file)) return {};
  DODECA_RETURN_IF_ERROR(verify_directory());
  retain_file_if_unlinked(segment, file);
  detect_unlinked_segments();
  return {};
}

void SegmentFiles::detect_unlinked_segments() {
  for (const auto& [id, open_file] : open_files_) retain_file_if_unlinked(id, open_file.file);
}

void SegmentFiles::retain_file_if_unlinked(SegmentId segment, const std::shared_ptr<File>& file) {
  if (is_unlinked(segment) || !has_lost_path(*file) || !verify_directory()) return;
  log_warning("file={} was removed or replaced by another program; copying its live bytes",
              format_segment_name(segment));
  unlinked_files_[segment] = file;
}

Buffer SegmentFiles::map_cached_extent(const Extent& extent) {
  const auto cached = open_files_.find(extent.segment);
  if (cached == open_files_.end()) return {};
  cached->second.last_use = ++use_count_;
  return cached->second.file->map_cached_range(extent.offset, extent.rows.get_stored_size());
}

void SegmentFiles::cache_file(SegmentId segment, std::shared_ptr<File> file) {
  open_files_[segment] = {std::move(file), ++use_count_};
  if (open_files_.size() <= kMaxOpenFileCount) return;
  const auto evicted = std::ranges::min_element(
      open_files_, {}, [](const auto& entry) { return entry.second.last_use; });
  retain_file_if_unlinked(evicted->first, evicted->second.file);
  open_files_.erase(evicted);
}

}  // namespace dodeca::store
