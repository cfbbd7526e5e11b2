#include <gtest/gtest.h>

#include <ranges>

#include "common/rare_path.h"
#include "object/consensus/ballot_registers.h"
#include "object/list/listing.h"
#include "object/versioning/version_listing.h"
#include "record/acceptance.h"
#include "record/register_key.h"
#include "record/version_date.h"
#include "simulation/cluster/checkers/garbage_checker.h"
#include "simulation/cluster/harness/disk_inspector.h"
#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/workloads/multipart_workload.h"

namespace dodeca {
namespace {

constexpr std::size_t kPartSizeStep = 1000;  // Part n has n times this size.
constexpr std::size_t kOverwriteSize = 10;

class CompletionTest : public testing::Test {
 protected:
  ~CompletionTest() override {
    for (Machine* gateway : cluster_.get_gateways())
      cluster_.crash_machine(*gateway, CrashMode::kKill);
  }

  Machine& get_gateway(int index) { return *cluster_.get_gateways()[index]; }
  template <class T>
  T run_task(Task<T> task) {
    return cluster_.simulator.run_task(*get_gateway(0).process, std::move(task));
  }
  ObjectKey create_upload(const std::string& name) {
    ObjectClient& client = *get_gateway(0).client;
    const ObjectKey key = cluster_.make_key(name);
    ObjectKey upload = make_upload_key(key, run_task(client.create_upload(key, {})).value());
    for (std::uint32_t number = 1; number <= part_count_; ++number) {
      EXPECT_TRUE(run_task(
          write_part(client, make_part_key(upload, number), number, number * kPartSizeStep)));
    }
    return upload;
  }
  Task<Result<AssembledObject>> complete_with_part(int gateway_index, ObjectKey upload,
                                                   std::uint32_t number) {
    return complete_upload(*get_gateway(gateway_index).client, std::move(upload), {number, number},
                           [this](const OpenUpload& listing) {
                             const PartVersion& part = listing.parts.at(0);
                             AssembledObject object{{part.blob.value()}, part.attributes};
                             object.attributes.metadata["x-amz-meta-padding"] =
                                 std::string(padding_size_, 'x');
                             return object;
                           });
  }
  Task<> record_completion(int gateway_index, ObjectKey upload, std::uint32_t number) {
    const auto object = co_await complete_with_part(gateway_index, std::move(upload), number);
    etags_.push_back(object ? object->attributes.etag : object.error().message);
  }
  // Returns one upload for each step of a completion at which its gateway has crashed.
  std::vector<ObjectKey> interrupt_completions() {
    std::vector<ObjectKey> uploads;
    for (Duration delay = 500us; etags_.empty(); delay += 500us) {
      uploads.push_back(create_upload(std::to_string(delay.count())));
      get_gateway(1).process->spawn(record_completion(1, uploads.back(), 1));
      cluster_.simulator.run_for(delay);
      cluster_.crash_machine(get_gateway(1), CrashMode::kKill);
      cluster_.start_machine(get_gateway(1));
    }
    return uploads;
  }
  void fail_completion(const ObjectKey& upload) {
    for (Machine* node : cluster_.get_nodes() | std::views::take(3))
      cluster_.crash_machine(*node, CrashMode::kKill);
    ASSERT_FALSE(run_task(complete_with_part(0, upload, 1)));
    for (Machine* node : cluster_.get_nodes()) cluster_.start_machine(*node);
    cluster_.simulator.run_for(10s);
  }
  bool wait_for_piece_bytes(std::uint64_t piece_bytes) {
    const auto has_piece_bytes = [&](const Machine* node) {
      return node->node == nullptr ||
             node->node->get_store().find_shard(GroupId{0})->piece_bytes == piece_bytes;
    };
    return cluster_.wait_until(
        [&] { return std::ranges::all_of(cluster_.get_nodes(), has_piece_bytes); }, 3min);
  }
  void wait_for_collection() {
    ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "3s"}));
    ASSERT_TRUE(cluster_.wait_until([&] { return check_no_garbage(cluster_).has_value(); }, 90s));
    ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "1h"}));
  }

  ScriptedCluster cluster_{{.group_count = 1}};
  std::vector<std::string> etags_;  // Or error messages.
  std::uint32_t part_count_ = 2;    // Of a new upload.
  std::size_t padding_size_ = 0;    // Of the object's metadata.
};

// The parameter says whether a checkpoint precedes the repetition.
class RepeatedCompletionTest : public CompletionTest, public testing::WithParamInterface<bool> {};

TEST_F(CompletionTest, ConcurrentCompletionsAgreeOnOneObject) {
  const ObjectKey upload = create_upload("key");
  for (const int index : {0, 1})
    get_gateway(index).process->spawn(record_completion(index, upload, index + 1));
  ASSERT_TRUE(cluster_.wait_until([&] { return etags_.size() == 2; }, 30s));
  ASSERT_EQ(etags_[0], etags_[1]);
  EXPECT_EQ(cluster_.read_object("key"), std::stoi(etags_[0]) * kPartSizeStep);

  ASSERT_TRUE(cluster_.delete_object("key"));
  cluster_.simulator.run_for(10s);
  for (const Machine* node : cluster_.get_nodes())
    EXPECT_EQ(node->node->get_store().find_shard(GroupId{0})->piece_bytes, 0);
}

