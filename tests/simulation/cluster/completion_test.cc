#include <gtest/gtest.h>

#include <ranges>

#include "simulation/cluster/disk_inspector.h"
#include "simulation/cluster/garbage_checker.h"
#include "simulation/cluster/multipart_workload.h"
#include "simulation/cluster/scripted_cluster.h"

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
    for (const std::uint32_t number : {1, 2}) {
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
  void wait_for_collection() {
    ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "3s"}));
    ASSERT_TRUE(cluster_.wait_until([&] { return check_no_garbage(cluster_).has_value(); }, 90s));
    ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"max_write_duration", "1h"}));
  }

  ScriptedCluster cluster_{{.group_count = 1}};
  std::vector<std::string> etags_;  // Or error messages.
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

INSTANTIATE_TEST_SUITE_P(Checkpoint, RepeatedCompletionTest, testing::Bool());

}  // namespace
}  // namespace dodeca
