#include "store/space/reserve_file.h"

#include "common/log.h"
#include "store/space/space_budget.h"

namespace dodeca::store {
namespace {

// The free space, in file sizes, at which the file is allocated. It leaves a hysteresis.
constexpr std::uint64_t kAllocationThreshold = 3;

}  // namespace

std::uint64_t ReserveFile::get_start_size(std::uint64_t capacity_bytes) {
  constexpr std::uint64_t kIndexOpeningBytes = 512 << 10;
  // The start copies up to a whole journal into the segments.
  return SpaceBudget(capacity_bytes, 0).get_journal_size() + kIndexOpeningBytes;
}

Task<Status> ReserveFile::adjust_allocation() {
  if (size_ == 0) co_return {};
  const Result<std::uint64_t> free_bytes = co_await directory_.get_free_bytes();
  DODECA_CO_RETURN_IF_ERROR(free_bytes);
  if (*free_bytes >= kAllocationThreshold * size_ && is_allocated_ != true) {
    Status status = co_await allocate_file(kFileName, size_);
    if (status) status = co_await allocate_file(kStartFileName, start_size_);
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

Task<Status> ReserveFile::begin_start() {
  if (size_ == 0) co_return {};
  const Result<std::uint64_t> free_bytes = co_await directory_.get_free_bytes();
  DODECA_CO_RETURN_IF_ERROR(free_bytes);
  if (*free_bytes >= start_size_) co_return {};
  const auto file = co_await directory_.open_file(kStartFileName, OpenMode::kExisting);
  DODECA_CO_RETURN_IF_ERROR(file);
  DODECA_CO_RETURN_IF_ERROR(co_await (*file)->truncate(0));
  co_return co_await (*file)->sync();
}

Task<Status> ReserveFile::finish_start() {
  if (size_ == 0) co_return {};
  const auto file = co_await directory_.open_file(kStartFileName, OpenMode::kExisting);
  DODECA_CO_RETURN_IF_ERROR(file);
  if (co_await (*file)->get_size() != 0) co_return {};
  const Result<std::uint64_t> free_bytes = co_await directory_.get_free_bytes();
  DODECA_CO_RETURN_IF_ERROR(free_bytes);
  // Some file systems need further blocks for the allocation itself.
  for (std::uint64_t size = std::min(start_size_, *free_bytes); size >= kPageSize;
       size -= size / 8) {
    const Status status = co_await allocate_file(kStartFileName, size);
    if (!has_error_code(status, ErrorCode::kNoSpace)) co_return status;
  }
  co_return {};
}

Task<Status> ReserveFile::allocate_file(const char* name, std::uint64_t size) {
  auto file = co_await directory_.open_file(name, OpenMode::kCreateNew);
  if (has_error_code(file, ErrorCode::kAlreadyExists)) {
    file = co_await directory_.open_file(name, OpenMode::kExisting);
  }
  DODECA_CO_RETURN_IF_ERROR(file);
  DODECA_CO_RETURN_IF_ERROR(co_await (*file)->allocate_space(size));
  // The start after a power loss needs it most.
  DODECA_CO_RETURN_IF_ERROR(co_await (*file)->sync());
  co_return co_await directory_.sync();
}

}  // namespace dodeca::store
