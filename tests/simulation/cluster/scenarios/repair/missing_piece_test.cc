// The status stops counting a slot soon after its full owner has failed to store a piece.

#include "map/availability.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

constexpr GroupId kGroup{0};
// A refusal needs one pull and one heartbeat. Without one, the owner waits for its neighbors.
constexpr Duration kReportTimeout = 2s;
constexpr Duration kUnnotifiedReportTimeout = 5s;

// The parameter is the phase of the fault within the periods of heartbeats and anti-entropy.
class MissingPieceTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.put_object("old", kRowSize));
    cluster_.simulator.run_for(10s + GetParam() * 450ms);
  }
  Machine& get_owner() { return *cluster_.list_owners(cluster_.make_key("old"))[0]; }
  bool is_slot_available() { return get_available_slots(cluster_.get_map(), kGroup).contains(0); }
  void fill_file_system() {
    cluster_.set_free_bytes(get_owner(), 0);
    cluster_.simulator.run_for(2s);
  }
  // The slot must be unavailable from `timeout` until the owner has space again.
  void expect_missing_piece(
      const std::function<void()>& end_fault = [] {}, Duration timeout = kReportTimeout) {
    ASSERT_TRUE(cluster_.wait_until([&] { return !is_slot_available(); }, timeout));
    EXPECT_FALSE(cluster_.wait_until([&] { return is_slot_available(); }, 20s));
    end_fault();
    for (Machine* node : cluster_.get_nodes()) cluster_.set_free_bytes(*node, std::nullopt);
    ASSERT_TRUE(cluster_.wait_for_all_pieces(20s));
    EXPECT_TRUE(cluster_.run_audit().is_clean());
  }

  ScriptedCluster cluster_{{.group_count = 1}};
};

TEST_P(MissingPieceTest, OwnerRefusesThePieceAndItsRecord) {
  fill_file_system();
  ASSERT_TRUE(cluster_.put_object("new", kRowSize));
  expect_missing_piece();
}

TEST_P(MissingPieceTest, OwnerStoresTheRecordAndRefusesThePiece) {
  cluster_.set_free_bytes(get_owner(), 48 << 10);
  cluster_.simulator.run_for(2s);
  ASSERT_TRUE(cluster_.put_object("new", kRowSize));
  expect_missing_piece();
}

TEST_P(MissingPieceTest, OwnerReceivesNoRequestOfTheWrite) {
  fill_file_system();
  const auto partition = cluster_.add_partition({{&get_owner()}, {&cluster_.get_operator()}});
  ASSERT_TRUE(cluster_.put_object("new", kRowSize));
  expect_missing_piece([&] { cluster_.remove_partition(partition); }, kUnnotifiedReportTimeout);
}

// That neighbor has the same hash, and therefore offers nothing.
TEST_P(MissingPieceTest, PrecedingOwnerIsFullTooWhileClientsWrite) {
  cluster_.set_free_bytes(*cluster_.list_owners(cluster_.make_key("old")).back(), 0);
  fill_file_system();
  const TimePoint start_time = cluster_.simulator.get_time();
  for (int index = 0; is_slot_available(); ++index) {
    ASSERT_LT(cluster_.simulator.get_time(), start_time + kReportTimeout);
    ASSERT_TRUE(cluster_.put_object(std::to_string(index), 1000));
    cluster_.simulator.run_for(100ms);
  }
  expect_missing_piece();
}

// The comparisons in the ring wait for that neighbor.
TEST_P(MissingPieceTest, PrecedingOwnerIsFrozen) {
  fill_file_system();
  Machine& neighbor = *cluster_.list_owners(cluster_.make_key("old")).back();
  cluster_.set_paused(neighbor, true);
  ASSERT_TRUE(cluster_.put_object("new", kRowSize));
  expect_missing_piece([&] { cluster_.set_paused(neighbor, false); });
}

TEST_P(MissingPieceTest, OwnerCannotReplaceADamagedPiece) {
  fill_file_system();
  get_owner().disk->get_options().read_failure_probability = 1;
  Store& store = get_owner().node->get_store();
  const WriteId id = store.list_writes({kGroup, 0}, {}, 1).value().front().id;
  ASSERT_THAT(
      cluster_.simulator.run_task(*get_owner().process, store.read_blocks({kGroup, 0}, id, 0, 1))
          .value(),
      testing::IsEmpty());
  expect_missing_piece([&] { get_owner().disk->get_options().read_failure_probability = 0; });
}

// A version that no owner has stored is missing nowhere.
TEST_P(MissingPieceTest, RefusedCommitThatNoOwnerHasLeavesTheSlotAvailable) {
  fill_file_system();
  WriteRecord record{
      .id = {1, 1}, .begin_epoch = cluster_.get_map().epoch, .key = cluster_.make_key("new")};
  record.version = Version{.tag = {record.begin_epoch, 1, record.id}, .is_tombstone = true};
  std::optional<Result<PutWriteResponse>> response;
  cluster_.get_operator()
      .connection->get_rpc_client()
      .call(get_owner().address,
            PutWriteRequest{make_route(cluster_.get_map(), kGroup).make_header(0), record}, 5s)
      .set_callback([&](Result<PutWriteResponse> result) { response = std::move(result); });
  EXPECT_FALSE(cluster_.wait_until([&] { return !is_slot_available(); }, 20s));
  EXPECT_TRUE(has_error_code(response.value(), ErrorCode::kNoSpace));
}

INSTANTIATE_TEST_SUITE_P(Phase, MissingPieceTest, testing::Range(0, 5));

}  // namespace
}  // namespace dodeca
