#include "object/consensus/key_paxos.h"

#include <gmock/gmock.h>

#include "object/consensus/ballot_pacer.h"
#include "object/consensus/version_derivation.h"
#include "record/tag_revision.h"

namespace dodeca {
namespace {

using enum EntryProgress;
using testing::HasSubstr;

constexpr Epoch kHorizon = 10;

// `number` determines the id, and orders the tags of one epoch.
WriteRecord make_write(std::uint64_t number, Epoch tag_epoch = kHorizon,
                       Epoch begin_epoch = kHorizon) {
  const WriteId id{number, 2 * number};
  return {.id = id,
          .begin_epoch = begin_epoch,
          .blobs = {{id, 1}},
          .version = Version{{tag_epoch, number, id}}};
}

WriteRecord make_tombstone(std::uint64_t number, Epoch tag_epoch, Epoch begin_epoch) {
  WriteRecord record = make_write(number, tag_epoch, begin_epoch);
  record.blobs.clear();
  record.version->is_tombstone = true;
  return record;
}

Acceptance append_write(Acceptance acceptance, const WriteRecord& write) {
  acceptance.last_write = write;
  ++acceptance.write_count;
  acceptance.recent_ids.push_back(write.id);
  return acceptance;
}

KeyPaxos make_paxos(std::optional<WriteRecord> latest, Acceptance acceptance = {}) {
  KeyPaxos paxos;
  paxos.set_horizon(kHorizon);
  paxos.observe_latest_record(std::move(latest));
  paxos.observe_acceptance(std::move(acceptance), {kHorizon, 1});
  return paxos;
}

std::string get_error_message(const Result<bool>& result) {
  return has_error_code(result, ErrorCode::kUnavailable) ? result.error().message : "";
}

TEST(KeyPaxosTest, OnlyAReencodingMayGiveTheSameContentOtherBlobs) {
  for (const auto& [kind, expected_progress] :
       {std::pair(WriteKind::kReencoding, kPending), std::pair(WriteKind::kCopy, kVoid)}) {
    const WriteRecord object = make_write(4);
    WriteRecord write = make_write(5);
    assign_derived_tag(*write.version, kind, object.version->tag, {0, write.id});
    EXPECT_EQ(make_paxos(object, append_write({}, write)).find_progress(), expected_progress);
  }
}

TEST(KeyPaxosTest, ClassifiesTheLastWrite) {
  const WriteRecord old_tag_write = make_write(5, kHorizon - 1);
  const WriteRecord due_tombstone = make_tombstone(1, kHorizon - 1, kHorizon - 1);
  const struct {
    const char* name;
    std::optional<WriteRecord> latest;
    WriteRecord last_write;
    bool has_stored_base;
    EntryProgress expected_progress;
  } cases[] = {
      {"committed", make_write(5), make_write(5), true, kCovered},
      {"superseded", make_write(6), make_write(5), true, kCovered},
      {"uncommitted", make_write(4), make_write(5), true, kPending},
      {"key is absent", std::nullopt, make_write(5), false, kPending},
      {"began before the checkpoint", make_write(4), make_write(5, kHorizon, kHorizon - 1), true,
       kVoid},
      {"old tag and a surviving base", make_write(4, kHorizon - 1), old_tag_write, true, kPending},
      {"base is collected", std::nullopt, old_tag_write, true, kCovered},
      {"no base and no record", std::nullopt, old_tag_write, false, kDoubtful},
      {"no base and a due tombstone", due_tombstone, old_tag_write, false, kDoubtful},
  };
  for (const auto& [name, latest, last_write, has_stored_base, expected_progress] : cases) {
    const KeyPaxos paxos =
        make_paxos(latest, append_write({.has_stored_base = has_stored_base}, last_write));
    EXPECT_EQ(paxos.find_progress(), expected_progress) << name;
    EXPECT_EQ(paxos.plan_recovery(kHorizon) == RecoveryAction::kConfirmAbsence,
              expected_progress == kDoubtful)
        << name;
  }
}

TEST(KeyPaxosTest, RenewsAnExpiredOrIncompleteWriteAndCancelsALostOne) {
  const WriteRecord write = make_write(5);
  KeyPaxos paxos = make_paxos(make_write(4), append_write({}, write));
  EXPECT_EQ(paxos.plan_recovery(kHorizon), RecoveryAction::kNone);
  EXPECT_EQ(paxos.plan_recovery(kHorizon + 1), RecoveryAction::kRenew);
  paxos.record_incomplete_write(write.id);
  EXPECT_EQ(paxos.plan_recovery(kHorizon), RecoveryAction::kRenew);
  paxos.record_lost_write(write.id);
  EXPECT_EQ(paxos.plan_recovery(kHorizon), RecoveryAction::kCancel);
  paxos.observe_latest_record(make_write(6));
  EXPECT_EQ(paxos.plan_recovery(kHorizon), RecoveryAction::kNone);
}

TEST(KeyPaxosTest, OwnEntryWinsOnlyIfTheChosenValueListsIt) {
  const WriteRecord successor = make_write(7);
  for (const bool is_adopted : {true, false}) {
    KeyPaxos paxos = make_paxos(make_write(4));
    paxos.append_own_entry(make_write(5), /*has_stored_base=*/true);
    EXPECT_FALSE(paxos.may_extend_value());
    paxos.observe_acceptance(
        append_write(is_adopted ? paxos.get_acceptance() : Acceptance(), successor), {kHorizon, 2});
    EXPECT_FALSE(paxos.is_own_position_decided());
    paxos.observe_latest_record(successor);
    ASSERT_TRUE(paxos.is_own_position_decided());
    EXPECT_EQ(paxos.resolve_own_entry(), is_adopted);
    EXPECT_EQ(paxos.may_extend_value(), !is_adopted);
  }
}

TEST(KeyPaxosTest, OutcomeIsUnknownOnceTheEntryHasLeftTheRecentIds) {
  KeyPaxos first = make_paxos(make_write(4));
  first.append_own_entry(make_write(5), true);
  KeyPaxos others = first;
  for (int index = 0; index < 127; ++index) others.append_own_entry(make_write(6 + index), true);
  first.observe_acceptance(others.get_acceptance(), {kHorizon, 2});
  EXPECT_EQ(first.resolve_own_entry(), true);
  others.append_own_entry(make_write(1000), true);
  first.observe_acceptance(others.get_acceptance(), {kHorizon, 3});
  EXPECT_THAT(get_error_message(first.resolve_own_entry()), HasSubstr("too many writes"));
}

TEST(KeyPaxosTest, OutcomeIsUnknownAfterACheckpointHasPassedTheWrite) {
  KeyPaxos paxos = make_paxos(make_write(4));
  paxos.append_own_entry(make_write(5), true);
  paxos.set_horizon(kHorizon + 1);
  EXPECT_THAT(get_error_message(paxos.resolve_own_entry()), HasSubstr("max_write_duration"));
}

TEST(KeyPaxosTest, CancelledConditionalWriteNeedsACopyOfItsBaseAndFails) {
  KeyPaxos writer = make_paxos(make_write(4));
  WriteRecord write = make_write(5);
  write.version = derive_replacing_version(writer, write);
  writer.append_own_entry(write, true);
  KeyPaxos other = make_paxos(make_write(4), writer.get_acceptance());
  EXPECT_EQ(other.cancel_last_write(), write.version->tag);
  EXPECT_EQ(other.find_progress(), kVoid);
  writer.observe_acceptance(other.get_acceptance(), {kHorizon, 2});
  EXPECT_THAT(get_error_message(writer.resolve_own_entry()), HasSubstr("pieces were lost"));

  EXPECT_EQ(make_paxos(make_write(4), append_write({}, make_write(5))).cancel_last_write(),
            std::nullopt);
}

TEST(KeyPaxosTest, GuardRaisesASurvivingTombstoneOnlyAfterASettlement) {
  KeyPaxos paxos = make_paxos(make_tombstone(1, kHorizon - 1, kHorizon));
  EXPECT_FALSE(paxos.may_extend_value());
  paxos.record_settlement();
  EXPECT_TRUE(paxos.may_extend_value());
  EXPECT_TRUE(make_paxos(make_tombstone(1, kHorizon - 1, kHorizon - 1)).may_extend_value());
}

TEST(KeyPaxosTest, ValueClosesTheUploadOfItsLastCommand) {
  const UploadId completed_id{{1, 1}, 1};
  const UploadId aborted_id{{2, 2}, 1};
  WriteRecord completion = make_write(5);
  completion.version->attributes.upload_id = completed_id;
  KeyPaxos paxos = make_paxos(completion, append_write({}, completion));
  EXPECT_EQ(paxos.find_upload_to_close(kCovered), completed_id);
  EXPECT_EQ(paxos.find_upload_to_close(kVoid), std::nullopt);
  paxos.set_aborted_upload(aborted_id);
  EXPECT_EQ(paxos.find_upload_to_close(kCovered), aborted_id);
  paxos.append_own_entry(make_write(6), true);
  EXPECT_EQ(paxos.find_upload_to_close(kPending), std::nullopt);
}

TEST(KeyPaxosTest, VoidWriteStaysListedUntilACheckpointHasPassedIt) {
  KeyPaxos paxos = make_paxos(make_write(4));
  for (std::uint64_t number = 0; number < 128; ++number)
    ASSERT_TRUE(paxos.add_void_write({{number}, kHorizon}));
  paxos.append_own_entry(make_write(500), true);
  EXPECT_FALSE(paxos.add_void_write({{128}, kHorizon + 1}));
  EXPECT_FALSE(paxos.check_write_not_void({0}));
  EXPECT_TRUE(paxos.check_write_not_void({128}));
  paxos.set_horizon(kHorizon + 1);
  EXPECT_TRUE(paxos.add_void_write({{128}, kHorizon + 1}));
  EXPECT_FALSE(paxos.check_write_not_void({128}));
}

TEST(KeyPaxosTest, AcceptanceBelowThePromiseIsNoChoice) {
  KeyPaxos paxos = make_paxos(std::nullopt);
  const Tag ballot{kHorizon, 2};
  paxos.observe_promise(ballot);
  EXPECT_FALSE(paxos.has_choice());
  EXPECT_FALSE(paxos.has_ballot_ended(ballot));
  paxos.observe_acceptance({}, {kHorizon, 2, {0, 1}});
  paxos.observe_promise(ballot);
  EXPECT_TRUE(paxos.has_choice());
  EXPECT_TRUE(paxos.has_ballot_ended(ballot));
}

TEST(KeyPaxosTest, LimitsOnlyTheBallotsSinceTheLastChangeOfTheObject) {
  KeyPaxos paxos = make_paxos(make_write(4));
  for (int count = 0; count < 64; ++count) ASSERT_TRUE(paxos.count_ballot());
  paxos.observe_latest_record(make_write(4));
  EXPECT_FALSE(paxos.count_ballot());
  paxos.observe_latest_record(make_write(5));
  EXPECT_TRUE(paxos.count_ballot());
}

TEST(VersionDerivationTest, SuccessorsPrecedeEveryWriteThatSupersedesTheirBase) {
  const KeyPaxos paxos = make_paxos(make_write(4));
  const WriteRecord write = make_write(9);
  const std::vector<Tag> tags{make_write(4).version->tag, derive_tag_revision(paxos, write).tag,
                              derive_metadata_revision(paxos, write).tag,
                              derive_replacing_version(paxos, write).tag,
                              make_write(5).version->tag};
  EXPECT_EQ(std::ranges::adjacent_find(tags, std::greater_equal()), tags.end());
}

TEST(VersionDerivationTest, CreationFollowsItsGuardAndEveryCollectedTombstone) {
  const KeyPaxos paxos = make_paxos(std::nullopt);
  const WriteRecord write = make_write(9);
  const WriteRecord guard = make_guard(paxos, write, {9, 1}, get_absent_base(paxos));
  EXPECT_GT(guard.version->tag, make_tombstone(1000, kHorizon - 1, 0).version->tag);
  EXPECT_GT(derive_replacing_version(paxos, write).tag, guard.version->tag);
}

TEST(BallotPacerTest, PreemptsABallotOnlyAfterATimeoutWithoutAStep) {
  const TimePoint start_time;
  BallotPacer pacer(start_time, /*sync_duration=*/10ms);
  const auto is_waiting = [&](std::uint64_t counter, Duration time) {
    return pacer.compute_max_delay({1, counter}, 0ms, false, start_time + time).has_value();
  };
  EXPECT_TRUE(is_waiting(1, 0ms));
  EXPECT_TRUE(is_waiting(1, 180ms));
  EXPECT_FALSE(is_waiting(1, 181ms));
  EXPECT_TRUE(is_waiting(2, 181ms));
}

}  // namespace
}  // namespace dodeca
