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

// The slots that the cluster, a rack, a host or a node has yet to receive.
struct Quota {
  double share = 0;
  std::int64_t slot_count = 0;
  int node = -1;  // Set only in a leaf.
  std::vector<Quota> children;
};

void add_child(Quota& parent, Quota child) {
  parent.share += child.share;
  parent.children.push_back(std::move(child));
}

void distribute_slots(Quota& quota, std::int64_t slot_count) {
  quota.slot_count = slot_count;
  if (quota.children.empty()) return;
  std::vector<double> shares(quota.children.size());
  std::ranges::transform(quota.children, shares.begin(), &Quota::share);
  const std::vector<std::int64_t> counts = round_shares(shares, slot_count);
  for (std::size_t index = 0; index < counts.size(); ++index) {
    distribute_slots(quota.children[index], counts[index]);
  }
}

// Draws the owners of one group after the other by systematic sampling: the remaining quotas of the
// nodes form a line, rack by rack and host by host in random order, and 12 equidistant points
// select the owners. The distance is the number of remaining groups. A node, host or rack is
// therefore hit its expected number of times, rounded down or up, which keeps the spread and ends
// with each quota exactly met.
class OwnerSampler {
 public:
  OwnerSampler(const std::vector<NodeInfo>& nodes, const PlacementTopology& topology,
               std::size_t group_count)
      : remaining_group_count_(static_cast<std::int64_t>(group_count)) {
    const std::vector<double> shares = compute_slot_shares(nodes, topology, group_count);
    for (const PlacementRack& rack : topology.racks) {
      Quota rack_quota;
      for (const int host : rack.hosts) {
        Quota host_quota;
        for (const int node : topology.hosts[host].nodes) {
          add_child(host_quota, {.share = shares[node], .node = node});
        }
        add_child(rack_quota, std::move(host_quota));
      }
      add_child(cluster_quota_, std::move(rack_quota));
    }
    distribute_slots(cluster_quota_, kSlotCount * remaining_group_count_);
  }

  // Returns 12 distinct node indexes.
  std::vector<int> draw_owners() {
    std::vector<int> owners;
    std::int64_t distance = draw_index(remaining_group_count_);
    select_owners(cluster_quota_, distance, owners);
    DODECA_CHECK(owners.size() == kSlotCount);
    --remaining_group_count_;
    return owners;
  }

 private:
  // Advances along the line by the length of `quota`. `distance` is that to the next point.
  void select_owners(Quota& quota, std::int64_t& distance, std::vector<int>& owners) {
    const std::int64_t previous_count = std::ssize(owners);
    if (distance >= quota.slot_count) {
      distance -= quota.slot_count;
    } else if (quota.node >= 0) {
      distance += remaining_group_count_ - quota.slot_count;
      owners.push_back(quota.node);
    } else {
      shuffle_elements(quota.children);
      for (Quota& child : quota.children) select_owners(child, distance, owners);
    }
    quota.slot_count -= std::ssize(owners) - previous_count;
  }

  std::size_t draw_index(std::size_t bound) { return hash_to_index(0, draw_count_++, bound); }
  // std::shuffle differs between standard libraries.
  template <class T>
  void shuffle_elements(std::vector<T>& elements) {
    for (std::size_t count = elements.size(); count > 1; --count) {
      std::swap(elements[count - 1], elements[draw_index(count)]);
    }
  }

  Quota cluster_quota_;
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
