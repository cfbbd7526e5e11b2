#include "node/shard_state.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

using enum ShardPhase;

constexpr ShardId kShard{GroupId{3}, 5};
constexpr Epoch kStartEpoch = 10;
constexpr TimePoint kStartTime = TimePoint() + 1h;

struct Event {
  const char* name;
  void (*apply)(ShardState&);
  // By present phase. The event aborts the process in any other.
  std::map<ShardPhase, ShardPhase> next_phases;
};

std::vector<Event> list_events() {
  return {
      {"finish_sync",
       [](ShardState& state) { state.finish_sync(); },
       {{kSyncing, kRepairing}, {kRepairing, kRepairing}}},
      {"finish_catch_up",
       [](ShardState& state) { state.finish_catch_up(kStartEpoch); },
       {{kRepairing, kComplete}}},
      {"finish_catch_up from before the node was marked up",
       [](ShardState& state) { state.finish_catch_up(kStartEpoch - 1); },
       {{kRepairing, kRepairing}}},
      {"discard_records",
       [](ShardState& state) { state.discard_records(); },
       {{kSyncing, kSyncing}, {kRepairing, kSyncing}, {kCopying, kCopying}}},
      {"finish_copy",
       [](ShardState& state) { state.finish_copy(); },
       {{kCopying, kCopied}, {kRefreshing, kCopied}}},
      {"expire_copy", [](ShardState& state) { state.expire_copy(); }, {{kCopied, kRefreshing}}},
      {"finish_barrier",
       [](ShardState& state) { state.finish_barrier(kStartEpoch, kStartEpoch); },
       {{kRepairing, kRepairing}, {kComplete, kComplete}}},
      {"a later catch_up_epoch",
       [](ShardState& state) { state.apply_map(kStartEpoch, kStartEpoch + 1); },
       {{kSyncing, kSyncing},
        {kRepairing, kRepairing},
        {kComplete, kRepairing},
        {kCopying, kCopying},
        {kCopied, kCopied},
        {kRefreshing, kRefreshing},
        {kRetaining, kRetaining}}},
      {"an older map",
       [](ShardState& state) { state.apply_map(kStartEpoch - 1, kStartEpoch); },
       {}},
  };
}

std::unique_ptr<ShardState> make_state(ShardPhase phase) {
  ShardRole role = phase == kRetaining ? ShardRole::kPreviousHolder : ShardRole::kOwner;
  if (phase == kCopying || phase == kCopied || phase == kRefreshing) role = ShardRole::kDestination;
  auto state = std::make_unique<ShardState>(kShard, role, kStartEpoch);
  state->apply_map(kStartEpoch, kStartEpoch);
  if (phase == kRepairing || phase == kComplete) state->finish_sync();
  if (phase == kComplete) state->finish_catch_up(kStartEpoch);
  if (phase == kCopied || phase == kRefreshing) state->finish_copy();
  if (phase == kRefreshing) state->expire_copy();
  return state;
}

TEST(ShardStateTest, EachEventHasItsTransitionOrAborts) {
  for (const Event& event : list_events()) {
    for (const ShardPhase phase :
         {kSyncing, kRepairing, kComplete, kCopying, kCopied, kRefreshing, kRetaining}) {
      SCOPED_TRACE(testing::Message() << event.name << " in phase " << static_cast<int>(phase));
      const std::unique_ptr<ShardState> state = make_state(phase);
      ASSERT_EQ(state->get_phase(), phase);
      if (!event.next_phases.contains(phase)) {
        EXPECT_DEATH(event.apply(*state), "shard_state.cc");
        continue;
      }
      event.apply(*state);
      EXPECT_EQ(state->get_phase(), event.next_phases.at(phase));
    }
  }
}

TEST(ShardStateTest, OnlyASyncedOwnerVotesAndOnlyACompleteOneIsAvailable) {
  for (const ShardPhase phase :
       {kSyncing, kRepairing, kComplete, kCopying, kCopied, kRefreshing, kRetaining}) {
    EXPECT_EQ(make_state(phase)->is_synced(), phase == kRepairing || phase == kComplete);
    EXPECT_EQ(make_state(phase)->is_available(kStartTime), phase == kComplete);
  }
}