TEST_F(CompletionTest, DeletionFreesThePiecesAfterAFailedCompletionAndItsRepetition) {
  const ObjectKey upload = create_upload("key");
  ASSERT_NO_FATAL_FAILURE(fail_completion(upload));
  ASSERT_TRUE(run_task(complete_with_part(0, upload, 1)));
  ASSERT_TRUE(cluster_.delete_object("key"));
  cluster_.simulator.run_for(10s);
  for (const Machine* node : cluster_.get_nodes())
    EXPECT_EQ(node->node->get_store().find_shard(GroupId{0})->piece_bytes, 0);
}

TEST_F(CompletionTest, AbortFreesThePiecesAfterAFailedCompletion) {
  const ObjectKey upload = create_upload("key");
  ASSERT_NO_FATAL_FAILURE(fail_completion(upload));
  ASSERT_TRUE(run_task(abort_upload(*get_gateway(0).client, upload)));
  EXPECT_TRUE(wait_for_piece_bytes(0));
}

TEST_F(CompletionTest, TenOwnersFreeThePartsOfAFailedCompletionAfterAnotherOne) {
  const ObjectKey upload = create_upload("key");
  ASSERT_NO_FATAL_FAILURE(fail_completion(upload));
  for (Machine* node : cluster_.list_owners(upload) | std::views::take(2))
    cluster_.crash_machine(*node, CrashMode::kKill);
  ASSERT_TRUE(run_task(complete_with_part(0, upload, 2)));
  EXPECT_TRUE(wait_for_piece_bytes(get_piece_size(2 * kPartSizeStep)));
  EXPECT_EQ(cluster_.read_object("key"), 2 * kPartSizeStep);
}

TEST_F(CompletionTest, DeletionLeavesNoStageAfterACrashAtAnyStepAndARepetition) {
  for (const ObjectKey& upload : interrupt_completions()) {
    ASSERT_TRUE(run_task(complete_with_part(0, upload, 1)));
    ASSERT_TRUE(cluster_.delete_object(upload.name));
  }
  cluster_.simulator.run_for(10s);
  const MachineList owners = cluster_.list_owners(cluster_.make_key("key"));
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    Store& store = owners[slot]->node->get_store();
    // Only a part whose notice was lost in the crash keeps its space until a checkpoint.
    std::uint64_t part_bytes = 0;
    for (const WriteRecord& record : list_records(store, {GroupId{0}, slot})) {
      EXPECT_TRUE(record.version) << record.key.name;
      if (record.key.kind != KeyKind::kPart) continue;
      for (const BlobReference& blob : record.blobs) part_bytes += blob.size;
    }
    EXPECT_EQ(store.find_shard(GroupId{0})->piece_bytes, part_bytes / kDataSlotCount);
  }
  wait_for_collection();
  for (const Machine* owner : owners)
    EXPECT_EQ(owner->node->get_store().find_shard(GroupId{0})->piece_bytes, 0);
}

TEST_F(CompletionTest, SucceedsAfterACrashAtTheFirstTombstoneAndACheckpoint) {
  const ObjectKey upload = create_upload("key");
  const MachineList owners = cluster_.list_owners(upload);
  const auto has_tombstone = [&](SlotIndex slot) {
    const auto write =
        owners[slot]->node->get_store().find_highest_version({GroupId{0}, slot}, upload).value();
    return write && write->record.version->is_tombstone;
  };
  // With this TCP window, the object's record takes much longer than the tombstone.
  padding_size_ = 1900;
  std::size_t& window_size = cluster_.simulator.get_network().get_options().window_size;
  const std::size_t default_window_size = std::exchange(window_size, 16);
  get_gateway(0).process->spawn(record_completion(0, upload, 1));
  ASSERT_TRUE(cluster_.simulator.run_until(
      [&] { return std::ranges::any_of(std::views::iota(0, kSlotCount), has_tombstone); }, 10s));
  cluster_.crash_machine(get_gateway(0), CrashMode::kKill);
  window_size = default_window_size;
  cluster_.start_machine(get_gateway(0));

  wait_for_collection();
  EXPECT_TRUE(run_task(complete_with_part(0, upload, 1)));
  EXPECT_EQ(cluster_.read_object(upload.name), kPartSizeStep);
}

TEST_F(CompletionTest, AbortAfterACrashAtAnyStepSucceedsOnlyWithoutAnObject) {
  for (const ObjectKey& upload : interrupt_completions()) {
    const Status status = run_task(abort_upload(*get_gateway(0).client, upload));
    ASSERT_TRUE(status || has_error_code(status, ErrorCode::kNotFound));
    EXPECT_NE(status.has_value(), cluster_.read_object(upload.name).has_value()) << upload.name;
  }
}

