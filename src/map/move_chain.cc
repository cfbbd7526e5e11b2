#include "map/move_chain.h"

#include <algorithm>

namespace dodeca {
namespace {

// A breadth-first search over the nodes with edge costs 0 and 1. Replacing an original owner by a
// newcomer costs 1. Any other replacement revises a move that is already planned, and costs 0.
class MoveChainSearch {
 public:
  MoveChainSearch(PlacementDraft& draft, const std::vector<int>& sources,
                  const std::vector<int>& destinations)
      : draft_(draft), topology_(draft.get_topology()), nodes_(topology_.rack_by_node.size()) {
    for (const int node : destinations) nodes_[node].is_destination = true;
    for (const int node : sources) visit_node(node, -1, -1);
    for (const PlacementRack& rack : topology_.racks) unvisited_by_rack_.push_back(rack.nodes);
  }

  bool find_and_apply_chain(int max_added_moves) {
    std::size_t level_begin = 0;
    for (int cost = 0; level_begin < queue_.size(); ++cost) {
      for (std::size_t index = level_begin; index < queue_.size() && !is_found(); ++index) {
        follow_free_edges(queue_[index]);
      }
      if (cost == max_added_moves) break;
      for (const std::size_t level_end = queue_.size(); level_begin < level_end; ++level_begin) {
        const int node = queue_[level_begin];
        for (const int group : draft_.get_groups(node)) follow_all_edges(group, node);
      }
    }
    if (!is_found()) return false;
    for (int node = found_node_; nodes_[node].predecessor >= 0; node = nodes_[node].predecessor) {
      draft_.replace_owner(nodes_[node].group, nodes_[node].predecessor, node);
    }
    return true;
  }

 private:
  struct NodeState {
    bool is_destination = false;
    bool is_visited = false;
    int predecessor = -1;  // The node that this one replaces in `group`.
    int group = -1;
  };

  bool is_found() const { return found_node_ >= 0; }

  void visit_node(int node, int predecessor, int group) {
    NodeState& state = nodes_[node];
    state = {state.is_destination, true, predecessor, group};
    queue_.push_back(node);
    if (state.is_destination && !is_found()) found_node_ = node;
  }

  // Two replacements in one group could each be valid alone but not together.
  bool is_group_in_chain(int group, int node) const {
    for (; node >= 0; node = nodes_[node].predecessor) {
      if (nodes_[node].group == group) return true;
    }
    return false;
  }

  void follow_free_edges(int node) {
    for (const int group : draft_.get_groups(node)) {
      if (!draft_.is_changed(group)) continue;
      if (!draft_.is_original(group, node)) {
        follow_all_edges(group, node);
        continue;
      }
      for (const int original : draft_.get_original_owners(group)) {
        if (!nodes_[original].is_visited && draft_.can_join(group, node, original) &&
            draft_.can_move_to_rack(group, node, topology_.rack_by_node[original]) &&
            !is_group_in_chain(group, node)) {
          visit_node(original, node, group);
        }
      }
    }
  }

  void follow_all_edges(int group, int node) {
    if (is_found() || is_group_in_chain(group, node)) return;
    for (int rack = 0; rack < std::ssize(unvisited_by_rack_); ++rack) {
      std::vector<int>& candidates = unvisited_by_rack_[rack];
      if (candidates.empty() || !draft_.can_move_to_rack(group, node, rack)) continue;
      for (const int candidate : candidates) {
        if (!nodes_[candidate].is_visited && draft_.can_join(group, node, candidate)) {
          visit_node(candidate, node, group);
        }
      }
      std::erase_if(candidates, [&](int candidate) { return nodes_[candidate].is_visited; });
    }
  }

  PlacementDraft& draft_;
  const PlacementTopology& topology_;
  std::vector<NodeState> nodes_;
  std::vector<int> queue_;  // The visited nodes, in order of cost.
  std::vector<std::vector<int>> unvisited_by_rack_;
  int found_node_ = -1;
};

}  // namespace

bool apply_move_chain(PlacementDraft& draft, const std::vector<int>& sources,
                      const std::vector<int>& destinations, int max_added_moves) {
  return !destinations.empty() &&
         MoveChainSearch(draft, sources, destinations).find_and_apply_chain(max_added_moves);
}

}  // namespace dodeca
