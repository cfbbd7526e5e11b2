#include "monitor/state/archived_records.h"

#include "map/id_ranges.h"

namespace dodeca {

void archive_node_records(MonitorState& state) {
  std::optional<std::uint64_t>& throttle = state.map.header.archived_throttle;
  if (state.map.header.feature_version >= kFeatureVersion5 &&
      throttle.value_or(kDefaultThrottle) != state.throttle_bytes_per_second) {
    throttle = state.throttle_bytes_per_second;
  }
  state.map.header.archived_records.clear();
  for (const NodeId id : get_node_ids(state.map)) {
    const NodeRecord& record = state.get_record(id);
    ArchivedNodeRecord archived{record.is_draining, record.is_refilling, record.may_share_rack,
                                record.former_racks, record.has_returned_under_lease};
    if (archived == ArchivedNodeRecord() || !contains_node(state.map, id)) continue;
    state.map.header.archived_records[id] = std::move(archived);
  }
}

void restore_node_records(MonitorState& state) {
  if (const auto throttle = state.map.header.archived_throttle)
    state.throttle_bytes_per_second = *throttle;
  std::map<NodeId, ArchivedNodeRecord> archived_records = state.map.header.archived_records;
  for (const NodeId id : get_node_ids(state.map)) {
    const ArchivedNodeRecord& archived = archived_records[id];
    NodeRecord& record = state.get_record(id);
    record.is_draining = archived.is_draining;
    record.is_refilling = archived.is_refilling;
    record.may_share_rack = archived.may_share_rack;
    record.former_racks = archived.former_racks;
    record.has_returned_under_lease = archived.has_returned_under_lease;
  }
}

}  // namespace dodeca
