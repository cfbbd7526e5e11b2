#include <gtest/gtest.h>

#include "common/rare_path.h"
#include "object/multipart/multipart.h"
#include "object/rounds/notice_round.h"
#include "object/rounds/write_id.h"
#include "object/tails/linked_copy.h"
#include "object/versioning/version_client.h"
#include "object/versioning/version_listing.h"
#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/harness/test_requester.h"
#include "support/known_bug.h"

namespace dodeca {
namespace {

enum class Kind { kPut, kDeletion, kPart, kConditionalPut, kRevision, kCompletion, kLinkedCopy };

bool is_ordered(Kind kind) { return kind >= Kind::kConditionalPut; }

// The content of a write is its label. The target has the object and an open upload.
struct Target {
  ObjectKey key;
  ObjectKey upload_key;
};

Task<Status> revise_object(ObjectClient& client, ObjectKey key, AttributeUpdate update,
                           Requester* requester) {
  const Result<WriteRecord> base = co_await client.get_record(std::move(key));
  DODECA_CO_RETURN_IF_ERROR(base);
  DODECA_CO_RETURN_IF_ERROR(
      co_await client.revise_version(*base, RevisionKind::kTags, update, requester));
  co_return Status{};
}

Task<Status> run_write(Machine& gateway, Target target, Kind kind, std::string label,
                       Requester* requester) {
  ObjectClient& client = *gateway.client;
  const ObjectAttributes attributes{.modification_time = gateway.process->get_wall_time(),
                                    .metadata = {{"label", label}}};
  if (kind == Kind::kDeletion) co_return co_await client.delete_object(target.key, {}, requester);
  const auto set_label = [&](ObjectAttributes& object) {
    object.metadata["label"] = label;
    return true;
  };
  if (kind == Kind::kRevision &&
      gateway.connection->get_map()->find_versioning(target.key.bucket)) {
    VersionClient versions(*gateway.connection, client);
    DODECA_CO_RETURN_IF_ERROR(
        co_await versions.revise_version(target.key, set_label, {.requester = requester}));
    co_return Status{};
  }
  if (kind == Kind::kRevision)
    co_return co_await revise_object(client, target.key, set_label, requester);
  if (kind == Kind::kCompletion) {
    const auto assemble = [&](const OpenUpload&) { return AssembledObject{{}, attributes}; };
    DODECA_CO_RETURN_IF_ERROR(
        co_await complete_upload(client, target.upload_key, {1, 1}, assemble, {}, requester));
    co_return Status{};
  }
  if (kind == Kind::kLinkedCopy) {
    const Result<WriteRecord> source = co_await client.get_record(target.key);
    DODECA_CO_RETURN_IF_ERROR(source);
    LinkedCopy copy{target.key, attributes, {}, requester};
    DODECA_CO_RETURN_IF_ERROR(co_await write_linked_copy(*gateway.process, client, *source, copy));
    co_return Status{};
  }
  WriteCondition condition;
  if (kind == Kind::kConditionalPut) condition = [](const ObjectAttributes*) { return true; };
  const auto writer = client.begin_write(
      kind == Kind::kPart ? make_part_key(target.upload_key, 1) : target.key, condition, requester);
  DODECA_CO_RETURN_IF_ERROR(co_await writer->append(Buffer(std::string(800, 'a'))));
  co_return co_await writer->commit(attributes);
}

// Gateway 1 runs the delayed write. Its clock is ahead, so dates make no write look later.
class DelayedWriteTest : public testing::Test {
 protected:
  DelayedWriteTest() {
    gateway_.process->shift_wall_clock(1min);
    create_target();
  }
  ~DelayedWriteTest() override {
    for (Machine* gateway : cluster_.get_gateways()) {
      if (gateway->is_running()) cluster_.crash_machine(*gateway, CrashMode::kKill);
    }
  }

  template <class T>
  T run_task(Task<T> task) {
    return cluster_.simulator.run_task(*operator_.process, std::move(task));
  }
  void create_target() {
    target_.key = cluster_.make_key(std::to_string(++target_count_));
    ASSERT_TRUE(write_promptly(Kind::kPut, "first"));
    target_.upload_key = make_upload_key(
        target_.key, run_task(operator_.client->create_upload(target_.key, {})).value());
  }
  Status write_promptly(Kind kind, std::string label) {
    TestRequester requester(operator_.process->get_time());
    return run_task(run_write(operator_, target_, kind, std::move(label), &requester));
  }
  void receive_request() { requester_ = TestRequester(gateway_.process->get_time()); }
  void start_delayed_write(Kind kind) {
    status_.reset();
    gateway_.process->spawn(
        record_status(run_write(gateway_, target_, kind, "delayed", &requester_), status_));
  }
  Status finish_delayed_write() {
    EXPECT_TRUE(cluster_.wait_until([&] { return status_.has_value(); }, 30s));
    return status_.value();
  }
  Status run_delayed_write(Kind kind) {
    start_delayed_write(kind);
    return finish_delayed_write();
  }
  std::string read_label(bool is_part = false) {
    const Result<WriteRecord> record = run_task(
        operator_.client->get_record(is_part ? make_part_key(target_.upload_key, 1) : target_.key));
    if (has_error_code(record, ErrorCode::kNotFound)) return "deleted";
    return record.value().version->attributes.metadata.at("label");
  }
  void set_versioning(bool is_enabled) {
    ASSERT_TRUE(run_task(versions_.set_versioning({cluster_.get_bucket(), is_enabled})));
    cluster_.simulator.run_for(5s);
  }
  Status remove_version(const VersionId& id) {
    TestRequester requester(operator_.process->get_time());
    return run_task(versions_.remove_version(make_version_key(target_.key, id), {},
                                             {.requester = &requester}))
        .map([](const auto&) {});
  }
  void shift_all_clocks(Duration change) {
    for (Machine* machine : cluster_.list_machines()) machine->process->shift_wall_clock(change);
    operator_.process->shift_wall_clock(change);
  }
  // Starts a PUT that gateway_ has staged, and whose commit waits for the end of partition_.
  void start_put_without_commit() {
    receive_request();
    // The check is the last step before the commit.
    requester_.is_abandoned = [this] {
      partition_ = cluster_.add_partition({{&gateway_}, cluster_.get_nodes()});
      return false;
    };
    start_delayed_write(Kind::kPut);
    ASSERT_TRUE(cluster_.simulator.run_until([&] { return requester_.check_count == 1; }, 5s));
    requester_.is_abandoned = nullptr;
    cluster_.simulator.run_for(kMaxPromptWriteAge + 50ms);
  }
  std::string read_label_after_partition() {
    cluster_.remove_partition(partition_);
    std::ignore = finish_delayed_write();
    cluster_.wait_until([&] { return read_label() != "later"; }, 1min);
    return read_label();
  }
  void restart_owners() {
    for (Machine* node : cluster_.get_nodes()) {
      cluster_.crash_machine(*node, CrashMode::kKill);
      cluster_.start_machine(*node);
    }
    cluster_.simulator.run_for(10s);
  }
  // Starts a PUT on gateway 0, whose commit cannot reach `unreachable_count` owners.
  void start_cut_off_put(int unreachable_count) {
    Machine& gateway = *cluster_.get_gateways()[0];
    other_requester_ = TestRequester(gateway.process->get_time());
    other_requester_.is_abandoned = [&, unreachable_count] {
      const MachineList& nodes = cluster_.get_nodes();
      partition_ =
          cluster_.add_partition({{&gateway}, {nodes.begin(), nodes.begin() + unreachable_count}});
      return false;
    };
    gateway.process->spawn(record_status(
        run_write(gateway, target_, Kind::kPut, "later", &other_requester_), other_status_));
    cluster_.simulator.run_for(100ms);
  }
  static Task<> record_status(Task<Status> write, std::optional<Status>& status) {
    status = co_await write;
  }

