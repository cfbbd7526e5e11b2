#include "cluster/map_history.h"

#include "common/rare_path.h"
#include "map/admission.h"
#include "map/map_delta.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxDeltaCount = 1024;
constexpr std::size_t kMaxDeltaBytes = 1 << 20;
constexpr Duration kMaxWait = 60s;
constexpr Duration kReceiptSampleInterval = 1s;
constexpr std::size_t kMaxReceiptSampleCount = 4096;

// A catch-up commits many maps that only shorten NodeInfo::incomplete_groups.
bool affects_all_groups(const ClusterMap& map, const MapDelta& delta) {
  return delta.header || delta.barrier || std::ranges::any_of(delta.nodes, [&](const auto& entry) {
           if (to_integer(entry.first) >= map.nodes.size()) return true;
           if (map.header.rebalance_state == RebalanceState::kRunning &&
               is_node_refilling(map, entry.first))
             return true;
           NodeInfo node = map.get_node(entry.first);
           node.has_reported = entry.second.has_reported;
           node.incomplete_groups = entry.second.incomplete_groups;
           node.is_disk_full = entry.second.is_disk_full;
           return node != entry.second;
         });
}

}  // namespace

void MapHistory::publish_map(ClusterMap map, const BucketConfigurations& configurations) {
  if (map.epoch <= map_->epoch) return;
  if (map_->epoch > 0 && map.versioned_buckets != map_->versioned_buckets)
    versioning_change_time_ = runtime_.get_time();
  if (map.epoch == map_->epoch + 1) {
    const MapDelta delta = compute_map_delta(*map_, map);
    if (!delta.buckets.empty()) merge_configurations(configurations, map, configurations_);
    append_delta(Buffer(serialize(delta)));
  } else {
    merge_configurations(configurations, map, configurations_);
    deltas_.clear();
    delta_bytes_ = 0;
  }
  ++key_change_count_;
  map_ = std::make_shared<ClusterMap>(std::move(map));
  notify_change({.is_snapshot = true});
}

void MapHistory::replace_history(ClusterMap map, const BucketConfigurations& configurations) {
  configurations_.clear();
  receipt_times_.clear();
  map_ = std::make_shared<ClusterMap>();
  lacks_access_keys_ = false;
  publish_map(std::move(map), configurations);
}

void MapHistory::apply_snapshot(ClusterMap map, const BucketConfigurations& configurations,
                                bool lacks_access_keys) {
  if (map.epoch < map_->epoch) return;
  if (!lacks_access_keys_ && !lacks_access_keys) return publish_map(std::move(map), configurations);
  if (map.epoch == map_->epoch && lacks_access_keys) return;
  // A delta between a complete map and an incomplete one would be wrong for its receiver.
  deltas_.clear();
  delta_bytes_ = 0;
  lacks_access_keys_ = lacks_access_keys;
  merge_configurations(configurations, map, configurations_);
  ++key_change_count_;
  map_ = std::make_shared<ClusterMap>(std::move(map));
  notify_change({.is_snapshot = true});
}

Status MapHistory::check_seal(Epoch epoch) const {
  if (epoch >= seal_epoch_) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "epoch={} is below seal_epoch={} of a monitor recovery", epoch, seal_epoch_);
}

Status MapHistory::apply_update(const MapUpdate& update) {
  if (update.snapshot.empty() && update.deltas.empty()) return {};
  const PlacementId placement_id = map_->header.placement_id;
  if (placement_id != kNoPlacement && update.placement_id != placement_id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the map has placement_id={:016x}, expected {:016x}",
                      to_integer(update.placement_id), to_integer(placement_id));
  }
  if (!update.snapshot.empty()) {
    Result<ClusterMap> map = deserialize<ClusterMap>(update.snapshot);
    DODECA_RETURN_IF_ERROR(map);
    DODECA_RETURN_IF_ERROR(validate_map(*map));
    DODECA_RETURN_IF_ERROR(check_seal(map->epoch));
    // Nothing depends on a map without a placement, so any other history may replace it.
    if (map->epoch >= map_->epoch && placement_id != kNoPlacement) {
      DODECA_RETURN_IF_ERROR(check_ancestor(*map, get_map_identity(*map_)));
    }
    apply_snapshot(std::move(*map), update.configurations, update.lacks_access_keys);
  }
  const Epoch initial_epoch = map_->epoch;
  Status status;
  MapChange change;
  bool has_bucket_changes = false;
  for (const Buffer& bytes : update.deltas) {
    status = deserialize<MapDelta>(bytes).and_then([&](MapDelta delta) -> Status {
      if (delta.epoch <= map_->epoch) return {};
      DODECA_RETURN_IF_ERROR(check_seal(delta.epoch));
      DODECA_RETURN_IF_ERROR(check_segments(update.history_segments, get_map_identity(*map_)));
      has_bucket_changes |= !delta.buckets.empty();
      if (!delta.versioned_buckets.empty()) versioning_change_time_ = runtime_.get_time();
      key_change_count_ += !delta.access_keys.empty();
      change.affects_all_groups |= affects_all_groups(*map_, delta);
      for (const auto& [group, group_delta] : delta.groups) change.changed_groups.push_back(group);
      if (map_.use_count() > 1) {
        count_rare_path("update copies a map that a task holds");
        map_ = std::make_shared<ClusterMap>(*map_);
      }
      DODECA_RETURN_IF_ERROR(apply_map_delta(*map_, std::move(delta)));
      // A slice would keep the whole receive buffer allocated.
      append_delta(Buffer::copy_from(bytes.get_view()));
      return {};
    });
    if (!status) break;
  }
  if (has_bucket_changes) merge_configurations(update.configurations, *map_, configurations_);
  if (map_->epoch != initial_epoch) notify_change(change);
  return status;
}

