#include "monitor/recovery/node_survey.h"

#include "common/name_list.h"

namespace dodeca {
namespace {

constexpr Duration kCallTimeout = 5s;
// A new owner syncs from 7 or more owners, which first make its ownership durable. 8 witnesses
// include 3 of them. The 4 other owners are too few to write, read or sync under the old monitors.
constexpr int kMinWitnessCount = kReadQuorum;
// These include 5 of the 7, so one more than the rolled-back disks that a stripe can survive.
constexpr int kDefaultWitnessCount = kWriteQuorum;

bool is_ancestor(const SurveyResponse& node, const ClusterMap& map) {
  return check_ancestor(map, {node.placement_id, node.epoch, node.segment_id}).has_value();
}

}  // namespace

Task<Status> NodeSurvey::fetch_map(Address address) {
  const Result<MapUpdate> update =
      co_await rpc_client_.call(address, GetMapRequest{}, kCallTimeout);
  DODECA_CO_RETURN_IF_ERROR(update);
  if (update->placement_id == kNoPlacement) co_return {};
  co_return history_->apply_update(*update);
}

Task<Status> NodeSurvey::survey_nodes(std::optional<Epoch> seal_epoch) {
  responses_.clear();
  std::set<Address> surveyed_addresses;
  while (true) {
    for (const NodeInfo& node : get_map()->nodes) {
      if (node.membership != NodeMembership::kRemoved) addresses_.insert(node.address);
    }
    std::vector<Address> addresses;
    std::ranges::set_difference(addresses_, surveyed_addresses, std::back_inserter(addresses));
    if (addresses.empty()) co_return {};
    surveyed_addresses = addresses_;
    DODECA_CO_RETURN_IF_ERROR(co_await survey_addresses(std::move(addresses), seal_epoch));
  }
}

Task<Status> NodeSurvey::survey_addresses(std::vector<Address> addresses,
                                          std::optional<Epoch> seal_epoch) {
  std::map<Address, Future<Result<SurveyResponse>>> calls;
  PlacementId placement_id = get_map()->header.placement_id;
  const SurveyNodeRequest request{placement_id, seal_epoch};
  for (const Address address : addresses) {
    calls[address] = rpc_client_.call(address, request, kCallTimeout);
  }
  for (const auto& [address, call] : calls) {
    const Result<SurveyResponse> response = co_await call;
    if (has_error_code(response, ErrorCode::kFailedPrecondition))
      co_return Failure(response.error());
    if (!response || response->placement_id == kNoPlacement) continue;
    if (placement_id == kNoPlacement) placement_id = response->placement_id;
    if (placement_id == response->placement_id) responses_[address] = *response;
  }
  co_return co_await fetch_newest_map();
}

// Some nodes, and the backup, may have followed monitors that were restored from copies. The
// history segment of the most nodes decides which history is recovered.
Task<Status> NodeSurvey::fetch_newest_map() {
  std::map<std::uint64_t, int> counts_by_segment;
  for (const auto& [address, response] : responses_) ++counts_by_segment[response.segment_id];
  std::vector<std::pair<Address, SurveyResponse>> nodes(responses_.begin(), responses_.end());
  std::ranges::sort(nodes, std::greater(), [&](const auto& entry) {
    return std::pair(counts_by_segment[entry.second.segment_id], entry.second.epoch);
  });
  for (const auto& [address, response] : nodes) {
    const bool is_more_common = counts_by_segment[response.segment_id] >
                                counts_by_segment[get_map_identity(*get_map()).segment_id];
    if (is_more_common && !is_ancestor(response, *get_map())) {
      history_ = std::make_unique<MapHistory>(runtime_);
    }
    if (response.epoch < get_map()->epoch ||
        (response.epoch == get_map()->epoch && !lacks_access_keys())) {
      continue;
    }
    const Status status = co_await fetch_map(address);
    if (has_error_code(status, ErrorCode::kFailedPrecondition)) continue;
    if (!status || response.epoch > get_map()->epoch) {
      co_return make_error(ErrorCode::kUnavailable, "cannot fetch epoch={} from node={}",
                           response.epoch, response.name);
    }
  }
  co_return {};
}

bool NodeSurvey::is_witness(const NodeInfo& node) const {
  const auto entry = responses_.find(node.address);
  return entry != responses_.end() && entry->second.name == node.name &&
         entry->second.disk_id == node.disk_id && is_ancestor(entry->second, *get_map());
}

Status NodeSurvey::check_witnesses(bool trusts_disks) const {
  const MapPointer map = get_map();
  if (map->header.placement_state != PlacementState::kActive) {
    return make_error(ErrorCode::kUnsafe,
                      "no source has a map with an active placement; start the nodes, and name a "
                      "backup, a survivor or the address of a node");
  }
  const int required_count = trusts_disks ? kMinWitnessCount : kDefaultWitnessCount;
  const std::size_t unproven_count = count_unproven_groups(required_count);
  if (unproven_count == 0) return {};
  return make_error(
      ErrorCode::kUnsafe,
      "group_count={} placement groups have fewer than {} owners that answer with "
      "their registered disk, so a map newer than epoch={} may have moved their data; "
      "start these nodes: {}{}",
      unproven_count, required_count, map->epoch, format_names(list_missing_nodes()),
      count_unproven_groups(kMinWitnessCount) > 0
          ? ""
          : ". If they cannot be started, and no running node is on an old copy of its disk or was "
            "declared lost, pass --trust-disks");
}

std::size_t NodeSurvey::count_unproven_groups(int required_witness_count) const {
  const MapPointer map = get_map();
  return std::ranges::count_if(map->groups, [&](const PlacementGroup& group) {
    return std::ranges::count_if(group.slots, [&](const SlotAssignment& slot) {
             return is_witness(map->get_node(slot.owner));
           }) < required_witness_count;
  });
}

Epoch NodeSurvey::get_highest_epoch() const {
  Epoch epoch = get_map()->epoch;
  for (const auto& [address, response] : responses_) epoch = std::max(epoch, response.seal_epoch);
  return epoch;
}

std::vector<std::string> NodeSurvey::list_missing_nodes() const {
  std::vector<std::string> names;
  for (const NodeInfo& node : get_map()->nodes) {
    if (node.membership != NodeMembership::kRemoved && !is_witness(node))
      names.push_back(node.name);
  }
  return names;
}

std::vector<Address> NodeSurvey::list_witness_addresses() const {
  std::vector<Address> addresses;
  for (const NodeInfo& node : get_map()->nodes) {
    if (node.membership != NodeMembership::kRemoved && is_witness(node)) {
      addresses.push_back(node.address);
    }
  }
  return addresses;
}

}  // namespace dodeca
