#include "simulation/cluster/workloads/multipart_workload.h"

#include "object/list/listing.h"
#include "simulation/cluster/checkers/garbage_checker.h"
#include "simulation/cluster/harness/convergence.h"

namespace dodeca {
namespace {

constexpr long kMaxPendingCount = 8;
constexpr std::uint64_t kOpenValue = 1;
constexpr std::size_t kMaxPartSize = 2 * kRowSize + 100;
constexpr std::size_t kMaxContentOffset = 1 << 16;
constexpr Duration kSettleTimeout = 180s;

std::uint64_t get_value(const ObjectAttributes& attributes) { return std::stoull(attributes.etag); }

bool is_closed_error(const auto& result) { return has_error_code(result, ErrorCode::kNotFound); }

}  // namespace

Buffer make_part_content(std::uint64_t value, std::size_t size) {
  thread_local const Buffer bytes(Random(1).draw_bytes(kMaxContentOffset + kMaxPartSize));
  return bytes.get_slice(value * 257 % kMaxContentOffset, size);
}

Task<Status> write_part(ObjectClient& client, ObjectKey key, std::uint64_t value,
                        std::size_t size) {
  const std::unique_ptr<ObjectWriter> writer = client.begin_write(std::move(key));
  writer->select_layout(BlobLayout(value % 2), size);
  DODECA_CO_RETURN_IF_ERROR(co_await writer->append(make_part_content(value, size)));
  co_return co_await writer->commit({.etag = std::to_string(value)});
}

Task<Result<std::string>> read_content(ObjectReader& reader) {
  for (std::string content;;) {
    const Result<BufferChain> buffers = co_await reader.read_next();
    DODECA_CO_RETURN_IF_ERROR(buffers);
    if (buffers->empty()) co_return content;
    for (const Buffer& buffer : *buffers) content += buffer.get_view();
  }
}

MultipartWorkload::MultipartWorkload(SimulatedCluster& cluster)
    : cluster_(cluster), random_(cluster.simulator.get_random()) {
  DODECA_CHECK(cluster.call_leader(CreateBucketRequest{"multipart", 2}));
  bucket_ = cluster.get_map().buckets.at("multipart").id;
}

MultipartWorkload::~MultipartWorkload() {
  for (Machine* gateway : cluster_.get_gateways())
    cluster_.crash_machine(*gateway, CrashMode::kKill);
}

void MultipartWorkload::set_enabled(bool is_enabled) {
  if (!std::exchange(is_enabled_, is_enabled) && is_enabled) schedule_next_burst();
}

void MultipartWorkload::schedule_next_burst() {
  cluster_.simulator.schedule_event(random_.draw_duration(1us, 600ms), [this] {
    if (!is_enabled_) return;
    const int key_index = random_.draw_below(kKeyCount);
    for (int count = random_.draw_between(1, 5); count > 0; --count) {
      Machine& gateway = *random_.draw_element(cluster_.get_gateways());
      if (!gateway.is_running() || pending_token_.use_count() > kMaxPendingCount) continue;
      gateway.process->spawn(run_random_operation(gateway, key_index));
    }
    schedule_next_burst();
  });
}

Task<> MultipartWorkload::run_random_operation(Machine& gateway, int key_index) {
  const std::shared_ptr<int> token = pending_token_;
  const Duration step = cluster_.get_options().get_max_step_latency();
  co_await gateway.process->sleep_for(random_.draw_duration(0us, 10 * step));
  ObjectClient& client = *gateway.client;
  Upload* upload = current_uploads_.at(key_index);
  if (upload != nullptr && random_.draw_bool(0.1)) upload = &random_.draw_element(uploads_);
  const std::uint64_t choice = random_.draw_below(100);
  auto [name, task] = [&]() -> std::pair<std::string, Task<Status>> {
    if (choice < 12) return {"read", read_object(client, key_index)};
    if (choice < 14) return {"delete", delete_object(client, key_index)};
    if (choice < 16) return {"list uploads", list_uploads(gateway)};
    if (upload == nullptr) return {"create", create_upload(client, key_index)};
    if (choice < 75) return {"upload part", upload_part(client, *upload)};
    if (choice < 82) return {"list parts", list_parts(client, *upload)};
    if (choice < 96) return {"complete", run_completion(client, *upload)};
    return {"abort", run_abort(client, *upload)};
  }();
  const Status status = co_await std::move(task);
  if (is_closed_error(status) && upload == current_uploads_.at(key_index)) {
    current_uploads_.at(key_index) = nullptr;
  }
  cluster_.report.count_event("multipart: " + name +
                              (status                    ? ""
                               : is_closed_error(status) ? ", closed"
                                                         : ", failed"));
}

Task<Status> MultipartWorkload::create_upload(ObjectClient& client, int key_index) {
  const std::uint64_t start_time = ++sequence_number_;
  const Result<UploadId> id = co_await client.create_upload(get_key(key_index), {});
  DODECA_CO_RETURN_IF_ERROR(id);
  current_uploads_.at(key_index) =
      &uploads_.emplace_back(Upload{key_index,
                                    make_upload_key(get_key(key_index), *id),
                                    {{true, kOpenValue, start_time, ++sequence_number_}}});
  co_return Status{};
}

Task<Status> MultipartWorkload::upload_part(ObjectClient& client, Upload& upload) {
  const std::uint64_t start_time = ++sequence_number_;
  const Result<WriteRecord> record = co_await client.get_record(upload.key);
  if (record || is_closed_error(record))
    record_read(upload.history, record ? kOpenValue : kAbsentValue, start_time);
  DODECA_CO_RETURN_IF_ERROR(record);
  DODECA_CO_RETURN_IF_ERROR(
      co_await confirm_open_upload(client, upload, start_time, PendingCompletionPolicy::kFinish));
  const std::uint64_t value = values_.size();
  const std::size_t size = random_.draw_below(random_.draw_bool(0.01) ? kMaxPartSize : 200);
  values_.push_back({size});
  const std::uint32_t index = random_.draw_below(kPartCount);
  History& history = upload.part_histories.at(index);
  History& client_history = upload.client_part_histories.at(index);
  const std::size_t access = begin_write(history, value);
  const std::size_t client_access = begin_write(client_history, value);
  DODECA_CO_RETURN_IF_ERROR(
      co_await write_part(client, make_part_key(upload.key, index + 1), value, size));
  history[access].end_time = ++sequence_number_;
  DODECA_CO_RETURN_IF_ERROR(
      co_await confirm_open_upload(client, upload, start_time, PendingCompletionPolicy::kFinish));
  client_history[client_access].end_time = ++sequence_number_;
  co_return Status{};
}

Task<Status> MultipartWorkload::list_parts(ObjectClient& client, Upload& upload) {
  const std::uint64_t start_time = ++sequence_number_;
  const Result<OpenUpload> listing = co_await read_open_upload(client, upload.key, {1, kPartCount});
  if (is_closed_error(listing)) record_read(upload.history, kAbsentValue, start_time);
  DODECA_CO_RETURN_IF_ERROR(listing);
  record_parts(upload, *listing, start_time);
  DODECA_CO_RETURN_IF_ERROR(co_await confirm_open_upload(
      client, upload, start_time, PendingCompletionPolicy::kFinishIfPartsDiffer));
  record_part_reads(upload.client_part_histories, *listing, start_time);
  co_return Status{};
}

Task<Status> MultipartWorkload::confirm_open_upload(ObjectClient& client, Upload& upload,
                                                    std::uint64_t start_time,
                                                    PendingCompletionPolicy policy) {
  const Status status = co_await check_upload_incomplete(client, upload.key, policy);
  if (status || is_closed_error(status))
    record_read(upload.client_reads, status ? kOpenValue : kAbsentValue, start_time);
  co_return status;
}

Task<Status> MultipartWorkload::run_completion(ObjectClient& client, Upload& upload) {
  const std::uint64_t start_time = ++sequence_number_;
  History& history = object_histories_.at(upload.key_index);
  std::optional<std::size_t> access;
  std::size_t closing = 0;
  // An attempt that a later one follows must have had no effect, so its value is replaced.
  const auto assembler = [&](const OpenUpload& listing) -> Result<AssembledObject> {
    record_parts(upload, listing, start_time);
    AssembledObject object{.attributes = {.etag = std::to_string(values_.size())}};
    Value value;
    // An earlier listing stands for a gateway that stalled while its parts were being freed.
    std::vector<std::vector<PartVersion>>& listings = listings_.at(upload.key_index);
    listings.push_back(listing.parts);
    const bool is_stale = !access && random_.draw_bool(0.3);
    for (const PartVersion& part : is_stale ? random_.draw_element(listings) : listing.parts) {
      if (random_.draw_bool(0.1)) continue;
      if (part.blob) object.blobs.push_back(*part.blob);
      value.parts.push_back(get_value(part.attributes));
      if (!is_stale) value.own_parts[part.number] = value.parts.back();
    }
    if (access) {
      cluster_.report.count_event("multipart: completion lost a part and lists again");
    } else {
      access = begin_write(history, values_.size());
      upload.completion_indexes.push_back(*access);
      closing = begin_write(upload.history, kAbsentValue);
    }
    history[*access].value = values_.size();
    values_.push_back(std::move(value));
    return object;
  };
  const Result<ObjectAttributes> object =
      (co_await complete_upload(client, upload.key, {1, kPartCount}, assembler))
          .map([](const AssembledObject& completed) { return completed.attributes; });
  if (!object && !is_closed_error(object)) co_return Failure(object.error());
  if (object) check_single_completion(*object);
  if (object && access && get_value(*object) == history[*access].value) {
    history[*access].end_time = ++sequence_number_;
    upload.history[closing].end_time = ++sequence_number_;
    co_return Status{};
  }
  if (access) history[*access].value = UINT64_MAX - *access;  // No read may return the attempt.
  record_read(upload.history, kAbsentValue, start_time);
  DODECA_CO_RETURN_IF_ERROR(object);
  cluster_.report.count_event("multipart: repeated completion");
  record_read(history, get_value(*object), start_time);
  co_return Status{};
}

Task<Status> MultipartWorkload::run_abort(ObjectClient& client, Upload& upload) {
  const std::size_t access = begin_write(upload.history, kAbsentValue);
  const Status status = co_await abort_upload(client, upload.key);
  if (status || is_closed_error(status)) {
    upload.is_aborted |= status.has_value();
    upload.history[access].is_write = status.has_value();
    upload.history[access].end_time = ++sequence_number_;
  }
  co_return status;
}

Task<Status> MultipartWorkload::list_uploads(Machine& gateway) {
  const std::uint64_t start_time = ++sequence_number_;
  const std::size_t upload_count = uploads_.size();
  const Result<ListPage> page = co_await list_objects(
      *gateway.connection, *gateway.client,
      {.bucket = bucket_, .kind = KeyKind::kUpload, .includes_completed_uploads = true});
  DODECA_CO_RETURN_IF_ERROR(page);
  for (std::size_t index = 0; index < upload_count; ++index) {
    Upload& upload = uploads_[index];
    const bool is_listed =
        std::ranges::count(page->entries, make_index_name(upload.key), &ListEntry::name) == 1;
    record_read(upload.history, is_listed ? kOpenValue : kAbsentValue, start_time);
  }
  co_return co_await list_incomplete_uploads(gateway);
}

Task<Status> MultipartWorkload::list_incomplete_uploads(Machine& gateway) {
  const std::size_t upload_count = uploads_.size();
  const std::uint64_t start_time = ++sequence_number_;
  const std::set<UploadId> closed_ids = closed_upload_ids_;
  const Result<ListPage> page = co_await list_objects(
      *gateway.connection, *gateway.client, {.bucket = bucket_, .kind = KeyKind::kUpload});
  DODECA_CO_RETURN_IF_ERROR(page);
  for (std::size_t index = 0; index < upload_count; ++index) {
    Upload& upload = uploads_[index];
    const bool is_listed =
        std::ranges::count(page->entries, make_index_name(upload.key), &ListEntry::name) == 1;
    record_read(upload.client_reads, is_listed ? kOpenValue : kAbsentValue, start_time);
    if (is_listed && closed_ids.contains(upload.key.upload_id)) {
      cluster_.report.add_violation("P2: a closed upload of key={} is listed", upload.key.name);
    }
    if (!is_listed) closed_upload_ids_.insert(upload.key.upload_id);
  }
  co_return Status{};
}

Task<Status> MultipartWorkload::delete_object(ObjectClient& client, int key_index) {
  History& history = object_histories_.at(key_index);
  const std::size_t access = begin_write(history, kAbsentValue);
  DODECA_CO_RETURN_IF_ERROR(co_await client.delete_object(get_key(key_index)));
  history[access].end_time = ++sequence_number_;
  co_return Status{};
}

Task<Status> MultipartWorkload::read_object(ObjectClient& client, int key_index) {
  const std::uint64_t start_time = ++sequence_number_;
  History& history = object_histories_.at(key_index);
  const auto reader = co_await client.open_object(get_key(key_index), {});
  if (is_closed_error(reader)) {
    record_read(history, kAbsentValue, start_time);
    co_return Status{};
  }
  DODECA_CO_RETURN_IF_ERROR(reader);
  const std::uint64_t value = get_value((*reader)->get_record().version->attributes);
  record_read(history, value, start_time);
  check_single_completion((*reader)->get_record().version->attributes);
  const Result<std::string> content = co_await read_content(**reader);
  DODECA_CO_RETURN_IF_ERROR(content);
  std::string expected;
  for (const std::uint64_t part : values_.at(value).parts) {
    expected += make_part_content(part, values_.at(part).size).get_view();
  }
  if (*content != expected) {
    cluster_.report.add_violation("P2: multipart key_index={} value={} has wrong bytes", key_index,
                                  value);
  }
  co_return Status{};
}

// Each read precedes the completion that would hide a loss. The listing also finds the uploads
// whose creation has failed.
Task<Status> MultipartWorkload::close_all_uploads(Machine& gateway) {
  ObjectClient& client = *gateway.client;
  for (int index = 0; index < kKeyCount; ++index)
    DODECA_CO_RETURN_IF_ERROR(co_await read_object(client, index));
  for (Upload& upload : uploads_) {
    const Status status = co_await run_completion(client, upload);
    if (is_closed_error(status)) continue;
    DODECA_CO_RETURN_IF_ERROR(status);
    DODECA_CO_RETURN_IF_ERROR(co_await read_object(client, upload.key_index));
  }
  const Result<ListPage> page = co_await list_objects(
      *gateway.connection, client,
      {.bucket = bucket_, .kind = KeyKind::kUpload, .includes_completed_uploads = true});
  DODECA_CO_RETURN_IF_ERROR(page);
  for (const ListEntry& entry : page->entries) {
    DODECA_CO_RETURN_IF_ERROR(
        co_await abort_upload(client, parse_index_name(bucket_, KeyKind::kUpload, entry.name)));
  }
  co_return Status{};
}

void MultipartWorkload::close_uploads_and_check() {
  set_enabled(false);
  Status status;
  const auto is_settled = [&] {
    status = check_convergence(cluster_);
    return status && pending_token_.use_count() == 1;
  };
  if (!cluster_.wait_until(is_settled, kSettleTimeout)) {
    cluster_.report.add_violation("liveness: multipart does not settle: {}",
                                  status ? "an operation is pending" : status.error().message);
    return;
  }
  Machine& gateway = *cluster_.get_gateways().front();
  status = cluster_.simulator.run_task(*gateway.process, close_all_uploads(gateway));
  if (!status) cluster_.report.add_violation("liveness: multipart: {}", status.error().message);
  for (const Upload& upload : uploads_) order_completions_after_reads(upload);
  for (int index = 0; index < kKeyCount; ++index)
    check_history(object_histories_.at(index), get_key(index).name);
  for (Upload& upload : uploads_) {
    check_completed_parts(upload);
    check_history(upload.history, "an upload of " + upload.key.name);
    // The open record can outlast a completion, so no client's answer rests on it alone.
    History client_history = upload.client_reads;
    std::ranges::copy_if(
        upload.history, std::back_inserter(client_history),
        [](const KeyAccess& access) { return access.is_write || access.value == kAbsentValue; });
    std::ranges::sort(client_history, {}, &KeyAccess::start_time);
    check_history(client_history, "the visible state of an upload of " + upload.key.name);
    for (const History& history : upload.part_histories)
      check_history(history, "a part of " + upload.key.name);
  }
}

void MultipartWorkload::check_no_parts() {
  for (const ShardId shard : list_map_shards(cluster_.get_map())) {
    const Machine& owner = cluster_.get_node(cluster_.get_map().get_slot(shard).owner);
    if (owner.node == nullptr) continue;
    for (const WriteRecord& record : list_records(owner.node->get_store(), shard)) {
      if (record.key.kind != KeyKind::kPart) continue;
      cluster_.report.add_violation("leak: node={} keeps a part of key={}", owner.name,
                                    record.key.name);
    }
  }
}

std::size_t MultipartWorkload::begin_write(History& history, std::uint64_t value) {
  history.push_back({.is_write = true, .value = value, .start_time = ++sequence_number_});
  return history.size() - 1;
}

void MultipartWorkload::record_read(History& history, std::uint64_t value,
                                    std::uint64_t start_time) {
  history.push_back({false, value, start_time, ++sequence_number_});
}

void MultipartWorkload::record_parts(Upload& upload, const OpenUpload& listing,
                                     std::uint64_t start_time) {
  record_read(upload.history, kOpenValue, start_time);
  record_part_reads(upload.part_histories, listing, start_time);
}

void MultipartWorkload::record_part_reads(std::array<History, kPartCount>& histories,
                                          const OpenUpload& listing, std::uint64_t start_time) {
  for (std::uint32_t index = 0; index < kPartCount; ++index) {
    const auto part = std::ranges::find(listing.parts, index + 1, &PartVersion::number);
    record_read(histories.at(index),
                part == listing.parts.end() ? kAbsentValue : get_value(part->attributes),
                start_time);
  }
}

void MultipartWorkload::check_single_completion(const ObjectAttributes& object) {
  const std::uint64_t value = get_value(object);
  closed_upload_ids_.insert(object.upload_id.value());
  const std::uint64_t first_value =
      completed_values_.emplace(object.upload_id.value(), value).first->second;
  if (value != first_value) {
    cluster_.report.add_violation("P2: one upload has produced value={} and value={}", first_value,
                                  value);
  }
}

void MultipartWorkload::check_completed_parts(Upload& upload) {
  const auto completed = completed_values_.find(upload.key.upload_id);
  if (completed == completed_values_.end()) return;
  if (upload.is_aborted) {
    cluster_.report.add_violation("P2: an aborted upload of key={} has produced value={}",
                                  upload.key.name, completed->second);
  }
  for (const auto& [number, value] : values_.at(completed->second).own_parts) {
    History& history = upload.client_part_histories.at(number - 1);
    record_read(history, value, ++sequence_number_);
    check_history(history, "a completed part of " + upload.key.name);
  }
}

void MultipartWorkload::order_completions_after_reads(const Upload& upload) {
  for (const KeyAccess& read : upload.client_reads) {
    if (read.value != kOpenValue) continue;
    for (const std::size_t index : upload.completion_indexes) {
      KeyAccess& completion = object_histories_.at(upload.key_index)[index];
      completion.start_time = std::max(completion.start_time, read.start_time);
    }
  }
}

void MultipartWorkload::check_history(const History& history, const std::string& name) {
  if (const std::optional<std::size_t> index = find_nonlinearizable_access(history)) {
    const KeyAccess& access = history[*index];
    cluster_.report.add_violation("P2: {} is not linearizable at value={} start_time={}", name,
                                  access.value, access.start_time);
  }
}

}  // namespace dodeca
