#include "node/background/write_prober.h"

#include "common/log.h"

namespace dodeca {
namespace {

constexpr Duration kRetryInterval = 1s;
constexpr Duration kFullQueueDelay = 50ms;
// The probe of a file has three operations, each of which can be slow on a loaded disk.
constexpr Duration kFileProbeTimeout = 5s;
// Older than any lease request.
constexpr Duration kInitialProbeAge = 24h * 365;

}  // namespace

WriteProber::WriteProber(ClusterConnection& connection, std::vector<Directory*> directories,
                         Store& store, MapArchive& archive)
    : connection_(connection),
      runtime_(connection.get_runtime()),
      directories_(std::move(directories)),
      store_(store),
      archive_(archive),
      next_request_time_(runtime_.get_time()),
      end_time_(runtime_.get_time() - kInitialProbeAge) {
  tasks_.spawn(run_probes());
}

void WriteProber::request_probe() {
  if (is_requested_ || runtime_.get_time() < next_request_time_) return;
  is_requested_ = true;
  next_request_time_ = runtime_.get_time() + kHeartbeatInterval;
  requested_.notify_all();
}

Duration WriteProber::get_stall_duration() const {
  if (!file_probe_start_time_) return {};
  return std::max(runtime_.get_time() - *file_probe_start_time_ - kFileProbeTimeout, Duration());
}

Task<> WriteProber::run_probes() {
  while (true) {
    if (!is_requested_) {
      co_await requested_.wait_until(runtime_,
                                     runtime_.get_time() + (status_ ? kInterval : kRetryInterval));
    }
    const bool was_requested = is_requested_;
    const Status status = co_await probe_disk(/*includes_log=*/was_requested || !status_);
    const bool has_changed = status.has_value() != status_.has_value();
    if (has_changed && status) log_info("the disk accepts writes again");
    if (has_changed && !status) log_warning("the write probe failed: {}", status.error().message);
    status_ = status;
    if (was_requested) {
      is_requested_ = false;
      end_time_ = runtime_.get_time();
    }
    if ((was_requested || has_changed) && observer_) observer_();
  }
}

Task<Status> WriteProber::probe_disk(bool includes_log) {
  // A probe must not create a file in a directory that has been emptied.
  DODECA_CO_RETURN_IF_ERROR(store_.check_disk());
  Status file_status;
  Notifier file_finished;
  // The heartbeat reports a full disk anyway, and deletes need its remaining space. An empty file
  // takes none, and still reveals a stall.
  if (store_.get_usage().is_full) {
    co_await record_file_probe(/*includes_sync=*/false, file_status, file_finished);
    co_return Status();
  }
  if (!archive_.get_last_status()) {
    DODECA_CO_RETURN_IF_ERROR(co_await archive_.persist_epoch(connection_.get_map()->epoch));
  }
  const bool was_idle = std::exchange(commit_count_, count_commits()) == count_commits();
  TaskScope file_probe;
  file_probe.spawn(record_file_probe(was_idle && !includes_log, file_status, file_finished));
  // If the file system hangs, a record in the log lets the store's own rule report the stall.
  if (!includes_log && !file_probe.empty()) {
    includes_log =
        !co_await file_finished.wait_until(runtime_, runtime_.get_time() + kRetryInterval);
  }
  Status log_status;
  if (includes_log) log_status = co_await probe_log();
  co_await file_probe.join_all();
  co_return log_status ? file_status : log_status;
}

Task<> WriteProber::record_file_probe(bool includes_sync, Status& status, Notifier& finished) {
  for (Directory* directory : directories_) {
    file_probe_start_time_ = runtime_.get_time();
    if (status) status = co_await probe_file(*directory, includes_sync);
  }
  file_probe_start_time_.reset();
  finished.notify_all();
}

Task<Status> WriteProber::probe_file(Directory& directory, bool includes_sync) {
  auto file = co_await directory.open_file(kFileName, OpenMode::kCreateNew);
  if (has_error_code(file, ErrorCode::kAlreadyExists)) {
    DODECA_CO_RETURN_IF_ERROR(co_await directory.remove_file(kFileName));
    file = co_await directory.open_file(kFileName, OpenMode::kCreateNew);
  }
  DODECA_CO_RETURN_IF_ERROR(file);
  Status status;
  if (includes_sync) {
    status = co_await (*file)->write(0, {Buffer(std::string(kFileName))}, Durability::kSynced);
  }
  const Status removal = co_await directory.remove_file(kFileName);
  co_return status ? removal : status;
}

// No write links the blob, so the store makes the record durable and then ignores it.
Task<Status> WriteProber::probe_log() {
  const BlobId blob{};
  const auto blocks = encode_row(blob, 0, Buffer(std::string(1, '\0')));
  for (const std::uint64_t commit_count = count_commits();;
       co_await runtime_.sleep_for(kFullQueueDelay)) {
    const std::vector<ShardId> shards = store_.list_shards();
    const auto shard = std::ranges::find_if(
        shards, [&](ShardId id) { return !store_.find_shard(id.group)->is_being_removed; });
    if (shard == shards.end()) co_return Status();
    const Result<std::uint64_t> result =
        co_await store_.put_blocks(*shard, blob, {blocks[shard->slot]}, {.requires_link = true});
    // kFailedPrecondition: the removal of the shard has just begun.
    if (has_error_code(result, ErrorCode::kFailedPrecondition)) continue;
    if (!has_error_code(result, ErrorCode::kOverloaded)) co_return result.map([](std::uint64_t) {});
    // The queue is full of other records, whose commit proves the same.
    if (count_commits() != commit_count) co_return Status();
  }
}

}  // namespace dodeca