  ScriptedCluster cluster_{{.group_count = 1, .cache_bytes = 1 << 20}};
  Machine& gateway_ = *cluster_.get_gateways()[1];
  Machine& operator_ = cluster_.get_operator();
  VersionClient& versions_ = operator_.process->adopt_object(
      std::make_unique<VersionClient>(*operator_.connection, *operator_.client));
  Target target_;
  int target_count_ = 0;
  TestRequester requester_;
  TestRequester other_requester_;
  std::optional<Status> status_;
  std::optional<Status> other_status_;
  decltype(cluster_.add_partition({})) partition_{};
};

enum class Fault { kPartition, kPartitionAndClose, kPause };

class AbandonedWriteTest : public DelayedWriteTest,
                           public testing::WithParamInterface<std::tuple<Kind, Fault>> {
 protected:
  // Returns false if the write has finished before the fault.
  bool check_fault_after(Duration delay, Kind later_kind) {
    const auto [kind, fault] = GetParam();
    create_target();
    receive_request();
    if (fault != Fault::kPause || delay > 0s) start_delayed_write(kind);
    cluster_.simulator.run_for(delay);
    if (delay > 0s && status_) return false;
    if (fault == Fault::kPause) {
      cluster_.set_paused(gateway_, true);
    } else {
      partition_ = cluster_.add_partition({{&gateway_}, cluster_.get_nodes()});
    }
    // A close is visible at once. The order of arrival counts only after this delay.
    cluster_.simulator.run_for(fault == Fault::kPartitionAndClose ? 100ms
                                                                  : kMaxPromptWriteAge + 50ms);
    if (fault == Fault::kPartitionAndClose) requester_.is_abandoned = [] { return true; };
    const bool has_sent_commit = !is_ordered(kind) && requester_.check_count > 0;
    const Status later_status = write_promptly(later_kind, "later");
    EXPECT_TRUE(later_status || (kind == Kind::kDeletion && has_sent_commit &&
                                 has_error_code(later_status, ErrorCode::kNotFound)));
    const std::string expected_label =
        later_status && later_kind != Kind::kDeletion ? "later" : "deleted";
    EXPECT_EQ(read_label(kind == Kind::kPart), expected_label);

    if (fault == Fault::kPause) {
      cluster_.set_paused(gateway_, false);
      if (delay == 0s) start_delayed_write(kind);
    } else {
      cluster_.remove_partition(partition_);
    }
    const Status status = finish_delayed_write();
    refusal_count_ += status ? 0 : 1;
    if (fault != Fault::kPartitionAndClose && !is_ordered(kind) && !is_ordered(later_kind)) {
      EXPECT_TRUE(status) << status.error().message;
    }
    // A close cannot cancel a commit, and the two requests are concurrent.
    if (fault != Fault::kPartitionAndClose || !has_sent_commit || !is_ordered(later_kind)) {
      EXPECT_EQ(read_label(kind == Kind::kPart), expected_label);
    }
    return true;
  }

  int refusal_count_ = 0;
};

TEST_P(AbandonedWriteTest, FaultAtAnyStepDoesNotMakeItUndoALaterWrite) {
  const auto [kind, fault] = GetParam();
  std::vector later_kinds = {Kind::kPut, Kind::kDeletion, Kind::kConditionalPut, Kind::kRevision};
  if (kind == Kind::kPart) later_kinds = {Kind::kPart};
  for (const Kind later_kind : later_kinds) {
    bool has_fault = true;
    for (Duration delay = 0s; has_fault && !HasFailure(); delay += 500us) {
      SCOPED_TRACE(fmt::format("later_kind={} delay_us={}", to_integer(later_kind), delay / 1us));
      has_fault = check_fault_after(delay, later_kind);
    }
    ASSERT_TRUE(*status_);
  }
  if (kind != Kind::kPart || fault == Fault::kPartitionAndClose) EXPECT_GT(refusal_count_, 0);
}

INSTANTIATE_TEST_SUITE_P(
    Kinds, AbandonedWriteTest,
    testing::Combine(testing::Values(Kind::kPut, Kind::kDeletion, Kind::kPart,
                                     Kind::kConditionalPut, Kind::kRevision, Kind::kCompletion),
                     testing::Values(Fault::kPartition, Fault::kPartitionAndClose, Fault::kPause)));

TEST_F(DelayedWriteTest, TakesEffectIfNoWriteArrivedLater) {
  for (const Kind kind : {Kind::kPut, Kind::kPart, Kind::kConditionalPut, Kind::kRevision,
                          Kind::kCompletion, Kind::kDeletion}) {
    ASSERT_TRUE(write_promptly(kind == Kind::kPart ? kind : Kind::kPut, "earlier"));
    receive_request();
    cluster_.simulator.run_for(10s);
    EXPECT_TRUE(run_delayed_write(kind));
    EXPECT_EQ(read_label(kind == Kind::kPart), kind == Kind::kDeletion ? "deleted" : "delayed");
  }
}

TEST_F(DelayedWriteTest, OverwrittenWriteLeavesNoPieceAndNoCachedVersion) {
  receive_request();
  cluster_.simulator.run_for(1s);
  ASSERT_TRUE(write_promptly(Kind::kDeletion, ""));
  ASSERT_TRUE(run_delayed_write(Kind::kPut));
  EXPECT_TRUE(has_error_code(
      cluster_.simulator.run_task(*gateway_.process, gateway_.client->get_record(target_.key)),
      ErrorCode::kNotFound));
  cluster_.simulator.run_for(1s);
  for (const Machine* node : cluster_.get_nodes()) {
    EXPECT_EQ(node->node->get_store().find_shard(GroupId{0})->piece_bytes, 0);
  }
}

// Otherwise an abandoned write would undo a long copy that began after it.
TEST_F(DelayedWriteTest, SupersedesAnEarlierRequestThatWasCommittedAfterItsArrival) {
  other_requester_ = TestRequester(operator_.process->get_time());
  cluster_.simulator.run_for(1s);
  receive_request();
  cluster_.simulator.run_for(1s);
  ASSERT_TRUE(run_task(run_write(operator_, target_, Kind::kPut, "earlier", &other_requester_)));
  ASSERT_TRUE(run_delayed_write(Kind::kPut));
  EXPECT_EQ(read_label(), "delayed");
}

TEST_F(DelayedWriteTest, SupersedesAnEarlierVersionThatTwoOwnersReceiveLate) {
  const MachineList& nodes = cluster_.get_nodes();
  partition_ = cluster_.add_partition({{&operator_}, {nodes[0], nodes[1]}});
  ASSERT_TRUE(write_promptly(Kind::kPut, "earlier"));
  receive_request();
  cluster_.simulator.run_for(300ms);
  cluster_.remove_partition(partition_);
  // The two owners are then among those that answer.
  for (Machine* node : {nodes[2], nodes[3]}) cluster_.crash_machine(*node, CrashMode::kKill);
  cluster_.simulator.run_for(2s);
  ASSERT_TRUE(run_delayed_write(Kind::kPut));
  EXPECT_EQ(read_label(), "delayed");
}

TEST_F(DelayedWriteTest, IsNotAcknowledgedWithoutEffectIfItsArrivalIsUncertain) {
  receive_request();
  cluster_.simulator.run_for(kMaxPromptWriteAge + 10ms);
  ASSERT_TRUE(write_promptly(Kind::kPut, "other"));
  requester_.arrival.max_time = gateway_.process->get_time();
  cluster_.simulator.run_for(2s);
  EXPECT_TRUE(has_error_code(run_delayed_write(Kind::kPut), ErrorCode::kSuperseded));
  EXPECT_EQ(read_label(), "other");
}

TEST_F(DelayedWriteTest, SavesTheLaterVersionBeforeItCountsAsOverwritten) {
  receive_request();
  cluster_.simulator.run_for(300ms);
  start_cut_off_put(3);
  ASSERT_TRUE(run_delayed_write(Kind::kPut));
  int holder_count = 0;
  const MachineList owners = cluster_.list_owners(target_.key);
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    const auto write =
        owners[slot]->node->get_store().find_highest_version({GroupId{0}, slot}, target_.key);
    holder_count += write.value()->record.version->attributes.metadata.at("label") == "later";
  }
  EXPECT_GE(holder_count, kWriteQuorum);
}

TEST_F(DelayedWriteTest, WaitsForALaterWriteThatIsOnlyStaged) {
  receive_request();
  cluster_.simulator.run_for(300ms);
  start_cut_off_put(kSlotCount);
  start_delayed_write(Kind::kPut);
  cluster_.simulator.run_for(500ms);
  cluster_.remove_partition(partition_);
  EXPECT_TRUE(finish_delayed_write());
  ASSERT_TRUE(cluster_.wait_until([&] { return other_status_.has_value(); }, 30s));
  ASSERT_TRUE(*other_status_);
  EXPECT_EQ(read_label(), "later");
}

TEST_F(DelayedWriteTest, RepeatsAQueryThatAPartitionHasHeld) {
  receive_request();
  // Only after a slow stage does the write ask again.
  for (Machine* node : cluster_.get_nodes()) node->disk->get_options().latency = {300ms, 300ms};
  requester_.is_abandoned = [this] {
    partition_ = cluster_.add_partition({{&gateway_}, cluster_.get_nodes()});
    return false;
  };
  start_delayed_write(Kind::kPut);
  ASSERT_TRUE(cluster_.simulator.run_until([&] { return requester_.check_count == 1; }, 5s));
  for (Machine* node : cluster_.get_nodes()) node->disk->get_options().latency = {};
  ASSERT_TRUE(write_promptly(Kind::kConditionalPut, "later"));
  cluster_.simulator.run_for(1s);
  cluster_.remove_partition(partition_);
  EXPECT_TRUE(has_error_code(finish_delayed_write(), ErrorCode::kSuperseded));
  EXPECT_EQ(read_label(), "later");
}

// Dates count only if they are too far from the arrival for any wrong clock.
TEST_F(DelayedWriteTest, IsRefusedByOwnersThatHaveRestartedUnlessTheKeyIsOld) {
  for (const std::optional<Kind> later_kind :
       {std::optional<Kind>(), {Kind::kPut}, {Kind::kRevision}}) {
    shift_all_clocks(-1h);
    ASSERT_TRUE(write_promptly(Kind::kPart, "corrects the clock"));
    create_target();
    shift_all_clocks(1h);
    receive_request();
    cluster_.simulator.run_for(1s);
    if (later_kind) ASSERT_TRUE(write_promptly(*later_kind, "later"));
    restart_owners();
    EXPECT_EQ(run_delayed_write(Kind::kPut).has_value(), !later_kind);
    EXPECT_EQ(read_label(), later_kind ? "later" : "delayed");
  }
}

TEST_F(DelayedWriteTest, DoesNotUndoALaterWriteOverASlowLink) {
  ASSERT_TRUE(run_delayed_write(Kind::kPut));
  cluster_.simulator.get_network().set_host_delay(gateway_.address.host, 450ms);
  cluster_.simulator.run_for(2s);
  receive_request();
  start_delayed_write(Kind::kPut);
  cluster_.simulator.run_for(300ms);
  ASSERT_TRUE(write_promptly(Kind::kPut, "later"));
  std::ignore = finish_delayed_write();
  EXPECT_EQ(read_label(), "later");
  receive_request();
  EXPECT_TRUE(run_delayed_write(Kind::kPut));
  EXPECT_EQ(read_label(), "delayed");
}

TEST_F(DelayedWriteTest, DoesNotUndoTheRemovalOfAnAbsentNullVersion) {
  set_versioning(true);
  set_versioning(false);
  ASSERT_TRUE(remove_version(kNullVersionId));
  receive_request();
  cluster_.simulator.run_for(500ms);
  ASSERT_TRUE(remove_version(kNullVersionId));
  EXPECT_TRUE(has_error_code(run_delayed_write(Kind::kPut), ErrorCode::kSuperseded));
  EXPECT_EQ(read_label(), "deleted");

  start_put_without_commit();
  ASSERT_TRUE(remove_version(kNullVersionId));
  EXPECT_EQ(read_label_after_partition(), "deleted");
}

// Both writes then derive their counters from that tag, and the first has the later write id.
TEST_F(DelayedWriteTest, CommitInTransitDoesNotUndoALaterPutOfAKeyWhoseTagIsAhead) {
  for (const bool restarts_owners : {false, true}) {
    shift_all_clocks(30s);
    ASSERT_TRUE(write_promptly(Kind::kPart, "corrects the clock"));
    ASSERT_TRUE(write_promptly(Kind::kPut, "ahead"));
    shift_all_clocks(-30s);
    gateway_.process->shift_wall_clock(operator_.process->get_wall_time() + 450ms -
                                       gateway_.process->get_wall_time());
    ASSERT_TRUE(write_promptly(Kind::kPart, "corrects the clock"));
    start_put_without_commit();
    if (restarts_owners) restart_owners();
    ASSERT_TRUE(write_promptly(Kind::kPut, "later"));
    EXPECT_EQ(read_label_after_partition(), "later");
  }
}

TEST_F(DelayedWriteTest, CommitThatAFenceRepeatsDoesNotUndoALaterConditionalWrite) {
  start_put_without_commit();
  ASSERT_TRUE(write_promptly(Kind::kConditionalPut, "later"));
  const MachineList& nodes = cluster_.get_nodes();
  cluster_.crash_machine(*nodes[0], CrashMode::kKill);
  cluster_.simulator.get_network().reset_connections(nodes[0]->address.host);
  cluster_.remove_partition(std::exchange(
      partition_, cluster_.add_partition({{&gateway_}, {nodes.begin() + 1, nodes.end()}})));
  cluster_.start_machine(*nodes[0]);
  cluster_.simulator.run_for(1s);
  EXPECT_EQ(read_label_after_partition(), "later");
}

TEST_F(DelayedWriteTest, StageAndCommitInTransitDoNotUndoALaterConditionalWrite) {
  ASSERT_TRUE(run_delayed_write(Kind::kPut));
  const MachineList& nodes = cluster_.get_nodes();
  const auto early_partition = cluster_.add_partition({{&gateway_}, {nodes[0], nodes[1]}});
  start_put_without_commit();
  ASSERT_TRUE(write_promptly(Kind::kConditionalPut, "later"));
  cluster_.remove_partition(early_partition);
  EXPECT_EQ(read_label_after_partition(), "later");
}

TEST_F(DelayedWriteTest, CommitInTransitDoesNotPassAConditionalWriteAfterARemovedVersion) {
  set_versioning(true);
  start_put_without_commit();
  cluster_.simulator.run_for(1s);
  ASSERT_TRUE(write_promptly(Kind::kPut, "removed"));
  const WriteRecord removed = run_task(operator_.client->get_record(target_.key)).value();
  ASSERT_TRUE(remove_version(get_version_id(*removed.version->extension)));
  ASSERT_TRUE(write_promptly(Kind::kConditionalPut, "later"));
  EXPECT_EQ(read_label_after_partition(), "later");
}

// A read of 8 owners can miss the commit of a gateway that has crashed between its sends.
TEST_F(DelayedWriteTest, CommitOnOneReachableOwnerDoesNotUndoALaterConditionalWrite) {
  for (const Machine* holder : cluster_.get_nodes()) {
    create_target();
    receive_request();
    requester_.is_abandoned = [&] {
      MachineList others = cluster_.get_nodes();
      std::erase(others, holder);
      partition_ = cluster_.add_partition({{&gateway_}, others});
      return false;
    };
    start_delayed_write(Kind::kPut);
    cluster_.simulator.run_for(kMaxPromptWriteAge + 50ms);
    ASSERT_TRUE(write_promptly(Kind::kConditionalPut, "later"));
    requester_.is_abandoned = nullptr;
    ASSERT_EQ(read_label_after_partition(), "later") << holder->name;
  }
}

TEST_F(DelayedWriteTest, DoesNotUndoALaterDeletionThatIsCollectedAndForgotten) {
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "3s"}));
  receive_request();
  cluster_.simulator.run_for(1s);
  ASSERT_TRUE(write_promptly(Kind::kDeletion, ""));
  cluster_.simulator.run_for(1min);
  ASSERT_FALSE(run_task(operator_.client->get_highest_version(target_.key)).value());
  // The request is then younger than the setting, as after the early checkpoint of a full group.
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "6h"}));
  restart_owners();
  EXPECT_TRUE(has_error_code(run_delayed_write(Kind::kPut), ErrorCode::kSuperseded));
  EXPECT_EQ(read_label(), "deleted");

  receive_request();
  cluster_.simulator.run_for(1s);
  restart_owners();
  EXPECT_TRUE(run_delayed_write(Kind::kPut));
}

