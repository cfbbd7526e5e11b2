// Applies seeded random commands, valid or not, and checks the invariants of every transition.

#include <gtest/gtest.h>

#include "map/availability.h"
#include "map/id_ranges.h"
#include "map/map_delta.h"
#include "monitor/state/command_handlers.h"
#include "monitor/state_machine.h"
#include "support/simulator.h"
#include "unit/monitor/command_generator.h"

namespace dodeca {
namespace {

constexpr int kNodeCount = 18;
constexpr int kGroupCount = 4;

void check_map(const ClusterMap& map) {
  ASSERT_TRUE(validate_map(map));
  EXPECT_EQ(map.barrier.has_value(), !get_pending_nodes(map).empty());
  for (const GroupId group : get_group_ids(map)) {
    NodeSet nodes;
    for (const SlotAssignment& slot : map.get_group(group).slots) {
      for (const NodeId node : {slot.owner, slot.previous_holder, slot.destination}) {
        EXPECT_TRUE(node == kNoNode || (contains_node(map, node) && nodes.insert(node).second));
      }
      EXPECT_TRUE(slot.destination == kNoNode ||
                  map.header.rebalance_state != RebalanceState::kIdle);
    }
    EXPECT_GE(get_counted_slots(map, group).size(), kWriteQuorum);
  }
}

void check_fences(const ClusterMap& previous, const ClusterMap& next) {
  for (const GroupId group : get_group_ids(next)) {
    const SlotSet previous_slots = get_counted_slots(previous, group);
    const SlotSet next_slots = get_counted_slots(next, group);
    // Outside of a barrier, an owner may begin to count without a fence.
    bool must_advance = get_barrier_slots(previous, group).empty()
                            ? !(previous_slots - next_slots).empty()
                            : previous_slots != next_slots;
    for (SlotIndex index = 0; index < kSlotCount; ++index) {
      const SlotAssignment& slot = next.get_slot({group, index});
      must_advance |= slot.owner != previous.get_slot({group, index}).owner ||
                      next.get_node(slot.owner).boot_id != previous.get_node(slot.owner).boot_id;
    }
    EXPECT_GE(get_changed_epoch(next, group),
              must_advance ? next.epoch : get_changed_epoch(previous, group));
    EXPECT_LE(get_changed_epoch(next, group), next.epoch);
  }
}

// `next` follows from `previous` by one command.
void check_admission(const ClusterMap& previous, const ClusterMap& next) {
  for (const ShardId shard : get_shard_ids(next)) {
    const SlotAssignment& old_slot = previous.get_slot(shard);
    const SlotAssignment& slot = next.get_slot(shard);
    const int available_count = get_available_slots(next, shard.group).size();
    if (slot.owner != old_slot.owner) {
      EXPECT_FALSE(next.get_node(slot.owner).lease);
      EXPECT_TRUE(get_barrier_slots(previous, shard.group).empty());
      EXPECT_NE(slot.previous_holder, kNoNode);
      // Seven owners have every record, which suffices after an operator's declaration.
      EXPECT_GE(get_synced_slots(next, shard.group).size(),
                kReadQuorum - (next.get_node(old_slot.owner).is_declared_lost ? 1 : 0));
      EXPECT_TRUE(!next.get_node(old_slot.owner).is_up || available_count >= kWriteQuorum);
    }
    for (const NodeId holder : {slot.owner, slot.previous_holder}) {
      if (holder == kNoNode || !next.get_node(holder).lease) continue;
      const std::optional<Lease>& old_lease = previous.get_node(holder).lease;
      if (!old_lease || old_lease->state != next.get_node(holder).lease->state) {
        EXPECT_GE(available_count, kWriteQuorum);
      }
    }
  }
}

TEST(RandomCommandsTest, SingleCommandsAreAdmittedByTheAvailabilityCount) {
  std::map<std::size_t, int> change_count_by_type;
  for (std::uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    MonitorState state = make_test_state(kNodeCount, kGroupCount);
    CommandGenerator generator(seed, state.map);
    for (int step = 0; step < 1000 && !HasFailure(); ++step) {
      SCOPED_TRACE(testing::Message() << "seed=" << seed << " step=" << step);
      const MonitorState previous = state;
      CommandBatch batch = generator.draw_batch();
      batch.commands.resize(1);
      const BatchResult result = apply_batch(state, batch);
      EXPECT_TRUE(!result.error || state == previous);
      check_map(state.map);
      check_fences(previous.map, state.map);
      check_admission(previous.map, state.map);
      if (result.epoch > previous.map.epoch) ++change_count_by_type[batch.commands[0].index()];
    }
  }
  EXPECT_EQ(change_count_by_type.size(), 16) << "every generated type must take effect";
  for (const auto& [type, count] : change_count_by_type) EXPECT_GE(count, 20) << "type=" << type;
}

TEST(RandomCommandsTest, BatchesAreReproducedByDeltasAndSnapshots) {
  for (std::uint64_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    Simulator simulator(seed);
    SimulatedProcess process(simulator, "monitor", make_host(1));
    MonitorState state = make_test_state(kNodeCount, kGroupCount);
    auto replica = std::make_unique<MonitorStateMachine>(process);
    ASSERT_TRUE(replica->load_snapshot(Buffer(serialize(state))));
    CommandGenerator generator(seed, state.map);
    for (int step = 0; step < 500 && !HasFailure(); ++step) {
      SCOPED_TRACE(testing::Message() << "seed=" << seed << " step=" << step);
      ClusterMap map = state.map;
      const CommandBatch batch = generator.draw_batch();
      apply_batch(state, batch);
      check_map(state.map);
      check_fences(map, state.map);
      if (state.map.epoch != map.epoch) {
        const std::string delta = serialize(compute_map_delta(map, state.map));
        ASSERT_TRUE(apply_map_delta(map, deserialize<MapDelta>(delta).value()));
      }
      EXPECT_TRUE(map == state.map);

      if (step % 50 == 0) {
        const Buffer snapshot = replica->save_snapshot();
        replica = std::make_unique<MonitorStateMachine>(process);
        EXPECT_FALSE(replica->load_snapshot(snapshot.get_slice(0, snapshot.size() / 2)));
        ASSERT_TRUE(replica->load_snapshot(snapshot));
      }
      ASSERT_TRUE(replica->apply_command(Buffer(serialize(batch))));
      EXPECT_TRUE(replica->get_state() == state);
      EXPECT_TRUE(*replica->get_map_history().get_map() == state.map);
    }
  }
}

}  // namespace
}  // namespace dodeca
