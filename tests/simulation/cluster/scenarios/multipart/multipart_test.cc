#include <gtest/gtest.h>

#include "object/list/listing.h"
#include "object/multipart/upload_expiry.h"
#include "simulation/cluster/checkers/garbage_checker.h"
#include "simulation/cluster/harness/convergence.h"
#include "simulation/cluster/workloads/multipart_workload.h"

namespace dodeca {
namespace {

constexpr std::size_t kSmallPartSize = 80;

Result<AssembledObject> assemble_all_parts(const OpenUpload& upload) {
  AssembledObject object;
  for (const PartVersion& part : upload.parts) object.blobs.push_back(part.blob.value());
  return object;
}

// The content of the parts [1, part_count], if each has its number as its value.
std::string make_object_content(std::uint32_t part_count, std::size_t part_size = kSmallPartSize) {
  std::string content;
  for (std::uint32_t number = 1; number <= part_count; ++number)
    content += make_part_content(number, part_size).get_view();
  return content;
}

// One group, so that every node owns a slot of the key.
class MultipartTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.bootstrap_cluster());
    wait_for_convergence();
    upload_ = create_upload(key_);
  }

  template <class T>
  T run_task(Task<T> task) {
    return cluster_.simulator.run_task(*get_gateway().process, std::move(task));
  }
  Machine& get_gateway() { return *cluster_.get_gateways().front(); }
  ObjectClient& get_client() { return *get_gateway().client; }
  void wait_for_convergence() {
    ASSERT_TRUE(
        cluster_.wait_until([this] { return check_convergence(cluster_).has_value(); }, 120s));
  }
  ObjectKey create_upload(const ObjectKey& key) {
    const WallTime time = get_gateway().process->get_wall_time();
    return make_upload_key(
        key, run_task(get_client().create_upload(key, {.modification_time = time})).value());
  }
  Task<> write_parts(std::uint32_t& next_number, std::uint32_t last_number, std::size_t size) {
    while (next_number <= last_number) {
      const std::uint32_t number = next_number++;
      const Status status =
          co_await write_part(get_client(), make_part_key(upload_, number), number, size);
      EXPECT_TRUE(status) << status.error().message;
    }
  }
  Task<> run_part_writers(PartRange range, std::size_t size) {
    TaskScope scope;
    for (int index = 0; index < 16; ++index)
      scope.spawn(write_parts(range.first, range.last, size));
    co_await scope.join_all();
  }
  void upload_parts(PartRange range, std::size_t size = kSmallPartSize) {
    run_task(run_part_writers(range, size));
  }
  Result<AssembledObject> complete_all_parts() {
    return run_task(complete_upload(get_client(), upload_, {}, assemble_all_parts));
  }
  // Returns the message after an error.
  std::string read_object(ByteRange range = {}) {
    const auto reader = run_task(get_client().open_object(key_, range));
    const Result<std::string> content =
        reader.and_then([this](const auto& value) { return run_task(read_content(*value)); });
    return content ? *content : content.error().message;
  }
  void expect_stored_totals(std::size_t part_count, std::uint64_t piece_bytes) {
    cluster_.simulator.run_for(1s);  // For the "saved" notices.
    wait_for_convergence();
    for (const Machine* node : cluster_.get_nodes()) {
      Store& store = node->node->get_store();
      const ShardStatus& shard = *store.find_shard(GroupId{0});
      const std::vector<WriteRecord> records = list_records(store, shard.id);
      EXPECT_EQ(std::ranges::count(records, KeyKind::kPart,
                                   [](const WriteRecord& record) { return record.key.kind; }),
                part_count)
          << node->name;
      EXPECT_EQ(shard.piece_bytes, piece_bytes) << node->name;
    }
  }
  std::vector<std::string> list_upload_names(ListQuery query) {
    query.bucket = key_.bucket;
    query.kind = KeyKind::kUpload;
    query.max_entry_count = 1;
    std::vector<std::string> names;
    while (true) {
      const ListPage page =
          run_task(list_objects(*get_gateway().connection, get_client(), query)).value();
      for (const ListEntry& entry : page.entries) names.push_back(entry.name);
      if (!page.is_truncated) return names;
      query.start_after = names.back();
      if (page.entries.back().is_common_prefix)
        query.start_after = make_index_name(make_upload_key({.name = names.back()}, {}));
    }
  }

  SimulatedCluster cluster_{1, {.group_count = 1}};
  const ObjectKey key_{cluster_.get_bucket(), "video"};
  ObjectKey upload_;
};

