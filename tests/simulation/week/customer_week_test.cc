#include "simulation/week/customer_week.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

constexpr std::uint64_t kTerabyte = 1'000'000'000'000;

double to_hours(Duration duration) { return duration / 1.0h; }
double to_terabytes(std::uint64_t bytes) { return static_cast<double>(bytes) / kTerabyte; }

void print_report(const WeekReport& report) {
  const TrafficCounters& traffic = report.final_status.traffic;
  fmt::print("Events     {} stalls, {} reboots, {} leader changes, {} map versions\n",
             report.stall_count, report.reboot_count, report.leader_change_count,
             report.final_status.epoch);
  fmt::print(
      "Leases     {} nodes serviced for up to {:.2f} h; {} refusals; longest wait {:.2f} h\n",
      report.serviced_count, to_hours(report.max_service_duration), report.refusal_count,
      to_hours(report.max_lease_wait));
  fmt::print(
      "Rebuild    {} of {} lost slots, {:.1f} TB, from {:.2f} h to {:.2f} h after the loss\n",
      report.rebuilt_slot_count, report.lost_slot_count, to_terabytes(traffic.rebuilt_bytes),
      to_hours(report.rebuild_delay.value_or(0s)), to_hours(report.rebuild_duration.value_or(0s)));
  fmt::print("Rebalance  {:.1f} of {:.1f} TB in {:.1f} h\n", to_terabytes(traffic.moved_bytes),
             to_terabytes(report.planned_bytes), to_hours(report.rebalance_duration.value_or(0s)));
  fmt::print("Catch-up   {:.2f} TB\n", to_terabytes(traffic.catch_up_bytes));
  fmt::print("Safety     at least {} pieces after each of {} voluntary changes of a group\n",
             report.min_pieces_after_voluntary_change, report.voluntary_change_count);
  fmt::print("Executed   {:.1f} h\n", to_hours(report.executed_duration));
}

WeekReport run_checked_week(const WeekOptions& options) {
  WeekReport report = CustomerWeek(options).run_week();
  print_report(report);
  EXPECT_EQ(report.serviced_count, 15);
  EXPECT_EQ(report.needless_rebuild_count, 0);
  EXPECT_GE(report.min_pieces_after_voluntary_change, kWriteQuorum);

  EXPECT_EQ(report.rebuilt_slot_count, report.lost_slot_count);
  EXPECT_TRUE(report.rebuild_duration);
  EXPECT_GE(report.rebuild_delay.value_or(0s), 5min);
  const TrafficCounters& traffic = report.final_status.traffic;
  // A planned destination has already copied a part of its slot.
  EXPECT_LE(traffic.rebuilt_bytes, report.lost_slot_count * report.bytes_per_slot);
  EXPECT_GE(traffic.rebuilt_bytes, (report.lost_slot_count - 20) * report.bytes_per_slot);

  EXPECT_GT(report.rebalance_duration.value_or(0s), 6 * 24h);
  EXPECT_NEAR(traffic.moved_bytes, report.planned_bytes, 0.01 * report.planned_bytes);
  const std::map<std::uint32_t, std::uint32_t> expected_counts = {{kSlotCount, 4096}};
  EXPECT_EQ(report.final_status.group_count_by_available_pieces, expected_counts);
  return report;
}

// A 13th rack receives 1/13 of the bytes, so 400 TB needs 5.2 PB on the first 240 nodes.
TEST(CustomerWeekTest, Moves400TerabytesAndRebuildsOnlyTheLostDisk) {
  const WeekReport report = run_checked_week(
      {.node_capacity_bytes = 28 * kTerabyte, .node_used_bytes = 21'800'000'000'000});
  EXPECT_GE(report.final_status.traffic.moved_bytes, 400 * kTerabyte);
}

// The throttle makes the smaller rebalance last the week too.
TEST(CustomerWeekTest, RebuildsOnlyTheLostDiskOf16TerabyteNodes) {
  if (__has_feature(address_sanitizer)) GTEST_SKIP() << "the other week runs the same code";
  run_checked_week({.seed = 2,
                    .node_capacity_bytes = 16 * kTerabyte,
                    .node_used_bytes = 12'500'000'000'000,
                    .throttle_bytes_per_second = 420'000'000});
}

// The expansion and the swaps move 600 TB, which the default throttle does not allow in a week.
TEST(CustomerWeekTest, Swaps15DisksInAllRacksWithoutDecoding) {
  if (__has_feature(address_sanitizer)) GTEST_SKIP() << "the other week runs the same code";
  const WeekReport report = CustomerWeek({.seed = 3,
                                          .node_capacity_bytes = 16 * kTerabyte,
                                          .node_used_bytes = 12'500'000'000'000,
                                          .throttle_bytes_per_second = 2'000'000'000,
                                          .swaps_disks = true})
                                .run_week();
  print_report(report);
  fmt::print("Swaps      {} disks within {:.1f} h\n", report.swap_count,
             to_hours(report.swap_duration));
  EXPECT_EQ(report.drain_refusal, "");
  EXPECT_EQ(report.swap_count, 15);
  EXPECT_LT(report.swap_duration, 7 * 24h);
  EXPECT_EQ(report.needless_rebuild_count, 0);
  EXPECT_LE(report.final_status.traffic.rebuilt_bytes,
            report.lost_slot_count * report.bytes_per_slot);
  EXPECT_GE(report.min_pieces_after_voluntary_change, kWriteQuorum);
}

}  // namespace
}  // namespace dodeca
