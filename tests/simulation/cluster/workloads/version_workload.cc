#include "simulation/cluster/workloads/version_workload.h"

#include <fmt/ranges.h>

#include <set>

#include "object/bucket_deletion.h"
#include "simulation/cluster/harness/test_requester.h"

namespace dodeca {
namespace {

using enum VersionAccess::Kind;
using enum VersionAccess::Outcome;

constexpr BucketId kBucket{1000};
constexpr int kMaxOperationsPerName = 20;
constexpr int kMaxPendingCount = 12;
constexpr Duration kTimeout = 180s;
// The value of a delete marker whose write has not returned its id.
constexpr std::uint64_t kUnknownMarker = kNullTarget - 1;

std::string make_content(std::uint64_t value) {
  return Random(value).draw_bytes(value % 7 == 0 ? 0 : value * 131 % 3000);
}

VersionAccess::Mode get_mode(const Version& version) {
  using enum VersionAccess::Mode;
  if (is_unversioned(version)) return kUnversioned;
  return version.extension->is_null_version ? kSuspended : kEnabled;
}

// Returns whether a write that has failed with `error` never takes effect.
bool is_refusal(const Error& error) {
  return error.code == ErrorCode::kConditionFailed || error.code == ErrorCode::kSuperseded;
}

}  // namespace

VersionWorkload::VersionWorkload(SimulatedCluster& cluster)
    : cluster_(cluster), random_(cluster.simulator.get_random()) {
  if (!cluster.call_leader(CreateBucketRequest{"versions", to_integer(kBucket)}))
    cluster.report.add_violation("the creation of the versioned bucket fails");
}

VersionWorkload::~VersionWorkload() {
  for (Machine* gateway : cluster_.get_gateways())
    cluster_.crash_machine(*gateway, CrashMode::kKill);
  cluster_.crash_machine(cluster_.get_operator(), CrashMode::kKill);
}

ObjectKey VersionWorkload::make_key(int name_index) const {
  return {kBucket, fmt::format("v{:04}", name_index)};
}

void VersionWorkload::start_operations() {
  is_enabled_ = true;
  cluster_.get_operator().process->spawn(change_versioning());
  schedule_burst();
}

void VersionWorkload::stop_operations() {
  is_enabled_ = false;
  if (!cluster_.wait_until([this] { return pending_token_.use_count() == 1; }, kTimeout))
    cluster_.report.add_violation("liveness: an operation on versions never completes");
}

Task<> VersionWorkload::change_versioning() {
  const std::shared_ptr<int> token = pending_token_;
  Machine& machine = cluster_.get_operator();
  VersionClient client(*machine.connection, *machine.client);
  while (!has_object_lock_) {
    co_await machine.process->sleep_for(
        random_.draw_duration(10ms, mode_ == Mode::kEnabled ? 12s : 3s));
    if (!is_enabled_ && mode_ != Mode::kUnknown) break;
    is_lock_requested_ |= random_.draw_bool(0.15);
    SetBucketVersioning request{kBucket, is_lock_requested_ || mode_ != Mode::kEnabled};
    if (is_lock_requested_) request.object_lock = DefaultRetention();
    mode_ = Mode::kUnknown;
    ++mode_change_count_;
    if (!co_await client.set_versioning(request)) continue;
    mode_ = *request.is_enabled ? Mode::kEnabled : Mode::kSuspended;
    has_had_versioning_ = true;
    has_object_lock_ = is_lock_requested_;
    cluster_.report.count_event("versions: change of the bucket");
  }
}

void VersionWorkload::schedule_burst() {
  cluster_.simulator.schedule_event(random_.draw_duration(1us, 300ms), [this] {
    if (!is_enabled_) return;
    if (names_.back().operation_count > kMaxOperationsPerName / 2 || random_.draw_bool(0.1))
      names_.emplace_back();
    // An earlier name has had the time for checkpoints and moves.
    const int name_index =
        random_.draw_bool(0.7) ? names_.size() - 1 : random_.draw_below(names_.size());
    Duration delay{};
    for (int count = random_.draw_between(1, 6); count > 0; --count) {
      cluster_.simulator.schedule_event(delay, [this, name_index] { start_operation(name_index); });
      delay += random_.draw_duration(
          1us, (1 << random_.draw_below(4)) * cluster_.get_options().get_max_step_latency());
    }
    schedule_burst();
  });
}

void VersionWorkload::start_operation(int name_index) {
  Machine& gateway = *random_.draw_element(cluster_.get_gateways());
  if (!is_enabled_ || !gateway.is_running() || gateway.client == nullptr ||
      pending_token_.use_count() > kMaxPendingCount ||
      names_[name_index].operation_count == kMaxOperationsPerName) {
    return;
  }
  ++names_[name_index].operation_count;
  gateway.process->spawn(run_operation(gateway, name_index));
}

Task<> VersionWorkload::run_operation(Machine& gateway, int name_index) {
  const std::shared_ptr<int> token = pending_token_;
  const auto kind =
      draw_choice(random_, {kPut, kPut, kPut, kPut, kDelete, kReadHead, kReadHead, kReadHead,
                            kRemove, kRemove, kRemove, kSetHold, kReadVersion});
  const std::map<std::uint64_t, VersionId>& ids = names_[name_index].version_ids;
  Status status;
  if (has_had_versioning_ && random_.draw_bool(0.07)) {
    status = (co_await run_listing(gateway, name_index)).map([](const auto&) {});
  } else if (kind == kReadHead) {
    status = co_await read_head(gateway, name_index);
  } else if (kind == kPut || kind == kDelete || ids.empty() || !has_had_versioning_) {
    status = co_await run_write(gateway, name_index, kind == kDelete ? kDelete : kPut);
  } else {
    // Mostly one of the latest two.
    const std::size_t depth = random_.draw_below(
        random_.draw_bool(0.7) ? std::min<std::size_t>(ids.size(), 2) : ids.size());
    const auto& [value, id] = *std::next(ids.rbegin(), depth);
    const bool is_null = id == kNullVersionId;
    if (kind != kSetHold || !is_null || has_object_lock_)
      status = co_await run_version_operation(
          gateway, name_index, kind, is_null ? kNullTarget : value, random_.draw_bool(0.7));
  }
  cluster_.report.count_event(status ? "versions: operation" : "versions: operation, failed");
}

Task<Status> VersionWorkload::run_write(Machine& gateway, int name_index,
                                        VersionAccess::Kind kind) {
  NameState& state = names_[name_index];
  const std::uint64_t value = ++value_count_;
  const Mode start_mode = mode_;
  const std::uint64_t mode_change_count = mode_change_count_;
  VersionAccess& access = state.history.emplace_back(kind, value, ++sequence_number_);
  access.has_hold = kind == kPut && has_object_lock_ && random_.draw_bool(0.1);
  if (has_object_lock_) access.mode = Mode::kEnabled;
  WriteCondition condition;
  std::uint64_t found_value = kAbsentValue;
  if (random_.draw_bool(0.3)) {
    access.expected_value = state.last_read_value;
    condition = [&](const ObjectAttributes* attributes) {
      found_value = attributes != nullptr ? std::stoull(attributes->etag) : kAbsentValue;
      return found_value == access.expected_value;
    };
  }
  TestRequester requester(gateway.process->get_time());
  Version version;
  Status status;
  if (kind == kDelete) {
    status = co_await gateway.client->delete_object(make_key(name_index), condition, &requester,
                                                    &version);
  } else {
    const auto writer = gateway.client->begin_write(make_key(name_index), condition, &requester);
    ObjectAttributes attributes{std::to_string(value), gateway.process->get_wall_time()};
    if (access.has_hold) attributes.lock = ObjectLock{.has_legal_hold = true};
    status = co_await writer->append(Buffer(make_content(value)));
    if (status) status = co_await writer->commit(std::move(attributes));
    version = writer->get_version();
  }
  if (has_error_code(status, ErrorCode::kConditionFailed)) {
    access = {kReadHead, state.last_read_value = found_value, access.start_time,
              ++sequence_number_};
    co_return Status{};
  }
  // A condition that never holds keeps a refused write from taking effect.
  if (!status && is_refusal(status.error())) access.expected_value = kNullTarget;
  DODECA_CO_RETURN_IF_ERROR(status);
  access.end_time = ++sequence_number_;
  access.mode = get_mode(version);
  if (mode_change_count == mode_change_count_ && start_mode != Mode::kUnknown &&
      access.mode != start_mode)
    cluster_.report.add_violation("versions: {} ignores the state of its bucket",
                                  format_version_access(access));
  if (!version.is_tombstone) state.version_ids[value] = get_version_id(*version.extension);
  if (random_.draw_bool(0.5)) state.last_read_value = kind == kPut ? value : kAbsentValue;
  co_return Status{};
}

std::uint64_t VersionWorkload::record_version(int name_index, const std::string& etag,
                                              const VersionExtension& extension) {
  std::map<std::uint64_t, VersionId>& ids = names_[name_index].version_ids;
  const VersionId id = get_version_id(extension);
  if (extension.is_delete_marker) {
    const auto entry = std::ranges::find(ids, id, [](const auto& pair) { return pair.second; });
    return entry == ids.end() || id == kNullVersionId ? kUnknownMarker : entry->first;
  }
  const std::uint64_t value = std::stoull(etag);
  if (ids.try_emplace(value, id).first->second != id)
    cluster_.report.add_violation("versions: value={} has two version ids", value);
  return value;
}

Task<Status> VersionWorkload::verify_content(ObjectReader& reader) {
  const Version& version = *reader.get_record().version;
  std::string content;
  for (bool is_finished = false; !is_finished;) {
    const Result<BufferChain> buffers = co_await reader.read_next();
    DODECA_CO_RETURN_IF_ERROR(buffers);
    for (const Buffer& buffer : *buffers) content += buffer.get_view();
    is_finished = buffers->empty();
  }
  if (content != (version.extension->is_delete_marker
                      ? ""
                      : make_content(std::stoull(version.attributes.etag))))
    cluster_.report.add_violation("versions: value={} has wrong bytes", version.attributes.etag);
  co_return Status{};
}

Task<Status> VersionWorkload::read_head(Machine& gateway, int name_index) {
  const std::uint64_t start_time = ++sequence_number_;
  const auto reader = co_await gateway.client->open_object(make_key(name_index), {});
  if (!has_error_code(reader, ErrorCode::kNotFound)) DODECA_CO_RETURN_IF_ERROR(reader);
  NameState& state = names_[name_index];
  state.last_read_value = kAbsentValue;
  if (reader) {
    const Version& version = *(*reader)->get_record().version;
    state.last_read_value = record_version(name_index, version.attributes.etag, *version.extension);
  }
  state.history.push_back({kReadHead, state.last_read_value, start_time, ++sequence_number_});
  co_return reader ? co_await verify_content(**reader) : Status();
}

Task<Status> VersionWorkload::run_version_operation(Machine& gateway, int name_index,
                                                    VersionAccess::Kind kind, std::uint64_t value,
                                                    bool has_hold) {
  NameState& state = names_[name_index];
  const ObjectKey key = make_version_key(
      make_key(name_index), value == kNullTarget ? kNullVersionId : state.version_ids.at(value));
  VersionClient client(*gateway.connection, *gateway.client);
  const VersionAccess started_access{.kind = kind,
                                     .value = value,
                                     .start_time = ++sequence_number_,
                                     .has_hold = kind == kSetHold && has_hold};
  VersionAccess* access =
      kind == kReadVersion ? nullptr : &state.history.emplace_back(started_access);
  Status status;
  bool is_null_marker = false;
  if (kind == kRemove) {
    const auto version = co_await client.remove_version(key);
    status = version.map([](const auto&) {});
    if (version && !*version) status = make_error(ErrorCode::kNotFound, "the version is absent");
  } else if (kind == kSetHold) {
    const auto version = co_await client.revise_version(key, [&](ObjectAttributes& attributes) {
      attributes.lock.modify_value().has_legal_hold = has_hold;
      return true;
    });
    status = version.map([](const auto&) {});
    is_null_marker = version && value == kNullTarget && version->extension->is_delete_marker;
  } else {
    status = (co_await client.read_version(key)).map([](const auto&) {});
  }
  const bool is_absent = has_error_code(status, ErrorCode::kNotFound);
  const bool is_locked = has_error_code(status, ErrorCode::kPermissionDenied);
  if (!is_absent && !is_locked) DODECA_CO_RETURN_IF_ERROR(status);
  if (access == nullptr) access = &state.history.emplace_back(started_access);
  access->end_time = ++sequence_number_;
  access->outcome = is_locked ? kLocked : is_absent ? kAbsent : kSuccess;
  if (is_null_marker) access->outcome = kNullMarker;
  if (is_locked) cluster_.report.count_event("versions: hold refuses a removal");
  co_return Status{};
}

// Lists one name or all, in pages of a random size.
Task<Result<std::vector<VersionEntry>>> VersionWorkload::run_listing(
    Machine& gateway, std::optional<int> name_index) {
  VersionClient client(*gateway.connection, *gateway.client);
  const auto list = [&](ListQuery query) {
    return list_objects(*gateway.connection, *gateway.client, std::move(query));
  };
  VersionQuery query{.bucket = kBucket, .prefix = name_index ? make_key(*name_index).name : ""};
  const std::uint64_t start_time = ++sequence_number_;
  std::vector<VersionEntry> entries;
  std::set<std::size_t> page_offsets;
  for (bool is_truncated = true; is_truncated;) {
    query.max_entry_count = draw_choice(random_, {1, 2, 3, 7, 100});
    const Result<VersionPage> page = co_await list_versions(client, list, query);
    DODECA_CO_RETURN_IF_ERROR(page);
    page_offsets.insert(entries.size());
    entries.insert(entries.end(), page->entries.begin(), page->entries.end());
    is_truncated = page->is_truncated;
    if (!is_truncated) break;
    query.start_after_name = entries.back().name;
    query.start_after_id = entries.back().history_id;
  }
  const std::uint64_t end_time = ++sequence_number_;
  auto entry = entries.begin();
  for (int index = name_index.value_or(0); index <= name_index.value_or(names_.size() - 1);
       ++index) {
    VersionListing listing{{}, start_time, end_time};
    // Only a removal between two pages gives the later one a further latest version.
    const bool overlaps_removal =
        std::ranges::any_of(names_[index].history, [&](const VersionAccess& access) {
          return access.kind == kRemove && access.end_time > start_time;
        });
    for (const auto first = entry; entry != entries.end() && entry->name == make_key(index).name;
         ++entry) {
      const bool may_be_uncovered =
          entry != first && overlaps_removal && page_offsets.contains(entry - entries.begin());
      if (entry->is_latest != (entry == first) && !may_be_uncovered)
        cluster_.report.add_violation("versions: key={} has a wrong IsLatest", entry->name);
      listing.values.push_back(record_version(index, entry->etag, *entry->extension));
    }
    names_[index].listings.push_back(std::move(listing));
  }
  if (entry != entries.end())
    cluster_.report.add_violation("versions: key={} is listed out of order", entry->name);
  co_return entries;
}

void VersionWorkload::require_success(const char* goal, Task<Status> task) {
  if (!cluster_.report.violation.empty()) return;
  const Status status =
      cluster_.simulator.run_task(*cluster_.get_operator().process, std::move(task));
  if (!status)
    cluster_.report.add_violation("liveness: after convergence, {} fails: {}", goal,
                                  status.error().message);
}

Task<Status> VersionWorkload::read_all_versions(Machine& machine) {
  const auto entries = co_await run_listing(machine, std::nullopt);
  DODECA_CO_RETURN_IF_ERROR(entries);
  for (const VersionEntry& entry : *entries) {
    const int index = std::stoi(entry.name.substr(1));
    const auto reader = co_await machine.client->open_object(
        make_version_key(make_key(index), get_version_id(*entry.extension)), {});
    // A failed removal of a null version can take effect only now, which the history must
    // explain.
    if (has_error_code(reader, ErrorCode::kNotFound) && entry.extension.is_default()) {
      DODECA_CO_RETURN_IF_ERROR(
          co_await run_version_operation(machine, index, kReadVersion, kNullTarget));
      continue;
    }
    DODECA_CO_RETURN_IF_ERROR(reader);
    DODECA_CO_RETURN_IF_ERROR(co_await verify_content(**reader));
    cluster_.report.count_event("versions: final version");
  }
  for (std::size_t index = 0; index < names_.size(); ++index)
    DODECA_CO_RETURN_IF_ERROR(co_await read_head(machine, index));
  co_return Status{};
}

void VersionWorkload::check_histories() {
  require_success("the reading of all versions", read_all_versions(cluster_.get_operator()));
  for (std::size_t index = 0; index < names_.size() && cluster_.report.violation.empty(); ++index) {
    NameState& state = names_[index];
    const std::vector<VersionAccess> history(state.history.begin(), state.history.end());
    std::optional<std::string> violation;
    if (!is_stack_linearizable(history)) violation = "the history is not linearizable";
    for (VersionListing listing : state.listings) {
      std::erase(listing.values, kUnknownMarker);
      if (const auto text = find_listing_violation(history, listing))
        violation = fmt::format("{} in the listing {} in [{}, {}]", *text, listing.values,
                                listing.start_time, listing.end_time);
    }
    if (!violation) continue;
    for (const VersionAccess& access : history)
      *violation += "\n  " + format_version_access(access);
    cluster_.report.add_violation("versions: key={}: {}", make_key(index).name, *violation);
  }
}

Task<Status> VersionWorkload::run_removals(Machine& machine) {
  VersionClient client(*machine.connection, *machine.client);
  // A ballot can finish an interrupted write, which the next listing shows.
  while (true) {
    const auto entries = co_await run_listing(machine, std::nullopt);
    DODECA_CO_RETURN_IF_ERROR(entries);
    if (entries->empty()) co_return Status{};
    const Status status = co_await delete_bucket(*machine.connection, kBucket, {});
    if (!has_error_code(status, ErrorCode::kFailedPrecondition))
      co_return make_error(ErrorCode::kCorruption,
                           "the deletion of a bucket with versions is not refused");
    for (const VersionEntry& entry : *entries) {
      const ObjectKey key =
          make_version_key({kBucket, entry.name}, get_version_id(*entry.extension));
      auto version = co_await client.remove_version(key);
      if (has_error_code(version, ErrorCode::kPermissionDenied)) {
        DODECA_CO_RETURN_IF_ERROR(
            co_await client.revise_version(key, [](ObjectAttributes& attributes) {
              attributes.lock = {};
              return true;
            }));
      } else {
        DODECA_CO_RETURN_IF_ERROR(version);
      }
    }
  }
}

void VersionWorkload::remove_all_versions() {
  require_success("the removal of all versions", run_removals(cluster_.get_operator()));
}

}  // namespace dodeca
