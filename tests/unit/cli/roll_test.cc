#include <gmock/gmock.h>

#include <csignal>
#include <thread>

#include "cli/roll/node_roll.h"
#include "cli/roll/wave_lease.h"
#include "common/rate_meter.h"
#include "config/host_list.h"
#include "scratch_directory.h"
#include "unit/map/test_maps.h"

namespace dodeca {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

Status wait_for_outcome(ShellCommand& command) {
  for (;; std::this_thread::sleep_for(1ms)) {
    if (const std::optional<Status> outcome = command.poll_outcome()) return *outcome;
  }
}

TEST(ExpandCommandTest, ReplacesOnlyItsPlaceholders) {
  EXPECT_EQ(expand_command("{node} '{node}' {rack}{node} ${node} {other} awk '{print}'",
                           {{"node", "n1"}, {"rack", "r"}}),
            "n1 'n1' rn1 ${node} {other} awk '{print}'");
}

TEST(ExpandCommandTest, RejectsValuesThatAShellInterprets) {
  for (const char* value : {"", "a b", "a;b", "$(a)", "`a`", "a'", "a\n", "-a", "a*", "{node}"}) {
    EXPECT_FALSE(expand_command("echo {node}", {{"node", value}})) << value;
  }
}

TEST(ShellCommandTest, ReportsOutputAndExitStatus) {
  const auto command = ShellCommand::start("cat; echo first; printf second >&2; exit 7").value();
  EXPECT_THAT(wait_for_outcome(*command).error().message, HasSubstr("status 7"));
  EXPECT_THAT(command->read_lines(), ElementsAre("first", "second"));
  EXPECT_THAT(command->read_lines(), ElementsAre());
  EXPECT_TRUE(wait_for_outcome(*ShellCommand::start("true").value()));
  EXPECT_THAT(wait_for_outcome(*ShellCommand::start("kill -9 $$").value()).error().message,
              HasSubstr("signal 9"));
}

TEST(ShellCommandTest, SplitsALineThatExceedsTheReadSize) {
  const auto command = ShellCommand::start("head -c 100000 /dev/zero").value();
  ASSERT_TRUE(wait_for_outcome(*command));
  const std::size_t first_size = command->read_lines().at(0).size();
  EXPECT_EQ(first_size + command->read_lines().at(0).size(), 100000);
}

TEST(ShellCommandTest, DestructorEndsTheProcess) {
  auto command = ShellCommand::start("echo $$; exec sleep 600").value();
  std::vector<std::string> lines;
  while ((lines = command->read_lines()).empty()) std::this_thread::sleep_for(1ms);
  command.reset();
  EXPECT_NE(kill(std::stoi(lines[0]), 0), 0);
}

using RollStateTest = ScratchDirectoryTest;

TEST_F(RollStateTest, IsExclusiveAndSurvivesItsWriter) {
  const std::filesystem::path directory = directory_ / "roll";
  const RollState state{
      7, "time", "digest", {{"n1", {NodePhase::kExecuted, 5, DiskId{~0ULL}}}}, {"mon1"}};
  EXPECT_EQ(load_roll_state(directory).value(), std::nullopt);
  {
    const RollStateFile file = RollStateFile::open(directory).value();
    EXPECT_TRUE(has_error_code(RollStateFile::open(directory), ErrorCode::kFailedPrecondition));
    ASSERT_TRUE(file.save_state(state));
  }
  EXPECT_EQ(load_roll_state(directory).value(), state);
  write_file("roll/state.json", R"({"roll_id": "text"})");
  EXPECT_TRUE(has_error_code(load_roll_state(directory), ErrorCode::kCorruption));
  write_file("roll/state.json", R"({"format_version": 1, "roll_id": "text"})");
  EXPECT_TRUE(has_error_code(load_roll_state(directory), ErrorCode::kCorruption));
  write_file("roll/state.json", R"({"format_version": 2})");
  EXPECT_TRUE(has_error_code(load_roll_state(directory), ErrorCode::kFailedPrecondition));
  RollStateFile::open(directory)->remove_state();
  EXPECT_FALSE(std::filesystem::exists(directory));
}

TEST(PlanRemainingWavesTest, StartedAndDownNodesGoFirst) {
  ClusterMap map = make_test_map(12, 1);
  const RollOptions options{.selects_all = true, .selector = {{"n4"}}};
  RollState state{.nodes = {{"n0", {NodePhase::kFinished}}, {"n5", {NodePhase::kStarted}}}};
  map.nodes[2].membership = NodeMembership::kOut;
  map.nodes[4].is_up = false;
  const NodeSet nodes = {NodeId{0}, NodeId{1}, NodeId{2}, NodeId{4}, NodeId{5}};
  EXPECT_THAT(plan_remaining_waves(map, options, state, nodes),
              ElementsAre(NodeSet{NodeId{5}}, NodeSet{NodeId{4}}, NodeSet{NodeId{1}}));
  state.discard_progress();
  EXPECT_EQ(plan_remaining_waves(map, options, state, nodes).size(), 4);
}

TEST(PlanRemainingWavesTest, LeasesTheRunningNodesOfASelectedMachine) {
  ClusterMap map = make_test_map(15, 1);
  for (const int index : {12, 13}) map.nodes[index].address.host = map.nodes[2].address.host;
  map.nodes[13].is_up = false;
  EXPECT_THAT(plan_remaining_waves(map, {}, {}, {NodeId{2}}),
              ElementsAre(NodeSet{NodeId{2}, NodeId{12}}));
  EXPECT_THAT(plan_remaining_waves(map, {.selector = {.is_process_only = true}}, {}, {NodeId{2}}),
              ElementsAre(NodeSet{NodeId{2}}));
}

TEST(PlanRemainingWavesTest, KeepsMachinesWholeAndTheMonitorMajorityRunning) {
  ClusterMap map = make_test_map(12, 1);
  map.nodes[11].address.host = map.nodes[2].address.host;
  for (int index = 0; index < 3; ++index) {
    map.header.monitors.push_back(
        {.id = MonitorId(index + 1), .address = map.nodes[index].address});
  }
  EXPECT_THAT(
      plan_remaining_waves(map, {.min_piece_count = 10}, {}, {NodeId{0}, NodeId{1}, NodeId{2}}),
      testing::UnorderedElementsAre(NodeSet{NodeId{0}}, NodeSet{NodeId{1}},
                                    NodeSet{NodeId{2}, NodeId{11}}));
}

TEST(CheckMachinesTest, RefusesAMachineThatCanNeverBeStopped) {
  ClusterMap map = make_test_map(12, 1);
  map.nodes[3].address.host = map.nodes[2].address.host;
  map.header.monitors.push_back({.address = map.nodes[0].address});
  EXPECT_THAT(check_machines(map, {}, {NodeId{2}}).error().message, HasSubstr("holds 2 pieces"));
  EXPECT_THAT(check_machines(map, {}, {NodeId{0}}).error().message,
              HasSubstr("1 of the 1 monitors"));
  EXPECT_TRUE(check_machines(map, {}, {NodeId{1}}));
  EXPECT_TRUE(check_machines(map, {.min_piece_count = 10}, {NodeId{2}}));
  EXPECT_TRUE(check_machines(map, {.selector = {.is_process_only = true}}, {NodeId{0}, NodeId{2}}));
}

TEST(SelectMinPieceCountTest, OnlyFailedNodesOfTheRollTakeTheSparePiece) {
  ClusterMap map = make_test_map(12, 1);
  const RollOptions options{.may_use_spare_piece = true};
  const RollState state{.failed_nodes = {"n1", "n2"}};
  const NodeSet wave = {NodeId{0}};
  map.nodes[3].is_up = false;
  EXPECT_EQ(select_min_piece_count(map, options, state, wave), 11) << "it waits for n3";
  map.nodes[3].is_up = true;
  map.nodes[1].is_up = false;
  EXPECT_EQ(select_min_piece_count(map, options, state, wave), 10);
  EXPECT_EQ(select_min_piece_count(map, {}, state, wave), std::nullopt);
  map.nodes[2].is_up = false;
  EXPECT_EQ(select_min_piece_count(map, options, state, wave), std::nullopt);
}

TEST(ParseHostListTest, IgnoresCommentsBlankLinesAndLineEndings) {
  EXPECT_THAT(parse_host_list("\xEF\xBB\xBFone\r\n\r\n# all\n\ttwo # disk\nthree"),
              ElementsAre("one", "two", "three"));
  EXPECT_THAT(parse_host_list("one # disk\rtwo\r"), ElementsAre("one", "two"));
}

TEST(MakeWaveSelectorTest, NamesAWholeRackIfItsMonitorCanBeSpared) {
  ClusterMap map = make_test_map(12, 1);
  for (int index = 0; index < 3; ++index) {
    map.header.monitors.push_back({.id = MonitorId(index + 1), .rack = map.nodes[index].rack});
  }
  map.nodes[6].rack = "r5";
  const NodeSelector selector =
      make_wave_selector(map, {.selects_all = true}, {NodeId{0}, NodeId{1}, NodeId{4}, NodeId{5}});
  EXPECT_THAT(selector.racks, ElementsAre("r0", "r4"));
  EXPECT_THAT(selector.nodes, ElementsAre("n1", "n5"));
  EXPECT_THAT(make_wave_selector(map, {}, {NodeId{4}}).racks, ElementsAre());
}

TEST(ProgressTest, EstimatesTheRemainingTimeFromTheRecentRate) {
  RateMeter meter;
  const TimePoint start_time;
  meter.add_sample(start_time, 0);
  for (int second = 100; second <= 140; ++second) {
    meter.add_sample(start_time + 1s * second, (second - 100) << 20);
  }
  EXPECT_EQ(format_transfer(40 << 20, 160 << 20, meter.get_rate_per_second()),
            "40MiB of about 160MiB (25%), 1MiB/s, about 2m remaining");
  meter.add_sample(start_time + 141s, 0);
  EXPECT_EQ(format_transfer(0, 0, meter.get_rate_per_second()), "0B, 0B/s");
}

}  // namespace
}  // namespace dodeca