TEST_F(DelayedWriteTest, NewGatewayWritesAnAbsentKeyThatTheOwnersHaveForgotten) {
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "3s"}));
  ASSERT_TRUE(write_promptly(Kind::kDeletion, ""));
  cluster_.simulator.run_for(1min);
  ASSERT_FALSE(run_task(operator_.client->get_highest_version(target_.key)).value());
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "6h"}));
  cluster_.crash_machine(gateway_, CrashMode::kKill);
  cluster_.start_machine(gateway_);
  ASSERT_TRUE(cluster_.simulator.run_until(
      [&] { return gateway_.connection && gateway_.connection->get_map()->epoch > 0; }, 10s));
  receive_request();
  cluster_.simulator.run_for(1s);
  restart_owners();
  EXPECT_TRUE(run_delayed_write(Kind::kPut));
}

TEST_F(DelayedWriteTest, SuspendedVersioningRefusesNoPartThatTheOwnersHaveForgotten) {
  set_versioning(true);
  set_versioning(false);
  receive_request();
  cluster_.simulator.run_for(1s);
  restart_owners();
  EXPECT_TRUE(run_delayed_write(Kind::kPart));
}

TEST_F(DelayedWriteTest, DoesNotUndoAForgottenRemovalOfAnAbsentNullVersion) {
  set_versioning(true);
  set_versioning(false);
  for (const bool is_enabled_later : {false, true}) {
    target_.key = cluster_.make_key(fmt::format("absent-{}", is_enabled_later));
    receive_request();
    cluster_.simulator.run_for(1s);
    ASSERT_TRUE(remove_version(kNullVersionId));
    if (is_enabled_later) set_versioning(true);
    restart_owners();
    EXPECT_TRUE(has_error_code(run_delayed_write(Kind::kPut), ErrorCode::kSuperseded));
    EXPECT_EQ(read_label(), "deleted");
  }
}

