#include "cluster/owner_window.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

// The owner always has a full window, and the quorums complete 100 writes per second.
class OwnerWindowTest : public testing::Test {
 protected:
  OwnerWindowTest() { window_.record_send({.cost = OwnerWindow::kMaxWindow}, now_); }

  // Advances by one sample, in which the owner completes one in `slowdown` of the writes.
  void run_sample(int slowdown) {
    for (int index = 0; index < 100; ++index) {
      now_ += 10ms;
      if (index % slowdown == 0) {
        window_.record_send({}, now_);
        window_.record_reply({}, std::nullopt, 0s, now_, {});
      }
      window_.record_quorum({}, now_, {});
    }
  }

  TimePoint now_;
  OwnerWindow window_;
};

TEST_F(OwnerWindowTest, OwnerThatKeepsPaceOnlyWhileObservedBecomesSlow) {
  for (int cycle = 0; cycle < 2; ++cycle) {
    run_sample(2);
    ASSERT_TRUE(window_.is_pacing(now_)) << "cycle=" << cycle;
    run_sample(10);
    run_sample(10);
    ASSERT_FALSE(window_.is_pacing(now_)) << "cycle=" << cycle;
  }
  run_sample(2);
  run_sample(2);
  EXPECT_FALSE(window_.is_pacing(now_));
  EXPECT_TRUE(window_.is_persistently_slow(now_));
}

}  // namespace
}  // namespace dodeca
