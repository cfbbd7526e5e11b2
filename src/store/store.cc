#include "store/store.h"

#include "common/log.h"
#include "record/index_name.h"
#include "store/directory_pair.h"
#include "store/index/rocksdb_index.h"
#include "store/segment_store.h"
#include "store/unreadable_index.h"

namespace dodeca {
namespace {

using store::ignore_not_found;
using store::kIndexName;
using store::StoreLayout;

Task<Status> discard_index(Directory& directory) {
  DODECA_CO_RETURN_IF_ERROR(ignore_not_found(co_await directory.remove_index(kIndexName)));
  DODECA_CO_RETURN_IF_ERROR(co_await directory.sync());
  co_return ignore_not_found(co_await directory.remove_file(kRebuildIndexFileName));
}

Task<Result<std::unique_ptr<Store>>> start_store(Runtime& runtime, StoreLayout layout,
                                                 StoreOptions options) {
  Directory& directory = layout.get_log_directory();
  const bool has_read_failed =
      (co_await directory.open_file(kVerifyIndexFileName, OpenMode::kExisting)).has_value();
  auto index = co_await directory.open_index(
      kIndexName, has_read_failed ? read_and_open_rocksdb_index : open_rocksdb_index);
  DODECA_CO_RETURN_IF_ERROR(index);
  if (has_read_failed)
    DODECA_CO_RETURN_IF_ERROR(co_await directory.remove_file(kVerifyIndexFileName));
  // A killed process may have left names that are not durable.
  DODECA_CO_RETURN_IF_ERROR(co_await directory.sync());
  auto store = std::make_unique<store::SegmentStore>(runtime, layout, std::move(*index), options);
  if (has_read_failed) store->record_read_error();
  DODECA_CO_RETURN_IF_ERROR(co_await store->start());
  co_return std::unique_ptr<Store>(std::move(store));
}

Task<Result<std::unique_ptr<Store>>> start_or_rebuild_store(Runtime& runtime, StoreLayout layout,
                                                            StoreOptions options) {
  Directory& directory = layout.get_log_directory();
  const bool is_rebuild_requested =
      (co_await directory.open_file(kRebuildIndexFileName, OpenMode::kExisting)).has_value();
  if (!is_rebuild_requested) {
    auto store = co_await start_store(runtime, layout, options);
    if (!has_error_code(store, ErrorCode::kCorruption)) co_return store;
    log_warning("discarding the corrupt index: {}", store.error().message);
  }
  DODECA_CO_RETURN_IF_ERROR(co_await discard_index(directory));
  co_return co_await start_store(runtime, layout, options);
}

Task<Result<std::unique_ptr<Store>>> open_layout(Runtime& runtime, StoreLayout layout,
                                                 StoreOptions options) {
  // Opening the index writes to the file system, which may be full. A failure recurs there.
  store::ReserveFile reserve_file(
      layout.get_log_directory(), options.reserve_file_bytes,
      layout.fast_directory != nullptr ? options.fast_capacity_bytes : options.capacity_bytes);
  std::ignore = co_await reserve_file.adjust_allocation();
  std::ignore = co_await reserve_file.begin_start();
  auto store = co_await start_or_rebuild_store(runtime, layout, options);
  std::ignore = co_await reserve_file.finish_start();
  co_return store;
}

Task<Status> settle_store(Runtime& runtime, StoreLayout layout, StoreOptions options) {
  const auto store = co_await open_layout(runtime, layout, options);
  DODECA_CO_RETURN_IF_ERROR(store);
  co_return co_await (*store)->close();
}

}  // namespace

VersionSummary summarize_version(const WriteRecord& record) {
  const Version& version = *record.version;
  return {make_index_name(record.key),
          version.tag,
          record.is_saved,
          version.is_tombstone,
          record.get_object_size(),
          version.attributes.etag,
          version.attributes.modification_time,
          version.extension};
}

std::uint64_t get_reserve_file_size(std::uint64_t capacity_bytes) {
  return std::max(store::ReserveFile::get_start_size(capacity_bytes),
                  std::clamp<std::uint64_t>(capacity_bytes / 512, 1 << 20, 512 << 20));
}

Task<Status> format_store(Directory& directory, DiskIdentity identity) {
  return create_first_file(
      directory, store::kIdentityFileName,
      {store::encode_file_header({identity}, store::kMinWrittenFormatVersion)});
}

Task<Result<std::unique_ptr<Store>>> Store::open(Runtime& runtime, Directory& directory,
                                                 StoreOptions options) {
  if (options.capacity_bytes == 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "capacity_bytes=0 must be positive");
  }
  Result<StoreLayout> layout = co_await store::read_layout(directory, "data", options.cluster_id);
  DODECA_CO_RETURN_IF_ERROR(layout);
  if (options.fast_directory == nullptr) {
    DODECA_CO_RETURN_IF_ERROR(co_await store::check_directory_is_unpaired(directory));
    co_return co_await open_layout(runtime, *layout, options);
  }
  if (options.fast_capacity_bytes < kMinFastCapacity) {
    co_return make_error(ErrorCode::kInvalidArgument, "fast_capacity_bytes={} must be at least {}",
                         options.fast_capacity_bytes, kMinFastCapacity);
  }
  const Result<StoreLayout> fast =
      co_await store::read_layout(*options.fast_directory, "fast", options.cluster_id);
  DODECA_CO_RETURN_IF_ERROR(fast);
  layout = co_await store::pair_directories(
      *layout, *fast, [&] { return settle_store(runtime, *layout, options); });
  DODECA_CO_RETURN_IF_ERROR(layout);
  co_return co_await open_layout(runtime, *layout, options);
}

}  // namespace dodeca
