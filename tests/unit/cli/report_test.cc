#include "report/report.h"

#include <gmock/gmock.h>

#include "report/admin_reports.h"
#include "report/status_report.h"

namespace dodeca {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(ReportTest, EscapesControlCharactersAndInvalidUtf8) {
  const std::pair<std::string, std::string> cases[] = {
      {"caf\xc3\xa9 {}", "caf\xc3\xa9 {}"}, {"\x1b[2J\n\x7f", "\\x1b[2J\\x0a\\x7f"},
      {"\xc2\x9b", "\\xc2\\x9b"},           {"\xe2\x80\xa8", "\\xe2\\x80\\xa8"},
      {"\xff-\xc3", "\\xff-\\xc3"},
  };
  for (const auto& [text, expected] : cases) EXPECT_EQ(escape_for_terminal(text), expected);
}

TEST(ReportTest, JsonIsValidForArbitraryBytes) {
  EXPECT_EQ(format_json("\xff\x1b\xc2\x9b"), "\"\\ufffd\\u001b\\u009b\"\n");
}

TEST(ReportTest, AlignsEscapedTableCells) {
  Report report;
  report.add_table({"A", "B"}, {{"\n", "1"}, {"x", ""}});
  EXPECT_EQ(report.text, "A     B\n\\x0a  1\nx\n");
}

TEST(ReportTest, RefusalNamesBlockersAndHasExitStatus3) {
  Report report;
  add_refusal(report,
              {.code = "TOO_FEW_PIECES",
               .message = "8 groups would have 9 pieces.",
               .blockers = {{"r07n12", "maintenance", 8, "release it", {}, "disk\x1b"}}},
              7);
  EXPECT_EQ(static_cast<int>(report.exit_status), 3);
  EXPECT_THAT(report.text, HasSubstr("Refused (TOO_FEW_PIECES): 8 groups"));
  EXPECT_THAT(report.text,
              HasSubstr("r07n12         maintenance  8       release it (reason: disk\\x1b)"));
  EXPECT_EQ(report.json["refusal"]["blockers"][0]["lease_reason"], "disk\x1b");
}

TEST(StatusReportTest, HasDocumentedFieldsAndListsOnlyAbnormalNodes) {
  const Report report = make_status_report(
      {.epoch = 48211,
       .health = Health::kWarning,
       .monitors = {{.name = "mon1"}, {.name = "mon2", .is_leader = true, .is_in_quorum = true}},
       .nodes = {{.name = "r03n07", .rack = "r03", .is_up = true, .slot_count = 205},
                 {.name = "r07n12",
                  .state = NodeState::kDown,
                  .transitions = {{"marked out", WallTime(90s)}}}},
       .group_count = 16,
       .group_count_by_available_pieces = {{8, 1}, {9, 2}, {12, 13}},
       .traffic = {1, 2, 3, 4}});
  const Json expected_fields = Json::parse(R"({
    "epoch": 48211, "health": "warning", "monitors": {"leader": "mon2", "in_quorum": 1, "total": 2},
    "nodes": [{"name": "r03n07", "rack": "r03", "up": true, "in": true, "leased": false,
               "used_bytes": 0, "capacity_bytes": 0, "slot_count": 205, "backlog_pieces": 0}],
    "placement_groups": {"total": 16, "by_available_pieces": {"8": 1, "9": 2, "12": 13}},
    "rebalance": {"state": "idle", "moved_bytes": 0, "total_bytes": 0},
    "traffic": {"rebuilt_bytes": 1, "catch_up_bytes": 2, "moved_bytes": 3,
                "scrub_repaired_bytes": 4}})")
                                   .flatten();
  for (const auto& [pointer, value] : expected_fields.items()) {
    EXPECT_EQ(report.json.at(Json::json_pointer(pointer)), value) << pointer;
  }
  EXPECT_THAT(report.text, HasSubstr("13 with 12, 0 with 11, 0 with 10, 3 below 10"));
  EXPECT_THAT(report.text, HasSubstr("r07n12  down   -      marked out at 00:01:30"));
  EXPECT_THAT(report.text, Not(HasSubstr("r03n07")));
}

TEST(StatusReportTest, ShowsTrafficAndNodesThatAwaitARebalance) {
  ClusterStatus status{.nodes = {{.name = "old", .slot_count = 1}, {.name = "new"}},
                       .traffic = {1, 2, 3, 4}};
  EXPECT_THAT(make_status_report(status).text, Not(HasSubstr("Empty")));
  status.placement_state = PlacementState::kActive;
  const std::string text = make_status_report(status).text;
  EXPECT_THAT(text, HasSubstr("Empty      new; "));
  EXPECT_THAT(text, HasSubstr("1B rebuilt, 2B caught up, 3B moved, 4B repaired"));
  status.rebalance.state = RebalanceState::kRunning;
  EXPECT_THAT(make_status_report(status).text, Not(HasSubstr("Empty")));
}

TEST(StatusReportTest, FormatsALatencyThatRoundsUpToTen) {
  EXPECT_EQ(format_latency(9960us), "10.0ms");
}

TEST(StatusReportTest, CountsTheProcessesOfEachVersion) {
  const Report report =
      make_status_report({.monitors = {{.version = "0.2.0"}, {.version = "0.2.0"}, {}},
                          .nodes = {{.version = "0.1.0"}, {.version = "0.2.0"}},
                          .gateways = {{"10.0.0.5:9000", "0.1.0"}}});
  EXPECT_THAT(report.text, HasSubstr("0.1.0 (1 node, 1 gateway), 0.2.0 (2 monitors, 1 node)\n"));
  EXPECT_EQ(report.json["nodes"][1]["version"], "0.2.0");
  EXPECT_TRUE(report.json["monitors"]["members"][2]["version"].is_null());
}

}  // namespace
}  // namespace dodeca