class ContendedKeyTest : public DelayedWriteTest {
 protected:
  // Runs the writers for `duration`, without a fault. `get_kind` takes the index of a writer.
  void run_writers(const std::function<Kind(int)>& get_kind, int writer_count = 112,
                   Duration duration = 5s) {
    for (int index = 0; index < writer_count; ++index) {
      Machine& gateway = *cluster_.get_gateways()[index % 2];
      gateway.process->spawn(
          write_until(gateway, get_kind(index), gateway.process->get_time() + duration));
    }
    ASSERT_TRUE(cluster_.wait_until([&] { return finished_count_ == writer_count; }, 60s));
  }
  Task<> write_until(Machine& gateway, Kind kind, TimePoint end_time) {
    while (gateway.process->get_time() < end_time) {
      TestRequester requester(gateway.process->get_time());
      const Status status = co_await run_write(gateway, target_, kind, "label", &requester);
      if (!status) ++error_counts_[status.error().message];
      if (status) ++success_counts_[kind];
      max_duration_ =
          std::max(max_duration_, gateway.process->get_time() - requester.arrival.max_time);
    }
    ++finished_count_;
  }

  Duration max_duration_{};
  std::map<std::string, int> error_counts_;
  std::map<Kind, int> success_counts_;
  int finished_count_ = 0;
};

// The gateway dates each of them by the last, and judges it from the start of its stall.
TEST_F(DelayedWriteTest, PipelinedWriteIsRefusedOnlyAfterAWriteOfAnotherConnection) {
  const auto write_pipelined = [&](Kind kind, std::uint64_t connection_id, TimePoint start_time) {
    receive_request();
    requester_.arrival.max_read_delay = gateway_.process->get_time() - start_time;
    requester_.arrival.connection_id = connection_id;
    return run_delayed_write(kind);
  };
  const TimePoint start_time = gateway_.process->get_time();
  cluster_.simulator.run_for(1s);
  for (const Kind kind : {Kind::kPut, Kind::kConditionalPut, Kind::kRevision, Kind::kPut})
    EXPECT_TRUE(write_pipelined(kind, 1, start_time));
  EXPECT_FALSE(write_pipelined(Kind::kPut, 2, start_time));
  ASSERT_TRUE(write_promptly(Kind::kPut, "later"));
  EXPECT_TRUE(write_pipelined(Kind::kPut, 1, gateway_.process->get_time()));
  EXPECT_FALSE(write_pipelined(Kind::kPut, 1, start_time));
}

TEST_F(DelayedWriteTest, InterruptedConditionalWriteDoesNotUndoTheRemovalOfAnAbsentNullVersion) {
  set_versioning(true);
  set_versioning(false);
  bool is_running = true;
  for (Duration delay = 0s; is_running && !HasFailure(); delay += 1ms) {
    target_.key = cluster_.make_key(std::to_string(++target_count_));
    receive_request();
    start_delayed_write(Kind::kConditionalPut);
    cluster_.simulator.run_for(delay);
    is_running = !status_;
    cluster_.set_paused(gateway_, true);
    cluster_.simulator.run_for(1500ms);
    ASSERT_TRUE(remove_version(kNullVersionId));
    cluster_.set_paused(gateway_, false);
    std::ignore = finish_delayed_write();
    EXPECT_EQ(read_label(), "deleted") << "delay_us=" << delay / 1us;
  }
}

