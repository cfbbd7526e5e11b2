#include "object/list/list_round.h"

#include <cmath>

#include "cluster/group_route.h"
#include "map/reopening.h"

namespace dodeca {
namespace {

constexpr Duration kListRequestTimeout = 10s;
constexpr Duration kResponsivenessCheckInterval = 100ms;
// After a fence, scans that had already begun get this long to complete the group's quorum.
constexpr Duration kFenceGracePeriod = 1s;

// The number of a page's keys on one node is binomial. One short response can cost a second round,
// so the limit is 4 standard deviations above the mean.
std::uint32_t compute_version_limit(double version_count, double share) {
  const double mean = version_count * share;
  return std::min<double>(mean + 4 * std::sqrt(mean * (1 - share)) + 4, kMaxListedVersionCount);
}

// Shared with the callbacks of the requests.
class ListRound {
 public:
  ListRound(const ClusterMap& map, std::optional<GroupId> only_group)
      : nodes_(map.nodes.size()),
        groups_(map.groups.size()),
        listed_group_count_(only_group ? 1 : groups_.size()),
        incomplete_count_(listed_group_count_) {
    for (std::size_t group = 0; group < map.groups.size(); ++group) {
      if (only_group && GroupId(group) != *only_group) continue;
      groups_[group].quorum_size = get_list_quorum(map, GroupId(group));
      incomplete_count_ -= groups_[group].quorum_size == 0;
      for (const SlotAssignment& slot : map.groups[group].slots) {
        nodes_[to_integer(slot.owner)].groups.push_back(GroupId(group));
      }
    }
    for (std::size_t index = 0; index < nodes_.size(); ++index) {
      nodes_[index].address = map.nodes[index].address;
    }
  }

  static void send_requests(const std::shared_ptr<ListRound>& round, RpcClient& rpc_client,
                            ListRequest request, double version_count) {
    round->first_name_ = request.first_name;
    round->request_epoch_ = request.epoch;
    for (Node& node : round->nodes_) {
      node.is_pending = !node.groups.empty();
    }
    round->abandon_unresponsive_nodes(rpc_client);
    for (Node& node : round->nodes_) {
      if (!node.is_pending || round->failed_group_) continue;
      request.max_version_count = compute_version_limit(
          version_count, static_cast<double>(node.groups.size()) / round->listed_group_count_);
      rpc_client.call(node.address, request, kListRequestTimeout)
          .set_callback([weak_round = std::weak_ptr(round), &node](Result<ListResponse> reply) {
            if (const auto owner = weak_round.lock()) owner->handle_reply(node, std::move(reply));
          });
    }
  }

  Task<Status> wait_for_quorums(ClusterConnection& connection, TimePoint deadline) {
    Runtime& runtime = connection.get_runtime();
    TaskScope fetch_scope;
    while (incomplete_count_ > 0 && !failed_group_) {
      if (highest_epoch_ > connection.get_map()->epoch && fetch_scope.empty()) {
        fetch_scope.spawn(fetch_highest_epoch(connection, deadline));
      }
      co_await finished_.wait_until(runtime, runtime.get_time() + kResponsivenessCheckInterval);
      if (incomplete_count_ > 0) abandon_unresponsive_nodes(connection.get_rpc_client());
      // No round follows after `deadline`, so the pending owners are then the only chance.
      if (!failed_group_ && incomplete_count_ > 0 && runtime.get_time() < deadline) {
        failed_group_ = find_fenced_group(*connection.get_map(), runtime.get_time());
      }
    }
    if (incomplete_count_ == 0) co_return Status{};
    co_await fetch_highest_epoch(connection, deadline);
    co_return make_error(ErrorCode::kUnavailable, "group={} has fewer than {} synced owners",
                         to_integer(*failed_group_), kReadQuorum);
  }

  ListRoundResult merge_responses() {
    ListRoundResult result{.end_name = find_end_name()};
    std::vector<ListedVersion*> versions;
    for (Node& node : nodes_) {
      for (ListedVersion& version : node.response.versions) {
        if (!result.end_name || version.name < *result.end_name) versions.push_back(&version);
      }
    }
    std::ranges::sort(versions, [](const ListedVersion* left, const ListedVersion* right) {
      return std::tie(left->name, right->tag) < std::tie(right->name, left->tag);
    });
    result.versions.reserve(versions.size());
    for (ListedVersion* version : versions) result.versions.push_back(std::move(*version));
    return result;
  }

