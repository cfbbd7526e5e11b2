#include "runtime/disk.h"

#include <algorithm>

namespace dodeca {

Result<IndexPage> read_cursor_page(IndexCursor& cursor, std::string_view first_key,
                                   std::string_view end_key, std::size_t max_row_count) {
  constexpr std::size_t kMaxPageBytes = 1 << 20;
  IndexPage page{.end_key = std::string(end_key)};
  std::size_t byte_count = 0;
  for (cursor.seek(first_key); cursor.is_valid(); cursor.advance()) {
    if (page.rows.size() == max_row_count || byte_count >= kMaxPageBytes) {
      page.end_key = cursor.get_key();
      break;
    }
    page.rows.emplace_hint(page.rows.end(), cursor.get_key(), cursor.get_value());
    byte_count += cursor.get_key().size() + cursor.get_value().size();
  }
  DODECA_RETURN_IF_ERROR(cursor.get_status());
  return page;
}

Task<Result<Buffer>> read_whole_file(Directory& directory, std::string name, bool bypasses_cache) {
  const auto file = co_await directory.open_file(std::move(name), OpenMode::kReadOnly);
  DODECA_CO_RETURN_IF_ERROR(file);
  const Result<std::uint64_t> size = co_await (*file)->get_size();
  DODECA_CO_RETURN_IF_ERROR(size);
  if (bypasses_cache) co_return co_await (*file)->read_uncached(0, *size);
  co_return co_await (*file)->read(0, *size);
}

Task<Status> rewrite_file_tail(File& file, std::uint64_t first_offset) {
  constexpr std::uint64_t kChunkSize = 1 << 20;
  const Result<std::uint64_t> size = co_await file.get_size();
  DODECA_CO_RETURN_IF_ERROR(size);
  std::uint64_t offset = first_offset;
  for (; offset < *size; offset += kChunkSize) {
    const Result<Buffer> bytes = co_await file.read(offset, std::min(kChunkSize, *size - offset));
    DODECA_CO_RETURN_IF_ERROR(bytes);
    const Status status = co_await file.write(offset, {*bytes}, Durability::kBuffered);
    if (has_error_code(status, ErrorCode::kNoSpace)) break;
    DODECA_CO_RETURN_IF_ERROR(status);
  }
  DODECA_CO_RETURN_IF_ERROR(co_await file.sync());
  for (; offset < *size; offset += kChunkSize) {
    const Result<Buffer> cached = co_await file.read(offset, std::min(kChunkSize, *size - offset));
    DODECA_CO_RETURN_IF_ERROR(cached);
    DODECA_CO_RETURN_IF_ERROR(co_await verify_durable_range(file, offset, *cached));
  }
  co_return {};
}

Task<Status> verify_durable_range(File& file, std::uint64_t offset, Buffer expected) {
  const Result<Buffer> stored = co_await file.read_uncached(offset, expected.size());
  DODECA_CO_RETURN_IF_ERROR(stored);
  if (*stored == expected) co_return {};
  co_return make_error(ErrorCode::kNoSpace,
                       "the disk lacks size={} bytes of a file at offset={}, and the file system "
                       "is too full to write them again; free some space",
                       expected.size(), offset);
}

Task<Status> replace_file(Directory& directory, std::string name, BufferChain content) {
  const std::string temporary_name = name + ".tmp";
  const Status removal = co_await directory.remove_file(temporary_name);
  if (!removal && !has_error_code(removal, ErrorCode::kNotFound)) co_return removal;
  const auto file = co_await directory.open_file(temporary_name, OpenMode::kCreateNew);
  DODECA_CO_RETURN_IF_ERROR(file);
  DODECA_CO_RETURN_IF_ERROR(co_await (*file)->write(0, std::move(content), Durability::kSynced));
  DODECA_CO_RETURN_IF_ERROR(co_await directory.rename_file(temporary_name, std::move(name)));
  co_return co_await directory.sync();
}

Task<Status> check_directory_is_empty(Directory& directory, std::string ignored_name) {
  auto names = co_await directory.list_names();
  DODECA_CO_RETURN_IF_ERROR(names);
  std::erase(*names, ignored_name);
  std::erase(*names, "lost+found");  // The root of a new file system has it.
  if (!names->empty()) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the data directory is not empty: it contains name={}", names->front());
  }
  co_return {};
}

Task<Status> create_first_file(Directory& directory, std::string name, BufferChain content) {
  // The temporary file is that of an interrupted call.
  DODECA_CO_RETURN_IF_ERROR(co_await check_directory_is_empty(directory, name + ".tmp"));
  co_return co_await replace_file(directory, std::move(name), std::move(content));
}

}  // namespace dodeca
