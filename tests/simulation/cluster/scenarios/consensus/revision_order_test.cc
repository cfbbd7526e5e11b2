// A tag change that succeeds takes effect, in an order that agrees with the conditions of others.

#include "object/versioning/version_client.h"
#include "record/tag_revision.h"
#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/harness/test_requester.h"

namespace dodeca {
namespace {

enum class Versioning { kNone, kEnabled, kSuspended };

bool has_no_tags(const ObjectAttributes* object) {
  return object != nullptr && !object->metadata.contains(kTagSetField);
}

bool add_tag(ObjectAttributes& attributes) {
  attributes.metadata[kTagSetField] = "keep=yes";
  return true;
}

Task<Status> change_tags(Machine& gateway, ObjectKey key) {
  TestRequester requester(gateway.process->get_time());
  if (gateway.connection->get_map()->find_versioning(key.bucket) != nullptr) {
    VersionClient client(*gateway.connection, *gateway.client);
    DODECA_CO_RETURN_IF_ERROR(
        co_await client.revise_version(std::move(key), add_tag, {.requester = &requester}));
    co_return Status{};
  }
  const Result<WriteRecord> base = co_await gateway.client->get_record(std::move(key));
  DODECA_CO_RETURN_IF_ERROR(base);
  DODECA_CO_RETURN_IF_ERROR(
      co_await gateway.client->revise_version(*base, RevisionKind::kTags, add_tag, &requester));
  co_return Status{};
}

Task<Status> write_object(Machine& gateway, ObjectKey key) {
  TestRequester requester(gateway.process->get_time());
  const auto writer = gateway.client->begin_write(
      std::move(key), [](const ObjectAttributes*) { return true; }, &requester);
  DODECA_CO_RETURN_IF_ERROR(co_await writer->append(Buffer::copy_from("content")));
  co_return co_await writer->commit({});
}

Task<> record_status(Task<Status> task, std::optional<Status>& status) { status = co_await task; }

class RevisionOrderTest : public testing::TestWithParam<Versioning> {
 protected:
  void SetUp() override {
    cluster_.simulator.run_for(5s);
    if (GetParam() != Versioning::kNone) set_versioning(true);
    if (GetParam() == Versioning::kSuspended) set_versioning(false);
    cluster_.simulator.run_for(5s);
  }

  void set_versioning(bool is_enabled) {
    VersionClient& versions = machine_.process->adopt_object(
        std::make_unique<VersionClient>(*machine_.connection, *machine_.client));
    ASSERT_TRUE(cluster_.simulator.run_task(
        *machine_.process, versions.set_versioning({cluster_.get_bucket(), is_enabled})));
  }
  ObjectKey create_object() {
    const std::string name = std::to_string(++key_count_);
    EXPECT_TRUE(cluster_.put_object(name, 100));
    return cluster_.make_key(name);
  }
  Result<WriteRecord> read_record(const ObjectKey& key) {
    return cluster_.simulator.run_task(*machine_.process, machine_.client->get_record(key));
  }
  // Runs `first` on gateway_ for `delay`, pauses that for `pause`, and runs `second` meanwhile.
  // Returns nothing if `first` has ended within `delay`.
  std::optional<std::pair<Status, Status>> run_race(Task<Status> first, Duration delay,
                                                    Duration pause, Task<Status> second) {
    std::optional<Status> first_status;
    gateway_.process->spawn(record_status(std::move(first), first_status));
    cluster_.simulator.run_for(delay);
    if (first_status) return std::nullopt;
    cluster_.set_paused(gateway_, pause > 0s);
    cluster_.simulator.run_for(pause);
    const Status second_status = cluster_.simulator.run_task(*machine_.process, std::move(second));
    cluster_.set_paused(gateway_, false);
    EXPECT_TRUE(cluster_.wait_until([&] { return first_status.has_value(); }, 60s));
    return std::pair(first_status.value(), second_status);
  }
  void expect_one_success(const ObjectKey& key, const Status& change, const Status& deletion,
                          bool is_change_delayed) {
    EXPECT_NE(change.has_value(), deletion.has_value());
    EXPECT_TRUE(change || has_error_code(change, ErrorCode::kNotFound) ||
                (is_change_delayed && has_error_code(change, ErrorCode::kSuperseded)))
        << change.error().message;
    const Result<WriteRecord> record = read_record(key);
    EXPECT_EQ(record.has_value(), change.has_value());
    if (record) EXPECT_TRUE(record->version->attributes.metadata.contains(kTagSetField));
  }

  ScriptedCluster cluster_{{.group_count = 1}};
  Machine& machine_ = cluster_.get_operator();
  Machine& gateway_ = *cluster_.get_gateways()[0];
  int key_count_ = 0;
};

TEST_P(RevisionOrderTest, TagChangeExcludesADeletionByTagsThatBeginsAtAnyStep) {
  for (const Duration pause : {0ms, 300ms}) {
    for (Duration delay = 100us; !HasFailure(); delay += 700us) {
      SCOPED_TRACE(fmt::format("pause_ms={} delay_us={}", pause / 1ms, delay / 1us));
      const ObjectKey key = create_object();
      const auto statuses = run_race(change_tags(gateway_, key), delay, pause,
                                     machine_.client->delete_object(key, has_no_tags));
      if (!statuses) break;
      expect_one_success(key, statuses->first, statuses->second, pause > 0s);
    }
  }
}

TEST_P(RevisionOrderTest, DeletionByTagsExcludesATagChangeThatBeginsAtAnyStep) {
  for (const Duration pause : {0ms, 300ms}) {
    for (Duration delay = 100us; !HasFailure(); delay += 700us) {
      SCOPED_TRACE(fmt::format("pause_ms={} delay_us={}", pause / 1ms, delay / 1us));
      const ObjectKey key = create_object();
      const auto statuses = run_race(gateway_.client->delete_object(key, has_no_tags), delay, pause,
                                     change_tags(machine_, key));
      if (!statuses) break;
      expect_one_success(key, statuses->second, statuses->first, /*is_change_delayed=*/false);
    }
  }
}

TEST_P(RevisionOrderTest, TagChangeAppliesToAnEarlierWriteThatItFinishes) {
  for (Duration delay = 100us; !HasFailure(); delay += 700us) {
    SCOPED_TRACE(fmt::format("delay_us={}", delay / 1us));
    const ObjectKey key = create_object();
    const auto statuses =
        run_race(write_object(gateway_, key), delay, 300ms, change_tags(machine_, key));
    if (!statuses) break;
    EXPECT_TRUE(statuses->second);
    EXPECT_TRUE(read_record(key).value().version->attributes.metadata.contains(kTagSetField));
  }
}

INSTANTIATE_TEST_SUITE_P(Buckets, RevisionOrderTest,
                         testing::Values(Versioning::kNone, Versioning::kEnabled,
                                         Versioning::kSuspended));

}  // namespace
}  // namespace dodeca
