#include "simulation/cluster/workloads/workload.h"

#include <algorithm>
#include <charconv>

#include "simulation/cluster/harness/test_requester.h"

namespace dodeca {
namespace {

// Also bounds the cost of the linearizability check.
constexpr int kMaxPendingCount = 16;
constexpr int kKeysPerDirectory = 5;
constexpr std::size_t kMaxContentOffset = 1 << 16;

constexpr std::array kKindNames = {"PUT", "DELETE", "GET", "range GET", "HEAD", "LIST"};

// Each value has its own slice of one random sequence.
Buffer get_object_content(std::uint64_t value, std::size_t size) {
  thread_local const Buffer bytes(
      Random(0).draw_bytes(kMaxContentOffset + kMaxSimulatedObjectSize));
  return bytes.get_slice(value * 257 % kMaxContentOffset, size);
}

std::string format_access(const KeyAccess& access) {
  return fmt::format("{} value={} in [{}, {}]", access.is_write ? "write" : "read", access.value,
                     access.start_time, static_cast<std::int64_t>(access.end_time));
}

// Also decrements when a crash destroys the coroutine.
class PendingGuard {
 public:
  explicit PendingGuard(int& count) : count_(++count) {}
  PendingGuard(const PendingGuard&) = delete;
  PendingGuard& operator=(const PendingGuard&) = delete;
  ~PendingGuard() { --count_; }

 private:
  int& count_;
};

WallTime get_cluster_time(Machine& gateway) { return gateway.connection->get_clock().get_time(); }

// From feature version 4, the clock of `gateway` does not count. The median of a group is at least
// the fifth lowest clock of all nodes, of which one more may jump during the write.
WallTime compute_min_date(SimulatedCluster& cluster, Machine& gateway) {
  std::vector<WallTime> times;
  for (const Machine* node : cluster.get_nodes()) {
    if (node->process) times.push_back(node->process->get_wall_time());
  }
  if (times.size() < kReadQuorum) return {};
  std::ranges::sort(times);
  const WallTime min_date = times[3] - ClusterClock::kTolerance;
  return gateway.connection->get_map()->header.feature_version >= kFeatureVersion4
             ? min_date
             : std::min(min_date, gateway.process->get_wall_time());
}

}  // namespace

Workload::Workload(SimulatedCluster& cluster, WorkloadOptions options, Observer observer)
    : cluster_(cluster),
      random_(cluster.simulator.get_random()),
      options_(options),
      observer_(std::move(observer)),
      histories_(options.key_count),
      date_checkers_(options.key_count) {
  for (int index = 0; index < options.key_count; ++index) {
    key_names_.push_back(fmt::format("d{:03}/k{:04}", index / kKeysPerDirectory, index));
  }
}

void Workload::start_operation(Operation operation) {
  if (!operation.gateway->is_running() || pending_count_ == kMaxPendingCount) return;
  SimulatedProcess& process = *operation.gateway->process;
  operation.key = get_key(operation.key_index);
  operation.start_time = cluster_.simulator.get_time();
  operation.start_wall_time = get_cluster_time(*operation.gateway);
  if (operation.is_write() &&
      !write_timestamps_.insert(operation.start_wall_time.time_since_epoch() / 1us).second) {
    schedule_operation(1us, operation);
    return;
  }
  process.spawn(run_operation(std::move(operation)));
}

void Workload::schedule_operation(Duration delay, const Operation& operation) {
  cluster_.simulator.schedule_event(delay, [this, operation] {
    if (is_enabled_ && cluster_.simulator.get_time() >= resume_time_) start_operation(operation);
  });
}

Operation Workload::draw_operation(int key_index) {
  using enum OperationKind;
  static constexpr std::array kWriteKinds = {kPut, kPut, kPut, kPut, kDelete};
  static constexpr std::array kReadKinds = {kGet,      kGet,  kGet,  kGet,  kRangeGet, kRangeGet,
                                            kRangeGet, kHead, kHead, kHead, kHead,     kList};
  return {random_.draw_bool(options_.write_probability) ? random_.draw_element(kWriteKinds)
                                                        : random_.draw_element(kReadKinds),
          random_.draw_element(cluster_.get_gateways()),
          key_index,
          draw_object_size(),
          options_.condition_probability > 0 && random_.draw_bool(options_.condition_probability),
          random_.draw_bool(0.25)};
}

std::size_t Workload::draw_object_size() {
  if (!random_.draw_bool(options_.large_object_probability)) {
    return random_.draw_below(std::size_t{1} << random_.draw_below(13));
  }
  if (random_.draw_bool(0.7)) return random_.draw_below(kMaxSimulatedObjectSize);
  return random_.draw_between(1, 3) * kRowSize + random_.draw_between(-1, 1);
}

int Workload::draw_key_index() {
  const bool is_hot = random_.draw_bool(options_.hot_key_probability);
  return random_.draw_below(is_hot ? options_.hot_key_count : options_.key_count);
}

void Workload::start_burst(int key_index) {
  const Duration step = cluster_.get_options().get_max_step_latency();
  Duration delay{};
  for (int count = random_.draw_between(1, 7); count > 0; --count) {
    schedule_operation(delay,
                       draw_operation(random_.draw_bool(0.8) ? key_index : draw_key_index()));
    delay += random_.draw_duration(1us, 2 * step);
  }
}

void Workload::set_enabled(bool is_enabled) {
  if (!std::exchange(is_enabled_, is_enabled) && is_enabled) schedule_next_burst();
}

void Workload::schedule_next_burst() {
  const Duration delay = random_.draw_duration(1us, 2 * options_.mean_burst_interval);
  cluster_.simulator.schedule_event(delay, [this] {
    if (!is_enabled_) return;
    start_burst(draw_key_index());
    schedule_next_burst();
  });
}

Task<> Workload::run_operation(Operation operation) {
  const PendingGuard guard(pending_count_);
  Status status;
  if (operation.is_write()) {
    status = co_await run_tracked_write(operation);
  } else if (operation.kind == OperationKind::kHead) {
    status = co_await run_head(operation);
  } else if (operation.kind == OperationKind::kList) {
    status = co_await run_list(operation);
  } else {
    status = co_await run_get(operation);
  }
  const std::string kind_name = kKindNames.at(to_integer(operation.kind));
  cluster_.report.count_event("operation: " + kind_name + (status ? "" : ", failed"));
  ++completed_count_;
  if (!status) {
    ++failure_count_;
    last_error_ =
        fmt::format("{} of key={}: {}", kind_name, operation.key.name, status.error().message);
    log_debug("{}", last_error_);
  }
  observer_(operation, status);
}

// A crashed gateway destroys it.
class Workload::ActivityGuard {
 public:
  ActivityGuard(WriteActivity& activity, Simulator& simulator)
      : activity_(activity), simulator_(simulator), guard_(activity.running_count) {}
  ~ActivityGuard() { activity_.end_time = simulator_.get_time(); }

