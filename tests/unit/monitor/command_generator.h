#pragma once

#include "map/map_changes.h"
#include "support/random.h"
#include "unit/monitor/test_states.h"

namespace dodeca {

// Draws commands for the present content of `map`, which may or may not be applicable.
class CommandGenerator {
 public:
  CommandGenerator(std::uint64_t seed, const ClusterMap& map) : random_(seed), map_(map) {}

  CommandBatch draw_batch() {
    CommandBatch batch;
    for (auto count = random_.draw_between(1, 3); count > 0; --count) {
      batch.commands.push_back(random_.draw_bool(0.5)   ? draw_node_command()
                               : random_.draw_bool(0.4) ? draw_lease_command()
                                                        : draw_slot_command());
    }
    return batch;
  }

 private:
  // Prefers a node that satisfies `predicate`, so that most commands are applicable.
  template <class Predicate>
  NodeId draw_node(Predicate predicate) {
    NodeId node{};
    for (int attempt = 0; attempt < 30; ++attempt) {
      node = NodeId(random_.draw_below(map_.nodes.size()));
      if (predicate(map_.get_node(node))) break;
    }
    return node;
  }
  NodeId draw_node() {
    return draw_node([](const NodeInfo&) { return true; });
  }
  NodeId draw_down_node() {
    return draw_node([](const NodeInfo& node) { return !node.is_up; });
  }
  template <class Predicate>
  ShardId draw_shard(Predicate predicate) {
    ShardId shard;
    for (int attempt = 0; attempt < 100; ++attempt) {
      shard = {GroupId(random_.draw_below(map_.groups.size())),
               SlotIndex(random_.draw_below(kSlotCount))};
      if (predicate(map_.get_slot(shard))) break;
    }
    return shard;
  }
  ShardId draw_switching_shard() {
    return draw_shard([](const SlotAssignment& slot) { return slot.previous_holder != kNoNode; });
  }
  NodeVersion get_version(NodeId node) const {
    return {node, get_node_version(map_.get_node(node))};
  }

  Command draw_node_command() {
    switch (random_.draw_below(16)) {
      case 0:
        return command::RegisterNode{
            make_restart_request(map_.get_node(draw_node()), BootId{random_.draw_bits()})};
      case 1:
        return command::SetLiveness{get_process(map_, draw_node()), false};
      case 2:
        return command::SetLiveness{get_process(map_, map_.get_slot(draw_switching_shard()).owner),
                                    false};
      case 3:
      case 4:
        return command::SetLiveness{get_process(map_, draw_down_node()), true};
      case 5:
        return command::MarkOut{get_version(draw_down_node())};
      case 6:
        return command::ChangeNode{draw_node(), random_.draw_bool(0.3)
                                                    ? NodeAction(random_.draw_below(5))
                                                    : NodeAction::kUndrain};
      case 7:
        return command::ReportGroups{get_process(map_, draw_node()),
                                     map_.epoch - random_.draw_below(2),
                                     {GroupId(random_.draw_below(map_.groups.size() + 1))}};
      default: {
        const NodeId id = draw_node([](const NodeInfo& node) {
          return node.is_up && (!node.has_reported || !node.incomplete_groups.empty());
        });
        return command::ReportGroups{get_process(map_, id), map_.epoch};
      }
    }
  }

  Command draw_lease_command() {
    const NodeId leased_node = draw_node([](const NodeInfo& node) { return node.lease; });
    if (map_.barrier && random_.draw_bool(0.6)) {
      return command::FinishBarrier{map_.barrier->epoch,
                                    command::BarrierOutcome(random_.draw_below(3))};
    }
    switch (random_.draw_below(6)) {
      case 0:
        return command::ExtendLeases{{leased_node}, 2h};
      case 1:
        return command::ReleaseLeases{
            {leased_node, NodeId(random_.draw_below(2 * map_.nodes.size()))}};
      case 2:
        return command::ExpireLease{get_version(leased_node)};
      case 3:
        return command::BeginLease{.nodes = {draw_node(), draw_node()}, .duration = 1h};
      default:
        return command::BeginLease{.nodes = {draw_node()}, .duration = 1h};
    }
  }

  Command draw_plan() {
    command::PlanMoves plan;
    for (int count = 0; count < 30; ++count) {
      const ShardId shard = draw_shard([](const SlotAssignment&) { return true; });
      plan.moves.push_back({shard, map_.get_slot(shard).owner, draw_node()});
    }
    return plan;
  }

  Command draw_slot_command() {
    const auto has_down_owner = [&](const SlotAssignment& slot) {
      return !map_.get_node(slot.owner).is_up;
    };
    switch (random_.draw_below(10)) {
      case 0:
        if (random_.draw_bool(0.5)) return draw_plan();
        return command::SetRebalanceState{RebalanceState(random_.draw_below(3))};
      case 1:
        return command::SwitchBack{get_ownership(map_, draw_switching_shard())};
      case 2:
      case 3: {
        const ShardId shard = draw_shard(has_down_owner);
        return command::RebuildSlot{get_ownership(map_, shard),
                                    get_version(map_.get_slot(shard).owner), draw_node()};
      }
      case 4:
      case 5: {
        const ShardId shard = draw_switching_shard();
        return command::ReleaseSlot{get_process(map_, map_.get_slot(shard).owner), map_.epoch,
                                    get_ownership(map_, shard)};
      }
      default: {
        const ShardId shard =
            draw_shard([](const SlotAssignment& slot) { return slot.destination != kNoNode; });
        const NodeId node = map_.get_slot(shard).destination;
        return command::SwitchSlot{get_process(map_, node == kNoNode ? draw_node() : node),
                                   get_ownership(map_, shard)};
      }
    }
  }

  Random random_;
  const ClusterMap& map_;
};

}  // namespace dodeca