 private:
  struct Node {
    Address address;
    std::vector<GroupId> groups;  // Ascending. After the reply, only those for which it counts.
    bool is_pending = false;
    ListResponse response;
  };
  struct GroupCounts {
    int quorum_size = kReadQuorum;
    int synced_count = 0;
    int possible_count = kSlotCount;  // Synced or pending.
    bool is_refused_at_newer_epoch = false;
    std::optional<TimePoint> fence_time;  // When the map first showed that the refusal is a fence.
  };

  Task<> fetch_highest_epoch(ClusterConnection& connection, TimePoint deadline) const {
    std::ignore = co_await connection.fetch_epoch(highest_epoch_, deadline, highest_epoch_source_);
  }

  // Returns an incomplete group whose owners refuse the request's epoch. Its quorum may depend on
  // an owner with a stalled disk, whereas a new round would count the fenced owners.
  std::optional<GroupId> find_fenced_group(const ClusterMap& map, TimePoint now) {
    for (std::size_t index = 0; index < groups_.size(); ++index) {
      GroupCounts& counts = groups_[index];
      if (counts.synced_count >= counts.quorum_size || !counts.is_refused_at_newer_epoch ||
          get_changed_epoch(map, GroupId(index)) <= request_epoch_) {
        continue;
      }
      if (!counts.fence_time) counts.fence_time = now;
      if (now - *counts.fence_time >= kFenceGracePeriod) return GroupId(index);
    }
    return std::nullopt;
  }

  void abandon_unresponsive_nodes(const RpcClient& rpc_client) {
    for (Node& node : nodes_) {
      if (node.is_pending &&
          rpc_client.get_unresponsive_duration(node.address) >= kUnreachableDuration) {
        handle_reply(node, ListResponse{});
      }
    }
  }

  void handle_reply(Node& node, Result<ListResponse> reply) {
    if (!std::exchange(node.is_pending, false)) return;
    if (reply && (!reply->next_name || *reply->next_name > first_name_)) {
      node.response = std::move(*reply);
    }
    if (node.response.epoch > highest_epoch_) {
      highest_epoch_ = node.response.epoch;
      highest_epoch_source_ = node.address;
    }
    std::erase_if(node.groups, [&](GroupId group) {
      GroupCounts& counts = groups_[to_integer(group)];
      const bool is_synced = std::ranges::binary_search(node.response.groups, group);
      if (is_synced && ++counts.synced_count == counts.quorum_size) --incomplete_count_;
      if (!is_synced && --counts.possible_count < counts.quorum_size) failed_group_ = group;
      counts.is_refused_at_newer_epoch |= !is_synced && node.response.epoch > request_epoch_;
      return !is_synced;
    });
    if (incomplete_count_ == 0 || failed_group_) finished_.notify_all();
  }

  // Drops the truncated responses, shortest first, until a group loses its quorum.
  std::optional<std::string> find_end_name() {
    std::vector<const Node*> truncated_nodes;
    for (const Node& node : nodes_) {
      if (node.response.next_name) truncated_nodes.push_back(&node);
    }
    std::ranges::sort(truncated_nodes, {},
                      [](const Node* node) -> const auto& { return *node->response.next_name; });
    for (const Node* node : truncated_nodes) {
      for (const GroupId group : node->groups) {
        GroupCounts& counts = groups_[to_integer(group)];
        if (--counts.synced_count < counts.quorum_size) return node->response.next_name;
      }
    }
    return std::nullopt;
  }

  std::vector<Node> nodes_;
  std::vector<GroupCounts> groups_;
  std::size_t listed_group_count_;
  std::size_t incomplete_count_;  // Groups without a quorum so far.
  std::optional<GroupId> failed_group_;
  std::string first_name_;
  Epoch request_epoch_ = 0;
  Epoch highest_epoch_ = 0;
  Address highest_epoch_source_;
  Notifier finished_;
};

}  // namespace

int get_list_quorum(const ClusterMap& map, GroupId group) {
  const int min_count = map.header.reopening_groups.contains(group) ? 0 : kReadQuorum - 1;
  return std::clamp(get_remaining_slots(map, group).size(), min_count, kReadQuorum);
}

Task<Result<ListRoundResult>> run_list_round(ClusterConnection& connection, ListRequest request,
                                             double version_count, TimePoint deadline,
                                             std::optional<GroupId> only_group) {
  const auto round = std::make_shared<ListRound>(*connection.get_map(), only_group);
  request.epoch = connection.get_map()->epoch;
  ListRound::send_requests(round, connection.get_rpc_client(), std::move(request), version_count);
  DODECA_CO_RETURN_IF_ERROR(co_await round->wait_for_quorums(connection, deadline));
  co_return round->merge_responses();
}

}  // namespace dodeca
