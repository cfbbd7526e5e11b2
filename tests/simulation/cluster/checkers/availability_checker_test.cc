#include "simulation/cluster/checkers/availability_checker.h"

#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

using testing::StartsWith;

// The key "lost" has 7 reachable pieces, and 3 on nodes that are down and declared lost. All 12
// slots are available again.
class AvailabilityCheckerTest : public testing::Test {
 protected:
  void SetUp() override {
    const MachineList owners = cluster_.list_owners(cluster_.make_key("lost"));
    const auto kill_nodes = [&](std::span<Machine* const> nodes) {
      for (Machine* node : nodes) cluster_.crash_machine(*node, CrashMode::kKill);
      cluster_.simulator.run_for(8s);
    };
    const std::span absent_owners = std::span(owners).first(2);
    lost_owners_.assign(owners.begin() + 2, owners.begin() + 5);
    ASSERT_TRUE(cluster_.put_object("intact", 5000));
    kill_nodes(absent_owners);
    ASSERT_TRUE(cluster_.put_object("lost", 5000));
    kill_nodes(lost_owners_);
    for (Machine* node : absent_owners) cluster_.start_machine(*node);
    for (const Machine* node : lost_owners_) {
      ASSERT_TRUE(cluster_.change_node(NodeAction::kDeclareLost, *node));
    }
    ASSERT_TRUE(cluster_.wait_for_all_pieces(20s));
    cluster_.simulator.run_for(5s);
  }

  // Returns the violation that the checker reports for a failure of this operation.
  std::string check_failure(OperationKind kind, const std::string& name) {
    const Operation operation{.kind = kind,
                              .gateway = cluster_.get_gateways()[0],
                              .key = cluster_.make_key(name),
                              .start_time = cluster_.simulator.get_time()};
    return check_error(operation, ErrorCode::kUnavailable);
  }
  std::string check_error(const Operation& operation, ErrorCode code) {
    checker_.check_operation(operation, make_error(code, "injected failure"));
    cluster_.simulator.run_for(1ms);
    return std::exchange(cluster_.report.violation, "");
  }

  ScriptedCluster cluster_{{.rack_count = 18, .node_count = 18, .group_count = 1}};
  DamageTracker damage_{cluster_};
  AvailabilityChecker checker_{cluster_, damage_};
  MachineList lost_owners_;
};

TEST_F(AvailabilityCheckerTest, ReadWithSevenReachablePiecesMayFail) {
  ASSERT_FALSE(cluster_.read_object("lost"));
  EXPECT_EQ(check_failure(OperationKind::kGet, "lost"), "");
  EXPECT_EQ(cluster_.report.event_counts["check: read without 8 reachable pieces"], 1);
}

TEST_F(AvailabilityCheckerTest, EveryOtherOperationMustSucceed) {
  EXPECT_THAT(check_failure(OperationKind::kGet, "intact"), StartsWith("availability:"));
  EXPECT_THAT(check_failure(OperationKind::kGet, "absent"), StartsWith("availability:"));
  EXPECT_THAT(check_failure(OperationKind::kPut, "lost"), StartsWith("availability:"));
  EXPECT_THAT(check_failure(OperationKind::kList, "lost"), StartsWith("availability:"));
}

TEST_F(AvailabilityCheckerTest, ReadMustSucceedOnceAnEighthHolderHasReturned) {
  cluster_.start_machine(*lost_owners_[0]);
  cluster_.simulator.run_for(30s);
  EXPECT_THAT(check_failure(OperationKind::kGet, "lost"), StartsWith("availability:"));
  EXPECT_TRUE(cluster_.read_object("lost"));
}

TEST_F(AvailabilityCheckerTest, PiecesThatNoDiskHoldsExcuseNoRead) {
  for (Machine* node : lost_owners_) {
    cluster_.replace_disk(*node, {});
    EXPECT_THAT(check_failure(OperationKind::kGet, "lost"), StartsWith("availability:"));
  }
}

TEST_F(AvailabilityCheckerTest, OnlyADelayedWriteOfAContendedKeyMayBeSuperseded) {
  const auto check_refusal = [&](Duration age, bool may_be_superseded) {
    const Operation operation{.kind = OperationKind::kPut,
                              .gateway = cluster_.get_gateways()[0],
                              .key = cluster_.make_key("intact"),
                              .start_time = cluster_.simulator.get_time() - age,
                              .may_be_superseded = may_be_superseded};
    return check_error(operation, ErrorCode::kSuperseded);
  };
  EXPECT_EQ(check_refusal(2s, true), "");
  EXPECT_THAT(check_refusal(2s, false), StartsWith("availability:"));
  EXPECT_THAT(check_refusal(900ms, true), StartsWith("availability:"));
}

}  // namespace
}  // namespace dodeca
