#include "fake_cluster.h"
#include "object/multipart/multipart.h"
#include "record/acceptance.h"
#include "record/register_key.h"

namespace dodeca {
namespace {

// Other gateways commit a conditional write of the upload's key every 5 ms, and each read of the
// promise already shows the next ballot.
class ContendedUploadTest : public testing::Test {
 protected:
  ContendedUploadTest() { run_next_ballot(); }

  void run_next_ballot() {
    WriteRecord record =
        cluster_.insert_version(make_register_key(kKey, Register::kAcceptance), {}, /*slots=*/{});
    acceptance_.last_write = cluster_.insert_version(kKey, {""});
    acceptance_.recent_ids.push_back(acceptance_.last_write->id);
    ++acceptance_.write_count;
    record.version->attributes = encode_acceptance(acceptance_);
    for (SlotIndex slot = 0; slot < kSlotCount; ++slot)
      cluster_.get_owner(kKey, slot).merge_record(record);
    cluster_.insert_version(make_register_key(kKey, Register::kPromise), {});
    if (acceptance_.write_count < 100)
      cluster_.simulator.schedule_event(5ms, [this] { run_next_ballot(); });
  }

  FakeCluster cluster_;
  ObjectKey upload_key_ =
      make_upload_key(kKey, cluster_.run_task(cluster_.client->create_upload(kKey, {})).value());
  Acceptance acceptance_;
};

TEST_F(ContendedUploadTest, ReaderNeedsNoIntervalWithoutABallot) {
  EXPECT_THAT(cluster_.run_task(check_upload_incomplete(*cluster_.client, upload_key_)),
              Succeeds());
  EXPECT_LT(cluster_.elapsed_time, 100ms);
}

TEST_F(ContendedUploadTest, SettlementNeedsNoIntervalWithoutABallot) {
  EXPECT_THAT(cluster_.run_task(cluster_.client->finish_completion(upload_key_)), Succeeds());
  EXPECT_LT(cluster_.elapsed_time, 100ms);
}

// An abort needs a ballot of its own, after the others have ended at 500 ms. Its polls are up to
// half of its wait apart, and the ballot has the limit of the tests above.
TEST_F(ContendedUploadTest, AbortSucceedsSoonAfterTheLastOtherBallot) {
  EXPECT_THAT(cluster_.run_task(abort_upload(*cluster_.client, upload_key_)), Succeeds());
  EXPECT_LT(cluster_.elapsed_time, 500ms + 250ms + 100ms);
}

}  // namespace
}  // namespace dodeca
