// The removal of the null version and the writes of its name are ordered by two Paxos instances.

#include "object/versioning/version_client.h"
#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/harness/test_requester.h"

namespace dodeca {
namespace {

bool is_first_write(const ObjectAttributes* attributes) {
  return attributes != nullptr && attributes->etag == "first";
}

Task<Status> write_object(Machine& gateway, ObjectKey key, std::string etag,
                          WriteCondition condition) {
  TestRequester requester(gateway.process->get_time());
  const auto writer = gateway.client->begin_write(std::move(key), std::move(condition), &requester);
  DODECA_CO_RETURN_IF_ERROR(co_await writer->append(Buffer::copy_from("content")));
  const ObjectAttributes attributes{std::move(etag), gateway.process->get_wall_time()};
  co_return co_await writer->commit(attributes);
}

// `is_removed` gets a value at the end.
Task<> remove_null_version(Machine& gateway, ObjectKey key, WriteCondition condition,
                           std::optional<bool>& is_removed, Duration delay = {}) {
  co_await gateway.process->sleep_for(delay);
  TestRequester requester(gateway.process->get_time());
  VersionClient client(*gateway.connection, *gateway.client);
  const auto version = co_await client.remove_version(
      make_version_key(key, kNullVersionId), std::move(condition), {.requester = &requester});
  is_removed = version && *version;
}

class NullRemovalTest : public testing::Test {
 protected:
  struct Outcome {
    bool is_removed = false;
    bool is_written = false;
    std::string etag;  // Empty if the key is absent.
  };

  void SetUp() override {
    cluster_.simulator.run_for(5s);
    VersionClient& versions = machine_.process->adopt_object(
        std::make_unique<VersionClient>(*machine_.connection, *machine_.client));
    for (const bool is_enabled : {true, false})
      ASSERT_TRUE(run_task(versions.set_versioning({cluster_.get_bucket(), is_enabled})));
    cluster_.simulator.run_for(5s);
  }

  template <class T>
  T run_task(Task<T> task) {
    return cluster_.simulator.run_task(*machine_.process, std::move(task));
  }

  // Pauses a removal at each of its steps, and runs a later write of the key meanwhile.
  std::vector<Outcome> run_races(const WriteCondition& removal_condition,
                                 const WriteCondition& write_condition) {
    std::vector<Outcome> outcomes;
    Machine& gateway = *cluster_.get_gateways()[0];
    for (Duration delay = 500us;; delay += 500us) {
      const ObjectKey key = cluster_.make_key(std::to_string(++key_count_));
      EXPECT_TRUE(run_task(write_object(machine_, key, "first", {})));
      std::optional<bool> is_removed;
      gateway.process->spawn(remove_null_version(gateway, key, removal_condition, is_removed));
      cluster_.simulator.run_for(delay);
      if (is_removed) return outcomes;
      cluster_.set_paused(gateway, true);
      cluster_.simulator.run_for(kMaxPromptWriteAge + 50ms);
      const Status status = run_task(write_object(machine_, key, "later", write_condition));
      cluster_.set_paused(gateway, false);
      EXPECT_TRUE(cluster_.wait_until([&] { return is_removed.has_value(); }, 60s));
      const Result<WriteRecord> head = run_task(machine_.client->get_record(key));
      EXPECT_TRUE(head || has_error_code(head, ErrorCode::kNotFound));
      outcomes.push_back(
          {is_removed.value(), status.has_value(), head ? head->version->attributes.etag : ""});
    }
  }

  ScriptedCluster cluster_{{.group_count = 1}};
  Machine& machine_ = cluster_.get_operator();
  int key_count_ = 0;
};

TEST_F(NullRemovalTest, PausedRemovalKeepsALaterUnconditionalWrite) {
  const std::vector<Outcome> outcomes = run_races({}, {});
  ASSERT_FALSE(outcomes.empty());
  for (const Outcome& outcome : outcomes) {
    EXPECT_TRUE(outcome.is_written);
    EXPECT_EQ(outcome.etag, "later");
  }
}

TEST_F(NullRemovalTest, PausedRemovalKeepsALaterConditionalWrite) {
  for (const WriteCondition& condition : {WriteCondition(), WriteCondition(is_first_write)}) {
    const std::vector<Outcome> outcomes = run_races(condition, is_first_write);
    EXPECT_TRUE(std::ranges::any_of(outcomes, &Outcome::is_written));
    EXPECT_TRUE(std::ranges::any_of(outcomes, &Outcome::is_removed));
    for (const Outcome& outcome : outcomes) {
      EXPECT_EQ(outcome.etag, outcome.is_written ? "later" : "");
      EXPECT_NE(outcome.is_written, outcome.is_removed);
    }
  }
}

// Each ballot settles the instance of the other, which must not keep both from finishing.
TEST_F(NullRemovalTest, OneOfAConditionalRemovalAndAConcurrentConditionalWriteSucceeds) {
  Duration max_duration{};
  for (Duration delay = -5ms; delay < 10ms; delay += 100us) {
    SCOPED_TRACE(fmt::format("delay_us={}", delay / 1us));
    const ObjectKey key = cluster_.make_key(std::to_string(++key_count_));
    ASSERT_TRUE(run_task(write_object(machine_, key, "first", {})));
    Machine& gateway = *cluster_.get_gateways()[0];
    std::optional<bool> is_removed;
    const TimePoint start_time = gateway.process->get_time();
    gateway.process->spawn(remove_null_version(gateway, key, is_first_write, is_removed,
                                               std::max<Duration>(-delay, 0s)));
    cluster_.simulator.run_for(std::max<Duration>(delay, 0s));
    const Status status = run_task(write_object(machine_, key, "later", is_first_write));
    cluster_.simulator.run_until([&] { return is_removed.has_value(); }, 60s);
    max_duration = std::max(max_duration, gateway.process->get_time() - start_time);
    ASSERT_TRUE(status || has_error_code(status, ErrorCode::kConditionFailed))
        << status.error().message;
    ASSERT_NE(status.has_value(), is_removed.value());
    ASSERT_EQ(run_task(machine_.client->get_record(key)).has_value(), status.has_value());
  }
  EXPECT_LT(max_duration, kMaxPromptWriteAge);
}

}  // namespace
}  // namespace dodeca