 private:
  WriteActivity& activity_;
  Simulator& simulator_;
  PendingGuard guard_;
};

Task<Status> Workload::run_tracked_write(Operation& operation) {
  WriteActivity& activity = write_activities_[operation.key_index];
  const ActivityGuard guard(activity, cluster_.simulator);
  const Status status = co_await run_write(operation);
  operation.may_be_superseded =
      activity.running_count > 1 || activity.end_time > operation.start_time;
  co_return status;
}

Task<Status> Workload::run_write(const Operation& operation) {
  const bool is_put = operation.kind == OperationKind::kPut;
  const std::uint64_t value = is_put ? object_sizes_.size() : kAbsentValue;
  if (is_put) object_sizes_.push_back(operation.size);
  std::vector<KeyAccess>& history = histories_[operation.key_index];
  KeyAccess access{.is_write = true, .value = value, .start_time = ++sequence_number_};
  WriteCondition condition;
  std::uint64_t found_value = kAbsentValue;
  if (operation.is_conditional) {
    access.expected_value = last_read_values_[operation.key_index];
    condition = [&](const ObjectAttributes* attributes) {
      found_value = attributes != nullptr ? std::stoull(attributes->etag) : kAbsentValue;
      return found_value == access.expected_value;
    };
  }
  history.push_back(access);
  log_debug("key={} {}", operation.key.name, format_access(access));
  const std::uint64_t reconnection_count = cluster_.get_reconnection_count();
  const bool started_in_minority = 2 * cluster_.count_reachable_monitors(*operation.gateway) <=
                                   cluster_.get_options().monitor_count;

  TestRequester requester(operation.gateway->process->get_time());
  const Status status = co_await (
      is_put ? upload_object(operation, value, condition, requester)
             : operation.gateway->client->delete_object(operation.key, condition, &requester));

  const bool ran_in_minority =
      started_in_minority && reconnection_count == cluster_.get_reconnection_count();
  if (ran_in_minority) cluster_.report.count_event("check: write on the minority side");
  if (ran_in_minority && status) {
    cluster_.report.add_violation("P4: gateway={} saved key={} without a monitor majority",
                                  operation.gateway->name, operation.key.name);
  }
  const auto entry = std::ranges::find(history, access.start_time, &KeyAccess::start_time);
  if (has_error_code(status, ErrorCode::kConditionFailed)) {
    // It is a read, and its own value must never become visible.
    history.erase(entry);
    history.push_back({false, found_value, access.start_time, ++sequence_number_});
    last_read_values_[operation.key_index] = found_value;
    cluster_.report.count_event("operation: conditional write, rejected");
    co_return Status{};
  }
  if (condition)
    cluster_.report.count_event(status ? "operation: conditional write"
                                       : "operation: conditional write, failed");
  if (status) {
    entry->end_time = ++sequence_number_;
    log_debug("key={} {}", operation.key.name, format_access(*entry));
  } else if (ran_in_minority || status.error().code == ErrorCode::kNoMajority ||
             status.error().code == ErrorCode::kSuperseded) {
    history.erase(entry);  // A refused write must never become visible.
  }
  co_return status;
}

Task<Status> Workload::upload_object(const Operation& operation, std::uint64_t value,
                                     WriteCondition condition, Requester& requester) {
  const std::unique_ptr<ObjectWriter> writer =
      operation.gateway->client->begin_write(operation.key, std::move(condition), &requester);
  writer->select_layout(BlobLayout(value % 3), operation.size);
  for (Buffer content = get_object_content(value, operation.size); !content.empty();) {
    const std::size_t size =
        random_.draw_bool(0.7) ? content.size() : random_.draw_between(1, content.size());
    DODECA_CO_RETURN_IF_ERROR(co_await writer->append(content.get_slice(0, size)));
    content = content.get_suffix(size);
  }
  date_checkers_[operation.key_index].add_write(value,
                                                compute_min_date(cluster_, *operation.gateway));
  co_return co_await writer->commit({std::to_string(value)});
}

Task<Status> Workload::run_head(const Operation& operation) {
  const std::uint64_t start_time = ++sequence_number_;
  const Result<WriteRecord> record =
      co_await operation.gateway->client->get_record(operation.key, operation.get_cache_policy());
  std::optional<ObservedVersion> version;
  if (!has_error_code(record, ErrorCode::kNotFound)) {
    DODECA_CO_RETURN_IF_ERROR(record);
    version = {record->version->attributes.etag, record->get_object_size()};
  }
  const std::uint64_t value = record_read(operation.key_index, version, start_time);
  if (record) record_date(operation, {value, *record->version, start_time, sequence_number_});
  if (record && options_.revision_probability > 0 &&
      random_.draw_bool(options_.revision_probability)) {
    operation.gateway->process->spawn(
        run_revision(*operation.gateway, operation.key_index, *record));
  }
  co_return Status{};
}

// It is absent from the history, because it must not change which content any read returns.
Task<> Workload::run_revision(Machine& gateway, int key_index, WriteRecord base) {
  const PendingGuard guard(pending_count_);
  const RevisionKind kind = draw_choice(random_, {RevisionKind::kMetadata, RevisionKind::kTags});
  const auto update = [&](ObjectAttributes& attributes) {
    if (kind == RevisionKind::kMetadata) attributes.modification_time = get_cluster_time(gateway);
    return true;
  };
  const ActivityGuard activity(write_activities_[key_index], cluster_.simulator);
  const Status status =
      (co_await gateway.client->revise_version(base, kind, update)).map([](const auto&) {});
  cluster_.report.count_event(status ? "operation: revision" : "operation: revision, failed");
}

Task<Status> Workload::run_get(const Operation& operation) {
  ByteRange range;
  if (operation.kind == OperationKind::kRangeGet) {
    const std::uint64_t limit = random_.draw_bool(0.6) ? 300 : kMaxSimulatedObjectSize;
    range = {random_.draw_below(limit), 1 + random_.draw_below(limit)};
    if (random_.draw_bool(0.2)) range.offset.reset();
  }
  const std::uint64_t start_time = ++sequence_number_;
  const auto reader = co_await operation.gateway->client->open_object(operation.key, range,
                                                                      operation.get_cache_policy());
  if (has_error_code(reader, ErrorCode::kNotFound)) {
    record_read(operation.key_index, std::nullopt, start_time);
    co_return Status{};
  }
  DODECA_CO_RETURN_IF_ERROR(reader);
  const WriteRecord& record = (*reader)->get_record();
  const std::uint64_t value =
      record_read(operation.key_index,
                  {{record.version->attributes.etag, record.get_object_size()}}, start_time);
  record_date(operation, {value, *record.version, start_time, sequence_number_});

  const Buffer content = get_object_content(value, object_sizes_[value]);
  std::string_view expected = content.get_view();
  const std::size_t suffix_offset = expected.size() - std::min(expected.size(), range.length);
  expected = expected.substr(std::min(range.offset.value_or(suffix_offset), expected.size()),
                             range.length);
  bool is_exact = true;
  while (is_exact) {
    const Result<BufferChain> buffers = co_await (*reader)->read_next();
    DODECA_CO_RETURN_IF_ERROR(buffers);
    if (buffers->empty()) break;
    for (const Buffer& buffer : *buffers) {
      is_exact = is_exact && expected.starts_with(buffer.get_view());
      if (is_exact) expected.remove_prefix(buffer.size());
    }
  }
  if (!is_exact || !expected.empty()) {
    cluster_.report.add_violation("P2: key={} value={} has wrong bytes in its last size={}",
                                  operation.key.name, value, expected.size());
  }
  co_return Status{};
}

Task<Status> Workload::run_list(const Operation& operation) {
  ListQuery query{.bucket = operation.key.bucket};
  if (random_.draw_bool(0.3)) query.prefix = operation.key.name.substr(0, 5);
  if (random_.draw_bool(0.2)) query.delimiter = "/";
  if (query.delimiter.empty() && random_.draw_bool(0.3)) query.start_after = operation.key.name;
  if (random_.draw_bool(0.5)) query.max_entry_count = random_.draw_between(1, 6);
  const std::uint64_t start_time = ++sequence_number_;
  const Result<ListPage> page =
      co_await list_objects(*operation.gateway->connection, *operation.gateway->client, query);
  DODECA_CO_RETURN_IF_ERROR(page);
  record_page(query, *page, start_time);
  co_return Status{};
}

// A page is a read of each key in its range, except for those under a returned common prefix.
void Workload::record_page(const ListQuery& query, const ListPage& page, std::uint64_t start_time) {
  auto entry = page.entries.begin();
  for (int index = 0; index < options_.key_count; ++index) {
    const std::string& name = key_names_[index];
    if (!name.starts_with(query.prefix) || name <= query.start_after) continue;
    if (entry != page.entries.begin() && name.starts_with(entry[-1].name)) continue;
    if (entry == page.entries.end() && page.is_truncated) break;
    if (entry == page.entries.end() || !name.starts_with(entry->name)) {
      record_read(index, std::nullopt, start_time);
      continue;
    }
    if (!entry->is_common_prefix) record_read(index, {{entry->etag, entry->size}}, start_time);
    ++entry;
  }
  if (entry != page.entries.end() || page.entries.size() > query.max_entry_count) {
    cluster_.report.add_violation("P2: LIST with prefix={} start_after={} has an unexpected entry",
                                  query.prefix, query.start_after);
  }
}

std::uint64_t Workload::record_read(int key_index, std::optional<ObservedVersion> version,
                                    std::uint64_t start_time) {
  std::uint64_t value = kAbsentValue;
  if (version) {
    std::from_chars(version->etag.begin(), version->etag.end(), value);
    if (value == kAbsentValue || value >= object_sizes_.size() ||
        object_sizes_[value] != version->size) {
      cluster_.report.add_violation("P2: key={} has etag={} size={}, which nobody wrote",
                                    key_names_[key_index], version->etag, version->size);
      return kAbsentValue;
    }
  }
  last_read_values_[key_index] = value;
  histories_[key_index].push_back({false, value, start_time, ++sequence_number_});
  log_debug("key={} read value={} in [{}, {}]", key_names_[key_index], value, start_time,
            sequence_number_);
  return value;
}

void Workload::record_date(const Operation& operation, DatedRead read) {
  const ClusterMap& map = cluster_.get_map();
  read.policy = operation.get_cache_policy();
  read.horizon = map.get_group(get_group_of_key(map, operation.key)).checkpoint.horizon;
  date_checkers_[operation.key_index].add_read(std::move(read));
}

void Workload::check_history() {
  for (int index = 0; index < options_.key_count; ++index) {
    date_checkers_[index].check_dates(histories_[index], cluster_.report);
    if (const auto access_index = find_nonlinearizable_access(histories_[index])) {
      cluster_.report.add_violation("P2: key={} is not linearizable at: {}", key_names_[index],
                                    format_access(histories_[index][*access_index]));
    }
  }
}

}  // namespace dodeca