TEST_F(CompletionTest, RepetitionThatOverlapsADeletionLeavesTheUploadClosed) {
  for (Duration delay{}; delay < 10ms; delay += 250us) {
    const ObjectKey upload = create_upload(std::to_string(delay.count()));
    const ObjectKey key = cluster_.make_key(upload.name);
    Store& store = cluster_.list_owners(key)[0]->node->get_store();
    get_gateway(1).process->spawn(record_completion(1, upload, 1));
    ASSERT_TRUE(cluster_.simulator.run_until(
        [&] { return store.find_highest_version({GroupId{0}, 0}, key).value().has_value(); }, 10s));
    cluster_.crash_machine(get_gateway(1), CrashMode::kKill);
    cluster_.start_machine(get_gateway(1));

    etags_.clear();
    get_gateway(0).process->spawn(record_completion(0, upload, 1));
    cluster_.simulator.run_for(delay);
    ASSERT_TRUE(cluster_.delete_object(key.name));
    ASSERT_TRUE(cluster_.wait_until([&] { return !etags_.empty(); }, 30s));
    EXPECT_TRUE(
        has_error_code(run_task(get_gateway(0).client->get_record(upload)), ErrorCode::kNotFound))
        << etags_[0];
  }
}

TEST_P(RepeatedCompletionTest, NeverUndoesAnOverwrite) {
  std::vector<ObjectKey> uploads = interrupt_completions();
  std::erase_if(uploads,
                [&](const ObjectKey& upload) { return !cluster_.read_object(upload.name); });
  ASSERT_GT(uploads.size(), 1);
  for (const ObjectKey& upload : uploads)
    ASSERT_TRUE(cluster_.put_object(upload.name, kOverwriteSize));
  if (GetParam()) wait_for_collection();
  for (const ObjectKey& upload : uploads) {
    EXPECT_TRUE(has_error_code(run_task(complete_with_part(0, upload, 1)), ErrorCode::kNotFound));
    EXPECT_EQ(cluster_.read_object(upload.name), kOverwriteSize);
  }
}

TEST_P(RepeatedCompletionTest, SucceedsAfterACrashAtAnyStep) {
  const std::vector<ObjectKey> uploads = interrupt_completions();
  if (GetParam()) wait_for_collection();
  for (const ObjectKey& upload : uploads) {
    EXPECT_TRUE(run_task(complete_with_part(0, upload, 1)));
    EXPECT_EQ(cluster_.read_object(upload.name), kPartSizeStep);
    EXPECT_TRUE(
        has_error_code(run_task(get_gateway(0).client->get_record(upload)), ErrorCode::kNotFound));
  }
}

