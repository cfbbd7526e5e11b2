#include "store/log/disk_queue.h"

#include <gtest/gtest.h>

#include <map>

#include "support/simulated_network.h"
#include "support/simulator.h"

namespace dodeca::store {
namespace {

using enum DiskClass;

class DiskQueueTest : public testing::Test {
 protected:
  static constexpr Duration kRequestDuration = 10ms;
  static constexpr std::uint64_t kRequestSize = DiskQueue::kMaxTurnSize / 4;

  Task<> run_requests(DiskClass disk_class) {
    DiskQueue::Turn turn(queue_, disk_class);
    while (true) {
      co_await turn.wait_for_disk(kRequestSize);
      requests_.push_back(disk_class);
      co_await process_.sleep_for(kRequestDuration);
    }
  }

  Simulator simulator_{1};
  SimulatedProcess process_{simulator_, "node", make_host(1)};
  DiskQueue queue_{process_, 1};
  std::vector<DiskClass> requests_;
  TaskScope tasks_;
};

TEST_F(DiskQueueTest, ClassesShareTheDiskByWeightInWholeTurns) {
  for (const DiskClass disk_class : {kStream, kStream, kStream, kMove, kScrub})
    tasks_.spawn(run_requests(disk_class));
  simulator_.run_for(1300 * kRequestDuration);
  for (const auto& [disk_class, expected_count] :
       std::map<DiskClass, int>{{kStream, 800}, {kMove, 400}, {kScrub, 100}})
    EXPECT_NEAR(std::ranges::count(requests_, disk_class), expected_count, 8);
  for (std::size_t index = 0; index < requests_.size(); ++index)
    ASSERT_EQ(requests_[index], requests_[index / 4 * 4]) << index;
}

TEST_F(DiskQueueTest, ClientReadsDelayEachRequestForABoundedTime) {
  std::optional<DiskQueue::ClientRead> client_read(queue_);
  tasks_.spawn(run_requests(kRepair));
  simulator_.run_for(DiskQueue::kMaxYieldDuration - 1ms);
  EXPECT_EQ(requests_.size(), 0);
  simulator_.run_for(5 * kRequestDuration);
  EXPECT_EQ(requests_.size(), 1);
  client_read.reset();
  simulator_.run_for(1ms);
  EXPECT_EQ(requests_.size(), 2);
}

TEST_F(DiskQueueTest, CancelledTurnsPassTheDiskOn) {
  TaskScope cancelled_tasks;
  for (int index = 0; index < 3; ++index) cancelled_tasks.spawn(run_requests(kStream));
  tasks_.spawn(run_requests(kScrub));
  simulator_.run_for(1ms);
  cancelled_tasks.cancel_all();
  simulator_.run_for(1ms);
  EXPECT_EQ(requests_, (std::vector{kStream, kScrub}));
}

}  // namespace
}  // namespace dodeca::store
