#include "node/map_archive.h"

#include "common/log.h"
#include "store/log/quarantine.h"

namespace dodeca {
namespace {

constexpr Duration kMinLazyDelay = 15s;
constexpr Duration kMapFetchTimeout = 2s;
// The deltas may reach the size of the snapshot plus this before the file is replaced.
constexpr std::uint64_t kMinDeltaBytes = 16 << 10;

struct JournalRecord {
  MapUpdate update;
  Epoch seal_epoch = 0;
};

}  // namespace

MapArchive::MapArchive(ClusterConnection& connection, Directory& directory,
                       std::string_view content)
    : connection_(connection), history_(connection.get_map_history()), directory_(directory) {
  Epoch seal_epoch = 0;
  file_size_ = content.size();
  if (!take_format_header(kFormat, content)) {
    content = {};
    file_size_ = 0;
  }
  while (const auto payload = take_checksummed_record(content)) {
    const Result<JournalRecord> record = deserialize<JournalRecord>(*payload);
    if (!record || !history_.apply_update(record->update)) {
      file_size_ = 0;
      break;
    }
    if (snapshot_size_ == 0) snapshot_size_ = payload->size();
    seal_epoch = record->seal_epoch;
  }
  history_.set_seal_epoch(seal_epoch);
  if (content.empty() && file_size_ > 0) loaded_epoch_ = history_.get_map()->epoch;
  if (!content.empty()) {
    log_warning("ignoring the last size={} bytes of file={} after epoch={}", content.size(),
                kFileName, history_.get_map()->epoch);
  }
  lazy_writer_.spawn(run_lazy_writes());
}

Task<Result<Buffer>> MapArchive::read_content(Directory& directory) {
  const Result<Buffer> content = co_await read_whole_file(directory, kFileName);
  if (!content) {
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

bool MapArchive::is_write_due(Epoch epoch) const {
  return !is_durable(epoch) || durable_seal_epoch_ < history_.get_seal_epoch();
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
    std::ignore = co_await persist_epoch(history_.get_map()->epoch);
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

Task<Status> MapArchive::write_present_map() {
  const bool can_append = file_ && file_size_ < 2 * snapshot_size_ + kMinDeltaBytes;
  const JournalRecord record{history_.make_update(can_append ? durable_epoch_ : 0),
                             history_.get_seal_epoch()};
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
  }
  durable_epoch_ = epoch;
  durable_seal_epoch_ = record.seal_epoch;
  durable_buckets_ = std::move(buckets);
  co_return {};
}

Task<Status> MapArchive::replace_archive(Buffer record) {
  file_.reset();
  BufferChain content{Buffer(encode_format_header(kFormat)), std::move(record)};
  file_size_ = snapshot_size_ = get_total_size(content);
  DODECA_CO_RETURN_IF_ERROR(co_await replace_file(directory_, kFileName, std::move(content)));
  const auto file = co_await directory_.open_file(kFileName, OpenMode::kExisting);
  DODECA_CO_RETURN_IF_ERROR(file);
  file_ = *file;
  co_return {};
}

}  // namespace dodeca