TEST_F(ContendedKeyTest, RefusesNoOrderedWrite) {
  run_writers([](int index) { return index % 8 == 0 ? Kind::kRevision : Kind::kConditionalPut; });
  EXPECT_THAT(error_counts_, testing::IsEmpty());
  EXPECT_GT(max_duration_, 1s);
}

TEST_F(ContendedKeyTest, RefusesNoOrderedWriteBesideAnUnconditionalWriter) {
  run_writers([](int index) { return index == 0 ? Kind::kPut : Kind::kConditionalPut; });
  EXPECT_THAT(error_counts_, testing::IsEmpty());
}

TEST_F(ContendedKeyTest, RefusesNoWriteOfAVersionedName) {
  set_versioning(true);
  run_writers([](int index) {
    return std::array{Kind::kPut, Kind::kConditionalPut, Kind::kRevision}[index % 3];
  });
  EXPECT_THAT(error_counts_, testing::IsEmpty());
}

// A revision that finds the latest version removed waits for the refresh of the head.
TEST_F(ContendedKeyTest, RefusesNoRevisionBesideRemovalsOnSlowDisks) {
  set_versioning(true);
  for (const Duration latency : {50ms, 100ms, 200ms}) {
    for (Machine* node : cluster_.get_nodes())
      node->disk->get_options().latency = {latency / 2, latency};
    finished_count_ = 0;
    gateway_.process->spawn(
        write_until(gateway_, Kind::kRevision, gateway_.process->get_time() + 1000 * latency));
    while (finished_count_ == 0) {
      TestRequester requester(operator_.process->get_time());
      const auto writer = operator_.client->begin_write(target_.key, {}, &requester);
      ASSERT_TRUE(run_task(writer->commit({})));
      const Status status = remove_version(get_version_id(*writer->get_version().extension));
      ASSERT_TRUE(status) << status.error().message;
    }
  }
  EXPECT_THAT(error_counts_, testing::IsEmpty());
}

TEST_F(ContendedKeyTest, RefusesNoPutThatStoresARaisedTicketOnSlowDisks) {
  set_versioning(true);
  for (Machine* node : cluster_.get_nodes()) node->disk->get_options().latency = {300ms, 400ms};
  run_writers([](int index) { return index == 8 ? Kind::kRevision : Kind::kPut; }, 9);
  EXPECT_THAT(error_counts_, testing::IsEmpty());
}

TEST_F(DelayedWriteTest, IsNotRefusedAfterAChangeThatObjectLockHasRefused) {
  const DefaultRetention retention{RetentionMode::kCompliance, 2};
  ASSERT_TRUE(run_task(versions_.set_versioning({cluster_.get_bucket(), true, retention})));
  cluster_.simulator.run_for(5s);
  create_target();
  receive_request();
  cluster_.simulator.run_for(1s);
  const auto remove_lock = [](ObjectAttributes& attributes) {
    attributes.lock = {};
    return true;
  };
  TestRequester requester(operator_.process->get_time());
  ASSERT_TRUE(has_error_code(
      run_task(versions_.revise_version(target_.key, remove_lock, {.requester = &requester})),
      ErrorCode::kPermissionDenied));
  cluster_.simulator.run_for(100ms);
  EXPECT_TRUE(run_delayed_write(Kind::kPut));
}

TEST_F(ContendedKeyTest, FewRevisionsDoNotSlowThePutsSeveralfold) {
  run_writers([](int /*index*/) { return Kind::kPut; }, 20, 500ms);
  const int put_count = std::exchange(success_counts_[Kind::kPut], 0);
  finished_count_ = 0;
  run_writers([](int index) { return index < 4 ? Kind::kRevision : Kind::kPut; }, 24, 500ms);
  EXPECT_THAT(error_counts_, testing::IsEmpty());
  EXPECT_KNOWN_BUG("H111", 2 * success_counts_[Kind::kPut] > put_count);
}

Task<> put_continuously(Machine& gateway, Target target, const bool& has_ended) {
  while (!has_ended) EXPECT_TRUE(co_await run_write(gateway, target, Kind::kPut, "put", nullptr));
}

// Without a requester, the revision has no position in the queue, so the PUTs do not wait for it.
TEST_F(ContendedKeyTest, RevisionEndsWithoutAnEffectIfEachBaseIsReplaced) {
  for (const bool is_versioned : {false, true}) {
    if (is_versioned) set_versioning(true);
    cluster_.simulator.get_network().set_host_delay(operator_.address.host, 10ms);
    bool has_ended = false;
    Machine& writer = *cluster_.get_gateways()[0];
    writer.process->spawn(put_continuously(writer, target_, has_ended));
    const Status status = run_task(run_write(operator_, target_, Kind::kRevision, "tag", nullptr));
    has_ended = true;
    cluster_.simulator.run_for(1s);
    ASSERT_TRUE(has_error_code(status, ErrorCode::kUnavailable));
    EXPECT_THAT(status.error().message, testing::HasSubstr("cannot revise"));
    EXPECT_EQ(read_label(), "put");
  }
}

TEST_F(ContendedKeyTest, RefusesNoPutOnSlowDisks) {
  for (Machine* node : cluster_.get_nodes()) node->disk->get_options().latency = {300ms, 400ms};
  run_writers([](int /*index*/) { return Kind::kPut; });
  EXPECT_THAT(error_counts_, testing::IsEmpty());
}

TEST_F(DelayedWriteTest, CommitInTransitDoesNotUndoALaterConditionalWrite) {
  receive_request();
  // The check is the last step before the commit.
  requester_.is_abandoned = [this] {
    partition_ = cluster_.add_partition({{&gateway_}, cluster_.get_nodes()});
    return false;
  };
  start_delayed_write(Kind::kPut);
  cluster_.simulator.run_for(1s);
  ASSERT_EQ(requester_.check_count, 1);
  requester_.is_abandoned = nullptr;
  ASSERT_TRUE(write_promptly(Kind::kConditionalPut, "later"));
  ASSERT_EQ(read_label(), "later");
  cluster_.remove_partition(partition_);
  EXPECT_FALSE(finish_delayed_write());
  cluster_.simulator.run_for(1min);
  EXPECT_EQ(read_label(), "later");
}

TEST_F(DelayedWriteTest, ConditionalWriteWaitsForAnEarlierCommitThatIsBrieflyDelayed) {
  start_cut_off_put(kSlotCount);
  cluster_.simulator.run_for(200ms);
  receive_request();
  start_delayed_write(Kind::kConditionalPut);
  cluster_.simulator.run_for(200ms);
  EXPECT_FALSE(status_);
  cluster_.remove_partition(partition_);
  EXPECT_TRUE(finish_delayed_write());
  EXPECT_TRUE(other_status_.value());
  EXPECT_EQ(read_label(), "delayed");
}