TEST_F(MultipartTest, OwnerThatMissedTheCompletionDropsItsPartsAndKeepsTheirBlobs) {
  upload_parts({1, 4});
  ASSERT_TRUE(run_task(write_part(get_client(), make_part_key(upload_, 3), 3, kSmallPartSize)));
  expect_stored_totals(4, 4 * get_piece_size(kSmallPartSize));
  Machine& node = *cluster_.get_nodes()[3];
  cluster_.crash_machine(node, CrashMode::kPowerLoss);
  ASSERT_TRUE(run_task(complete_upload(get_client(), upload_, {1, 3}, assemble_all_parts)));
  cluster_.start_machine(node);
  expect_stored_totals(0, 3 * get_piece_size(kSmallPartSize));
  EXPECT_EQ(read_object(), make_object_content(3));

  EXPECT_TRUE(complete_all_parts());
  ASSERT_TRUE(run_task(get_client().delete_object(key_)));
  EXPECT_TRUE(has_error_code(complete_all_parts(), ErrorCode::kNotFound));
  expect_stored_totals(0, 0);
}

TEST_F(MultipartTest, PartThatEndsAfterTheAbortIsNotKept) {
  upload_parts({1, 2});
  ASSERT_TRUE(run_task(abort_upload(get_client(), upload_)));
  expect_stored_totals(0, 0);
  upload_parts({3, 3}, 2 * kRowSize + 1);
  expect_stored_totals(0, 0);
  EXPECT_TRUE(has_error_code(run_task(abort_upload(get_client(), upload_)), ErrorCode::kNotFound));
}

TEST_F(MultipartTest, LinkOfAFreedBlobHasNoEffectUnlessTheBlobIsStillRetained) {
  upload_parts({1, 2});
  const std::vector<BlobReference> blobs = run_task(read_open_upload(get_client(), upload_, {}))
                                               .and_then(assemble_all_parts)
                                               .value()
                                               .blobs;
  ASSERT_TRUE(run_task(abort_upload(get_client(), upload_)));
  expect_stored_totals(0, 0);
  ASSERT_TRUE(run_task(get_client().link_blobs(key_, {blobs[0]}, {})));
  cluster_.simulator.run_for(3 * kBlobRetention);
  EXPECT_TRUE(has_error_code(run_task(get_client().link_blobs(key_, blobs, {})),
                             ErrorCode::kFailedPrecondition));
  wait_for_convergence();
  EXPECT_EQ(read_object(), make_object_content(1));
}

TEST_F(MultipartTest, CompletionWaitsForARepairThatOutlastsTheRetryTimeout) {
  constexpr std::uint32_t kPartCount = 1500;
  const MachineList& nodes = cluster_.get_nodes();
  for (const int index : {0, 1}) cluster_.crash_machine(*nodes[index], CrashMode::kKill);
  upload_parts({1, kPartCount});
  cluster_.simulator.get_network().get_options().latency = {40ms, 50ms};
  for (const int index : {2, 3}) cluster_.crash_machine(*nodes[index], CrashMode::kKill);
  // With an empty disk, the background repair of this node is a rebuild, which is throttled.
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"rebuild_bytes_per_second", "1B/s"}));
  cluster_.replace_disk(*nodes[0], {});
  for (const int index : {0, 1}) cluster_.start_machine(*nodes[index]);
  cluster_.simulator.run_for(20s);
  const TimePoint start_time = cluster_.simulator.get_time();
  const Result<AssembledObject> object = complete_all_parts();
  ASSERT_TRUE(object) << object.error().message;
  EXPECT_GT(cluster_.simulator.get_time() - start_time, 20s);
  for (const int index : {4, 5}) cluster_.crash_machine(*nodes[index], CrashMode::kKill);
  EXPECT_EQ(read_object(), make_object_content(kPartCount));
}