class InterruptedCompletionTest : public CompletionTest {
 protected:
  // Returns the interrupted uploads whose object was read, and then overwritten.
  std::vector<ObjectKey> overwrite_completed_objects() {
    std::vector<ObjectKey> uploads = interrupt_completions();
    std::erase_if(uploads,
                  [&](const ObjectKey& upload) { return !cluster_.read_object(upload.name); });
    EXPECT_GT(uploads.size(), 1);
    for (const ObjectKey& upload : uploads)
      EXPECT_TRUE(cluster_.put_object(upload.name, kOverwriteSize));
    return uploads;
  }
  Result<AssembledObject> complete_if_absent(const ObjectKey& upload) {
    return run_task(complete_upload(
        *get_gateway(0).client, upload, {1, 1}, [](const OpenUpload&) { return AssembledObject{}; },
        [](const ObjectAttributes* attributes) { return attributes == nullptr; }));
  }
  bool is_upload_listed(const ObjectKey& upload) {
    Machine& gateway = get_gateway(0);
    const ListPage page =
        run_task(list_objects(*gateway.connection, *gateway.client,
                              {.bucket = upload.bucket, .kind = KeyKind::kUpload}))
            .value();
    return std::ranges::count(page.entries, make_index_name(upload), &ListEntry::name) == 1;
  }
  std::optional<WriteRecord> find_register(const ObjectKey& upload, Register name) {
    Store& store = cluster_.list_owners(upload)[0]->node->get_store();
    const ObjectKey key = make_register_key(cluster_.make_key(upload.name), name);
    const auto write = store.find_highest_version({GroupId{0}, 0}, key).value();
    return write ? std::optional(write->record) : std::nullopt;
  }
  void wait_for_promise(const ObjectKey& upload) {
    ASSERT_TRUE(cluster_.simulator.run_until(
        [&] { return find_register(upload, Register::kPromise).has_value(); }, 10s));
  }
  // Leaves the state of a crashed completion whose proposal has reached only the last owner.
  void leave_minority_proposal(const ObjectKey& upload) {
    get_gateway(1).process->spawn(record_completion(1, upload, 1));
    wait_for_promise(upload);
    cluster_.crash_machine(get_gateway(1), CrashMode::kKill);
    cluster_.simulator.run_for(50ms);

    const ShardId shard{GroupId{0}, kSlotCount - 1};
    Machine& owner = *cluster_.list_owners(upload)[shard.slot];
    const std::vector<WriteRecord> records = list_records(owner.node->get_store(), shard);
    const auto staged = std::ranges::find(records, WriteState::kStaged, &WriteRecord::get_state);
    ASSERT_NE(staged, records.end());
    WriteRecord write = *staged;
    write.version = Version{.tag = {write.begin_epoch, 1, write.id},
                            .attributes = {.upload_id = upload.upload_id}};
    WriteRecord record = find_register(upload, Register::kPromise).value();
    record.key = make_register_key(write.key, Register::kAcceptance);
    record.id = record.version->tag.write_id = increment_id(record.id);
    record.version->attributes = encode_acceptance({write, 1, {write.id}});
    ASSERT_TRUE(cluster_.simulator.run_task(
        *owner.process, owner.node->get_store().put_write(shard, record, {}, WriteOptions{})));
  }
  // As UploadPart does. Returns false if the upload is closed.
  bool replace_first_part(const ObjectKey& upload) {
    ObjectClient& client = *get_gateway(0).client;
    const auto is_open = [&] {
      const Status status =
          run_task(check_upload_incomplete(client, upload, PendingCompletionPolicy::kFinish));
      EXPECT_TRUE(status || has_error_code(status, ErrorCode::kNotFound));
      return status.has_value();
    };
    if (!is_open()) return false;
    EXPECT_TRUE(run_task(write_part(client, make_part_key(upload, 1), 3, kOverwriteSize)));
    return is_open();
  }
  // Calls `action` with a new upload for each step at which its completion is paused.
  void run_during_each_pause(const std::function<void(const ObjectKey&)>& action) {
    bool has_finished = false;
    for (int step = 1; !has_finished && !HasFatalFailure(); ++step) {
      const ObjectKey upload = create_upload(std::to_string(step));
      if (step % 2 == 0) ASSERT_TRUE(cluster_.delete_object(upload.name));
      etags_.clear();
      get_gateway(1).process->spawn(record_completion(1, upload, 1));
      cluster_.simulator.run_for(step * 100us);
      has_finished = !etags_.empty();
      cluster_.set_paused(get_gateway(1), true);
      action(upload);
    }
  }
  void resume_completion() {
    cluster_.set_paused(get_gateway(1), false);
    ASSERT_TRUE(cluster_.wait_until([&] { return !etags_.empty(); }, 30s));
  }
  Task<> run_conditional_writes(ObjectKey key, int& write_count) {
    while (true) {
      const auto writer =
          get_gateway(1).client->begin_write(key, [](const ObjectAttributes*) { return true; });
      if (co_await writer->commit({})) ++write_count;
    }
  }
  Task<> record_abort(ObjectKey upload, std::optional<Status>& status) {
    status = co_await abort_upload(*get_gateway(1).client, std::move(upload));
  }
  void check_completion_after_replacement(const ObjectKey& upload, Duration delay = {}) {
    const bool is_replaced = replace_first_part(upload);
    cluster_.simulator.run_for(delay);
    EXPECT_TRUE(run_task(complete_with_part(0, upload, 1)));
    EXPECT_EQ(cluster_.read_object(upload.name), is_replaced ? kOverwriteSize : kPartSizeStep)
        << upload.name;
  }
  static Task<> complete_with_date(Machine& gateway, ObjectKey upload) {
    const ObjectAssembler assembler = [&](const OpenUpload& listing) {
      return AssembledObject{{listing.parts.at(0).blob.value()},
                             {"completed", gateway.process->get_wall_time()}};
    };
    std::ignore = co_await complete_upload(*gateway.client, std::move(upload), {1, 1}, assembler);
  }
};

// The parameters say whether versioning is enabled only after the crashes, and whether a checkpoint
// precedes the checks of the uploads.
class VersionedCompletionTest : public InterruptedCompletionTest,
                                public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  void enable_versioning() {
    ASSERT_TRUE(run_task(versions_.set_versioning({cluster_.get_bucket(), true})));
  }
  int count_completed_versions(const std::string& name) {
    Machine& gateway = get_gateway(0);
    const ListPage page = run_task(list_objects(*gateway.connection, *gateway.client,
                                                {.bucket = cluster_.get_bucket(),
                                                 .prefix = name + '\0',
                                                 .kind = KeyKind::kVersion}))
                              .value();
    return std::ranges::count(page.entries, kPartSizeStep, &ListEntry::size);
  }

  VersionClient& versions_ = get_gateway(0).process->adopt_object(
      std::make_unique<VersionClient>(*get_gateway(0).connection, *get_gateway(0).client));
};

TEST_P(VersionedCompletionTest, UploadStaysOpenOrBecomesAVersionBelowALaterWrite) {
  const auto [is_enabled_late, runs_checkpoint] = GetParam();
  cluster_.simulator.run_for(5s);
  if (!is_enabled_late) enable_versioning();
  const std::vector<ObjectKey> uploads = interrupt_completions();
  if (is_enabled_late) enable_versioning();
  for (const ObjectKey& upload : uploads)
    ASSERT_TRUE(cluster_.put_object(upload.name, kOverwriteSize));
  if (runs_checkpoint) wait_for_collection();
  for (const ObjectKey& upload : uploads) {
    if (is_upload_listed(upload)) std::ignore = run_task(complete_with_part(0, upload, 1));
    EXPECT_FALSE(is_upload_listed(upload)) << upload.name;
    EXPECT_EQ(count_completed_versions(upload.name), 1) << upload.name;
  }
}

