#pragma once

#include <map>

#include "cluster/cluster_connection.h"
#include "node/map_archive.h"
#include "node/shard_state.h"
#include "store/store.h"

namespace dodeca {

struct RoleUpdate {
  std::vector<ShardState*> affected_states;  // The map may have changed their groups or holders.
  std::vector<ShardState*> created_states;   // A subset of them.
};

// The roles that the map gives to this node, and the epoch fence.
//
// The table is empty, and the node serves nothing, until a map registers this process. That map is
// newer than any that an earlier process saw, so the fence needs no durable state.
class ShardTable {
 public:
  ShardTable(ClusterConnection& connection, Store& store, MapArchive& map_archive);

  // Adopts the present map. Runs in the map observer, for every change from the first call on.
  RoleUpdate update_roles(NodeId self, const MapChange& change);

  // Gives up every role for good, without removing any data. Later requests are refused.
  void close_table();
  // Must not be called from a task of a shard.
  void cancel_tasks();

  // Pointers to states are valid until a suspension, and within the state's own tasks.
  ShardState* find_state(GroupId group) {
    return to_integer(group) < states_by_group_.size() ? states_by_group_[to_integer(group)]
                                                       : nullptr;
  }
  const std::map<GroupId, std::unique_ptr<ShardState>>& get_states() const { return states_; }
  // Requires: update_roles was called.
  NodeId get_node_id() const { return self_; }

  // `observer` runs inside each put_write that changes a linking record of an owned shard.
  void set_link_observer(std::function<void(ShardId, const LinkChange&)> observer) {
    link_observer_ = std::move(observer);
  }
  MapArchive& get_map_archive() { return map_archive_; }

  // Returns whether fetch_sender_epoch would succeed without waiting.
  bool has_sender_epoch(Epoch epoch) const;
  // Waits, if necessary, for the map that a sender has seen.
  Task<Status> fetch_sender_epoch(Epoch epoch);
  // Returns the state if this node owns the slot under exactly header.changed_epoch.
  Result<ShardState*> check_fence(const ShardHeader& header);
  // Succeeds for the owner and the previous holder of the slot; if `is_fenced`, only under exactly
  // header.changed_epoch. Requires: the node has a map of at least that epoch.
  Status check_holder(const ShardHeader& header, bool is_fenced);
  Task<Result<ShardState*>> admit_request(const ShardHeader& header);
  // Returns whether the node has the sender's map, a durable map that covers `record`, and the disk
  // format of the map's feature version. An older format would drop fields of the record.
  bool is_write_prepared(const ShardHeader& header, const WriteRecord& record) const;
  Task<Status> prepare_write(const ShardHeader& header, const WriteRecord& record);

  // Makes durable the map that gave the slots of `group` to their owners. Requires: it exists.
  Task<Status> persist_ownership_epochs(GroupId group);
  // Makes a map with the placement durable if the disk has no record yet. Without one, a start
  // accepts records only on a disk that the monitors know, which a replaced disk is not.
  Task<Status> persist_placement(const ShardState& shard);

  // Returns the stored status, or an empty one for a shard without data. Fails while the disk still
  // holds a shard of the group that has to be removed.
  Result<ShardStatus> get_stored_status(ShardId shard) const;

  // Returns the stored shards that this node has owned after a switch which the map lacks, because
  // the monitors were recovered from an earlier map. They may hold saved writes, so they are kept.
  std::vector<ShardId> list_forgotten_shards() const;

  bool is_owner(ShardId shard);
  // Returns whether an owner has completed a sync during its ownership and has the checkpoint's
  // mark.
  bool has_synced_as_owner(const ShardState& shard) const;
  // Returns whether a sync has omitted a staged write that no checkpoint has ended since.
  bool may_lack_stages(const ShardState& shard) const;
  // Returns the stored writes that lack a piece and are not skipped. Requires: the node owns it.
  std::uint64_t count_backlog_pieces(const ShardState& shard) const;

  // Makes the owner compare its records with both neighbors in the next round of anti-entropy.
  void request_comparisons(ShardState& shard);
  WaitListAwaiter wait_for_comparison_request() { return comparison_requested_.wait(); }

 private:
  bool has_present_format() const;
  bool is_forgotten(const ShardStatus& shard) const;
  // Returns the state that it has created, if any.
  ShardState* update_role(const ClusterMap& map, GroupId group);
  void retire_state(GroupId group);
  void request_removals();
  void handle_store_change(GroupId group);
  Task<> remove_released_shards();

  ClusterConnection& connection_;
  Store& store_;
  MapArchive& map_archive_;
  // A map with switches or releases is synced at this random time after its arrival, so that the
  // nodes' syncs do not delay clients all at once.
  TimePoint map_sync_time_;
  Epoch release_epoch_ = 0;  // The first map of this process, or the last one that ended a role.
  NodeId self_ = kNoNode;
  bool is_closed_ = false;
  std::map<GroupId, std::unique_ptr<ShardState>> states_;
  std::vector<ShardState*> states_by_group_;  // For the lookup of every request.
  // The map observer can run inside a task of a replaced state, so it must not destroy that state.
  std::vector<std::unique_ptr<ShardState>> retired_states_;
  std::optional<GroupId> group_being_removed_;
  bool is_removal_due_ = false;
  std::function<void(ShardId, const LinkChange&)> link_observer_;
  Notifier removal_due_;
  Notifier comparison_requested_;
  Timer retirement_timer_;
  TaskScope tasks_;
};

}  // namespace dodeca
