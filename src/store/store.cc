#include "store/store.h"

#include "common/index_name.h"
#include "common/log.h"
#include "store/index/rocksdb_index.h"
#include "store/segment_store.h"

namespace dodeca {
namespace {

constexpr const char* kIndexName = "index";

struct IdentityFile {
  DiskIdentity disk;
  FeatureVersion format_version = 0;
};

Task<Result<IdentityFile>> read_identity(Directory& directory, ClusterId expected_cluster) {
  const Result<Buffer> bytes = co_await read_whole_file(directory, store::kIdentityFileName);
  if (has_error_code(bytes, ErrorCode::kNotFound)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the data directory is not formatted: file={} does not exist; "
                         "mount the disk, or if it is new, run: dodeca node format",
                         store::kIdentityFileName);
  }
  DODECA_CO_RETURN_IF_ERROR(bytes);
  const Result<store::FileHeader> header =
      store::decode_file_header(bytes->get_view(), kLatestFeatureVersion);
  if (!header) {
    co_return make_error(header.error().code, "file={}: {}", store::kIdentityFileName,
                         header.error().message);
  }
  if (header->identity.cluster_id != expected_cluster) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the data directory has cluster_id={:016x}, expected {:016x}",
                         to_integer(header->identity.cluster_id), to_integer(expected_cluster));
  }
  co_return IdentityFile{header->identity, store::get_file_header_version(bytes->get_view())};
}

Status ignore_not_found(Status status) {
  return has_error_code(status, ErrorCode::kNotFound) ? Status() : std::move(status);
}

Task<Status> discard_index(Directory& directory) {
  DODECA_CO_RETURN_IF_ERROR(ignore_not_found(co_await directory.remove_index(kIndexName)));
  DODECA_CO_RETURN_IF_ERROR(co_await directory.sync());
  co_return ignore_not_found(co_await directory.remove_file(store::SegmentStore::kRebuildFileName));
}

Task<Result<std::unique_ptr<Store>>> start_store(Runtime& runtime, Directory& directory,
                                                 IdentityFile identity, StoreOptions options) {
  auto index = co_await directory.open_index(kIndexName, open_rocksdb_index);
  DODECA_CO_RETURN_IF_ERROR(index);
  // A killed process may have left names that are not durable.
  DODECA_CO_RETURN_IF_ERROR(co_await directory.sync());
  auto store = std::make_unique<store::SegmentStore>(runtime, directory, std::move(*index),
                                                     identity.disk, options);
  DODECA_CO_RETURN_IF_ERROR(co_await store->start(identity.format_version));
  co_return std::unique_ptr<Store>(std::move(store));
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
          version.attributes.modification_time};
}

std::uint64_t get_reserve_file_size(std::uint64_t capacity_bytes) {
  constexpr std::uint64_t kIndexOpeningBytes = 512 << 10;
  // The start copies up to a whole journal into the segments.
  const std::uint64_t start_bytes =
      store::SpaceBudget(capacity_bytes, 0).get_journal_size() + kIndexOpeningBytes;
  return std::max(start_bytes, std::clamp<std::uint64_t>(capacity_bytes / 512, 1 << 20, 512 << 20));
}

Task<Status> format_store(Directory& directory, DiskIdentity identity) {
  return create_first_file(directory, store::kIdentityFileName,
                           {store::encode_file_header({identity})});
}

Task<Result<std::unique_ptr<Store>>> Store::open(Runtime& runtime, Directory& directory,
                                                 StoreOptions options) {
  if (options.capacity_bytes == 0) {
    co_return make_error(ErrorCode::kInvalidArgument, "capacity_bytes=0 must be positive");
  }
  const Result<IdentityFile> identity = co_await read_identity(directory, options.cluster_id);
  DODECA_CO_RETURN_IF_ERROR(identity);
  // An interrupted format may have left the identity file unsynced. A power loss must not drop it
  // and keep a later file, because such a directory can be neither opened nor formatted.
  DODECA_CO_RETURN_IF_ERROR(co_await directory.sync());
  // Opening the index writes to the file system, which may be full. A failure recurs there.
  store::ReserveFile reserve_file(directory, options.reserve_file_bytes);
  std::ignore = co_await reserve_file.adjust_allocation();
  const bool is_rebuild_requested =
      (co_await directory.open_file(store::SegmentStore::kRebuildFileName, OpenMode::kExisting))
          .has_value();
  if (!is_rebuild_requested) {
    auto store = co_await start_store(runtime, directory, *identity, options);
    if (!has_error_code(store, ErrorCode::kCorruption)) co_return store;
    log_warning("discarding the corrupt index: {}", store.error().message);
  }
  DODECA_CO_RETURN_IF_ERROR(co_await discard_index(directory));
  co_return co_await start_store(runtime, directory, *identity, options);
}

}  // namespace dodeca
