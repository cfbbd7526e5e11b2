#include "node/background/peer_watcher.h"

#include "map/id_ranges.h"
#include "protocol/node_protocol.h"

namespace dodeca {
namespace {

constexpr Duration kCheckInterval = 1s;
// Outlasts an election, so that the new leader receives the reports too.
constexpr Duration kSuspicionDuration = 10s;
// About how many nodes ping a suspect per check, and how many peers a check of all of them pings.
constexpr std::size_t kSampleSize = 128;

}  // namespace

void PeerWatcher::add_suspects(const std::vector<NodeId>& nodes) {
  const TimePoint end_time = connection_.get_runtime().get_time() + kSuspicionDuration;
  for (const NodeId node : nodes) suspicion_end_times_[node] = end_time;
}

std::vector<NodeId> PeerWatcher::check_peers(NodeId self, Duration timeout) {
  const TimePoint now = connection_.get_runtime().get_time();
  if (now >= next_check_time_) {
    next_check_time_ = now + kCheckInterval - kHeartbeatInterval / 4;
    std::erase_if(suspicion_end_times_, [now](const auto& entry) { return entry.second <= now; });
    const MapPointer map = connection_.get_map();
    RpcClient& client = connection_.get_rpc_client();
    // The leader must learn whether this node is the faulty end of its links to the suspects.
    const bool starts_full_check =
        now >= next_full_check_time_ &&
        std::ranges::any_of(missed_check_counts_, [&](const auto& entry) {
          return suspicion_end_times_.contains(entry.first) && contains_node(*map, entry.first) &&
                 map->get_node(entry.first).is_up;
        });
    if (starts_full_check) next_full_check_time_ = now + kSuspicionDuration;
    // If most of the sample is silent, this node must report more failed links than its peers.
    const bool checks_all_peers =
        starts_full_check ||
        (now < next_full_check_time_ &&
         missed_check_counts_.size() > suspicion_end_times_.size() + kSampleSize / 2);
    const std::size_t stride = (map->nodes.size() + kSampleSize - 1) / kSampleSize;
    const std::size_t offset = mix_bits(to_integer(self)) + ++check_count_;
    for (const NodeId id : get_node_ids(*map)) {
      const NodeInfo& node = map->get_node(id);
      const bool is_suspect = id != self && suspicion_end_times_.contains(id);
      const Duration silence =
          node.is_up || is_suspect ? client.get_unresponsive_duration(node.address) : 0s;
      if (silence >= kCheckInterval / 2) {
        ++missed_check_counts_[id];
        continue;
      }
      missed_check_counts_.erase(id);
      if ((offset + to_integer(id)) % stride != 0) continue;
      if (is_suspect || (checks_all_peers && node.is_up && id != self)) {
        std::ignore = client.call_in_background(node.address, PingRequest{}, timeout);
      }
    }
  }
  std::vector<NodeId> unresponsive_nodes;
  for (const auto& [id, count] : missed_check_counts_) {
    if (count * kCheckInterval > timeout) unresponsive_nodes.push_back(id);
  }
  return unresponsive_nodes;
}

}  // namespace dodeca