TEST_F(MultipartTest, MaximumPartCountTakesFewRoundTripsAndReadsStaySmall) {
  upload_parts({1, kMaxPartNumber});
  wait_for_convergence();
  constexpr Duration kLatency = 10ms;
  cluster_.simulator.get_network().get_options().latency = {kLatency, kLatency};
  const TimePoint start_time = cluster_.simulator.get_time();
  ASSERT_TRUE(complete_all_parts());
  EXPECT_LT(cluster_.simulator.get_time() - start_time, 20 * 2 * kLatency);
  expect_stored_totals(0, kMaxPartNumber * get_piece_size(kSmallPartSize));

  const std::string content = make_object_content(kMaxPartNumber);
  const auto measure_read_bytes = [&](std::uint64_t offset) {
    const std::uint64_t old_bytes = cluster_.simulator.get_network().get_counters().sent_bytes;
    EXPECT_EQ(read_object({offset, 100}), content.substr(offset, 100));
    return cluster_.simulator.get_network().get_counters().sent_bytes - old_bytes;
  };
  EXPECT_LT(measure_read_bytes(500'000), 700'000);
  EXPECT_LT(measure_read_bytes(700'000), 30'000);
}

TEST_F(MultipartTest, ListsUploadsByNameAndId) {
  const std::vector<std::string> names = {make_index_name(create_upload({key_.bucket, "d/1"})),
                                          make_index_name(create_upload({key_.bucket, "d/2"})),
                                          make_index_name(upload_),
                                          make_index_name(create_upload(key_)),
                                          make_index_name(create_upload({key_.bucket, "video!"}))};
  upload_parts({1, 2});
  EXPECT_EQ(list_upload_names({}), names);
  EXPECT_EQ(list_upload_names({.prefix = "d/"}), (std::vector{names[0], names[1]}));
  EXPECT_EQ(list_upload_names({.delimiter = "/"}),
            (std::vector<std::string>{"d/", names[2], names[3], names[4]}));
  EXPECT_TRUE(run_task(list_objects(*get_gateway().connection, get_client(), {key_.bucket}))
                  .value()
                  .entries.empty());
}

TEST_F(MultipartTest, OnlyAbandonedUploadsExpireAlsoAfterAClockJump) {
  upload_parts({1, 2});
  const ObjectKey active_upload = create_upload({key_.bucket, "active"});
  SimulatedProcess& process = *get_gateway().process;
  process.spawn(run_upload_expiry(*get_gateway().connection, get_client()));
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"abandoned_upload_timeout", "20s"}));
  for (int count = 0; count < 6; ++count) {
    EXPECT_EQ(list_upload_names({}).size(), count < 3 ? 2 : 1);
    const std::unique_ptr<ObjectWriter> writer =
        get_client().begin_write(make_part_key(active_upload, 1));
    ASSERT_TRUE(run_task(writer->commit({.modification_time = process.get_wall_time()})));
    cluster_.simulator.run_for(9s);
  }
  process.shift_wall_clock(24h);
  cluster_.simulator.run_for(9s);
  EXPECT_EQ(list_upload_names({}), std::vector{make_index_name(active_upload)});
  expect_stored_totals(1, 0);
}

TEST_F(MultipartTest, ExpiryIgnoresWallClocksOfWriterAndSweeperAndSurvivesRestarts) {
  ASSERT_TRUE(cluster_.call_leader(SetSettingRequest{"abandoned_upload_timeout", "80s"}));
  Machine& sweeper = *cluster_.get_gateways().back();
  const auto run_sweeper = [&](Duration duration) {
    cluster_.crash_machine(sweeper, CrashMode::kKill);
    cluster_.start_machine(sweeper);
    ASSERT_TRUE(cluster_.wait_until([&] { return sweeper.client != nullptr; }, 10s));
    sweeper.process->shift_wall_clock(10 * 24h);
    sweeper.process->spawn(run_upload_expiry(*sweeper.connection, *sweeper.client));
    cluster_.simulator.run_for(duration);
  };
  for (const int day_count : {-30, 60}) {
    get_gateway().process->shift_wall_clock(day_count * 24h);
    create_upload(key_);
  }
  for (int count = 0; count < 3; ++count) run_sweeper(26s);
  EXPECT_EQ(list_upload_names({}).size(), 3);
  for (Machine* monitor : cluster_.get_monitors()) {
    cluster_.crash_machine(*monitor, CrashMode::kPowerLoss);
    cluster_.start_machine(*monitor);
  }
  run_sweeper(45s);
  EXPECT_EQ(list_upload_names({}).size(), 0);
  EXPECT_LE(cluster_.get_map().header.epoch_ages.size(), 17);
}

}  // namespace
}  // namespace dodeca