TEST_F(DelayedWriteTest, ConditionalWriteDoesNotWaitForAWriteThatHasFailed) {
  for (const Kind kind : {Kind::kPut, Kind::kConditionalPut}) {
    receive_request();
    requester_.is_abandoned = [] { return true; };
    ASSERT_FALSE(run_delayed_write(kind));
    cluster_.simulator.run_for(kMaxPromptWriteAge);
    const TimePoint start_time = cluster_.simulator.get_time();
    ASSERT_TRUE(write_promptly(Kind::kConditionalPut, "later"));
    EXPECT_LT(cluster_.simulator.get_time() - start_time, kMaxPromptWriteAge);
  }
}

enum class Versioning { kNone, kEnabled, kSuspended };

// Only one owner gets the commit of a failed write, and is cut off during a later write.
class UnreachableCommitTest : public DelayedWriteTest,
                              public testing::WithParamInterface<Versioning> {
 protected:
  UnreachableCommitTest() {
    rare_path_counts = &path_counts_;
    if (GetParam() != Versioning::kNone) set_versioning(true);
    if (GetParam() == Versioning::kSuspended) set_versioning(false);
  }
  ~UnreachableCommitTest() override { rare_path_counts = nullptr; }

  void fail_write(Kind kind, bool raises_ticket = false) {
    create_target();
    if (raises_ticket) stage_high_ticket();
    fail_write_of_target(kind);
  }
  void fail_write_of_target(Kind kind) {
    receive_request();
    requester_.is_abandoned = [&] {
      MachineList others(nodes_.begin() + 1, nodes_.end());
      others.push_back(&operator_);
      others.push_back(&later_gateway_);
      partition_ = cluster_.add_partition({{&gateway_, nodes_[0]}, others});
      return false;
    };
    start_delayed_write(kind);
    cluster_.simulator.run_for(kRunningWriteTimeout + 100ms);
    requester_.is_abandoned = nullptr;
  }
  void crash_failed_writer() {
    cluster_.crash_machine(gateway_, CrashMode::kKill);
    status_ = make_error(ErrorCode::kUnavailable, "the gateway has crashed");
    cluster_.start_machine(gateway_);
  }
  // Leaves a ticket that is ahead of all clocks in the queue of the target.
  void stage_high_ticket() {
    const GroupRoute route = make_route(*operator_.connection, target_.key);
    WriteRecord record{draw_write_id(*operator_.process), route.map_epoch, target_.key};
    const std::uint64_t counter =
        (operator_.process->get_wall_time() + 5min).time_since_epoch() / 1ms;
    notify_owners(*operator_.connection, route,
                  PutWriteRequest{.record = record, .proposal = {{route.map_epoch, counter}}});
    cluster_.simulator.run_for(100ms);
  }
  void heal_partition() {
    cluster_.remove_partition(partition_);
    std::ignore = finish_delayed_write();
    cluster_.simulator.run_for(10s);
    // Each owner then pulls from all others.
    cluster_.run_audit();
  }
  // Starts a revision, and pauses its gateway `delay` after it has begun a rebase. Returns
  // false if it has ended by then.
  bool pause_during_rebase(Duration delay) {
    path_counts_.clear();
    other_status_.reset();
    other_requester_ = TestRequester(later_gateway_.process->get_time());
    later_gateway_.process->spawn(record_status(
        run_write(later_gateway_, target_, Kind::kRevision, "later", &other_requester_),
        other_status_));
    EXPECT_TRUE(cluster_.simulator.run_until(
        [&] { return path_counts_.contains("ordered write rebases its key"); }, 5s));
    cluster_.simulator.run_for(delay);
    cluster_.set_paused(later_gateway_, true);
    return !other_status_;
  }
  void resume_later_write() {
    cluster_.set_paused(later_gateway_, false);
    ASSERT_TRUE(cluster_.wait_until([&] { return other_status_.has_value(); }, 30s));
  }
  MachineList get_three_nodes() const { return {nodes_.begin() + 1, nodes_.begin() + 4}; }
  Result<WriteRecord> read_null_version_without(const MachineList& unreachable_machines) {
    partition_ = cluster_.add_partition({{&operator_}, unreachable_machines});
    Result<WriteRecord> record =
        run_task(operator_.client->get_record(make_version_key(target_.key, kNullVersionId)));
    cluster_.remove_partition(partition_);
    cluster_.simulator.run_for(5s);
    return record;
  }
  bool is_listed() {
    const ListQuery query{.bucket = target_.key.bucket, .prefix = target_.key.name};
    const ListPage page =
        run_task(list_objects(*operator_.connection, *operator_.client, query)).value();
    return std::ranges::count(page.entries, target_.key.name, &ListEntry::name) > 0;
  }
  // This also makes the head follow the versions.
  std::size_t count_versions() {
    const auto list = [&](ListQuery query) {
      return list_objects(*operator_.connection, *operator_.client, std::move(query));
    };
    const VersionQuery query{.bucket = target_.key.bucket, .prefix = target_.key.name};
    return std::ranges::count(run_task(list_versions(versions_, list, query)).value().entries,
                              target_.key.name, &VersionEntry::name);
  }

  const MachineList nodes_ = cluster_.get_nodes();
  Machine& later_gateway_ = *cluster_.get_gateways()[0];
  RarePathCounts path_counts_;
};

TEST_P(UnreachableCommitTest, DoesNotReplaceALaterLinkedCopy) {
  fail_write(Kind::kPut);
  ASSERT_TRUE(write_promptly(Kind::kLinkedCopy, "later"));
  EXPECT_EQ(read_label_after_partition(), "later");
}

TEST_P(UnreachableCommitTest, DoesNotReplaceALaterConditionalWriteOrRevision) {
  for (const Kind failed_kind : {Kind::kPut, Kind::kDeletion}) {
    for (const Kind later_kind : {Kind::kConditionalPut, Kind::kRevision}) {
      SCOPED_TRACE(fmt::format("failed_kind={} later_kind={}", to_integer(failed_kind),
                               to_integer(later_kind)));
      fail_write(failed_kind);
      ASSERT_TRUE(write_promptly(later_kind, "later"));
      heal_partition();
      EXPECT_FALSE(*status_);
      const bool adds_version = GetParam() == Versioning::kEnabled && later_kind != Kind::kRevision;
      EXPECT_EQ(count_versions(), adds_version ? 2 : 1);
      EXPECT_EQ(read_label(), "later");
    }
  }
}

TEST_P(UnreachableCommitTest, DoesNotReplaceARevisionAfterAChangeOfTheVersioning) {
  fail_write(Kind::kPut);
  set_versioning(GetParam() != Versioning::kEnabled);
  ASSERT_TRUE(write_promptly(Kind::kRevision, "later"));
  heal_partition();
  EXPECT_EQ(count_versions(), 1);
  EXPECT_EQ(read_label(), "later");
}

TEST_P(UnreachableCommitTest, DoesNotReplaceThemAfterTheOwnersHaveRestarted) {
  for (const bool raises_ticket : {false, true}) {
    for (const Kind later_kind : {Kind::kConditionalPut, Kind::kRevision}) {
      SCOPED_TRACE(
          fmt::format("raises_ticket={} later_kind={}", raises_ticket, to_integer(later_kind)));
      fail_write(Kind::kPut, raises_ticket);
      if (raises_ticket && GetParam() == Versioning::kEnabled)
        EXPECT_GT(std::exchange(path_counts_["write stores its raised ticket"], 0), 0);
      crash_failed_writer();
      restart_owners();
      ASSERT_TRUE(write_promptly(later_kind, "later"));
      heal_partition();
      const bool adds_version = GetParam() == Versioning::kEnabled && later_kind != Kind::kRevision;
      EXPECT_EQ(count_versions(), adds_version ? 2 : 1);
      EXPECT_EQ(read_label(), "later");
    }
  }
}

