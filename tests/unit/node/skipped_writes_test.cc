#include "node/reconciliation/skipped_writes.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

constexpr TimePoint kStartTime = TimePoint() + 1h;
constexpr TimePoint kConfirmationTime = kStartTime + SkippedWrites::kConfirmationDelay;

WriteSummary make_version(std::uint64_t number) { return {{number, 0}, WriteState::kSaved}; }
WriteSummary make_stage(std::uint64_t number) { return {{number, 0}, WriteState::kStaged}; }

TEST(SkippedWritesTest, BarrierRepeatsOnlyTheProofsOfStagedWrites) {
  SkippedWrites writes;
  writes.add_proof(make_stage(1), kStartTime);
  writes.add_proof(make_version(2), kStartTime);
  EXPECT_FALSE(writes.check_proof(make_stage(1), {.staged = kStartTime + 1s}));
  EXPECT_TRUE(writes.check_proof(make_version(2), {.staged = kStartTime + 1s}));
  EXPECT_TRUE(writes.check_proof(make_version(2), writes.get_recheck_times(kStartTime + 4min)));
  EXPECT_FALSE(writes.check_proof(make_version(2), writes.get_recheck_times(kStartTime + 5min)));
}

TEST(SkippedWritesTest, CommitErasesTheProofOfTheStage) {
  SkippedWrites writes;
  writes.add_proof(make_stage(1), kStartTime);
  EXPECT_FALSE(writes.check_proof(make_version(1), {}));
  EXPECT_EQ(writes.size(), 0);
}

TEST(SkippedWritesTest, ReturningHolderVoidsEveryProof) {
  SkippedWrites writes;
  writes.update_holders({5}, kStartTime - 1s);
  writes.start_scan();
  writes.add_proof(make_version(1), kStartTime);
  writes.finish_scan(kStartTime);
  writes.update_holders({5}, kStartTime + 1s);
  EXPECT_TRUE(writes.check_proof(make_version(1), {}));
  writes.update_holders({6}, kStartTime + 1s);
  EXPECT_FALSE(writes.check_proof(make_version(1), {}));
  EXPECT_EQ(writes.get_scan_time(), kStartTime + 1s);
}

TEST(SkippedWritesTest, ProvisionalProofLastsUntilItIsReplaced) {
  SkippedWrites writes;
  writes.add_proof(make_version(1), kStartTime, /*is_provisional=*/true);
  writes.update_holders({.declared_lost_count = 1}, kStartTime + 1s);
  EXPECT_FALSE(writes.check_proof(make_version(1), {}));
  EXPECT_TRUE(writes.has_provisional_proofs());
  writes.add_proof(make_version(1), kStartTime + 2s);
  writes.add_proof(make_version(1), kStartTime + 3s, /*is_provisional=*/true);
  EXPECT_FALSE(writes.has_provisional_proofs());
}

TEST(SkippedWritesTest, PageErasesOnlyTheWritesOfItsInterval) {
  SkippedWrites writes;
  for (int number = 1; number <= 6; ++number) writes.add_proof(make_version(number), kStartTime);
  const WriteId page[] = {{3, 0}, {5, 0}};
  writes.retain_page({2, 0}, page, /*is_last_page=*/false);
  for (const std::uint64_t number : {1, 3, 5, 6}) EXPECT_TRUE(writes.contains_write({number, 0}));
  EXPECT_EQ(writes.size(), 4);
  writes.retain_page({6, 0}, {}, /*is_last_page=*/true);
  EXPECT_EQ(writes.size(), 3);
}

TEST(SkippedWritesTest, CountsEveryConfirmedVersionAndNamesSome) {
  SkippedWrites writes;
  for (int number = 0; number < 100; ++number) writes.add_proof(make_version(number), kStartTime);
  writes.finish_scan(kStartTime);
  EXPECT_FALSE(writes.confirm_version({0, 0}, kConfirmationTime - 1ns));
  EXPECT_EQ(writes.get_scan_time(), kConfirmationTime);
  for (std::uint64_t number = 0; number < 100; ++number) {
    ASSERT_TRUE(writes.confirm_version({number, 0}, kConfirmationTime));
    EXPECT_TRUE(writes.set_lost({number, 0}, {}, /*is_highest_version=*/true));
  }
  EXPECT_EQ(writes.get_lost_keys().size(), SkippedWrites::kMaxKeyCount);
  EXPECT_FALSE(writes.set_lost({0, 0}, {}, /*is_highest_version=*/false));
  writes.erase_write({1, 0});
  EXPECT_EQ(writes.get_lost_count(), 98);
  EXPECT_EQ(writes.get_lost_keys().begin()->first, (WriteId{2, 0}));
}

TEST(SkippedWritesTest, ScanIntervalGrowsWithTheNumberOfWrites) {
  SkippedWrites writes;
  EXPECT_EQ(writes.get_scan_time(), kNoDeadline);
  for (int number = 0; number < 30'000; ++number) writes.add_proof(make_stage(number), kStartTime);
  writes.finish_scan(kStartTime);
  EXPECT_EQ(writes.get_scan_time(), kStartTime + 30'000s);
  writes.request_scan();
  EXPECT_EQ(writes.get_scan_time(), kStartTime + 1min);
}

}  // namespace
}  // namespace dodeca
