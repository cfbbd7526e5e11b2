#include "store/index/flush_marker.h"

namespace dodeca::store {
namespace {

constexpr std::string_view kNamePrefix = "index-flush-";

// The names ascend with the position, and then with the count.
std::string format_marker_name(LogPosition position, std::uint64_t flush_count) {
  return fmt::format("{}{:016x}-{:016x}-{:016x}", kNamePrefix, to_integer(position.segment),
                     position.offset, flush_count);
}

}  // namespace

Task<Status> FlushMarker::check_header(IndexHeader header) {
  const auto names = co_await directory_.list_names();
  DODECA_CO_RETURN_IF_ERROR(names);
  const std::string header_name =
      format_marker_name(header.position, header.flush_count > 0 ? header.flush_count : UINT64_MAX);
  for (const std::string& name : *names) {
    if (!name.starts_with(kNamePrefix)) continue;
    if (name > header_name && !header.is_rebuilding) {
      co_return make_error(ErrorCode::kCorruption,
                           "the index has lost a flush: it corresponds to {}, but file={} exists",
                           header_name, name);
    }
    // A copy of the directory over an older one leaves both names.
    if (!file_name_.empty()) DODECA_CO_RETURN_IF_ERROR(co_await directory_.remove_file(file_name_));
    file_name_ = name;
  }
  if (header.flush_count > 0 && !header.is_rebuilding) co_return Status();
  // The count starts again, so the marker would be ahead of the next flush.
  if (file_name_.empty()) co_return Status();
  DODECA_CO_RETURN_IF_ERROR(co_await directory_.remove_file(std::exchange(file_name_, {})));
  co_return co_await directory_.sync();
}

Task<Status> FlushMarker::record_flush(IndexHeader header) {
  co_await update_.join_all();
  update_.spawn(run_update(format_marker_name(header.position, header.flush_count)));
  co_await update_.join_all();
  co_return update_status_;
}

Task<> FlushMarker::run_update(std::string name) {
  update_status_ = co_await update_file(std::move(name));
}

Task<Status> FlushMarker::update_file(std::string name) {
  if (file_name_.empty()) {
    const auto file = co_await directory_.open_file(name, OpenMode::kCreateNew);
    // Without a free inode, only the flush lets the store delete segments. The next one retries.
    if (has_error_code(file, ErrorCode::kNoSpace)) co_return Status();
    DODECA_CO_RETURN_IF_ERROR(file);
    DODECA_CO_RETURN_IF_ERROR(co_await (*file)->sync());
  } else {
    DODECA_CO_RETURN_IF_ERROR(co_await directory_.rename_file(file_name_, name));
  }
  file_name_ = std::move(name);
  co_return co_await directory_.sync();
}

}  // namespace dodeca::store
