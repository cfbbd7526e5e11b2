#include "store/space/reserve_file.h"

#include "common/log.h"

namespace dodeca::store {
namespace {

// The free space, in file sizes, at which the file is allocated. It leaves a hysteresis.
constexpr std::uint64_t kAllocationThreshold = 3;

}  // namespace

Task<Status> ReserveFile::adjust_allocation() {
  if (size_ == 0) co_return {};
  const Result<std::uint64_t> free_bytes = co_await directory_.get_free_bytes();
  DODECA_CO_RETURN_IF_ERROR(free_bytes);
  if (*free_bytes >= kAllocationThreshold * size_ && is_allocated_ != true) {
    const Status status = co_await allocate_file();
    is_allocated_ = status ? std::optional(true) : std::nullopt;
    co_return status;
  }
  if (*free_bytes >= size_ || is_allocated_ == false) co_return {};
  const Status status = co_await directory_.remove_file(kFileName);
  if (!status && !has_error_code(status, ErrorCode::kNotFound)) co_return status;
  is_allocated_ = false;
  log_warning("the file system is full: released file={} at free_bytes={}", kFileName, *free_bytes);
  // A journaling file system reuses freed blocks only after a commit.
  co_return co_await directory_.sync();
}

Task<Status> ReserveFile::allocate_file() {
  auto file = co_await directory_.open_file(kFileName, OpenMode::kCreateNew);
  if (has_error_code(file, ErrorCode::kAlreadyExists)) {
    file = co_await directory_.open_file(kFileName, OpenMode::kExisting);
  }
  DODECA_CO_RETURN_IF_ERROR(file);
  co_return co_await (*file)->allocate_space(size_);
}

}  // namespace dodeca::store