TEST_P(UnreachableCommitTest, DoesNotAppearAfterTheRemovalOfALaterVersion) {
  if (GetParam() != Versioning::kEnabled) return;
  for (const Kind kind : {Kind::kPut, Kind::kDeletion}) {
    fail_write(kind);
    ASSERT_TRUE(write_promptly(kind, "later"));
    const auto later = run_task(operator_.client->get_highest_version(target_.key)).value();
    ASSERT_TRUE(remove_version(get_version_id(*later->extension)));
    heal_partition();
    EXPECT_EQ(count_versions(), 1);
    EXPECT_EQ(read_label(), "first");
  }
}

TEST_P(UnreachableCommitTest, CancelledPutLeavesNoTicket) {
  if (GetParam() != Versioning::kEnabled) return;
  create_target();
  receive_request();
  requester_.is_abandoned = [] { return true; };
  ASSERT_FALSE(run_delayed_write(Kind::kPut));
  cluster_.simulator.run_for(5s);
  ASSERT_TRUE(write_promptly(Kind::kPut, "later"));
  const auto later = run_task(operator_.client->get_highest_version(target_.key)).value();
  ASSERT_TRUE(remove_version(get_version_id(*later->extension)));
  EXPECT_EQ(path_counts_["ordered write rebases its key"], 0);
  EXPECT_EQ(count_versions(), 1);
  EXPECT_EQ(read_label(), "first");
}

TEST_P(UnreachableCommitTest, DoesNotReplaceARestoredVersion) {
  if (GetParam() != Versioning::kEnabled) return;
  fail_write(Kind::kDeletion);
  const WriteRecord source = run_task(operator_.client->get_record(target_.key)).value();
  ASSERT_TRUE(
      run_task(versions_.restore_version(source, [](const ObjectAttributes*) { return true; })));
  heal_partition();
  EXPECT_EQ(count_versions(), 2);
  EXPECT_EQ(read_label(), "first");
}

TEST_P(UnreachableCommitTest, DoesNotAppearAfterTheEnablingAndARemoval) {
  if (GetParam() == Versioning::kEnabled) return;
  fail_write(Kind::kPut);
  set_versioning(true);
  ASSERT_TRUE(write_promptly(Kind::kPut, "later"));
  const auto later = run_task(operator_.client->get_highest_version(target_.key)).value();
  ASSERT_TRUE(remove_version(get_version_id(*later->extension)));
  heal_partition();
  EXPECT_EQ(count_versions(), 1);
  EXPECT_KNOWN_BUG("L101", read_label() == "first");
}

// The failed write spreads below the rebase of the head, and no owner then has a stage or ticket.
TEST_P(UnreachableCommitTest, DoesNotReplaceAWriteThatFollowsAnInterruptedRebase) {
  for (const Kind later_kind : {Kind::kConditionalPut, Kind::kRevision}) {
    bool is_running = true;
    for (Duration delay = 0s; is_running && !HasFailure(); delay += 4ms) {
      SCOPED_TRACE(fmt::format("later_kind={} delay_us={}", to_integer(later_kind), delay / 1us));
      fail_write(Kind::kPut);
      is_running = pause_during_rebase(delay);
      cluster_.crash_machine(later_gateway_, CrashMode::kKill);
      cluster_.start_machine(later_gateway_);
      crash_failed_writer();
      heal_partition();
      restart_owners();
      const bool is_enabled = GetParam() == Versioning::kEnabled;
      std::string base_label;
      const auto record_base = [&](const ObjectAttributes* base) {
        base_label = base->metadata.at("label");
        return true;
      };
      if (later_kind == Kind::kRevision) {
        const Status status = write_promptly(later_kind, "last");
        ASSERT_TRUE(status) << status.error().message;
      } else {
        TestRequester requester(operator_.process->get_time());
        const auto writer = operator_.client->begin_write(target_.key, record_base, &requester);
        ASSERT_TRUE(run_task(writer->commit({.metadata = {{"label", "last"}}})));
        if (is_enabled) EXPECT_EQ(count_versions(), base_label == "delayed" ? 3 : 2);
      }
      count_versions();
      EXPECT_EQ(read_label(), "last");
    }
  }
}

// The failed deletion spreads while the later write is paused.
TEST_P(UnreachableCommitTest, NoReadOfEightOwnersSeesAWriteThatARebaseUndoes) {
  std::set<std::string> labels;
  bool is_running = true;
  for (Duration delay = 0s; is_running && !HasFailure(); delay += 1ms) {
    SCOPED_TRACE(fmt::format("delay_us={}", delay / 1us));
    fail_write(Kind::kDeletion);
    is_running = pause_during_rebase(delay);
    heal_partition();
    if (GetParam() == Versioning::kSuspended) {
      const WriteRecord null_version =
          run_task(versions_.read_version(make_version_key(target_.key, kNullVersionId))).value();
      EXPECT_EQ(is_deleted(*null_version.version), read_label() == "deleted");
    }
    const bool was_listed = is_listed();
    partition_ = cluster_.add_partition({{&operator_}, {nodes_.begin() + 1, nodes_.begin() + 5}});
    const std::string label = read_label();
    cluster_.remove_partition(partition_);
    EXPECT_EQ(was_listed, label != "deleted");
    resume_later_write();
    labels.insert(label);
    count_versions();
    if (*other_status_) EXPECT_EQ(read_label(), "later");
    if (label == "deleted") EXPECT_EQ(read_label(), "deleted");
  }
  EXPECT_THAT(labels, testing::ElementsAre("deleted", "first", "later"));
}

TEST_P(UnreachableCommitTest, NullVersionIsReadableAfterAnInterruptedRebase) {
  if (GetParam() != Versioning::kSuspended) return;
  for (const MachineList& machines : {get_three_nodes(), cluster_.get_monitors()}) {
    bool is_running = true;
    for (Duration delay = 0s; is_running && !HasFailure(); delay += 3ms) {
      SCOPED_TRACE(fmt::format("delay_us={}", delay / 1us));
      fail_write(Kind::kPut);
      is_running = pause_during_rebase(delay);
      heal_partition();
      const Result<WriteRecord> null_version = read_null_version_without(machines);
      ASSERT_TRUE(null_version) << null_version.error().message;
      EXPECT_EQ(null_version->version->attributes.metadata.at("label"), read_label());
      resume_later_write();
    }
  }
}

TEST_P(UnreachableCommitTest, NullVersionBelowANumberedOneIsReadableAfterAnInterruptedRebase) {
  if (GetParam() != Versioning::kEnabled) return;
  int refusal_count = 0;
  bool is_running = true;
  for (Duration delay = 0s; is_running; delay += 3ms) {
    set_versioning(true);
    create_target();
    set_versioning(false);
    fail_write_of_target(Kind::kPut);
    is_running = pause_during_rebase(delay);
    heal_partition();
    const Result<WriteRecord> null_version = read_null_version_without(get_three_nodes());
    refusal_count += has_error_code(null_version, ErrorCode::kUnavailable) ? 1 : 0;
    resume_later_write();
  }
  EXPECT_KNOWN_BUG("G109", refusal_count == 0);
}

