#pragma once

#include <boost/container/small_vector.hpp>

#include "common/eviction_list.h"
#include "protocol/node_protocol.h"

namespace dodeca {

// When the recent writes of each object and part arrived at their gateways, by this node's clock,
// and which of the uncommitted ones still run, with which tags. It is bounded and in memory:
// without an entry, a delayed write is judged by dates. docs/protocol/write.md has the rules.
class KeyHistoryTable {
 public:
  // What the table needs of a commit, whose record the store takes.
  struct Commit {
    std::uint64_t key_hash = 0;
    WriteId write_id;
    TagProposal tag;
    WriteKind kind{};
    TimePoint arrival_time;
    TimePoint receipt_time;
    bool is_refusable = false;  // No Paxos has chosen it, and no reader has seen it.
  };
  // See PutWriteResponse.
  struct EarlierWrites {
    std::optional<TagProposal> proposal;
    bool has_predecessor = false;
  };

  // Must precede the lookup of the key's highest tag.
  EarlierWrites add_stage(const PutWriteRequest& stage, TimePoint now);
  // Returns nothing unless the record of `request` is a version of an object or part.
  static std::optional<Commit> prepare_commit(const PutWriteRequest& request, TimePoint now);
  // Fails if an ordered write has overtaken the commit, which would supersede it. Call it before
  // the store gets the record.
  Status admit_commit(const Commit& commit);
  // Requires: the store shows the commit, and `highest_tag` of its key.
  void add_commit(const Commit& commit, const std::optional<Tag>& highest_tag);
  KeyHistory answer_query(ShardId shard, const ObjectKey& key, const HistoryQuery& query,
                          TimePoint now);

 private:
  static constexpr std::size_t kMaxKeyCount = 16384;
  static constexpr std::size_t kMaxPendingWriteCount = 256;  // Per key.
  static constexpr TimePoint kUnknownTime = TimePoint::min();

  // Each arrival time is late by the delay of the message that stated it.
  struct PendingWrite {
    WriteId id;
    TimePoint arrival_time = kUnknownTime;
    std::optional<TagProposal> proposal;   // Empty if the tag follows that of a base.
    TimePoint expiry_time = kUnknownTime;  // It counts as running until then.
    bool is_ordered = false;               // Known only from a query.
    bool is_waiting = false;               // Its last query has found a predecessor.
    bool is_overtaken = false;             // By an ordered write, since its own last query.
  };
  using PendingWrites = boost::container::small_vector<PendingWrite, 1>;
  // The latest arrivals among the writes that became the highest version.
  struct CommittedWrites {
    std::uint64_t key_hash = 0;
    TimePoint arrival_time = kUnknownTime;
    TimePoint unconditional_arrival_time = kUnknownTime;
    TimePoint modification_arrival_time = kUnknownTime;  // Of all but the tag revisions.
  };

  static bool is_well_before(const PendingWrite& write, TimePoint arrival_time);
  void end_failed_write(std::uint64_t key_hash, const WriteId& id);

  LruMap<std::uint64_t, PendingWrites> pending_writes_{kMaxKeyCount};
  // Direct-mapped. The hash includes the slot, so the owners of a key lose different entries.
  std::vector<CommittedWrites> committed_writes_{kMaxKeyCount};
};

}  // namespace dodeca
