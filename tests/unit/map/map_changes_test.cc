#include "map/map_changes.h"

#include <gtest/gtest.h>

#include "common/serialization.h"
#include "map/map_delta.h"
#include "map/settings.h"
#include "unit/map/test_maps.h"

namespace dodeca {
namespace {

constexpr ShardId kShard{GroupId{0}, 0};

TEST(ChangedEpochTest, KeepsTheFenceOfADroppedPreviousHolder) {
  ClusterMap map = make_test_map(13, 1);
  map.epoch = 2;
  switch_slot(map, kShard, NodeId{12}, NodeId{0}, false);
  EXPECT_EQ(get_changed_epoch(map, kShard.group), 2);
  map.epoch = 3;
  set_lease(map, NodeId{0}, Lease{});
  set_barrier(map, Barrier{3, {SlotSet{0xffe}}});
  EXPECT_EQ(map.groups[0].min_changed_epoch, 2) << "the fence_epoch covers the group";
  map.epoch = 4;
  drop_previous_holder(map, kShard);
  EXPECT_EQ(get_changed_epoch(map, kShard.group), 3);

  // The counted slots change, although the leased node has left the group.
  map.epoch = 5;
  set_lease(map, NodeId{0}, Lease{.state = LeaseState::kGranted});
  set_barrier(map, std::nullopt);
  EXPECT_EQ(get_changed_epoch(map, kShard.group), 5);
}

TEST(MapDeltaTest, CarriesOnlyTheChanges) {
  ClusterMap previous = make_test_map(20, 16);
  previous.buckets["removed"] = {};
  ClusterMap next = previous;
  ++next.epoch;
  set_lease(next, NodeId{3}, Lease{});
  switch_slot(next, kShard, NodeId{15}, NodeId{0}, false);
  next.buckets = {{"added", {}}};
  const MapDelta delta = compute_map_delta(previous, next);
  EXPECT_EQ(delta.nodes.size(), 1);
  ASSERT_EQ(delta.groups.size(), 1);
  EXPECT_EQ(delta.groups.at(kShard.group).slots.size(), 1);
  EXPECT_FALSE(delta.header);
  ASSERT_TRUE(apply_map_delta(previous, deserialize<MapDelta>(serialize(delta)).value()));
  EXPECT_EQ(previous, next);
}

TEST(MapDeltaTest, RejectsAnInvalidDeltaWithoutChangingTheMap) {
  const ClusterMap original = make_test_map(12, 1);
  const SlotAssignment slot = original.groups[0].slots[5];
  const MapDelta deltas[] = {
      {.epoch = 3},
      {.epoch = 2, .nodes = {{NodeId{13}, {}}}},
      {.epoch = 2,
       .groups = {{GroupId{0}, {{{5, {.owner = slot.owner, .destination = NodeId{12}}}}}}}},
      {.epoch = 2, .groups = {{GroupId{0}, {{{kSlotCount, slot}}}}}},
      {.epoch = 2, .groups = {{GroupId{1}, {{{5, slot}}}}}},
      {.epoch = 2, .barrier = std::optional(Barrier{2, {SlotSet{}, SlotSet{}}})},
  };
  for (const MapDelta& delta : deltas) {
    ClusterMap map = original;
    EXPECT_TRUE(has_error_code(apply_map_delta(map, delta), ErrorCode::kCorruption));
    EXPECT_EQ(map, original);
  }
}

TEST(SettingsTest, HasTheDocumentedDefaults) {
  const Settings settings = parse_settings({.settings = {{"heartbeat_timeout", "5s"}}});
  EXPECT_EQ(settings.heartbeat_timeout, 5s);
  EXPECT_EQ(settings.down_out_timeout, 30min);
  EXPECT_EQ(settings.urgent_down_out_timeout, 5min);
  EXPECT_EQ(settings.rack_down_out_timeout, 6h);
  EXPECT_EQ(settings.lease_grace_period, 15min);
}

TEST(SettingsTest, RejectsUnknownNamesAndInvalidValues) {
  EXPECT_TRUE(validate_setting("lease_grace_period", "0s"));
  EXPECT_TRUE(has_error_code(validate_setting("unknown", "1s"), ErrorCode::kNotFound));
  for (const char* value : {"", "30", "0s", "366d", "1GiB/s"}) {
    EXPECT_TRUE(
        has_error_code(validate_setting("down_out_timeout", value), ErrorCode::kInvalidArgument))
        << value;
  }
  EXPECT_FALSE(validate_setting("rebuild_bytes_per_second", "0B/s"));
}

}  // namespace
}  // namespace dodeca
