#pragma once

#include "node/reconciliation/record_puller.h"
#include "node/repair/piece_repairer.h"

namespace dodeca {

// Finds and repairs the writes that an owner has missed while it was up.
//
// The owners of a group form a ring. One whose records have changed compares them with the next
// until both are equal, which changes that one in turn. An idle group sends nothing.
//
// A change does not always travel around the ring: the removal of a superseded write is undone by
// the first owner that pulls its staged record again. So once its records have stopped changing, an
// owner also compares them with the preceding one.
//
// The comparisons of all shards share one exchange per round
// (node/reconciliation/digest_exchange.h), which ignores the writes in flight. Only a neighbor that
// does not send the same hash is asked directly. The exchange skips an owner that is catching up.
// Its neighbors compare with it afterwards.
class AntiEntropy {
 public:
  AntiEntropy(ClusterConnection& connection, ShardTable& table, RecordPuller& puller,
              PieceRepairer& repairer);

  // Runs in the map observer.
  void handle_role_update(const RoleUpdate& update);

 private:
  Task<> run_rounds();
  Task<> run_round(std::int64_t number);
  // Returns whether the shard has to ask a neighbor directly.
  bool apply_digests(ShardState& shard, std::uint64_t sent_hash, const DigestClasses& classes);

  Task<> run_shard(ShardState& shard);
  TimePoint get_repair_time(const ShardState& shard, TimePoint last_repair_time) const;
  Task<> compare_directly(ShardState& shard);
  // Compares with the owners that are up, in steps of `slot_step` around the ring, until an
  // available one answers. Returns whether all of them have the same records.
  Task<bool> compare_with_neighbor(ShardState& shard, int slot_step);
  Task<> pull_missing_records(ShardState& shard);
  Task<> repair_backlog(ShardState& shard);

  ClusterConnection& connection_;
  Runtime& runtime_;
  ShardTable& table_;
  RecordPuller& puller_;
  PieceRepairer& repairer_;
  bool has_last_exchange_failed_ = false;
  TaskScope tasks_;
};

}  // namespace dodeca
