#pragma once

#include <deque>
#include <map>

#include "protocol/monitor_protocol.h"
#include "rpc/rpc.h"

namespace dodeca {

// What may differ between two maps.
struct MapChange {
  bool is_snapshot = false;  // Anything.
  // The header, the barrier, or a node in more than has_reported, incomplete_groups and
  // is_disk_full. Those count too while a move can wait for that node's refill.
  bool affects_all_groups = false;
  std::vector<GroupId> changed_groups;  // May repeat a group.
};

// The latest committed map that a process knows, and the recent deltas that it can pass on.
class MapHistory {
 public:
  explicit MapHistory(Runtime& runtime) : runtime_(runtime) {}

  // Never null. A map does not change while a pointer to it is held, which costs a copy at the next
  // update; a node therefore should not hold one across a suspension.
  MapPointer get_map() const { return map_; }
  // Those to which the map refers. They change together with it.
  const BucketConfigurations& get_configurations() const { return configurations_; }

  // Replaces the map, if `map` is newer. Monitors use it for each epoch and for snapshots.
  void publish_map(ClusterMap map, const BucketConfigurations& configurations = {});
  // Replaces the map by one of another history, whose epoch may be lower.
  void replace_history(ClusterMap map, const BucketConfigurations& configurations);
  // Applies the part of `update` that is newer than the map. Returns kFailedPrecondition if it is
  // of another placement, or leads to an epoch below the seal.
  Status apply_update(const MapUpdate& update);
  // Returns what brings a map of `known_epoch` up to date.
  MapUpdate make_update(Epoch known_epoch);
  // True if the map comes from an archive whose access keys could not be decrypted. The next
  // complete snapshot of at least its epoch ends that.
  bool lacks_access_keys() const { return lacks_access_keys_; }
  // Increases with each update that may have changed the access keys.
  std::uint64_t get_key_change_count() const { return key_change_count_; }
  // A recovery seals the history against the maps of the monitors that it replaces.
  void set_seal_epoch(Epoch epoch) { seal_epoch_ = epoch; }
  Epoch get_seal_epoch() const { return seal_epoch_; }
  // `observer` runs synchronously after each change, before any other code sees the new map. One
  // change can span several epochs.
  void set_observer(std::function<void(const MapChange&)> observer) {
    observer_ = std::move(observer);
  }
  // `observer` runs at once, and before the other observer whenever the feature version rises.
  void set_feature_version_observer(std::function<void(FeatureVersion)> observer);

  // Returns a time at which this process had a map of at least `epoch`, or TimePoint::max().
  TimePoint get_receipt_time(Epoch epoch) const;
  // Returns when this process last learned that the versioning of any bucket has changed.
  TimePoint get_versioning_change_time() const { return versioning_change_time_; }
  // Returns false if the epoch is still below `epoch` at `deadline`.
  Task<bool> wait_for_epoch(Epoch epoch, TimePoint deadline);
  Task<Result<MapUpdate>> serve_request(GetMapRequest request) {
    return serve_request(request, changed_, [] { return Status(); });
  }
  // While it has no newer map, it returns an error of `check_freshness`. `changed` must be notified
  // after each change of the map or of that result.
  Task<Result<MapUpdate>> serve_request(GetMapRequest request, Notifier& changed,
                                        std::function<Status()> check_freshness);

 private:
  Status check_seal(Epoch epoch) const;
  void apply_snapshot(ClusterMap map, const BucketConfigurations& configurations,
                      bool lacks_access_keys);
  void append_delta(Buffer delta);
  void record_receipt_time();
  void notify_change(const MapChange& change);

  Runtime& runtime_;
  std::shared_ptr<ClusterMap> map_ = std::make_shared<ClusterMap>();
  BucketConfigurations configurations_;
  std::deque<Buffer> deltas_;  // The last one leads to map_.
  std::size_t delta_bytes_ = 0;
  std::map<Epoch, TimePoint> receipt_times_;  // Of the latest map, and of samples before it.
  TimePoint versioning_change_time_ = TimePoint::min();
  Buffer snapshot_;  // map_, serialized on demand.
  Epoch seal_epoch_ = 0;
  bool lacks_access_keys_ = false;
  std::uint64_t key_change_count_ = 0;
  std::function<void(const MapChange&)> observer_;
  std::function<void(FeatureVersion)> feature_version_observer_;
  FeatureVersion observed_feature_version_ = kFeatureVersion1;
  Notifier changed_;
};

}  // namespace dodeca