Task<bool> MapHistory::wait_for_epoch(Epoch epoch, TimePoint deadline) {
  while (map_->epoch < epoch && runtime_.get_time() < deadline) {
    co_await changed_.wait_until(runtime_, deadline);
  }
  co_return map_->epoch >= epoch;
}

Task<Result<MapUpdate>> MapHistory::serve_request(GetMapRequest request, Notifier& changed,
                                                  std::function<Status()> check_freshness) {
  const TimePoint deadline = runtime_.get_time() + std::clamp(request.max_wait, 0ns, kMaxWait);
  while (map_->epoch <= request.known_epoch) {
    DODECA_CO_RETURN_IF_ERROR(check_freshness());
    if (runtime_.get_time() >= deadline || !co_await changed.wait_until(runtime_, deadline)) break;
  }
  co_return make_update(request.known_epoch);
}

MapUpdate MapHistory::make_update(Epoch known_epoch) {
  MapUpdate update{.placement_id = map_->header.placement_id};
  if (map_->epoch <= known_epoch) return update;
  const Epoch missing_count = map_->epoch - known_epoch;
  if (known_epoch > 0 && missing_count <= deltas_.size()) {
    update.deltas.assign(deltas_.end() - missing_count, deltas_.end());
    const auto segments = select_segments_from(map_->header.history_segments, known_epoch);
    update.history_segments.assign(segments.begin(), segments.end());
    update.configurations = select_configurations_after(configurations_, known_epoch);
  } else {
    if (snapshot_.empty()) snapshot_ = Buffer(serialize(*map_));
    update.snapshot = snapshot_;
    update.configurations = configurations_;
    update.lacks_access_keys = lacks_access_keys_;
  }
  return update;
}

void MapHistory::append_delta(Buffer delta) {
  delta_bytes_ += delta.size();
  deltas_.push_back(std::move(delta));
  while (deltas_.size() > kMaxDeltaCount || delta_bytes_ > kMaxDeltaBytes) {
    delta_bytes_ -= deltas_.front().size();
    deltas_.pop_front();
  }
}

void MapHistory::set_feature_version_observer(std::function<void(FeatureVersion)> observer) {
  feature_version_observer_ = std::move(observer);
  observed_feature_version_ = map_->header.feature_version;
  if (feature_version_observer_) feature_version_observer_(observed_feature_version_);
}

TimePoint MapHistory::get_receipt_time(Epoch epoch) const {
  const auto sample = receipt_times_.lower_bound(epoch);
  return sample == receipt_times_.end() ? TimePoint::max() : sample->second;
}

void MapHistory::record_receipt_time() {
  if (receipt_times_.size() >= 2) {
    const auto last = std::prev(receipt_times_.end());
    if (last->second - std::prev(last)->second < kReceiptSampleInterval) receipt_times_.erase(last);
  }
  receipt_times_.try_emplace(map_->epoch, runtime_.get_time());
  if (receipt_times_.size() > kMaxReceiptSampleCount) receipt_times_.erase(receipt_times_.begin());
}

void MapHistory::notify_change(const MapChange& change) {
  record_receipt_time();
  snapshot_ = {};
  if (feature_version_observer_ && map_->header.feature_version > observed_feature_version_) {
    observed_feature_version_ = map_->header.feature_version;
    feature_version_observer_(observed_feature_version_);
  }
  if (observer_) observer_(change);
  changed_.notify_all();
}

}  // namespace dodeca
