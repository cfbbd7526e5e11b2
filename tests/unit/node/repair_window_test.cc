#include "node/repair/repair_window.h"

#include <gtest/gtest.h>

#include "support/simulator.h"

namespace dodeca {
namespace {

class RepairWindowTest : public testing::Test {
 protected:
  // The reservation joins `reservations_` when it is granted.
  void request_bytes(std::uint64_t byte_count, bool is_replacement = false) {
    tasks_.spawn(acquire_bytes(byte_count, is_replacement));
    simulator_.run_for(1ms);
  }
  Task<> acquire_bytes(std::uint64_t byte_count, bool is_replacement) {
    RepairWindow::Reservation reservation =
        co_await window_.acquire_bytes(byte_count, is_replacement);
    reservations_.push_back(std::move(reservation));
  }

  Simulator simulator_{1};
  SimulatedProcess process_{simulator_, "node", 1};
  LateReplyTracker late_peers_;
  RepairWindow window_{process_, late_peers_, 64};
  std::vector<RepairWindow::Reservation> reservations_;
  TaskScope tasks_;
};

TEST_F(RepairWindowTest, HalvesOncePerRoundTripAndGrowsWithPromptBatches) {
  const TimePoint start_time = process_.get_time();
  simulator_.run_for(RepairWindow::kMaxBatchDuration);
  window_.record_batch(start_time, 8);
  window_.record_batch(start_time, 8);
  EXPECT_EQ(window_.get_limit(), 16);
  window_.record_batch(process_.get_time(), 8);
  EXPECT_EQ(window_.get_limit(), 24);
  window_.record_batch(process_.get_time(), 100);
  EXPECT_EQ(window_.get_limit(), 64);
}

TEST_F(RepairWindowTest, OverdueBytesStayChargedButAdmitOneBatch) {
  request_bytes(24);
  request_bytes(16);
  request_bytes(24, /*is_replacement=*/true);
  ASSERT_EQ(reservations_.size(), 1);
  reservations_[0].set_overdue(true);
  simulator_.run_for(1ms);
  ASSERT_EQ(reservations_.size(), 2);
  EXPECT_EQ(reservations_[1].get_byte_count(), 24);
  reservations_[1].set_overdue(true);
  request_bytes(1);
  ASSERT_EQ(reservations_.size(), 3);
  reservations_[2].set_overdue(true);
  simulator_.run_for(1ms);
  EXPECT_EQ(reservations_.size(), 3) << "the overdue bytes have reached the maximum";
}

}  // namespace
}  // namespace dodeca
