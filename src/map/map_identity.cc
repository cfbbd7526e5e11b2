#include "map/map_identity.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxSegmentCount = 32;

}  // namespace

MapIdentity get_map_identity(const ClusterMap& map) {
  const std::vector<HistorySegment>& segments = map.header.history_segments;
  return {map.header.placement_id, map.epoch, segments.empty() ? 0 : segments.back().id};
}

std::span<const HistorySegment> select_segments_from(std::span<const HistorySegment> segments,
                                                     Epoch epoch) {
  while (segments.size() > 1 && segments[1].first_epoch <= epoch) segments = segments.subspan(1);
  return segments;
}

Status check_segments(std::span<const HistorySegment> segments, const MapIdentity& ancestor) {
  segments = select_segments_from(segments, ancestor.epoch);
  const HistorySegment segment = segments.empty() ? HistorySegment() : segments.front();
  if (segment.first_epoch > ancestor.epoch || segment.id == ancestor.segment_id) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the map has segment_id={:016x} for epoch={}, expected {:016x}", segment.id,
                    ancestor.epoch, ancestor.segment_id);
}

Status check_ancestor(const ClusterMap& map, const MapIdentity& ancestor) {
  if (ancestor.placement_id != kNoPlacement && ancestor.placement_id != map.header.placement_id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the map has placement_id={:016x}, expected {:016x}",
                      to_integer(map.header.placement_id), to_integer(ancestor.placement_id));
  }
  if (ancestor.epoch > map.epoch) {
    return make_error(ErrorCode::kFailedPrecondition, "the map has epoch={}, expected at least {}",
                      map.epoch, ancestor.epoch);
  }
  return check_segments(map.header.history_segments, ancestor);
}

void record_segment(ClusterMap& map, std::uint64_t id) {
  std::vector<HistorySegment>& segments = map.header.history_segments;
  if (id == 0 || id == get_map_identity(map).segment_id) return;
  if (segments.size() == kMaxSegmentCount) segments.erase(segments.begin());
  segments.push_back({map.epoch, id});
}

}  // namespace dodeca