TEST(ShardStateTest, MissingRecordsMakeTheSlotUnavailableUntilAQuorumPull) {
  const std::unique_ptr<ShardState> state = make_state(kComplete);
  ShardBacklog& backlog = state->backlog;
  backlog.set_source_write_count(30);
  EXPECT_EQ(backlog.count_missing_records(10), 0);
  backlog.record_failed_pull(kStartTime);
  backlog.record_failed_pull(kStartTime + 3s);
  EXPECT_EQ(backlog.get_pull_time(), kStartTime + 3s + ShardBacklog::kRetryInterval);
  EXPECT_EQ(backlog.count_missing_records(10), 20);
  EXPECT_EQ(backlog.count_missing_records(40), 1);
  backlog.finish_repair();
  EXPECT_TRUE(state->is_available(kStartTime + ShardBacklog::kOverdueDuration));
  backlog.record_failed_pull(kStartTime + ShardBacklog::kOverdueDuration);
  EXPECT_FALSE(state->is_available(kStartTime + ShardBacklog::kOverdueDuration));
  backlog.record_quorum_pull(/*lacks_pieces=*/false);
  EXPECT_TRUE(state->is_available(kStartTime + 1min));
  EXPECT_EQ(backlog.get_pull_time(), kNoDeadline);
}

TEST(ShardBacklogTest, StaysOverdueUntilThePiecesOfPulledRecordsArrive) {
  ShardBacklog backlog;
  const TimePoint now = kStartTime + ShardBacklog::kOverdueDuration;
  backlog.record_failed_pull(kStartTime);
  backlog.record_failed_pull(now);
  backlog.record_quorum_pull(/*lacks_pieces=*/true);
  backlog.start_repair(now);
  EXPECT_TRUE(backlog.is_overdue(now));
  backlog.finish_repair();
  EXPECT_FALSE(backlog.is_overdue(now));
}

TEST(ShardBacklogTest, RefusedVersionIsOverdueUntilAPullThatStartsAfterIt) {
  ShardBacklog backlog;
  backlog.start_quorum_pull(kStartTime);
  backlog.record_refused_version(kStartTime + 1s);
  backlog.record_refused_version(kStartTime + 2s);
  EXPECT_EQ(backlog.get_pull_time(), kStartTime + 1s + ShardBacklog::kRetryInterval);
  backlog.record_quorum_pull(/*lacks_pieces=*/false);
  EXPECT_TRUE(backlog.is_overdue(kStartTime + 2s));
  backlog.start_quorum_pull(kStartTime + 4s);
  backlog.record_quorum_pull(/*lacks_pieces=*/false);
  EXPECT_FALSE(backlog.is_overdue(kStartTime + 1min));
}

TEST(ShardStateTest, RepairIsOverdueFromItsFirstStartUntilItFinishes) {
  ShardBacklog backlog;
  backlog.start_repair(kStartTime);
  backlog.start_repair(kStartTime + 1s);
  EXPECT_FALSE(backlog.is_overdue(kStartTime + ShardBacklog::kOverdueDuration - 1ms));
  EXPECT_TRUE(backlog.is_overdue(kStartTime + ShardBacklog::kOverdueDuration));
  backlog.finish_repair();
  EXPECT_FALSE(backlog.is_overdue(kStartTime + ShardBacklog::kOverdueDuration));
}

TEST(ShardStateTest, RepairIsOverdueOnlyWhilePiecesAreMissing) {
  ShardBacklog backlog;
  backlog.start_repair(kStartTime);
  backlog.update_repair(/*lacks_pieces=*/false, kStartTime + 1s);
  EXPECT_FALSE(backlog.is_overdue(kStartTime + 10s));
  backlog.update_repair(/*lacks_pieces=*/true, kStartTime + 10s);
  backlog.update_repair(/*lacks_pieces=*/true, kStartTime + 11s);
  EXPECT_FALSE(backlog.is_overdue(kStartTime + 11s));
  EXPECT_TRUE(backlog.is_overdue(kStartTime + 10s + ShardBacklog::kOverdueDuration));
}

