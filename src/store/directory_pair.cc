#include "store/directory_pair.h"

#include "common/log.h"
#include "common/rare_path.h"
#include "store/index/rocksdb_index.h"
#include "store/log/write_journal.h"
#include "store/space/reserve_file.h"

namespace dodeca::store {
namespace {

// Each directory of a pair has one of these files. Their content is equal, and never changes.
constexpr const char* kDataPairingName = "paired-as-data";
constexpr const char* kFastPairingName = "paired-as-fast";
constexpr std::size_t kRowsPerCopy = 4096;

struct Pairing {
  DiskId log_disk_id{};  // That of the first data directory.
  SegmentId first_fast_segment{1};
  DiskId first_fast_disk_id{};

  bool operator==(const Pairing&) const = default;
};

struct DirectoryContent {
  bool has_name(std::string_view name) const { return std::ranges::binary_search(names, name); }
  bool has_log() const { return last_segment || has_name(WriteJournal::kFileName); }

  std::vector<std::string> names;
  std::optional<SegmentId> last_segment;
  std::optional<Pairing> pairing;
};

Task<Result<DirectoryContent>> read_content(Directory& directory, const char* pairing_name) {
  auto names = co_await directory.list_names();
  DODECA_CO_RETURN_IF_ERROR(names);
  DirectoryContent content{std::move(*names)};
  for (const std::string& name : content.names)
    content.last_segment = std::max(content.last_segment, parse_segment_name(name));
  if (!content.has_name(pairing_name)) co_return content;
  const Result<Buffer> bytes = co_await read_whole_file(directory, pairing_name);
  DODECA_CO_RETURN_IF_ERROR(bytes);
  const std::string_view view = bytes->get_view();
  const auto log = decode_file_header(view, kLatestFeatureVersion);
  const auto fast = decode_file_header(view.substr(std::min(view.size(), kFileHeaderSize)),
                                       kLatestFeatureVersion);
  if (!log || !fast) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "file={}: {}; restore it from the other directory's paired-as-* file",
                         pairing_name, (log ? fast : log).error().message);
  }
  content.pairing = {log->identity.disk_id, log->segment, fast->identity.disk_id};
  co_return content;
}

// Raises the directory to the first format that has a pairing, and then marks it as paired.
Task<Status> write_pairing(const StoreLayout& layout, const char* name, Pairing pairing) {
  Directory& directory = *layout.data_directory;
  if (layout.format_version < kFeatureVersion2) {
    DODECA_CO_RETURN_IF_ERROR(
        co_await replace_file(directory, kIdentityFileName,
                              {encode_file_header({layout.data_identity}, kFeatureVersion2)}));
  }
  const ClusterId cluster = layout.data_identity.cluster_id;
  co_return co_await replace_file(
      directory, name,
      {encode_file_header({{cluster, pairing.log_disk_id}, pairing.first_fast_segment},
                          kFeatureVersion2),
       encode_file_header({{cluster, pairing.first_fast_disk_id}}, kFeatureVersion2)});
}

Task<Status> copy_index(Directory& source_directory, Directory& target_directory) {
  const auto source = co_await source_directory.open_index(kIndexName, open_rocksdb_index);
  DODECA_CO_RETURN_IF_ERROR(source);
  const auto target = co_await target_directory.open_index(kIndexName, open_rocksdb_index);
  DODECA_CO_RETURN_IF_ERROR(target);
  log_info("copying the index to the fast directory: size={}", (*source)->get_disk_bytes());
  const std::string end_key = "\xff";
  for (std::string key; key < end_key;) {
    Result<IndexPage> page = co_await (*source)->read_page(key, end_key, kRowsPerCopy);
    DODECA_CO_RETURN_IF_ERROR(page);
    IndexBatch batch;
    for (const auto& [row_key, value] : page->rows) batch.add_update({row_key, value});
    co_await (*target)->wait_for_batch();
    DODECA_CO_RETURN_IF_ERROR((*target)->apply(std::move(batch)));
    key = std::move(page->end_key);
  }
  co_return co_await (*target)->flush();
}

Status check_contents(const DirectoryContent& data, const DirectoryContent& fast) {
  const auto refuse = [](std::string_view reason) {
    return make_error(ErrorCode::kFailedPrecondition, "{}", reason);
  };
  if (data.has_name(kFastPairingName) || fast.has_name(kDataPairingName)) {
    return refuse("data_directory is a fast directory, or fast_directory is a data directory");
  }
  if (!fast.pairing && fast.has_log()) {
    return refuse("fast_directory has the files of a node that does not belong to data_directory");
  }
  if (data.pairing) {
    if (!fast.pairing || data.pairing == fast.pairing) return {};
    return refuse("data_directory and fast_directory belong to different nodes");
  }
  if (!data.has_log()) return {};
  if (fast.pairing || (data.last_segment && is_cold_segment(*data.last_segment))) {
    return refuse(
        "data_directory has pieces, but is not paired with this fast_directory: it belongs to "
        "another "
        "node or is an old copy; mount the right disks, or empty and format one of them");
  }
  return {};
}