// The horizon passes the failed deletion, or also the rebase.
TEST_P(UnreachableCommitTest, ObjectDoesNotReturnAfterTheHorizonHasPassed) {
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "10s"}));
  std::uint64_t renewal_count = 0;
  for (const bool allows_checkpoint : {false, true}) {
    bool is_running = true;
    for (Duration delay = 0s; is_running && !HasFailure(); delay += 2ms) {
      SCOPED_TRACE(fmt::format("allows_checkpoint={} delay_us={}", allows_checkpoint, delay / 1us));
      fail_write(Kind::kDeletion);
      is_running = pause_during_rebase(delay);
      if (!allows_checkpoint) cluster_.crash_machine(*nodes_[5], CrashMode::kKill);
      heal_partition();
      cluster_.simulator.run_for(15s);
      const std::string label = read_label();
      renewal_count += path_counts_["conditional write renews another"];
      resume_later_write();
      if (!allows_checkpoint) cluster_.start_machine(*nodes_[5]);
      cluster_.simulator.run_for(10s);
      if (label == "deleted") EXPECT_EQ(read_label(), "deleted");
    }
  }
  EXPECT_GT(renewal_count, 0);
}

TEST_P(UnreachableCommitTest, WritesWithoutAFaultNeedNoRebase) {
  restart_owners();
  create_target();
  for (int round_index = 0; round_index < 20; ++round_index) {
    std::array<std::optional<Status>, 6> statuses;
    std::deque<TestRequester> requesters;
    for (std::size_t index = 0; index < statuses.size(); ++index) {
      constexpr Kind kKinds[] = {Kind::kPut, Kind::kConditionalPut, Kind::kRevision};
      Machine& gateway = *cluster_.get_gateways()[index % 2];
      gateway.process->spawn(
          record_status(run_write(gateway, target_, kKinds[(index + round_index) % 3], "later",
                                  &requesters.emplace_back(gateway.process->get_time())),
                        statuses[index]));
      cluster_.simulator.run_for(round_index * 100us);
    }
    ASSERT_TRUE(cluster_.wait_until(
        [&] {
          return std::ranges::all_of(statuses,
                                     [](const auto& status) { return status.has_value(); });
        },
        30s));
    for (const std::optional<Status>& status : statuses) EXPECT_TRUE(*status);
  }
  EXPECT_EQ(path_counts_["ordered write rebases its key"], 0);
}

INSTANTIATE_TEST_SUITE_P(Buckets, UnreachableCommitTest,
                         testing::Values(Versioning::kNone, Versioning::kEnabled,
                                         Versioning::kSuspended));

// The owners no longer know that it is overtaken, so they store its commit.
TEST_F(DelayedWriteTest, PutBelowARebaseIsNotAcknowledged) {
  start_put_without_commit();
  cluster_.set_paused(gateway_, true);
  ASSERT_TRUE(write_promptly(Kind::kRevision, "later"));
  restart_owners();
  cluster_.remove_partition(partition_);
  cluster_.set_paused(gateway_, false);
  EXPECT_FALSE(finish_delayed_write());
  EXPECT_EQ(read_label(), "later");
}

// The acceptance lists the last 128 writes.
TEST_F(DelayedWriteTest, ConditionalWriteLearnsItsOutcomeAfterManyOthers) {
  int unknown_count = 0;
  bool is_running = true;
  for (Duration delay = 0s; is_running && unknown_count == 0; delay += 2ms) {
    receive_request();
    start_delayed_write(Kind::kConditionalPut);
    cluster_.simulator.run_for(delay);
    is_running = !status_;
    cluster_.set_paused(gateway_, true);
    for (int count = 0; count < 130; ++count)
      ASSERT_TRUE(write_promptly(Kind::kConditionalPut, "later"));
    cluster_.set_paused(gateway_, false);
    unknown_count += has_error_code(finish_delayed_write(), ErrorCode::kUnavailable) ? 1 : 0;
    EXPECT_EQ(read_label(), "later");
  }
  EXPECT_KNOWN_BUG("G112", unknown_count == 0);
}

TEST_F(DelayedWriteTest, CloseDoesNotCancelACommitThatAFenceRepeats) {
  receive_request();
  const MachineList& nodes = cluster_.get_nodes();
  requester_.is_abandoned = [&] {
    partition_ = cluster_.add_partition({{&gateway_}, {nodes.begin(), nodes.begin() + 3}});
    return false;
  };
  start_delayed_write(Kind::kPut);
  cluster_.simulator.run_for(100ms);
  ASSERT_EQ(read_label(), "delayed");
  requester_.is_abandoned = [] { return true; };
  // The start of an owner fences its group.
  cluster_.crash_machine(*nodes.back(), CrashMode::kKill);
  cluster_.start_machine(*nodes.back());
  cluster_.simulator.run_for(1s);
  cluster_.remove_partition(partition_);
  EXPECT_TRUE(finish_delayed_write());
}

// `max_inversion` is the longest time by which a write has arrived before the one that it replaced.
Task<> write_arrival_times(Machine& gateway, ObjectKey key, TimePoint end_time,
                           Duration& max_inversion, int& finished_count) {
  while (gateway.process->get_time() < end_time) {
    TestRequester requester(gateway.process->get_time());
    const Duration arrival_time = requester.arrival.max_time.time_since_epoch();
    Duration base_arrival_time{};
    const auto record_base = [&](const ObjectAttributes* base) {
      const auto entry = base->metadata.find("arrival_time");
      if (entry != base->metadata.end()) base_arrival_time = Duration(std::stoll(entry->second));
      return true;
    };
    const auto writer = gateway.client->begin_write(key, record_base, &requester);
    ObjectAttributes attributes;
    attributes.metadata["arrival_time"] = std::to_string(arrival_time.count());
    if (co_await writer->commit(std::move(attributes))) {
      max_inversion = std::max(max_inversion, base_arrival_time - arrival_time);
    }
  }
  ++finished_count;
}

TEST_F(DelayedWriteTest, ConditionalWriteOfAContendedKeyDoesNotUndoALaterWrite) {
  constexpr int kWriterCount = 48;
  Duration max_inversion{};
  int finished_count = 0;
  for (int index = 0; index < kWriterCount; ++index) {
    gateway_.process->spawn(write_arrival_times(
        gateway_, target_.key, gateway_.process->get_time() + 5s, max_inversion, finished_count));
  }
  ASSERT_TRUE(cluster_.wait_until([&] { return finished_count == kWriterCount; }, 60s));
  EXPECT_LE(max_inversion, kMaxPromptWriteAge);
}

// A copy to the same key computes a new checksum between its read and its revision.
TEST_F(DelayedWriteTest, LongSelfCopySucceedsDespiteAConcurrentTagChange) {
  receive_request();
  const WriteRecord base = run_task(operator_.client->get_record(target_.key)).value();
  cluster_.simulator.run_for(500ms);
  ASSERT_TRUE(write_promptly(Kind::kRevision, "later"));
  cluster_.simulator.run_for(1s);
  const auto add_checksum = [](ObjectAttributes& attributes) {
    attributes.metadata["checksum"] = "1";
    return true;
  };
  const Result<ObjectAttributes> result = cluster_.simulator.run_task(
      *gateway_.process,
      gateway_.client->revise_version(base, RevisionKind::kMetadata, add_checksum, &requester_));
  EXPECT_EQ(read_label(), "later");
  EXPECT_TRUE(result);
}

}  // namespace
}  // namespace dodeca