TEST(ShardStateTest, CatchUpIsStalledOnlyWhileItStoresNothing) {
  const std::unique_ptr<ShardState> state = make_state(kRepairing);
  ShardBacklog& backlog = state->backlog;
  backlog.record_failed_pass(StallReason::kMissingSources, kStartTime);
  backlog.clear_failed_passes();
  backlog.record_failed_pass(StallReason::kMissingSources, kStartTime + 4s);
  backlog.record_failed_pass(StallReason::kNoSpace, kStartTime + 8s);
  EXPECT_EQ(backlog.get_stall_reason(), std::nullopt);
  backlog.record_failed_pass(StallReason::kNoSpace, kStartTime + 9s);
  EXPECT_EQ(backlog.get_stall_reason(kStartTime + 10s), std::nullopt);
  EXPECT_EQ(backlog.get_stall_reason(kStartTime + 9s), StallReason::kNoSpace);
  state->finish_catch_up(kStartEpoch);
  EXPECT_EQ(backlog.get_stall_reason(), std::nullopt);
}

TEST(ShardStateTest, BarrierDigestsCountOnlyUnderTheirChangedEpoch) {
  const std::unique_ptr<ShardState> state = make_state(kComplete);
  state->set_barrier_digests({{1, SlotSet::make_single(0)}, {2, SlotSet::make_single(1)}},
                             kStartEpoch);
  EXPECT_EQ(state->find_equal_barrier_slots(2), SlotSet::make_single(1));
  state->apply_map(kStartEpoch + 1, kStartEpoch);
  EXPECT_TRUE(state->find_equal_barrier_slots(2).empty());
}

TEST(ShardStateTest, BarrierPassCountsForARepetitionOnlyUnderItsChangedEpoch) {
  const std::unique_ptr<ShardState> state = make_state(kComplete);
  EXPECT_FALSE(state->has_finished_barrier(kStartEpoch));
  state->finish_barrier(kStartEpoch, kStartEpoch);
  EXPECT_TRUE(state->has_finished_barrier(kStartEpoch + 1));
  state->apply_map(kStartEpoch + 1, kStartEpoch);
  EXPECT_FALSE(state->has_finished_barrier(kStartEpoch + 1));
}

TEST(ShardStateTest, FencedHashOmitsOnlyTheWritesBegunUnderThePresentFence) {
  const std::unique_ptr<ShardState> state = make_state(kComplete);
  state->record_hash_change({.old_hash = 0, .new_hash = 5, .begin_epoch = kStartEpoch}, kStartTime);
  state->record_hash_change({.old_hash = 5, .new_hash = 7, .begin_epoch = kStartEpoch - 1},
                            kStartTime);
  EXPECT_EQ(state->get_fenced_hash(7), 2);
  state->apply_map(kStartEpoch, kStartEpoch);
  EXPECT_EQ(state->get_fenced_hash(7), 2);
  state->apply_map(kStartEpoch + 1, kStartEpoch);
  EXPECT_EQ(state->get_fenced_hash(7), 7);
}

TEST(NeighborComparisonTest, AsksThePredecessorOnlyAfterTheRecordsHaveSettled) {
  NeighborComparison comparison;
  comparison.request_both();
  comparison.finish_unsettled_round();
  comparison.schedule_direct(kStartTime);
  EXPECT_TRUE(comparison.start_direct_with_successor());
  EXPECT_FALSE(comparison.start_direct_with_predecessor());
  EXPECT_EQ(comparison.get_direct_time(), kNoDeadline);
  comparison.finish_settled_round(true, false);
  EXPECT_TRUE(comparison.start_direct_with_predecessor());
  EXPECT_FALSE(comparison.is_due());
}

TEST(CollectionStateTest, RepeatsOnlyAFailedCheckpoint) {
  CollectionState collection;
  collection.start_checkpoint(7);
  EXPECT_FALSE(collection.can_start_checkpoint(8));
  collection.finish_checkpoint(/*is_marked=*/false);
  collection.start_checkpoint(7);
  collection.finish_checkpoint(/*is_marked=*/true);
  EXPECT_EQ(collection.get_marked_checkpoint_epoch(), 7);
  EXPECT_FALSE(collection.can_start_checkpoint(7));
  EXPECT_TRUE(collection.can_start_checkpoint(8));
}

}  // namespace
}  // namespace dodeca
