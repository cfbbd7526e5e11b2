#include "monitor/leader/isolation_detector.h"

#include <algorithm>

namespace dodeca {
namespace {

// Bounds the pings that each node sends per second.
constexpr std::size_t kMaxSuspectCount = 64;

bool spans_enough_racks(const ClusterMap& map, const NodeSet& nodes) {
  std::set<std::string_view> racks;
  for (const NodeId node : nodes) {
    racks.insert(map.get_node(node).rack);
    if (racks.size() == IsolationDetector::kMinReportingRackCount) return true;
  }
  return false;
}

}  // namespace

bool IsolationDetector::is_isolated(NodeId node) const {
  const auto entry = suspicions_.find(node);
  return entry != suspicions_.end() && entry->second.is_confirmed;
}

void IsolationDetector::update_isolation(const ClusterMap& map, const Reports& reports,
                                         TimePoint now, bool is_new_leader) {
  std::map<NodeId, NodeSet> reporters_by_node;
  for (const auto& [reporter, report] : reports) {
    if (is_isolated(reporter)) continue;
    for (const NodeId node : *report.unreachable_nodes) {
      const auto subject = reports.find(node);
      if (subject == reports.end()) continue;
      if (is_isolated(node) || !(report.is_reconnecting || subject->second.is_reconnecting)) {
        reporters_by_node[node].insert(reporter);
      }
    }
  }
  // An isolated node reports all of its peers. Taking the most reported node first, and discarding
  // its reports, blames the smaller side of a partition.
  const auto get_priority = [this](const auto& entry) {
    return std::pair(is_isolated(entry.first), entry.second.size());
  };
  std::vector<NodeId> suspects;
  while (!reporters_by_node.empty()) {
    const auto entry =
        reporters_by_node.extract(std::ranges::max_element(reporters_by_node, {}, get_priority));
    const NodeId node = entry.key();
    if (entry.mapped().empty()) continue;
    if (!is_isolated(node)) suspects.push_back(node);
    if (!spans_enough_racks(map, entry.mapped())) continue;
    for (auto& [other, reporters] : reporters_by_node) reporters.erase(node);
    Suspicion& suspicion = suspicions_.try_emplace(node, Suspicion{now}).first->second;
    suspicion.last_time = now;
    suspicion.is_confirmed |= now - suspicion.start_time >= kConfirmationDelay ||
                              (is_new_leader && !map.get_node(node).is_up);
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