INSTANTIATE_TEST_SUITE_P(, VersionedCompletionTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(InterruptedCompletionTest, ConditionalRepetitionAfterAnOverwriteFindsNoUpload) {
  for (const ObjectKey& upload : overwrite_completed_objects())
    EXPECT_TRUE(has_error_code(complete_if_absent(upload), ErrorCode::kNotFound)) << upload.name;
}

TEST_F(InterruptedCompletionTest, RepetitionWithAnInvalidPartAfterAnOverwriteFindsNoUpload) {
  const ObjectAssembler assembler = [](const OpenUpload&) -> Result<AssembledObject> {
    return make_error(ErrorCode::kInvalidArgument, "the part list is invalid");
  };
  for (const ObjectKey& upload : overwrite_completed_objects()) {
    EXPECT_TRUE(
        has_error_code(run_task(complete_upload(*get_gateway(0).client, upload, {3, 3}, assembler)),
                       ErrorCode::kNotFound));
  }
}

TEST_F(InterruptedCompletionTest, UploadStaysOpenAfterAFailedConditionDespiteAMinorityProposal) {
  const ObjectKey upload = create_upload("key");
  leave_minority_proposal(upload);
  ASSERT_TRUE(cluster_.put_object("key", kOverwriteSize));
  ASSERT_TRUE(has_error_code(complete_if_absent(upload), ErrorCode::kConditionFailed));
  cluster_.simulator.run_for(30s);
  EXPECT_TRUE(run_task(complete_with_part(0, upload, 2)));
  EXPECT_EQ(cluster_.read_object("key"), 2 * kPartSizeStep);
}

TEST_F(InterruptedCompletionTest, MinorityProposalCreatesNoObjectAfterAnAbort) {
  const ObjectKey upload = create_upload("key");
  leave_minority_proposal(upload);
  ASSERT_TRUE(run_task(abort_upload(*get_gateway(0).client, upload)));
  cluster_.simulator.run_for(30s);
  EXPECT_TRUE(has_error_code(run_task(complete_with_part(0, upload, 1)), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error_code(cluster_.read_object("key"), ErrorCode::kNotFound));
}

TEST_F(InterruptedCompletionTest, UploadIsListedOnlyWithoutItsObject) {
  for (const ObjectKey& upload : interrupt_completions())
    EXPECT_NE(cluster_.read_object(upload.name).has_value(), is_upload_listed(upload));
}

TEST_F(InterruptedCompletionTest, EightOwnersListNoUploadWhoseObjectIsOverwritten) {
  const std::vector<ObjectKey> uploads = overwrite_completed_objects();
  for (Machine* node : cluster_.get_nodes() | std::views::take(4))
    cluster_.crash_machine(*node, CrashMode::kKill);
  for (const ObjectKey& upload : uploads) EXPECT_FALSE(is_upload_listed(upload)) << upload.name;

  for (Machine* node : cluster_.get_nodes()) cluster_.start_machine(*node);
  cluster_.simulator.run_for(30s);
  for (const ObjectKey& upload : uploads) {
    EXPECT_TRUE(
        has_error_code(run_task(get_gateway(0).client->get_record(upload)), ErrorCode::kNotFound));
  }
}

TEST_F(InterruptedCompletionTest, NineOwnersListNoCompletedUploadAfterAFailedRepetition) {
  std::vector<ObjectKey> uploads = interrupt_completions();
  std::erase_if(uploads,
                [&](const ObjectKey& upload) { return !cluster_.read_object(upload.name); });
  ASSERT_GT(uploads.size(), 1);
  for (Machine* node : cluster_.get_nodes() | std::views::take(3))
    cluster_.crash_machine(*node, CrashMode::kKill);
  for (const ObjectKey& upload : uploads) std::ignore = run_task(complete_with_part(0, upload, 1));
  for (const ObjectKey& upload : uploads) EXPECT_FALSE(is_upload_listed(upload)) << upload.name;
}

// Otherwise a running checkpoint could collect the acceptance, which would reopen the upload.
TEST_F(InterruptedCompletionTest, ListingClosesAnUploadBeforeItOmitsIt) {
  for (const ObjectKey& upload : overwrite_completed_objects()) {
    EXPECT_FALSE(is_upload_listed(upload));
    EXPECT_TRUE(
        has_error_code(run_task(get_gateway(0).client->get_record(upload)), ErrorCode::kNotFound));
  }
}

TEST_F(InterruptedCompletionTest, PausedCompletionFollowsAnOverwriteAfterWhichItsUploadWasOpen) {
  const ObjectKey upload = create_upload("key");
  get_gateway(1).process->spawn(record_completion(1, upload, 1));
  wait_for_promise(upload);
  cluster_.set_paused(get_gateway(1), true);
  cluster_.simulator.run_for(1s);
  ASSERT_TRUE(cluster_.put_object("key", kOverwriteSize));
  ASSERT_TRUE(is_upload_listed(upload));
  cluster_.set_paused(get_gateway(1), false);
  ASSERT_TRUE(cluster_.wait_until([&] { return !etags_.empty(); }, 30s));
  EXPECT_FALSE(is_upload_listed(upload));
  EXPECT_EQ(cluster_.read_object("key"), kPartSizeStep);
}

TEST_F(InterruptedCompletionTest, ListingOrdersAWriteAndACompletionThatIsPausedAtAnyStep) {
  bool has_finished = false;
  for (int step = 1; !has_finished; ++step) {
    const ObjectKey upload = create_upload(std::to_string(step));
    etags_.clear();
    get_gateway(1).process->spawn(record_completion(1, upload, 1));
    cluster_.simulator.run_for(step * 200us);
    has_finished = !etags_.empty();
    cluster_.set_paused(get_gateway(1), true);
    cluster_.simulator.run_for(10ms);
    ASSERT_TRUE(step % 2 == 0 ? cluster_.put_object(upload.name, kOverwriteSize)
                              : cluster_.delete_object(upload.name));
    const bool was_listed = is_upload_listed(upload);
    cluster_.set_paused(get_gateway(1), false);
    ASSERT_TRUE(cluster_.wait_until([&] { return !etags_.empty(); }, 30s));
    EXPECT_EQ(etags_[0], "1") << step;
    EXPECT_EQ(cluster_.read_object(upload.name) == kPartSizeStep, was_listed) << step;
  }
}

TEST_F(InterruptedCompletionTest, PausedCompletionFollowsEachOpenAnswerOfFullOwners) {
  bool has_finished = false;
  int refusal_count = 0;
  for (int step = 0; !has_finished; ++step) {
    const ObjectKey upload = create_upload(std::to_string(step));
    const auto full_nodes = cluster_.get_nodes() | std::views::take(5);
    etags_.clear();
    get_gateway(1).process->spawn(record_completion(1, upload, 1));
    wait_for_promise(upload);
    cluster_.simulator.run_for(step * 200us);
    has_finished = find_register(upload, Register::kAcceptance).has_value();
    cluster_.set_paused(get_gateway(1), true);
    cluster_.simulator.run_for(10ms);
    ASSERT_TRUE(cluster_.put_object(upload.name, kOverwriteSize));
    for (Machine* node : full_nodes) cluster_.set_free_bytes(*node, 0);
    cluster_.simulator.run_for(2s);
    const Result<bool> is_closed = run_task(get_gateway(0).client->is_upload_closed(upload));
    ASSERT_TRUE(is_closed || has_error_code(is_closed, ErrorCode::kNoSpace));
    refusal_count += !is_closed;
    for (Machine* node : full_nodes) cluster_.set_free_bytes(*node, std::nullopt);
    cluster_.simulator.run_for(2s);
    cluster_.set_paused(get_gateway(1), false);
    ASSERT_TRUE(cluster_.wait_until([&] { return !etags_.empty(); }, 30s));
    if (is_closed == false && !is_upload_listed(upload)) {
      EXPECT_EQ(cluster_.read_object(upload.name), kPartSizeStep) << step;
    }
  }
  EXPECT_GT(refusal_count, 0);
}

TEST_F(InterruptedCompletionTest, UploadThatEightOwnersListStaysOpenDespiteAMinorityProposal) {
  const ObjectKey upload = create_upload("key");
  leave_minority_proposal(upload);
  ASSERT_TRUE(cluster_.put_object("key", kOverwriteSize));
  for (Machine* node : cluster_.list_owners(upload) | std::views::drop(kReadQuorum))
    cluster_.crash_machine(*node, CrashMode::kKill);
  ASSERT_TRUE(is_upload_listed(upload));

  for (Machine* node : cluster_.get_nodes()) cluster_.start_machine(*node);
  cluster_.simulator.run_for(30s);
  EXPECT_TRUE(is_upload_listed(upload));
  EXPECT_TRUE(run_task(complete_with_part(0, upload, 2)));
  EXPECT_EQ(cluster_.read_object("key"), 2 * kPartSizeStep);
}

TEST_F(InterruptedCompletionTest, EightOwnersListNoOverwrittenUploadAfterAFailedAbort) {
  const std::vector<ObjectKey> uploads = overwrite_completed_objects();
  for (Machine* node : cluster_.get_nodes() | std::views::take(4))
    cluster_.crash_machine(*node, CrashMode::kKill);
  for (const ObjectKey& upload : uploads)
    std::ignore = run_task(abort_upload(*get_gateway(0).client, upload));
  for (const ObjectKey& upload : uploads) EXPECT_FALSE(is_upload_listed(upload)) << upload.name;
}

TEST_F(InterruptedCompletionTest, UploadWhoseObjectIsOverwrittenTakesNoPart) {
  for (const ObjectKey& upload : overwrite_completed_objects()) {
    EXPECT_TRUE(has_error_code(run_task(check_upload_incomplete(*get_gateway(0).client, upload)),
                               ErrorCode::kNotFound));
  }
}

TEST_F(InterruptedCompletionTest, CrashAtAnyStepDiscardsNoLaterPart) {
  for (const ObjectKey& upload : interrupt_completions())
    check_completion_after_replacement(upload);
}

TEST_F(InterruptedCompletionTest, MinorityProposalDiscardsNoLaterPart) {
  const ObjectKey upload = create_upload("key");
  leave_minority_proposal(upload);
  check_completion_after_replacement(upload, /*delay=*/30s);
}

TEST_F(InterruptedCompletionTest, PausedCompletionDiscardsNoLaterPart) {
  std::set<bool> outcomes;
  run_during_each_pause([&](const ObjectKey& upload) {
    const bool is_replaced = replace_first_part(upload);
    outcomes.insert(is_replaced);
    ASSERT_NO_FATAL_FAILURE(resume_completion());
    EXPECT_EQ(cluster_.read_object(upload.name), is_replaced ? kOverwriteSize : kPartSizeStep)
        << upload.name;
  });
  EXPECT_EQ(outcomes.size(), 2);
}

// The gateway of the replacement has crashed before its last check.
TEST_F(InterruptedCompletionTest, PausedCompletionDiscardsNoListedPart) {
  ObjectClient& client = *get_gateway(0).client;
  std::set<bool> outcomes;
  run_during_each_pause([&](const ObjectKey& upload) {
    ASSERT_TRUE(run_task(write_part(client, make_part_key(upload, 1), 3, kOverwriteSize)));
    const bool is_listed = run_task(read_open_upload(client, upload, {1, 1})) &&
                           run_task(check_upload_incomplete(client, upload));
    outcomes.insert(is_listed);
    ASSERT_NO_FATAL_FAILURE(resume_completion());
    EXPECT_EQ(cluster_.read_object(upload.name), is_listed ? kOverwriteSize : kPartSizeStep)
        << upload.name;
  });
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(InterruptedCompletionTest, EightOwnersListThePartsAfterACrashAtAnyStep) {
  part_count_ = 1;
  std::vector<ObjectKey> uploads = interrupt_completions();
  std::erase_if(uploads, [&](const ObjectKey& upload) {
    return cluster_.read_object(upload.name).has_value();
  });
  ASSERT_TRUE(std::ranges::any_of(uploads, [&](const ObjectKey& upload) {
    return find_register(upload, Register::kAcceptance).has_value();
  }));
  for (Machine* node : cluster_.get_nodes() | std::views::take(4))
    cluster_.crash_machine(*node, CrashMode::kKill);
  for (const ObjectKey& upload : uploads)
    EXPECT_TRUE(run_task(check_upload_incomplete(*get_gateway(0).client, upload))) << upload.name;
}

TEST_F(InterruptedCompletionTest, EitherAPausedCompletionOrAnAbortSucceeds) {
  std::set<bool> outcomes;
  run_during_each_pause([&](const ObjectKey& upload) {
    const Status status = run_task(abort_upload(*get_gateway(0).client, upload));
    ASSERT_TRUE(status || has_error_code(status, ErrorCode::kNotFound));
    outcomes.insert(status.has_value());
    ASSERT_NO_FATAL_FAILURE(resume_completion());
    EXPECT_NE(status.has_value(), etags_[0] == "1") << upload.name;
    EXPECT_NE(status.has_value(), cluster_.read_object(upload.name).has_value()) << upload.name;
  });
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(InterruptedCompletionTest, EitherAPausedAbortOrACompletionSucceeds) {
  std::set<bool> outcomes;
  bool has_finished = false;
  for (int step = 1; !has_finished; ++step) {
    const ObjectKey upload = create_upload(std::to_string(step));
    std::optional<Status> status;
    get_gateway(1).process->spawn(record_abort(upload, status));
    cluster_.simulator.run_for(step * 200us);
    has_finished = status.has_value();
    cluster_.set_paused(get_gateway(1), true);
    const bool is_completed = run_task(complete_with_part(0, upload, 1)).has_value();
    outcomes.insert(is_completed);
    cluster_.set_paused(get_gateway(1), false);
    ASSERT_TRUE(cluster_.wait_until([&] { return status.has_value(); }, 30s));
    EXPECT_TRUE(is_completed ? has_error_code(*status, ErrorCode::kNotFound) : status->has_value())
        << step;
    EXPECT_EQ(cluster_.read_object(upload.name).has_value(), is_completed) << step;
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST_F(InterruptedCompletionTest, AbortIsNotStarvedByConditionalWritesOfItsKey) {
  std::vector<ObjectKey> uploads(20);
  for (ObjectKey& upload : uploads) upload = create_upload("key");
  int write_count = 0;
  for (int index = 0; index < 24; ++index)
    get_gateway(1).process->spawn(run_conditional_writes(cluster_.make_key("key"), write_count));
  ASSERT_TRUE(cluster_.wait_until([&] { return write_count > 100; }, 30s));
  const TimePoint first_start_time = cluster_.simulator.get_time();
  for (const ObjectKey& upload : uploads) {
    const TimePoint start_time = cluster_.simulator.get_time();
    EXPECT_TRUE(run_task(abort_upload(*get_gateway(0).client, upload)));
    EXPECT_LT((cluster_.simulator.get_time() - start_time) / 1ms, 500);
  }
  EXPECT_LT((cluster_.simulator.get_time() - first_start_time) / 1ms / uploads.size(), 150);
  cluster_.crash_machine(get_gateway(1), CrashMode::kKill);
}

TEST_F(InterruptedCompletionTest, CompletionThatOutlastsItsStageKeepsItsObject) {
  RarePathCounts path_counts;
  rare_path_counts = &path_counts;
  bool has_finished = false;
  for (int step = 1; !has_finished; ++step) {
    const ObjectKey upload = create_upload(std::to_string(step));
    etags_.clear();
    get_gateway(1).process->spawn(record_completion(1, upload, 1));
    cluster_.simulator.run_for(step * 700us);
    has_finished = !etags_.empty();
    cluster_.set_paused(get_gateway(1), true);
    cluster_.simulator.run_for(130s);
    resume_completion();
    if (HasFatalFailure()) break;
    EXPECT_EQ(etags_[0], "1") << step;
    EXPECT_EQ(cluster_.read_object(upload.name), kPartSizeStep) << step;
  }
  rare_path_counts = nullptr;
  EXPECT_GT(path_counts["owner ends an old stage"], 2);
  EXPECT_GT(path_counts["void write is refused"], 0);
  EXPECT_EQ(cluster_.run_audit().damaged_piece_count, 0);
}

// On full owners, an abort writes only its tombstone.
TEST_F(InterruptedCompletionTest, AbortKeepsEveryPieceOfTheObject) {
  std::vector<std::string> names;
  for (const ObjectKey& upload : interrupt_completions()) {
    if (cluster_.read_object(upload.name)) names.push_back(upload.name);
    ObjectClient& client = *get_gateway(0).client;
    std::ignore = run_task(names.size() % 2 == 0 ? abort_upload(client, upload)
                                                 : client.delete_object(upload));
  }
  ASSERT_GT(names.size(), 1);
  wait_for_collection();
  cluster_.simulator.run_for(2 * kBlobRetention);
  for (const std::string& name : names) EXPECT_EQ(cluster_.read_object(name), kPartSizeStep);
  EXPECT_EQ(cluster_.run_audit().damaged_piece_count, 0);
}

TEST_F(InterruptedCompletionTest, RenewedCompletionIsModifiedSinceTheRevisionThatItReplaces) {
  const ObjectKey key = cluster_.make_key("key");
  ASSERT_TRUE(cluster_.put_object("key", kOverwriteSize));
  const ObjectKey upload = create_upload("key");
  // With an owner down, the write horizon passes the completion, and no checkpoint does.
  cluster_.crash_machine(*cluster_.list_owners(key).back(), CrashMode::kKill);
  cluster_.simulator.run_for(10s);
  get_gateway(1).process->spawn(complete_with_date(get_gateway(1), upload));
  wait_for_promise(upload);
  const Epoch begin_epoch = cluster_.get_map().epoch;
  cluster_.set_paused(get_gateway(1), true);
  cluster_.simulator.run_for(35s);

  ObjectClient& client = *get_gateway(0).client;
  const auto update = [&](ObjectAttributes& attributes) {
    attributes.modification_time = get_gateway(0).process->get_wall_time();
    return true;
  };
  const WriteRecord base = run_task(client.get_record(key)).value();
  const ObjectAttributes revision =
      run_task(client.revise_version(base, RevisionKind::kMetadata, update)).value();
  cluster_.simulator.run_for(100ms);
  const std::optional<WriteRecord> acceptance = find_register(upload, Register::kAcceptance);
  cluster_.set_paused(get_gateway(1), false);
  ASSERT_TRUE(cluster_.simulator.run_until(
      [&] { return find_register(upload, Register::kAcceptance)->id != acceptance->id; }, 10s));
  cluster_.crash_machine(get_gateway(1), CrashMode::kKill);
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "3s"}));
  ASSERT_TRUE(cluster_.wait_until(
      [&] { return cluster_.get_map().header.write_horizon > begin_epoch; }, 30s));
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "1h"}));

  ASSERT_TRUE(run_task(complete_with_part(0, upload, 1)));
  const ObjectAttributes object = run_task(client.get_record(key)).value().version->attributes;
  ASSERT_EQ(object.etag, "completed");
  EXPECT_TRUE(is_modified_since(
      object, std::chrono::floor<std::chrono::seconds>(revision.modification_time)));
}

INSTANTIATE_TEST_SUITE_P(Checkpoint, RepeatedCompletionTest, testing::Bool());

}  // namespace
}  // namespace dodeca