// The data directory's index stays valid until both directories are paired.
Task<Status> prepare_fast_directory(const StoreLayout& data, const DirectoryContent& content,
                                    Directory& fast_directory) {
  DODECA_CO_RETURN_IF_ERROR(ignore_not_found(co_await fast_directory.remove_index(kIndexName)));
  if (!content.has_name(kIndexName)) co_return Status();
  count_rare_path("start copies the index to the fast directory");
  const Status status = co_await copy_index(*data.data_directory, fast_directory);
  if (!has_error_code(status, ErrorCode::kCorruption)) co_return status;
  log_warning("discarding the corrupt index: {}", status.error().message);
  co_return ignore_not_found(co_await fast_directory.remove_index(kIndexName));
}

Task<Status> remove_moved_files(Directory& directory, const DirectoryContent& content) {
  if (content.has_name(kIndexName))
    DODECA_CO_RETURN_IF_ERROR(co_await directory.remove_index(kIndexName));
  for (const char* name :
       {WriteJournal::kFileName, ReserveFile::kFileName, ReserveFile::kStartFileName}) {
    if (content.has_name(name)) DODECA_CO_RETURN_IF_ERROR(co_await directory.remove_file(name));
  }
  co_return co_await directory.sync();
}

}  // namespace

Status ignore_not_found(Status status) {
  return has_error_code(status, ErrorCode::kNotFound) ? Status() : std::move(status);
}

Task<Result<StoreLayout>> read_layout(Directory& directory, std::string role,
                                      ClusterId cluster_id) {
  const Result<Buffer> bytes = co_await read_whole_file(directory, kIdentityFileName);
  if (has_error_code(bytes, ErrorCode::kNotFound)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the {} directory is not formatted: file={} does not exist; "
                         "mount the disk, or if it is new, run: dodeca node format",
                         role, kIdentityFileName);
  }
  DODECA_CO_RETURN_IF_ERROR(bytes);
  const Result<FileHeader> header = decode_file_header(bytes->get_view(), kLatestFeatureVersion);
  if (!header) {
    co_return make_error(header.error().code, "file={}: {}", kIdentityFileName,
                         header.error().message);
  }
  if (header->identity.cluster_id != cluster_id) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the {} directory has cluster_id={:016x}, expected {:016x}", role,
                         to_integer(header->identity.cluster_id), to_integer(cluster_id));
  }
  // An interrupted format may have left the identity file unsynced. A power loss must not drop it
  // and keep a later file, because such a directory can be neither opened nor formatted.
  DODECA_CO_RETURN_IF_ERROR(co_await directory.sync());
  co_return StoreLayout{&directory, header->identity, get_file_header_version(bytes->get_view())};
}

Task<Status> check_directory_is_unpaired(Directory& directory) {
  const auto content = co_await read_content(directory, kDataPairingName);
  DODECA_CO_RETURN_IF_ERROR(content);
  if (content->has_name(kFastPairingName))
    co_return make_error(ErrorCode::kFailedPrecondition, "data_directory is a fast directory");
  if (!content->pairing && !is_cold_segment(content->last_segment.value_or(SegmentId{})))
    co_return Status();
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "the index and the records are in a fast directory: set fast_directory, to "
                       "a newly formatted one if that is lost");
}

Task<Result<StoreLayout>> pair_directories(StoreLayout data, StoreLayout fast,
                                           SettleStore settle_store) {
  auto data_content = co_await read_content(*data.data_directory, kDataPairingName);
  DODECA_CO_RETURN_IF_ERROR(data_content);
  const auto fast_content = co_await read_content(*fast.data_directory, kFastPairingName);
  DODECA_CO_RETURN_IF_ERROR(fast_content);
  DODECA_CO_RETURN_IF_ERROR(check_contents(*data_content, *fast_content));
  if (!data_content->pairing && data_content->has_log()) {
    DODECA_CO_RETURN_IF_ERROR(co_await settle_store());
    data_content = co_await read_content(*data.data_directory, kDataPairingName);
    DODECA_CO_RETURN_IF_ERROR(data_content);
  }
  const Pairing new_pairing{data.data_identity.disk_id,
                            get_next_segment(data_content->last_segment.value_or(SegmentId{})),
                            fast.data_identity.disk_id};
  const Pairing pairing =
      data_content->pairing.value_or(fast_content->pairing.value_or(new_pairing));
  if (!fast_content->pairing)
    DODECA_CO_RETURN_IF_ERROR(
        co_await prepare_fast_directory(data, *data_content, *fast.data_directory));
  if (!data_content->pairing)
    DODECA_CO_RETURN_IF_ERROR(co_await write_pairing(data, kDataPairingName, pairing));
  if (!fast_content->pairing)
    DODECA_CO_RETURN_IF_ERROR(co_await write_pairing(fast, kFastPairingName, pairing));
  DODECA_CO_RETURN_IF_ERROR(co_await remove_moved_files(*data.data_directory, *data_content));

  const bool is_first_pair = data.data_identity.disk_id == pairing.log_disk_id &&
                             fast.data_identity.disk_id == pairing.first_fast_disk_id;
  const DiskId mixed_disk_id{mix_bits(to_integer(data.data_identity.disk_id)) ^
                             to_integer(fast.data_identity.disk_id)};
  co_return StoreLayout{data.data_directory,
                        data.data_identity,
                        std::max(data.format_version, kFeatureVersion2),
                        pairing.log_disk_id,
                        is_first_pair ? pairing.log_disk_id : mixed_disk_id,
                        fast.data_directory,
                        pairing.first_fast_segment,
                        !data_content->pairing && fast_content->pairing};
}

}  // namespace dodeca::store
