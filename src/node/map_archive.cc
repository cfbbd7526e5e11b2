#include "node/map_archive.h"

#include "cluster/encrypted_keys.h"
#include "common/log.h"
#include "store/log/quarantine.h"

namespace dodeca {
namespace {

constexpr Duration kMinLazyDelay = 15s;
constexpr Duration kMapFetchTimeout = 2s;
// The deltas may reach the size of the snapshot plus this before the file is replaced.
constexpr std::uint64_t kMinDeltaBytes = 16 << 10;

// Durably overwrites the content with zeros.
Task<Status> erase_file_content(File& file) {
  const Result<std::uint64_t> size = co_await file.get_size();
  DODECA_CO_RETURN_IF_ERROR(size);
  if (*size == 0) co_return {};
  co_return co_await file.write(0, {Buffer(std::string(*size, '\0'))}, Durability::kSynced);
}

bool is_intact(std::string_view content) {
  if (!take_format_header(MapArchive::kFormat, content)) return false;
  while (take_checksummed_record(content)) {
  }
  return content.empty();
}

}  // namespace

MapArchive::MapArchive(ClusterConnection& connection, Directory& directory,
                       ClusterCredentials credentials, std::string_view content)
    : connection_(connection),
      history_(connection.get_map_history()),
      directory_(directory),
      credentials_(std::move(credentials)) {
  Epoch seal_epoch = 0;
  file_size_ = content.size();
  file_version_ = take_format_header(kFormat, content).value_or(0);
  if (file_version_ == 0) {
    content = {};
    file_size_ = 0;
  }
  while (const auto payload = take_checksummed_record(content)) {
    const Result<Record> record = deserialize<Record>(*payload);
    if (!record || !load_record(*record)) {
      file_size_ = 0;
      break;
    }
    if (snapshot_size_ == 0) snapshot_size_ = payload->size();
    seal_epoch = record->seal_epoch;
  }
  history_.set_seal_epoch(seal_epoch);
  file_key_change_count_ = history_.get_key_change_count();
  if (content.empty() && file_size_ > 0 && !has_alternate_secret_) {
    loaded_epoch_ = history_.get_map()->epoch;
  }
  if (!content.empty()) {
    log_warning("ignoring the last size={} bytes of file={} after epoch={}", content.size(),
                kFileName, history_.get_map()->epoch);
  }
  lazy_writer_.spawn(run_lazy_writes());
}

Status MapArchive::load_record(Record record) {
  MapUpdate& update = record.update;
  if (file_version_ == kFeatureVersion1 || update.snapshot.empty())
    return history_.apply_update(update);
  Result<ClusterMap> map = deserialize<ClusterMap>(update.snapshot);
  DODECA_RETURN_IF_ERROR(map);
  std::optional<AccessKeys> keys = decrypt_access_keys(credentials_.secret, record.encrypted_keys);
  if (!keys && !credentials_.alternate_secret.empty()) {
    keys = decrypt_access_keys(credentials_.alternate_secret, record.encrypted_keys);
    has_alternate_secret_ = keys.has_value();
  }
  update.lacks_access_keys = !keys;
  if (keys) {
    map->access_keys = std::move(*keys);
    update.snapshot = Buffer(serialize(*map));
  } else {
    log_warning(
        "the access keys in file={} need another cluster secret; fetching them from the monitors",
        kFileName);
  }
  return history_.apply_update(update);
}

Task<Result<Buffer>> MapArchive::read_content(Directory& directory, Store& store) {
  const Result<Buffer> content = co_await read_whole_file(directory, kFileName);
  if (!content) {
    if (has_error_code(content, ErrorCode::kIoError)) store.record_read_error();
    if (!has_error_code(content, ErrorCode::kNotFound)) {
      log_warning("ignoring file={}: {}", kFileName, content.error().message);
    }
    co_return Buffer();
  }
  std::string_view records = content->get_view();
  const auto status = take_format_header(kFormat, records);
  if (has_error_code(status, ErrorCode::kFailedPrecondition)) {
    co_return make_error(status.error().code, "file={}: {}", kFileName, status.error().message);
  }
  // A crash can damage only what follows the first record.
  if (status && take_checksummed_record(records)) co_return content;
  std::ignore = co_await quarantine_file(directory, kFileName, "it has no intact map");
  co_return Buffer();
}

Task<Status> MapArchive::scrub_file(Store& store) {
  // Without file_, a write is running or will replace the file. An append changes no earlier byte.
  if (const std::shared_ptr<File> file = file_) {
    const std::uint64_t size = file_size_;
    const Result<Buffer> content = co_await file->read_uncached(0, size);
    if (has_error_code(content, ErrorCode::kUnavailable)) co_return Failure(content.error());
    // A write may have replaced the file during the read.
    const bool is_unlinked =
        file == file_ && has_error_code(file->verify_path(), ErrorCode::kNotFound);
    if (!is_unlinked && content && content->size() == size && is_intact(content->get_view()))
      co_return {};
    if (!content) store.record_read_error();
    log_warning("replacing file={}: {}", kFileName,
                content ? "it is corrupt or deleted" : content.error().message);
    is_damaged_ = true;
  }
  if (!is_damaged_) co_return {};
  DODECA_CO_RETURN_IF_ERROR(store.check_disk());
  co_return co_await persist_epoch(history_.get_map()->epoch);
}

bool MapArchive::is_write_due(Epoch epoch) const {
  return is_damaged_ || !is_durable(epoch) || durable_seal_epoch_ < history_.get_seal_epoch();
}

Task<Status> MapArchive::persist_epoch(Epoch epoch) {
  DODECA_CHECK(epoch <= history_.get_map()->epoch);
  while (is_write_due(epoch)) {
    requested_epoch_ = std::max(requested_epoch_, epoch);
    // A separate task writes, so that the cancellation of a caller leaves no write in flight.
    if (writer_.empty()) writer_.spawn(run_requested_writes());
    co_await write_finished_.wait();
    if (!last_status_ && is_write_due(epoch)) co_return last_status_;
  }
  co_return {};
}

Task<Status> MapArchive::cover_write(const WriteRecord& record) {
  const TimePoint deadline = connection_.get_runtime().get_time() + kMapFetchTimeout;
  DODECA_CO_RETURN_IF_ERROR(co_await connection_.fetch_epoch(record.begin_epoch, deadline));
  co_return co_await persist_epoch(record.begin_epoch);
}

Duration MapArchive::get_stall_duration() const {
  return writer_.empty() ? Duration() : connection_.get_runtime().get_time() - write_start_time_;
}

Task<> MapArchive::run_requested_writes() {
  do {
    write_start_time_ = connection_.get_runtime().get_time();
    const Epoch loaded_epoch = std::exchange(loaded_epoch_, 0);
    if (loaded_epoch == 0 || !co_await sync_loaded_file(loaded_epoch)) {
      last_status_ = co_await write_present_map();
    }
    write_finished_.notify_all();
  } while (last_status_ && is_write_due(requested_epoch_));
  if (!last_status_)
    log_warning("cannot write file={}: {}", kFileName, last_status_.error().message);
}

// The first map is written at once: it tells a new node where to find the cluster. Afterwards, a
// random delay keeps the nodes from syncing at the same instant.
Task<> MapArchive::run_lazy_writes() {
  Runtime& runtime = connection_.get_runtime();
  for (Duration delay{};;
       delay = kMinLazyDelay + Duration(runtime.generate_random() % kMinLazyDelay.count())) {
    co_await history_.wait_for_epoch(durable_epoch_ + 1, kNoDeadline);
    co_await runtime.sleep_for(delay);
    const Epoch epoch = history_.get_map()->epoch;
    std::ignore = co_await persist_epoch(epoch);
  }
}

// A killed process may have left the file in the cache. Unlike a new file, this needs no free
// space.
Task<Status> MapArchive::sync_loaded_file(Epoch epoch) {
  const auto file = co_await directory_.open_file(kFileName, OpenMode::kExisting);
  DODECA_CO_RETURN_IF_ERROR(file);
  DODECA_CO_RETURN_IF_ERROR(co_await rewrite_file_tail(**file, 0));
  DODECA_CO_RETURN_IF_ERROR(co_await directory_.sync());
  file_ = *file;
  durable_epoch_ = epoch;
  co_return {};
}

MapArchive::Record MapArchive::make_record(bool may_use_deltas) {
  Record record{history_.make_update(may_use_deltas ? durable_epoch_ : 0),
                history_.get_seal_epoch()};
  if (record.update.snapshot.empty()) return record;
  ClusterMap map = *history_.get_map();
  const AccessKeys keys = std::exchange(map.access_keys, {});
  record.update.snapshot = Buffer(serialize(map));
  if (!history_.lacks_access_keys()) {
    record.encrypted_keys =
        encrypt_access_keys(connection_.get_runtime(), credentials_.secret, keys);
  }
  return record;
}

Task<Status> MapArchive::write_present_map() {
  const std::uint64_t key_change_count = history_.get_key_change_count();
  const bool can_append =
      file_ && !is_damaged_ && file_size_ < 2 * snapshot_size_ + kMinDeltaBytes &&
      file_version_ == kFormat.version && key_change_count == file_key_change_count_;
  const Record record = make_record(can_append);
  const Epoch epoch = history_.get_map()->epoch;
  std::set<BucketId> buckets;
  // A map from before the activation is no basis for the recovery of an object.
  if (history_.get_map()->header.placement_state == PlacementState::kActive) {
    for (const auto& [name, bucket] : history_.get_map()->buckets) buckets.insert(bucket.id);
  }

  const Buffer bytes(encode_checksummed_record(serialize(record)));
  if (can_append && record.update.snapshot.empty()) {
    const std::shared_ptr<File> file = std::exchange(file_, nullptr);
    DODECA_CO_RETURN_IF_ERROR(co_await file->write(file_size_, {bytes}, Durability::kSynced));
    file_ = file;
    file_size_ += bytes.size();
  } else {
    DODECA_CO_RETURN_IF_ERROR(co_await replace_archive(bytes));
    file_key_change_count_ = key_change_count;
  }
  durable_epoch_ = epoch;
  durable_seal_epoch_ = record.seal_epoch;
  durable_buckets_ = std::move(buckets);
  co_return {};
}

// The temporary file of an interrupted replacement and the quarantined files can contain keys.
Task<Status> MapArchive::erase_plaintext_leftovers() {
  const auto names = co_await directory_.list_names();
  DODECA_CO_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (name == kFileName || name.find(kFileName) == std::string::npos) continue;
    const auto file = co_await directory_.open_file(name, OpenMode::kExisting);
    DODECA_CO_RETURN_IF_ERROR(file);
    const std::string header = encode_format_header(kFormat);
    if (const auto start = co_await (*file)->read(0, header.size());
        start && start->get_view() == header)
      continue;
    std::ignore = co_await erase_file_content(**file);
    DODECA_CO_RETURN_IF_ERROR(co_await directory_.remove_file(name));
  }
  co_return {};
}

Task<Status> MapArchive::replace_archive(Buffer record) {
  file_.reset();
  std::shared_ptr<File> plaintext_file;
  if (file_version_ <= kFeatureVersion1) {
    if (const Status status = co_await erase_plaintext_leftovers(); !status) {
      log_warning("cannot remove an old copy of file={}: {}", kFileName, status.error().message);
    }
    plaintext_file =
        (co_await directory_.open_file(kFileName, OpenMode::kExisting)).value_or(nullptr);
  }
  BufferChain content{Buffer(encode_format_header(kFormat)), std::move(record)};
  file_size_ = snapshot_size_ = get_total_size(content);
  DODECA_CO_RETURN_IF_ERROR(co_await replace_file(directory_, kFileName, std::move(content)));
  file_version_ = kFormat.version;
  is_damaged_ = false;
  if (plaintext_file) std::ignore = co_await erase_file_content(*plaintext_file);
  const auto file = co_await directory_.open_file(kFileName, OpenMode::kExisting);
  DODECA_CO_RETURN_IF_ERROR(file);
  file_ = *file;
  co_return {};
}

}  // namespace dodeca
