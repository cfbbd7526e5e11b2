#include "simulation/cluster/workloads/tail_workload.h"

#include "object/tails/linked_copy.h"
#include "object/tails/reencoding.h"
#include "simulation/cluster/checkers/tail_checker.h"
#include "simulation/cluster/workloads/multipart_workload.h"

namespace dodeca {
namespace {

constexpr int kMaxPendingCount = 10;
constexpr std::size_t kMaxSize = 2 * kRowSize + 100;

std::uint64_t get_value(const WriteRecord& record) {
  return std::stoull(record.version->attributes.etag);
}

}  // namespace

TailWorkload::TailWorkload(CheckedCluster& cluster)
    : cluster_(cluster), random_(cluster.simulator.get_random()) {
  DODECA_CHECK(cluster.call_leader(CreateBucketRequest{"tails", 34}));
  bucket_ = cluster.get_map().buckets.at("tails").id;
}

TailWorkload::~TailWorkload() {
  for (Machine* gateway : cluster_.get_gateways())
    cluster_.crash_machine(*gateway, CrashMode::kKill);
}

void TailWorkload::start_operations() {
  is_enabled_ = true;
  schedule_next_burst();
}

void TailWorkload::schedule_next_burst() {
  cluster_.simulator.schedule_event(random_.draw_duration(1us, 800ms), [this] {
    if (!is_enabled_) return;
    for (int index = 0; index < kKeyCount; ++index) check_tails_are_kept(cluster_, get_key(index));
    const int key_index = random_.draw_below(kKeyCount);
    for (int count = random_.draw_between(1, 3); count > 0; --count) {
      Machine& gateway = *random_.draw_element(cluster_.get_gateways());
      if (!gateway.is_running() || pending_token_.use_count() > kMaxPendingCount) continue;
      gateway.process->spawn(run_random_operation(gateway, key_index));
    }
    schedule_next_burst();
  });
}

Task<> TailWorkload::run_random_operation(Machine& gateway, int key_index) {
  const std::shared_ptr<int> token = pending_token_;
  const Duration step = cluster_.get_options().get_max_step_latency();
  co_await gateway.process->sleep_for(random_.draw_duration(0us, 30 * step));
  const std::uint64_t choice = random_.draw_below(100);
  auto [name, task] = [&]() -> std::pair<std::string, Task<Status>> {
    if (choice < 12) return {"put", put_object(gateway, key_index)};
    if (choice < 17) return {"delete", delete_object(gateway, key_index)};
    if (choice < 37) return {"copy", copy_object(gateway, key_index)};
    if (choice < 57) return {"re-encode", run_reencoding(gateway, key_index)};
    if (choice < 77) return {"revise", revise_object(gateway, key_index)};
    const ByteRange range{random_.draw_below(random_.draw_bool(0.7) ? 100 : kMaxSize),
                          1 + random_.draw_below(kMaxSize)};
    return {"read", read_object(gateway, key_index, range)};
  }();
  const Status status = co_await std::move(task);
  const bool is_absent = has_error_code(status, ErrorCode::kNotFound);
  cluster_.report.count_event("tails: " + name +
                              (status      ? ""
                               : is_absent ? ", absent"
                                           : ", failed"));
}

std::size_t TailWorkload::begin_write(int key_index, std::uint64_t value) {
  std::vector<KeyAccess>& history = keys_.at(key_index).history;
  history.push_back({.is_write = true, .value = value, .start_time = ++sequence_number_});
  return history.size() - 1;
}

void TailWorkload::finish_write(int key_index, std::size_t access, const Version& version) {
  keys_.at(key_index).history[access].end_time = ++sequence_number_;
  cluster_.get_durability_checker().observe_saved_write(get_key(key_index),
                                                        version.tag.get_record_id());
}

Task<Status> TailWorkload::put_object(Machine& gateway, int key_index) {
  const std::uint64_t value = values_.size();
  const std::size_t size = random_.draw_bool(0.1) ? kMaxSize : 1 + random_.draw_below(300);
  const Buffer content = values_.emplace_back(Value{make_part_content(value, size)}).content;
  const std::size_t access = begin_write(key_index, value);
  const std::unique_ptr<ObjectWriter> writer = gateway.client->begin_write(get_key(key_index));
  DODECA_CO_RETURN_IF_ERROR(co_await writer->append(content));
  DODECA_CO_RETURN_IF_ERROR(co_await writer->commit({.etag = std::to_string(value)}));
  finish_write(key_index, access, writer->get_version());
  co_return Status{};
}

Task<Status> TailWorkload::delete_object(Machine& gateway, int key_index) {
  const std::size_t access = begin_write(key_index, kAbsentValue);
  Version version;
  DODECA_CO_RETURN_IF_ERROR(
      co_await gateway.client->delete_object(get_key(key_index), {}, nullptr, &version));
  finish_write(key_index, access, version);
  co_return Status{};
}

Task<Status> TailWorkload::copy_object(Machine& gateway, int key_index) {
  const Result<WriteRecord> source = co_await gateway.client->get_record(get_key(key_index));
  DODECA_CO_RETURN_IF_ERROR(source);
  // The source may be freed meanwhile.
  if (random_.draw_bool(0.1)) co_await gateway.process->sleep_for(random_.draw_duration(1s, 60s));
  const int target_index = (key_index + 1 + random_.draw_below(kKeyCount - 1)) % kKeyCount;
  const std::uint64_t value = values_.size();
  values_.push_back({values_.at(get_value(*source)).content});
  const std::size_t access = begin_write(target_index, value);
  LinkedCopy copy{get_key(target_index), {.etag = std::to_string(value)}};
  const Result<Version> version =
      co_await write_linked_copy(*gateway.process, *gateway.client, *source, std::move(copy));
  DODECA_CO_RETURN_IF_ERROR(version);
  finish_write(target_index, access, *version);
  co_return Status{};
}

Task<Status> TailWorkload::run_reencoding(Machine& gateway, int key_index) {
  Result<WriteRecord> record = co_await gateway.client->get_record(get_key(key_index));
  DODECA_CO_RETURN_IF_ERROR(record);
  // Few re-encodings that require all 12 owners would reach their commit during a fault.
  const ReencodingOptions options{BlobLayout{1}, 2 * kRowSize, kWriteQuorum};
  const Result<Version> version =
      co_await reencode_object(*gateway.connection, std::move(*record), options);
  DODECA_CO_RETURN_IF_ERROR(version);
  cluster_.get_durability_checker().observe_saved_write(get_key(key_index),
                                                        version->tag.get_record_id());
  co_return Status{};
}

Task<Status> TailWorkload::revise_object(Machine& gateway, int key_index) {
  const Result<WriteRecord> base = co_await gateway.client->get_record(get_key(key_index));
  DODECA_CO_RETURN_IF_ERROR(base);
  const RevisionKind kind = draw_choice(random_, {RevisionKind::kMetadata, RevisionKind::kTags});
  const std::string label = fmt::format("label{}", ++sequence_number_);
  const auto update = [&](ObjectAttributes& attributes) {
    attributes.metadata[label] = "";
    return true;
  };
  const Result<ObjectAttributes> attributes =
      co_await gateway.client->revise_version(*base, kind, update);
  DODECA_CO_RETURN_IF_ERROR(attributes);
  values_.at(std::stoull(attributes->etag)).labels.push_back(label);
  co_return Status{};
}

Task<Status> TailWorkload::read_object(Machine& gateway, int key_index, ByteRange range) {
  const std::uint64_t start_time = ++sequence_number_;
  std::vector<std::size_t> label_counts;
  label_counts.reserve(values_.size());
  for (const Value& value : values_) label_counts.push_back(value.labels.size());
  const auto reader = co_await gateway.client->open_object(get_key(key_index), range);
  if (!has_error_code(reader, ErrorCode::kNotFound)) DODECA_CO_RETURN_IF_ERROR(reader);
  const std::uint64_t value = reader ? get_value((*reader)->get_record()) : kAbsentValue;
  keys_.at(key_index).history.push_back({false, value, start_time, ++sequence_number_});
  if (!reader) co_return Status{};
  label_counts.resize(values_.size());
  for (const std::string& label : std::span(values_[value].labels).first(label_counts[value])) {
    if ((*reader)->get_record().version->attributes.metadata.contains(label)) continue;
    cluster_.report.add_violation("P2: value={} has lost the revision of {}", value, label);
  }
  const Result<std::string> bytes = co_await read_content(**reader);
  DODECA_CO_RETURN_IF_ERROR(bytes);
  const std::string_view content = values_[value].content.get_view();
  if (*bytes != content.substr(std::min(*range.offset, content.size()), range.length))
    cluster_.report.add_violation("P2: value={} has wrong bytes", value);
  co_return Status{};
}

void TailWorkload::check_objects() {
  if (!cluster_.wait_until([this] { return pending_token_.use_count() == 1; }, 300s))
    cluster_.report.add_violation("liveness: an operation on tails never completes");
  Machine& machine = cluster_.get_operator();
  for (int index = 0; index < kKeyCount && cluster_.report.violation.empty(); ++index) {
    const Status status =
        cluster_.simulator.run_task(*machine.process, read_object(machine, index, {}));
    if (!status)
      cluster_.report.add_violation("P1: key_index={}: {}", index, status.error().message);
    if (find_nonlinearizable_access(keys_.at(index).history))
      cluster_.report.add_violation("P2: key={} is not linearizable", get_key(index).name);
  }
}

void TailWorkload::delete_objects() {
  Machine& machine = cluster_.get_operator();
  for (int index = 0; index < kKeyCount && cluster_.report.violation.empty(); ++index) {
    if (!cluster_.simulator.run_task(*machine.process, delete_object(machine, index)))
      cluster_.report.add_violation("liveness: key_index={} cannot be deleted", index);
  }
}

}  // namespace dodeca
