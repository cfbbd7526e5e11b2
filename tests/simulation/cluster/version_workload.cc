#include "simulation/cluster/version_workload.h"

#include <boost/range/adaptor/reversed.hpp>

#include "object/versions/bucket_versioning.h"
#include "simulation/cluster/multipart_workload.h"

namespace dodeca {
namespace {

constexpr BucketId kBucket{3};
constexpr long kMaxPendingCount = 6;
constexpr std::uint64_t kUnchangedValue = 1;
constexpr const char* kChangeField = "change";
constexpr ObjectLock kPermanentLock{RetentionMode::kCompliance, INT64_MAX};

std::uint64_t parse_value(std::string_view etag) {
  return etag == kDeleteMarkerEtag ? kAbsentValue : std::stoull(std::string(etag));
}

std::uint64_t get_change_value(const ObjectAttributes& attributes) {
  const auto entry = attributes.metadata.find(kChangeField);
  return entry == attributes.metadata.end() ? kUnchangedValue : std::stoull(entry->second);
}

Buffer make_content(std::uint64_t value) { return make_part_content(value, value % 5 * 300); }

bool is_removal(const KeyAccess& access) { return access.is_write && access.value == kAbsentValue; }

// A failed removal cannot take effect once the lock that it has checked is changed.
std::vector<KeyAccess> drop_void_removals(const std::vector<KeyAccess>& history) {
  std::vector<KeyAccess> result = history;
  for (const KeyAccess& change : history) {
    if (!change.is_write || change.end_time == kNeverCompleted) continue;
    std::erase_if(result, [&](const KeyAccess& access) {
      return is_removal(access) && access.end_time == kNeverCompleted &&
             access.expected_value == change.expected_value;
    });
  }
  return result;
}

}  // namespace

VersionWorkload::VersionWorkload(SimulatedCluster& cluster)
    : cluster_(cluster), random_(cluster.simulator.get_random()) {
  DODECA_CHECK(cluster.call_leader(CreateBucketRequest{"versions", to_integer(kBucket)}));
  Machine& machine = cluster.get_operator();
  if (const Status status = cluster.simulator.run_task(*machine.process, prepare_bucket(machine))) {
    schedule_next_burst();
  } else {
    cluster.report.add_violation("versioning cannot be enabled: {}", status.error().message);
  }
}

VersionWorkload::~VersionWorkload() {
  for (Machine* gateway : cluster_.get_gateways()) {
    cluster_.crash_machine(*gateway, CrashMode::kKill);
  }
}

Task<Status> VersionWorkload::prepare_bucket(Machine& gateway) {
  for (std::string name = "key"; Object & object : objects_) {
    object.key = {kBucket, std::exchange(name, name + "2")};
    DODECA_CO_RETURN_IF_ERROR(co_await add_version(*gateway.client, object, false, false, {}));
  }
  co_return co_await configure_versioning(*gateway.connection,
                                          {"versions", kBucket, true, DefaultRetention()});
}

void VersionWorkload::schedule_next_burst() {
  cluster_.simulator.schedule_event(random_.draw_duration(1us, 400ms), [this] {
    if (!is_enabled_) return;
    Object& object = objects_.at(random_.draw_below(kObjectCount));
    for (int count = random_.draw_between(1, 6); count > 0; --count) {
      Machine& gateway = *random_.draw_element(cluster_.get_gateways());
      if (!gateway.is_running() || pending_token_.use_count() > kMaxPendingCount) continue;
      gateway.process->spawn(run_random_operation(gateway, object));
    }
    schedule_next_burst();
  });
}

Task<> VersionWorkload::run_random_operation(Machine& gateway, Object& object) {
  const std::shared_ptr<int> token = pending_token_;
  const Duration step = cluster_.get_options().get_max_step_latency();
  co_await gateway.process->sleep_for(random_.draw_duration(0us, 10 * step));
  ObjectClient& client = *gateway.client;
  const std::string name = draw_choice(
      random_, {"add", "add", "add", "remove", "remove", "remove", "lock", "read latest",
                "read latest", "read latest", "read latest", "read", "list latest", "list"});
  Status status;
  if (name == "add") {
    const bool is_marker = random_.draw_bool(0.2);
    const bool is_conditional = random_.draw_bool(0.3);
    status = co_await add_version(client, object, is_marker, is_conditional,
                                  random_.draw_bool(0.1) ? kPermanentLock : ObjectLock());
  } else if (name == "remove" || name == "lock") {
    status = co_await change_version(client, object, draw_version(object), name == "remove");
  } else if (name.starts_with("read")) {
    status = co_await read_version(
        client, object, name == "read" ? std::optional(draw_version(object)) : std::nullopt);
  } else {
    status = co_await (name == "list" ? list_all_versions(gateway) : list_latest_versions(gateway));
  }
  cluster_.report.count_event("versions: " + name + (status ? "" : ", failed"));
}

Task<Status> VersionWorkload::add_version(ObjectClient& client, Object& object, bool is_marker,
                                          bool is_conditional, ObjectLock lock) {
  const std::uint64_t start_time = ++sequence_number_;
  const auto addition = object.unacknowledged_additions.insert(
      object.unacknowledged_additions.end(),
      {StackAccess::Kind::kAdd, {}, is_marker ? kAbsentValue : start_time, start_time});
  std::uint64_t found_value = kAbsentValue;
  WriteCondition condition;
  if (is_conditional) {
    addition->expected_value = object.last_read_value;
    condition = [&](const WriteRecord* record) {
      found_value =
          record != nullptr ? parse_value(record->version->attributes.etag) : kAbsentValue;
      return found_value == addition->expected_value;
    };
  }
  const std::unique_ptr<ObjectWriter> writer = client.begin_write(object.key, condition);
  ObjectAttributes attributes{std::to_string(addition->value)};
  set_object_lock(lock, attributes.metadata);
  if (!is_marker) DODECA_CO_RETURN_IF_ERROR(co_await writer->append(make_content(addition->value)));
  const Status status =
      co_await (is_marker ? writer->commit_deletion() : writer->commit(attributes));
  if (status) {
    StackAccess& known =
        observe_version(object, writer->get_version_id(), attributes.etag).addition;
    known.start_time = start_time;
    known.expected_value = addition->expected_value;
  } else if (status.error().code == ErrorCode::kConditionFailed) {
    record_latest_value(object, found_value, start_time);
  } else {
    co_return status;
  }
  object.unacknowledged_additions.erase(addition);
  co_return Status{};
}

Task<Status> VersionWorkload::change_version(ObjectClient& client, Object& object, VersionId id,
                                             bool is_removal) {
  KnownVersion& version = object.versions.at(id);
  std::vector<KeyAccess>& history = version.lock_history;
  const std::uint64_t read_start_time = ++sequence_number_;
  const std::uint64_t start_time = ++sequence_number_;
  const auto find_write = [&] {
    return std::ranges::find(history, start_time, &KeyAccess::start_time);
  };
  std::uint64_t found_value = kAbsentValue;
  bool is_forbidden = false;
  VersionChange change{.bypasses_governance = true};
  // Only an attempt that follows the last call can take effect.
  change.condition = [&](const WriteRecord* record) {
    const ObjectLock lock = get_object_lock(record->version->attributes);
    found_value = get_change_value(record->version->attributes);
    is_forbidden = is_removal && (lock.legal_hold == true || lock.mode != RetentionMode::kNone);
    if (find_write() != history.end()) history.erase(find_write());
    history.push_back({false, found_value, read_start_time, ++sequence_number_});
    if (!is_forbidden) {
      history.push_back(
          {true, is_removal ? kAbsentValue : start_time, start_time, kNeverCompleted, found_value});
    }
    return true;
  };
  if (!is_removal) {
    change.update = [start_time](ObjectAttributes& attributes) {
      ObjectLock lock = get_object_lock(attributes);
      lock.legal_hold = !lock.legal_hold.value_or(false);
      set_object_lock(lock, attributes.metadata);
      attributes.metadata[kChangeField] = std::to_string(start_time);
    };
  }
  const auto previous = co_await client.change_version(make_version_key(object.key, id), change);
  if (has_error_code(previous, ErrorCode::kLocked) != is_forbidden) {
    cluster_.report.add_violation("lock: a change of key={} ignores is_forbidden={}",
                                  object.key.name, is_forbidden);
    co_return Status{};
  }
  if (!is_forbidden) DODECA_CO_RETURN_IF_ERROR(previous);
  if (previous && *previous) {
    find_write()->end_time = ++sequence_number_;
  } else {
    if (find_write() != history.end()) history.erase(find_write());
    history.push_back(
        {false, is_forbidden ? found_value : kAbsentValue, start_time, ++sequence_number_});
  }
  if (is_forbidden) cluster_.report.count_event("versions: a lock refuses a removal");
  version.is_removed |= previous && (is_removal || !*previous);
  co_return Status{};
}

Task<Status> VersionWorkload::read_version(ObjectClient& client, Object& object,
                                           std::optional<VersionId> id) {
  const std::uint64_t start_time = ++sequence_number_;
  const auto reader =
      co_await client.open_object(id ? make_version_key(object.key, *id) : object.key, {});
  if (has_error_code(reader, ErrorCode::kNotFound)) {
    if (id) {
      object.versions.at(*id).lock_history.push_back(
          {false, kAbsentValue, start_time, ++sequence_number_});
    } else {
      record_latest_value(object, kAbsentValue, start_time);
    }
    co_return Status{};
  }
  DODECA_CO_RETURN_IF_ERROR(reader);
  const WriteRecord& record = (*reader)->get_record();
  const ObjectAttributes& attributes = record.version->attributes;
  const std::uint64_t value = parse_value(attributes.etag);
  KnownVersion& version =
      observe_version(object, id.value_or(get_version_id(record.key)), attributes.etag);
  version.lock_history.push_back(
      {false, get_change_value(attributes), start_time, ++sequence_number_});
  if (!id) record_latest_value(object, value, start_time);
  const Result<std::string> content = co_await read_content(**reader);
  DODECA_CO_RETURN_IF_ERROR(content);
  if (*content != make_content(value).get_view()) {
    cluster_.report.add_violation("P2: a version of key={} with value={} has wrong bytes",
                                  object.key.name, value);
  }
  co_return Status{};
}

Task<Status> VersionWorkload::list_latest_versions(Machine& gateway) {
  const std::uint64_t start_time = ++sequence_number_;
  const Result<ListPage> page =
      co_await list_objects(*gateway.connection, *gateway.client, {kBucket});
  DODECA_CO_RETURN_IF_ERROR(page);
  for (Object& object : objects_) {
    const auto entry = std::ranges::find(page->entries, object.key.name, &ListEntry::name);
    record_latest_value(
        object, entry == page->entries.end() ? kAbsentValue : std::stoull(entry->etag), start_time);
  }
  co_return Status{};
}

Task<Status> VersionWorkload::list_all_versions(Machine& gateway) {
  const std::uint64_t start_time = ++sequence_number_;
  std::set<const KnownVersion*> listed_versions;
  VersionQuery query{{.bucket = kBucket, .max_entry_count = draw_choice(random_, {7UL, 1000UL})}};
  while (true) {
    const Result<VersionPage> page =
        co_await list_versions(*gateway.connection, *gateway.client, query);
    DODECA_CO_RETURN_IF_ERROR(page);
    for (const VersionEntry& entry : page->entries) {
      Object& object = objects_.at(entry.name == objects_.front().key.name ? 0 : 1);
      if (!listed_versions.insert(&observe_version(object, entry.id, entry.etag)).second) {
        cluster_.report.add_violation("a listing repeats a version of key={}", entry.name);
      }
    }
    if (!page->is_truncated) break;
    query.objects.start_after = page->entries.back().name;
    query.start_after_version = page->entries.back().get_rank();
  }
  for (Object& object : objects_) {
    for (auto& [id, version] : object.versions) {
      const std::uint64_t value =
          listed_versions.contains(&version) ? kUnchangedValue : kAbsentValue;
      version.listings.push_back({false, value, start_time, ++sequence_number_});
    }
  }
  co_return Status{};
}

Task<Status> VersionWorkload::read_all_versions(Machine& gateway) {
  DODECA_CO_RETURN_IF_ERROR(co_await list_all_versions(gateway));
  for (Object& object : objects_) {
    DODECA_CO_RETURN_IF_ERROR(co_await read_version(*gateway.client, object, std::nullopt));
    for (const auto& [id, version] : object.versions) {
      DODECA_CO_RETURN_IF_ERROR(co_await read_version(*gateway.client, object, id));
    }
  }
  co_return co_await list_latest_versions(gateway);
}

// Prefers the latest versions that still exist.
VersionId VersionWorkload::draw_version(const Object& object) {
  for (const auto& [id, version] : boost::adaptors::reverse(object.versions)) {
    if (random_.draw_bool(version.is_removed ? 0.02 : 0.7)) return id;
  }
  return {};
}

// A delete marker has no value of its own, so it is attributed to the earliest possible write.
VersionWorkload::KnownVersion& VersionWorkload::observe_version(Object& object, const VersionId& id,
                                                                std::string_view etag) {
  const std::uint64_t value = parse_value(etag);
  const auto [entry, is_new] = object.versions.try_emplace(id);
  StackAccess& addition = entry->second.addition;
  const auto write = std::ranges::find(object.unacknowledged_additions, value, &StackAccess::value);
  if (is_new ? write == object.unacknowledged_additions.end() : addition.value != value) {
    cluster_.report.add_violation("P2: key={} has a version with value={}, which nobody wrote",
                                  object.key.name, value);
  } else if (is_new) {
    addition = {StackAccess::Kind::kAdd, id, value, write->start_time, ++sequence_number_};
  }
  return entry->second;
}

void VersionWorkload::record_latest_value(Object& object, std::uint64_t value,
                                          std::uint64_t start_time) {
  object.reads.push_back(
      {StackAccess::Kind::kReadLatest, {}, value, start_time, ++sequence_number_});
  object.last_read_value = value;
}

void VersionWorkload::wait_for_operations() {
  if (!cluster_.wait_until([this] { return pending_token_.use_count() == 1; }, 180s)) {
    cluster_.report.add_violation("liveness: an operation on versions never completes");
  }
}

void VersionWorkload::check_versions() {
  Machine& machine = cluster_.get_operator();
  const Status status = cluster_.simulator.run_task(*machine.process, read_all_versions(machine));
  if (!status) cluster_.report.add_violation("liveness: versions: {}", status.error().message);
  for (const Object& object : objects_) {
    if (cluster_.report.violation.empty()) check_object(object);
  }
}

void VersionWorkload::check_object(const Object& object) {
  std::vector<StackAccess> stack_history = object.reads;
  for (const auto& [id, version] : object.versions) {
    const KeyAccess addition{true, kUnchangedValue, version.addition.start_time,
                             version.addition.end_time};
    std::vector<KeyAccess> lock_history = drop_void_removals(version.lock_history);
    std::vector<KeyAccess> presence_history = version.listings;
    StackAccess removal{
        .kind = StackAccess::Kind::kRemove, .id = id, .start_time = kNeverCompleted};
    for (const KeyAccess& access : lock_history) {
      if (!is_removal(access)) continue;
      presence_history.push_back({true, kAbsentValue, access.start_time, access.end_time});
      removal.start_time = std::min(removal.start_time, access.start_time);
      removal.end_time = std::min(removal.end_time, access.end_time);
    }
    stack_history.push_back(version.addition);
    if (removal.start_time != kNeverCompleted) stack_history.push_back(removal);
    for (std::vector<KeyAccess>* history : {&lock_history, &presence_history}) {
      history->push_back(addition);
      if (const std::optional<std::size_t> index = find_nonlinearizable_access(*history)) {
        for (const KeyAccess& access : *history) {
          log_info("is_write={} value={} expected_value={} in [{}, {}]", access.is_write,
                   access.value, access.expected_value.value_or(kAbsentValue), access.start_time,
                   access.end_time);
        }
        cluster_.report.add_violation(
            "P2: the version of key={} from start_time={} is not linearizable at start_time={}",
            object.key.name, addition.start_time, (*history)[*index].start_time);
      }
    }
  }
  if (const std::optional<std::size_t> index = find_invalid_stack_access(stack_history)) {
    const StackAccess& access = stack_history[*index];
    cluster_.report.add_violation(
        "P2: the versions of key={} are not linearizable at kind={} value={} start_time={}",
        object.key.name, to_integer(access.kind), access.value, access.start_time);
  }
}

}  // namespace dodeca
