#include "monitor/leader/isolation_detector.h"

#include <algorithm>

namespace dodeca {
namespace {

// Bounds the pings that each node sends per second.
constexpr std::size_t kMaxSuspectCount = 64;

std::size_t count_racks(const ClusterMap& map, const NodeSet& nodes) {
  std::set<std::string_view> racks;
  for (const NodeId node : nodes) racks.insert(map.get_node(node).rack);
  return racks.size();
}

struct FailedLinks {
  NodeSet reporters;
  NodeSet peers;  // The reporters, and the nodes that this one reports.
};

}  // namespace

bool IsolationDetector::is_isolated(NodeId node) const {
  const auto entry = suspicions_.find(node);
  return entry != suspicions_.end() && entry->second.is_confirmed;
}

void IsolationDetector::update_isolation(const ClusterMap& map, const Reports& reports,
                                         TimePoint now, bool is_new_leader) {
  std::map<NodeId, FailedLinks> links_by_node;
  NodeSet reporting_nodes;
  for (const auto& [reporter, report] : reports) {
    if (is_isolated(reporter)) continue;
    reporting_nodes.insert(reporter);
    for (const NodeId node : *report.unreachable_nodes) {
      const auto subject = reports.find(node);
      if (subject == reports.end()) continue;
      if (is_isolated(node) || !(report.is_reconnecting || subject->second.is_reconnecting)) {
        links_by_node[node].reporters.insert(reporter);
        links_by_node[node].peers.insert(reporter);
        links_by_node[reporter].peers.insert(node);
      }
    }
  }
  // Taking the node with the most failed links first, and discarding them, blames the smaller side
  // of a partition, also if only that side notices it.
  const auto get_priority = [this](const auto& entry) {
    return std::tuple(entry.second.peers.size(), is_isolated(entry.first),
                      entry.second.reporters.size());
  };
  const std::size_t rack_count = count_racks(map, reporting_nodes);
  std::vector<NodeId> suspects;
  while (!links_by_node.empty()) {
    const auto entry =
        links_by_node.extract(std::ranges::max_element(links_by_node, {}, get_priority));
    const NodeId node = entry.key();
    if (entry.mapped().peers.empty()) break;
    if (!is_isolated(node)) suspects.push_back(node);
    if (count_racks(map, entry.mapped().peers) < kMinReportingRackCount) continue;
    for (auto& [other, links] : links_by_node) {
      // The other nodes must still check what it reports.
      if (links.reporters.erase(node) > 0 && links.peers.size() == 1) suspects.push_back(other);
      links.peers.erase(node);
    }
    const std::size_t reporting_rack_count = count_racks(map, entry.mapped().reporters);
    if (reporting_rack_count < kMinReportingRackCount) continue;
    const Duration delay =
        2 * reporting_rack_count >= rack_count ? kConfirmationDelay : kMinorityConfirmationDelay;
    Suspicion& suspicion = suspicions_.try_emplace(node, Suspicion{now}).first->second;
    suspicion.last_time = now;
    suspicion.is_confirmed |=
        now - suspicion.start_time >= delay || (is_new_leader && !map.get_node(node).is_up);
  }
  std::erase_if(suspicions_, [now](const auto& entry) {
    return now - entry.second.last_time > (entry.second.is_confirmed ? kRecoveryDelay : 0s);
  });
  suspects_.clear();
  for (const auto& [node, suspicion] : suspicions_) {
    if (suspicion.is_confirmed) suspects_.push_back(node);
  }
  for (const NodeId node : suspects) {
    if (!is_isolated(node) && suspects_.size() < kMaxSuspectCount) suspects_.push_back(node);
  }
}

}  // namespace dodeca
