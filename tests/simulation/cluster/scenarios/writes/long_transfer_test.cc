// Uploads and downloads that outlast routine work on the owners of their key.

#include <gtest/gtest.h>

#include "map/availability.h"
#include "node/gateway_stall_tracker.h"
#include "simulation/cluster/harness/simulated_cluster.h"
#include "support/known_bug.h"

namespace dodeca {
namespace {

constexpr int kReplacedOwnerCount = 5;

class LongTransferTest : public testing::Test {
 protected:
  explicit LongTransferTest(FeatureVersion feature_version = kFeatureVersion3)
      : cluster_(
            1, {.node_count = 24, .group_count = 1, .initial_feature_version = feature_version}) {}

  void SetUp() override {
    ASSERT_TRUE(cluster_.bootstrap_cluster());
    gateway_ = cluster_.get_gateways()[0];
    for (char& byte : content_) byte = static_cast<char>(random_.draw_below(256));
  }

  template <class T>
  T run_task(Task<T> task) {
    return cluster_.simulator.run_task(*gateway_->process, std::move(task));
  }
  void write_object(const std::string& content) {
    const std::unique_ptr<ObjectWriter> writer = gateway_->client->begin_write(key_);
    writer->select_layout(layout_, content.size());
    ASSERT_TRUE(run_task(writer->append(Buffer(content))));
    ASSERT_TRUE(run_task(writer->commit({})));
  }
  Status read_content(ObjectReader& reader) {
    std::string content;
    while (content.size() < content_.size()) {
      const Result<BufferChain> bytes = run_task(reader.read_next());
      DODECA_RETURN_IF_ERROR(bytes);
      content += join_buffers(*bytes).get_view();
    }
    EXPECT_TRUE(content == content_);
    return {};
  }
  void expect_content(ObjectReader& reader) {
    const Status status = read_content(reader);
    ASSERT_TRUE(status) << status.error().message;
  }
  void wait_for_available_slots() {
    const auto is_available = [this] {
      return get_available_slots(cluster_.get_map(), GroupId{}) == SlotSet::make_full();
    };
    cluster_.simulator.run_for(1s);
    ASSERT_TRUE(cluster_.wait_until(is_available, 60s));
  }
  void drain_owner(int slot) {
    const Machine* owner = cluster_.list_owners(key_)[slot];
    ASSERT_FALSE(
        cluster_.call_leader(ChangeNodeRequest{NodeAction::kDrain, owner->name}).value().refusal);
    ASSERT_TRUE(
        cluster_.wait_until([&] { return cluster_.list_owners(key_)[slot] != owner; }, 60s));
    wait_for_available_slots();
  }
  void restart_owner(int slot, bool replaces_disk) {
    Machine& owner = *cluster_.list_owners(key_)[slot];
    replaces_disk ? cluster_.replace_disk(owner, {}) : cluster_.stop_node(owner);
    cluster_.simulator.run_for(1s);
    cluster_.start_machine(owner);
    wait_for_available_slots();
  }
  void restart_all_owners() {
    for (Machine* owner : cluster_.list_owners(key_)) cluster_.stop_node(*owner);
    ASSERT_TRUE(cluster_.wait_until(
        [&] { return std::ranges::none_of(cluster_.list_owners(key_), &Machine::is_running); },
        30s));
    for (Machine* owner : cluster_.list_owners(key_)) cluster_.start_machine(*owner);
    wait_for_available_slots();
  }
  void upload_across(const std::function<void(int slot)>& replace_owner) {
    const std::unique_ptr<ObjectWriter> writer = gateway_->client->begin_write(key_);
    writer->select_layout(layout_, content_.size());
    const Buffer content(content_);
    ASSERT_TRUE(run_task(writer->append(content.get_slice(0, 9 * kRowSize))));
    for (int slot = 0; slot < kReplacedOwnerCount; ++slot) replace_owner(slot);
    ASSERT_TRUE(run_task(writer->append(content.get_suffix(9 * kRowSize))));
    const Status status = run_task(writer->commit({}));
    ASSERT_TRUE(status) << status.error().message;
    expect_content(*run_task(gateway_->client->open_object(key_, {})).value());
  }
  std::unique_ptr<ObjectReader> open_overwritten_object() {
    write_object(content_);
    auto reader = run_task(gateway_->client->open_object(key_, {})).value();
    write_object("new content");
    cluster_.simulator.run_for(1s);  // For the notice of the overwrite.
    return reader;
  }
  void download_overwritten_object_across(const std::function<void(int slot)>& restart) {
    write_object(content_);
    const auto reader = run_task(gateway_->client->open_object(key_, {})).value();
    write_object("new content");
    for (int slot = 0; slot < kSlotCount; ++slot) restart(slot);
    expect_content(*reader);
  }
  // The pause of the gateway stands for the time that the restoration of a large object takes.
  bool download_across_drains(int owner_count) {
    const auto reader = open_overwritten_object();
    const TimePoint pause_time = cluster_.simulator.get_time();
    gateway_->process->pause();
    for (int slot = 0; slot < owner_count; ++slot) drain_owner(slot);
    gateway_->process->resume();
    EXPECT_LT(cluster_.simulator.get_time() - pause_time, kBlobRetention / 2);
    cluster_.simulator.run_for(1s);
    return read_content(*reader).has_value();
  }
  // The destinations have `capacity_bytes`, and each piece has 1.75 MiB.
  bool download_across_drains_to_small_nodes(std::uint64_t capacity_bytes) {
    content_.resize(28 * kRowSize);
    for (Machine* node : cluster_.get_nodes()) {
      if (std::ranges::count(cluster_.list_owners(key_), node) > 0) continue;
      node->capacity_bytes = capacity_bytes;
      cluster_.crash_machine(*node, CrashMode::kKill);
      cluster_.start_machine(*node);
    }
    write_object(content_);
    const auto reader = run_task(gateway_->client->open_object(key_, {})).value();
    write_object("new content");
    cluster_.simulator.run_for(2 * kBlobRetention + 1s);
    for (int slot = 0; slot < kReplacedOwnerCount; ++slot) drain_owner(slot);
    cluster_.simulator.run_for(1s);
    return read_content(*reader).has_value();
  }
  void expect_freed_pieces() {
    cluster_.simulator.run_for(2 * kBlobRetention);
    for (const Machine* owner : cluster_.list_owners(key_))
      EXPECT_LT(owner->node->get_store().find_shard(GroupId{})->piece_bytes, kMaxBlockSize);
  }

