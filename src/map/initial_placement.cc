#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "common/check.h"
#include "map/placement_topology.h"
#include "map/planner.h"

namespace dodeca {
namespace {

// Rounds each share down or up, largest fractions first, so that the sum is `total`.
std::vector<std::int64_t> round_shares(const std::vector<double>& shares, std::int64_t total) {
  std::vector<std::int64_t> counts;
  std::vector<std::pair<double, std::size_t>> rounding_errors;
  for (const double share : shares) {
    const double count = std::floor(share + kShareTolerance);
    rounding_errors.emplace_back(count - share, counts.size());
    counts.push_back(static_cast<std::int64_t>(count));
    total -= counts.back();
  }
  std::ranges::sort(rounding_errors);
  for (std::int64_t rank = 0; rank < total; ++rank) ++counts[rounding_errors.at(rank).second];
  return counts;
}

// Draws the owners of one group after the other by systematic sampling: the remaining quotas of the
// nodes form a line, rack by rack in random order, and 12 equidistant points select the owners. The
// distance is the number of remaining groups. A node or rack is therefore hit its expected number
// of times, rounded down or up, which keeps the rack spread and ends with each quota exactly met.
class OwnerSampler {
 public:
  OwnerSampler(const std::vector<NodeInfo>& nodes, const PlacementTopology& topology,
               std::size_t group_count)
      : remaining_group_count_(static_cast<std::int64_t>(group_count)) {
    const std::vector<double> shares = compute_slot_shares(nodes, topology, group_count);
    std::vector<std::vector<double>> node_shares_by_rack;
    std::vector<double> rack_shares;
    for (const PlacementRack& rack : topology.racks) {
      std::vector<double>& node_shares = node_shares_by_rack.emplace_back();
      for (const int node : rack.nodes) node_shares.push_back(shares[node]);
      rack_shares.push_back(std::accumulate(node_shares.begin(), node_shares.end(), 0.0));
    }
    for (const std::int64_t quota :
         round_shares(rack_shares, kSlotCount * remaining_group_count_)) {
      const std::size_t rack_index = racks_.size();
      RackQuota& rack = racks_.emplace_back(RackQuota{quota});
      for (const std::int64_t node_quota : round_shares(node_shares_by_rack[rack_index], quota)) {
        rack.nodes.push_back({node_quota, topology.racks[rack_index].nodes[rack.nodes.size()]});
      }
    }
  }

  // Returns 12 distinct node indexes.
  std::vector<int> draw_owners() {
    std::vector<int> owners;
    std::int64_t distance = draw_index(remaining_group_count_);  // To the next point.
    shuffle_elements(racks_);
    for (RackQuota& rack : racks_) {
      if (distance >= rack.slot_count) {
        distance -= rack.slot_count;
        continue;
      }
      shuffle_elements(rack.nodes);
      for (NodeQuota& node : rack.nodes) {
        distance -= node.slot_count;
        if (distance >= 0) continue;
        distance += remaining_group_count_;
        owners.push_back(node.index);
        --node.slot_count;
        --rack.slot_count;
      }
    }
    DODECA_CHECK(owners.size() == kSlotCount);
    --remaining_group_count_;
    return owners;
  }

 private:
  struct NodeQuota {
    std::int64_t slot_count = 0;
    int index = 0;
  };
  struct RackQuota {
    std::int64_t slot_count = 0;
    std::vector<NodeQuota> nodes;
  };

  std::size_t draw_index(std::size_t bound) { return hash_to_index(0, draw_count_++, bound); }
  // std::shuffle differs between standard libraries.
  template <class T>
  void shuffle_elements(std::vector<T>& elements) {
    for (std::size_t count = elements.size(); count > 1; --count) {
      std::swap(elements[count - 1], elements[draw_index(count)]);
    }
  }

  std::vector<RackQuota> racks_;
  std::int64_t remaining_group_count_;
  std::uint64_t draw_count_ = 0;
};

}  // namespace

Result<std::vector<PlacementGroup>> plan_initial_placement(const std::vector<NodeInfo>& nodes,
                                                           std::size_t group_count) {
  if (!std::has_single_bit(group_count)) {
    return make_error(ErrorCode::kInvalidArgument, "group_count={} must be a power of two",
                      group_count);
  }
  const PlacementTopology topology = build_topology(nodes, is_eligible_node);
  if (topology.included_node_count < kSlotCount) {
    return make_error(ErrorCode::kFailedPrecondition, "eligible_node_count={} must be at least {}",
                      topology.included_node_count, kSlotCount);
  }
  OwnerSampler sampler(nodes, topology, group_count);
  std::vector<int> parity_surpluses(nodes.size());
  std::vector<PlacementGroup> groups(group_count);
  for (std::size_t group = 0; group < group_count; ++group) {
    std::vector<int> owners = sampler.draw_owners();
    // The nodes with the lowest surplus get the parity slots. The hash breaks ties.
    std::ranges::sort(owners, std::greater(), [&](int node) {
      return std::pair(parity_surpluses[node], mix_bits(group * nodes.size() + node));
    });
    for (int slot = 0; slot < kSlotCount; ++slot) {
      groups[group].slots[slot].owner = static_cast<NodeId>(owners[slot]);
      parity_surpluses[owners[slot]] += get_parity_weight(slot);
    }
  }
  return groups;
}

}  // namespace dodeca
