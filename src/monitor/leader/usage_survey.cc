#include "monitor/leader/usage_survey.h"

#include "map/availability.h"
#include "rpc/rpc.h"

namespace dodeca {
namespace {

constexpr Duration kRequestTimeout = 1s;

// The lowest id concentrates a survey on few nodes, each of which sums many groups.
NodeId select_reporter(const ClusterMap& map, GroupId group, SlotSet& asked_slots) {
  const SlotSet slots = get_synced_slots(map, group) - asked_slots;
  std::pair<NodeId, SlotIndex> best{kNoNode, 0};
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    if (slots.contains(slot)) best = std::min(best, {map.get_slot({group, slot}).owner, slot});
  }
  asked_slots.insert(best.second);
  return best.first;
}

}  // namespace

Task<UsageSurvey> survey_usage(RpcClient& client, const ClusterMap& map) {
  UsageSurvey survey;
  std::vector<SlotSet> asked_slots(map.groups.size());
  std::vector<GroupId> remaining_groups;
  remaining_groups.reserve(asked_slots.size());
  for (std::uint32_t index = 0; index < asked_slots.size(); ++index)
    remaining_groups.push_back(GroupId{index});
  while (!remaining_groups.empty()) {
    std::map<NodeId, GetUsageRequest> requests;
    for (const GroupId group : std::exchange(remaining_groups, {})) {
      const NodeId node = select_reporter(map, group, asked_slots[to_integer(group)]);
      if (node != kNoNode) requests[node].groups.push_back(group);
    }
    std::map<NodeId, Future<Result<GetUsageRequest::Response>>> calls;
    for (const auto& [node, request] : requests) {
      calls.emplace(node, client.call(map.get_node(node).address, request, kRequestTimeout));
    }
    for (const auto& [node, call] : calls) {
      const Result<GetUsageRequest::Response> response = co_await call;
      for (const GroupId group : requests[node].groups) {
        if (response && std::ranges::count(response->omitted_groups, group) == 0) {
          ++survey.group_count;
        } else {
          remaining_groups.push_back(group);
        }
      }
      if (!response) continue;
      for (const auto& [bucket, usage] : response->usage) survey.usage[bucket] += usage;
    }
  }
  co_return survey;
}

BucketList make_bucket_list(const ClusterMap& map, const UsageSurvey& survey) {
  BucketList list;
  list.missing_group_count = map.groups.size() - survey.group_count;
  for (const auto& [name, bucket] : map.buckets) {
    const auto entry = survey.usage.find(bucket.id);
    list.buckets.push_back({name, entry != survey.usage.end() ? entry->second : BucketUsage(),
                            bucket.quota, bucket.is_full});
  }
  return list;
}

}  // namespace dodeca