  SimulatedCluster cluster_;
  Machine* gateway_ = nullptr;
  ObjectKey key_{cluster_.get_bucket(), "video"};
  Random random_{1};
  BlobLayout layout_{};
  std::string content_ = std::string(13 * kRowSize + 1001, '\0');
};

TEST_F(LongTransferTest, UploadSpansFiveDrains) {
  upload_across([this](int slot) { drain_owner(slot); });
}

TEST_F(LongTransferTest, UploadSpansFiveDiskSwaps) {
  upload_across([this](int slot) { restart_owner(slot, true); });
}

TEST_F(LongTransferTest, DownloadOfAnOverwrittenObjectSpansARoll) {
  download_overwritten_object_across([this](int slot) { restart_owner(slot, false); });
}

// This stands for a roll that is faster than the restoration of a large object.
TEST_F(LongTransferTest, DownloadOfAnOverwrittenObjectSpansAStopOfAllOwners) {
  download_overwritten_object_across([this](int slot) {
    if (slot > 1) return;
    cluster_.simulator.run_for(1s);  // For the notice of the overwrite.
    restart_all_owners();
    cluster_.simulator.run_for(2 * kBlobRetention);
  });
  expect_freed_pieces();
}

TEST_F(LongTransferTest, DownloadOfASmallOverwrittenBlobSpansAStopOfAllOwners) {
  content_.resize(7 * kRowSize);
  const auto reader = open_overwritten_object();
  restart_all_owners();
  expect_content(*reader);
}

TEST_F(LongTransferTest, RestoredPiecesAreFreedAfterTheDownload) {
  download_overwritten_object_across([this](int slot) {
    cluster_.simulator.run_for(5s);
    restart_owner(slot, /*replaces_disk=*/true);
  });
  expect_freed_pieces();
}

TEST_F(LongTransferTest, DownloadOfAnOverwrittenObjectSpansDrains) {
  download_overwritten_object_across([this](int slot) { drain_owner(slot); });
}

TEST_F(LongTransferTest, DownloadOfAnOverwrittenObjectSpansFiveFastDrains) {
  EXPECT_TRUE(download_across_drains(0));
  EXPECT_TRUE(download_across_drains(kReplacedOwnerCount));
  expect_freed_pieces();
}

// The pieces are too large to be copied without a renewal.
TEST_F(LongTransferTest, DownloadOfALargeBlobSpansFiveDrainsWhileItsGatewayIsPaused) {
  content_.resize(20 * kRowSize);
  EXPECT_TRUE(download_across_drains(0));
  EXPECT_TRUE(download_across_drains(kReplacedOwnerCount));
}

TEST_F(LongTransferTest, DownloadOfAnOverwrittenObjectSpansAStallOfItsGateway) {
  for (const Duration stall : {kBlobRetention + 1s, Duration(9min)}) {
    const auto reader = open_overwritten_object();
    gateway_->process->pause();
    cluster_.simulator.run_for(stall);
    gateway_->process->resume();
    cluster_.simulator.run_for(2 * kBlobRetention);
    expect_content(*reader);
  }
}

TEST_F(LongTransferTest, DownloadOfAnOverwrittenObjectSpansAPartitionOfItsGateway) {
  const auto reader = open_overwritten_object();
  const auto partition = cluster_.add_partition({{gateway_}});
  cluster_.simulator.run_for(2 * kBlobRetention);
  cluster_.remove_partition(partition);
  cluster_.simulator.run_for(2 * kBlobRetention);
  expect_content(*reader);
}

TEST_F(LongTransferTest, DownloadOfALargeBlobSpansDrainsLateInAStallOfItsGateway) {
  content_.resize(20 * kRowSize);
  const auto reader = open_overwritten_object();
  gateway_->process->pause();
  cluster_.simulator.run_for(2 * kBlobRetention);
  for (int slot = 0; slot < kReplacedOwnerCount; ++slot) drain_owner(slot);
  cluster_.simulator.run_for(2 * kBlobRetention);
  gateway_->process->resume();
  cluster_.simulator.run_for(1s);
  expect_content(*reader);
}

TEST_F(LongTransferTest, StallOfAGatewayExtendsTheRetentionOnlyUntilItsLimitOrTheGatewaysEnd) {
  for (const bool is_killed : {false, true}) {
    write_object(content_);
    const BlobId blob = run_task(gateway_->client->get_record(key_)).value().blobs[0].id;
    const Store& store = cluster_.list_owners(key_)[0]->node->get_store();
    write_object("new content");
    cluster_.simulator.run_for(2s);
    gateway_->process->pause();
    cluster_.simulator.run_for(2 * kBlobRetention);
    EXPECT_TRUE(store.is_row_retained(GroupId{}, blob, 0));
    if (is_killed) cluster_.crash_machine(*gateway_, CrashMode::kKill);
    cluster_.simulator.run_for(is_killed ? kBlobRetention : GatewayStallTracker::kMaxStallDuration);
    EXPECT_FALSE(store.is_row_retained(GroupId{}, blob, 0));
    if (!is_killed) gateway_->process->resume();
    cluster_.simulator.run_for(kBlobRetention);
  }
}

TEST_F(LongTransferTest, DownloadOfARenewedBlobSpansFiveDrainsToSmallNodes) {
  EXPECT_TRUE(download_across_drains_to_small_nodes(8 << 20));
}

TEST_F(LongTransferTest, DownloadOfARenewedBlobSpansFiveDrainsToNodesThatItNearlyFills) {
  EXPECT_KNOWN_BUG("G18", download_across_drains_to_small_nodes(2 << 20));
}

TEST_F(LongTransferTest, FirstSwitchMakesADownloadRenewItsLargeBlobForTheLaterMoves) {
  content_.resize(20 * kRowSize);
  const auto reader = open_overwritten_object();
  drain_owner(kReplacedOwnerCount);
  gateway_->process->pause();
  for (int slot = 0; slot < kReplacedOwnerCount; ++slot) drain_owner(slot);
  gateway_->process->resume();
  cluster_.simulator.run_for(1s);
  expect_content(*reader);
}

TEST_F(LongTransferTest, MoveDoesNotCopyALargeDeletedBlobWithoutADownload) {
  content_.resize(20 * kRowSize);
  write_object(content_);
  ASSERT_TRUE(run_task(gateway_->client->delete_object(key_)));
  cluster_.simulator.run_for(1s);  // For the notice of the deletion.
  drain_owner(0);
  const auto blobs = run_task(
      cluster_.list_owners(key_)[0]->node->get_store().list_superseded_blobs({GroupId{}, 0}, true));
  EXPECT_TRUE(blobs.value().empty());
}

// The second source of each slot has the blob in its index, or has only just collected it.
TEST_F(LongTransferTest, DownloadOfARenewedBlobSpansTwoFastMovesOfFiveSlots) {
  write_object(content_);
  const auto reader = run_task(gateway_->client->open_object(key_, {})).value();
  write_object("new content");
  cluster_.simulator.run_for(2 * kBlobRetention + 1s);
  gateway_->process->pause();
  for (int index = 0; index < 2 * kReplacedOwnerCount; ++index) drain_owner(index / 2);
  gateway_->process->resume();
  cluster_.simulator.run_for(2 * kBlobRetention);
  expect_content(*reader);
}

TEST_F(LongTransferTest, MoveCopiesRestoredRowsThatDoNotBeginTheirBlob) {
  write_object(content_);
  const auto reader = run_task(gateway_->client->open_object(key_, {6 * kRowSize})).value();
  content_.erase(0, 6 * kRowSize);
  write_object("new content");
  for (int slot = 0; slot < kReplacedOwnerCount; ++slot) {
    restart_owner(slot, /*replaces_disk=*/true);
    cluster_.simulator.run_for(10s);
  }
  const auto blobs =
      run_task(cluster_.list_owners(key_)[0]->node->get_store().list_superseded_blobs(
          {GroupId{}, 0}, false));
  EXPECT_EQ(blobs.value().at(0).first_row, 6);
  gateway_->process->pause();
  for (int slot = 0; slot < kReplacedOwnerCount; ++slot) drain_owner(slot);
  gateway_->process->resume();
  cluster_.simulator.run_for(1s);
  expect_content(*reader);
}

TEST_F(LongTransferTest, MoveDoesNotProlongAnUnreadBlobBeyondOneFurtherRetention) {
  write_object(content_);
  const BlobId blob = run_task(gateway_->client->get_record(key_)).value().blobs[0].id;
  const auto is_retained = [&](int slot) {
    return cluster_.list_owners(key_)[slot]->node->get_store().is_row_retained(GroupId{}, blob, 0);
  };
  write_object("new content");
  cluster_.simulator.run_for(1s);  // For the notice of the overwrite.
  drain_owner(0);
  cluster_.simulator.run_for(kBlobRetention / 2);
  EXPECT_TRUE(is_retained(0));
  ASSERT_TRUE(is_retained(1));
  drain_owner(1);
  cluster_.simulator.run_for(3s);
  EXPECT_FALSE(is_retained(1));
  cluster_.simulator.run_for(kBlobRetention / 2);
  EXPECT_FALSE(is_retained(0));
  expect_freed_pieces();
}

TEST_F(LongTransferTest, DownloadOfAnOverwrittenObjectSpansSuccessivePartitions) {
  download_overwritten_object_across([this](int slot) {
    if (slot >= kReplacedOwnerCount) return;
    cluster_.simulator.run_for(1s);
    const auto partition = cluster_.add_partition({{cluster_.list_owners(key_)[slot]}});
    cluster_.simulator.run_for(kBlobRetention + 3s);
    cluster_.remove_partition(partition);
    wait_for_available_slots();
    cluster_.simulator.run_for(2s);
  });
}

// The gateway cannot restore the rows before the sources are released.
TEST_F(LongTransferTest, UploadSpansFiveDrainsWhileItsGatewayIsPaused) {
  const std::unique_ptr<ObjectWriter> writer = gateway_->client->begin_write(key_);
  ASSERT_TRUE(run_task(writer->append(Buffer(content_))));
  cluster_.simulator.run_for(1s);
  gateway_->process->pause();
  for (int slot = 0; slot < kReplacedOwnerCount; ++slot) drain_owner(slot);
  cluster_.simulator.run_for(1min);
  gateway_->process->resume();
  cluster_.simulator.run_for(10s);
  ASSERT_TRUE(run_task(writer->commit({})));
  expect_content(*run_task(gateway_->client->open_object(key_, {})).value());
}

using RangeReadTest = LongTransferTest;

TEST_F(RangeReadTest, SmallRangeTouchesOnlyTheDisksThatHoldIt) {
  write_object(content_);
  const MachineList owners = cluster_.list_owners(key_);
  for (Machine* owner : owners) owner->disk->get_options().device = kFlashModel;  // No page cache.
  const auto read_range = [&](std::size_t offset, std::size_t length) {
    const auto reader = run_task(gateway_->client->open_object(key_, {offset, length})).value();
    EXPECT_TRUE(join_buffers(run_task(reader->read_next()).value()).get_view() ==
                content_.substr(offset, length));
  };
  const auto list_read_slots = [&](std::size_t offset, std::size_t length) {
    std::vector<std::uint64_t> counts;
    for (Machine* owner : owners) counts.push_back(owner->disk->get_counters().read_count);
    read_range(offset, length);
    std::vector<int> slots;
    for (int slot = 0; slot < kSlotCount; ++slot) {
      if (owners[slot]->disk->get_counters().read_count > counts[slot]) slots.push_back(slot);
    }
    return slots;
  };
  EXPECT_EQ(list_read_slots(3 * kRowSize + 2 * kMaxBlockSize + 5, 4096), std::vector{2});
  EXPECT_EQ(list_read_slots(5 * kRowSize - 100, 4096), (std::vector{0, 7}));
  cluster_.crash_machine(*owners[2], CrashMode::kKill);
  read_range(3 * kRowSize + 2 * kMaxBlockSize + 5, 4096);
}

// The content has a stripe of 8 rows, one of 5 rows and a partial row.
class LongStripeTransferTest : public LongTransferTest {
 protected:
  LongStripeTransferTest() : LongTransferTest(kFeatureVersion4) { layout_ = BlobLayout{3}; }
};

TEST_F(LongStripeTransferTest, UploadSpansFiveDiskSwaps) {
  upload_across([this](int slot) { restart_owner(slot, true); });
}

TEST_F(LongStripeTransferTest, ObjectSurvivesTheRebuildAndTheMoveOfEachSlot) {
  write_object(content_);
  for (int slot = 0; slot < kSlotCount; ++slot) restart_owner(slot, true);
  for (int slot = 0; slot < kReplacedOwnerCount; ++slot) drain_owner(slot);
  const auto reader = run_task(gateway_->client->open_object(key_, {})).value();
  EXPECT_EQ(reader->get_record().blobs.at(0).layout, layout_);
  expect_content(*reader);
}

// The later runs of the stripe begin in rows that precede those of the reader's position.
TEST_F(LongStripeTransferTest, DownloadFromInsideAStripeOfAnOverwrittenObjectSpansCrashes) {
  write_object(content_);
  const std::size_t offset = 5 * kRowSize + 6 * kMaxBlockSize;
  const auto reader = run_task(gateway_->client->open_object(key_, {offset})).value();
  content_.erase(0, offset);
  write_object("new content");
  for (Machine* owner : cluster_.list_owners(key_)) {
    cluster_.simulator.run_for(1s);
    cluster_.crash_machine(*owner, CrashMode::kKill);
    cluster_.start_machine(*owner);
    wait_for_available_slots();
  }
  expect_content(*reader);
}

}  // namespace
}  // namespace dodeca
