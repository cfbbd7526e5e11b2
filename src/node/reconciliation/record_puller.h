#pragma once

#include <functional>
#include <set>

#include "cluster/group_route.h"
#include "map/deleted_buckets.h"
#include "node/reconciliation/recent_commits.h"
#include "node/shard_table.h"
#include "protocol/reconciliation_protocol.h"

namespace dodeca {

inline constexpr Duration kPullTimeout = 2s;

// The sources of a pull. Only previously synced owners are sources.
struct PulledSources {
  SlotSet slots;
  SlotSet synced_slots;
  // The group is reopening, and the sources have all records that remain.
  bool has_remaining_records = false;
};

// Returns whether `sources` hold every record that a sync must recover: 7 owners of which 5 are
// synced, any 8, or all that remain of a reopening group.
bool is_sync_quorum(const PulledSources& sources);

// Returns ShardSummary::write_count. It is 0 for a shard that has never synced and has no
// unverified index: such a shard stores refused writes, which must not delay the reopening of its
// group.
std::uint64_t get_summary_write_count(const ShardStatus& status);

// Returns up to `max_count` writes, from `first_id` to the last with `last_timestamp_us`.
Result<std::vector<WriteSummary>> list_write_interval(Store& store, ShardId shard, WriteId first_id,
                                                      std::uint64_t last_timestamp_us,
                                                      std::size_t max_count);

struct PullOptions {
  Epoch checkpoint_epoch = 0;  // See GetSummaryRequest.
  // A staged write that a full disk refuses fails no pull. It is no stripe until it has a version.
  // Nor does the "saved" state of a stored version, which only frees the lower ones.
  bool ignores_refused_stages = false;
  SpaceLimit space_limit = SpaceLimit::kQuota;  // Of the records that fail the pull.
  Duration timeout = kPullTimeout;              // Of each call to a source after its summary.
  bool skips_recent_commits = false;  // Leaves out the stages of the writes in RecentCommits.
  // A full disk leaves out the staged writes, so that refused ones cannot fill its file system. It
  // records that in ShardState::omitted_stage_epoch.
  bool omits_stages_if_full = false;
  // A leased node waits for a turn between the summaries and the pull from its first source.
  bool waits_for_turn = false;
};

// Copies the write records that this node lacks from the owners of a group. After a pull, the node
// has every write that a source had when it answered, or a saved version that supersedes it. Equal
// shards cost one round trip; otherwise the cost follows the number of differing leaves.
//
// The walk of the source's hash tree is not atomic, and misses the writes that the source removes
// meanwhile. So a pull ends with the saved versions of the keys that were saved during the walk.
class RecordPuller {
 public:
  RecordPuller(ClusterConnection& connection, Store& store, ShardTable& table)
      : connection_(connection), store_(store), table_(table) {}

  // Pulls from a sync quorum of the other owners.
  Task<Status> pull_from_quorum(ShardId shard, PullOptions options = {});
  // The same, for an owner that writes may be waiting for.
  Task<Status> pull_for_sync(ShardId shard);
  // Pulls from the owners of all `slots`, which must be synced.
  Task<Status> pull_from_all(ShardId shard, SlotSet slots, PullOptions options = {});
  // Gets what a sync quorum of the owners of `slots` had when they adopted the group's fence. The
  // shard already has that of `equal_slots`. The caller limits the number of concurrent calls.
  Task<Status> pull_for_barrier(const ShardState& shard, SlotSet slots, SlotSet equal_slots,
                                PullOptions options);
  // Succeeds if the owners of `slots` could complete a sync now. Pulls nothing.
  Task<Status> check_sync_sources(ShardId shard, SlotSet slots);
  // Offers the root hash to the owner of `slot`, which pulls if its own differs. Returns whether
  // the hashes were equal.
  Task<Result<bool>> offer_summary(ShardId shard, SlotIndex slot);
  // Call this before `record` is passed to the store.
  void observe_write(const WriteRecord& record);
  // Call this when a client's commit has failed with kNoSpace. A pull then finds out whether other
  // owners have stored it.
  void observe_refused_commit(ShardId shard);

  // Makes the records of a rebuilt index fit for the mark of the checkpoint with `horizon`:
  // discards the collected ones that the log has restored, and pulls the missing ones. One
  // previously synced owner suffices, since each has every live record begun before `horizon`.
  // Success is durable.
  Task<Status> verify_rebuilt_records(ShardId shard, Epoch horizon);

 private:
  static constexpr Duration kFirstSyncTimeout = 150ms;

  struct Source {
    Address address;
    ShardHeader header;
    std::uint64_t root_hash = 0;
    PullOptions options;
    // Collects the tombstones of uploads and large objects, whose blobs another record may link.
    std::vector<WriteId>* deferred_ids = nullptr;
    std::uint64_t fenced_hash = 0;
    SlotSet synced_slots;  // The synced owners with this root hash.
  };

  WorkClass get_work_class(ShardId shard) const;
  // Asks the owners of `slots`, and pulls from the first ones that satisfy `is_sufficient`.
  Task<Status> pull_records(ShardId shard, SlotSet slots,
                            std::function<bool(const PulledSources&)> is_sufficient,
                            PullOptions options);
  // Returns one source for each distinct root hash.
  Task<Result<std::vector<Source>>> find_sources(
      ShardId shard, SlotSet slots, std::function<bool(const PulledSources&)> is_sufficient,
      Epoch checkpoint_epoch, bool requires_owner_sync = true);
  // Replaces `source` by one of its responsive synced_slots that depends on the group.
  void select_equal_source(Source& source) const;
  // May apply select_equal_source to `source`.
  Task<Status> pull_differences(ShardId shard, Source& source);
  Task<Status> pull_tree(ShardId shard, Source source);
  // Returns the position of the source's SavedKeyLog when it listed the children of `range`.
  Task<Result<std::uint64_t>> pull_range(ShardId shard, const Source& source, SummaryRange range);
  // `newest_descendants` is as in ListChildrenResponse.
  Task<Status> pull_children(ShardId shard, const Source& source, SummaryRange range,
                             std::vector<RangeSummary> children,
                             std::span<const std::vector<RangeSummary>> newest_descendants);
  Task<Status> pull_interval(ShardId shard, const Source& source, SummaryRange first,
                             SummaryRange last);
  Task<Status> pull_writes(ShardId shard, const Source& source, std::vector<WriteId> ids);
  Task<Status> pull_successors(ShardId shard, const Source& source, std::uint64_t log_position);
  Task<Status> store_records(ShardId shard, const Source& source, std::vector<WriteRecord> records);
  Task<> store_write(ShardId shard, const Source& source, WriteRecord record, Status& status);
  // Makes the slot unavailable, unless the store has that version already.
  Task<> record_refused_version(ShardId shard, WriteId id);
  void record_omitted_stage(ShardId shard, Epoch begin_epoch);
  // Returns the records that `source` has of some leading `ids`, and erases those ids.
  Task<Result<std::vector<WriteRecord>>> fetch_next_records(const Source& source,
                                                            std::vector<WriteId>& ids);

  Task<Status> discard_collected_writes(ShardId shard, const Source& source, Epoch horizon);
  Task<Result<std::set<WriteId>>> find_absent_writes(const Source& source,
                                                     std::vector<WriteId> ids);
  Task<Result<bool>> is_absent_write_obsolete(ShardId shard, const Source& source, WriteId id,
                                              Epoch horizon);
  Task<Result<bool>> is_key_collected(ShardId shard, const Source& source, ObjectKey key);
  Task<Result<std::optional<Tag>>> fetch_highest_tag(const Source& source, ObjectKey key);

  ClusterConnection& connection_;
  Store& store_;
  ShardTable& table_;
  RecentCommits recent_commits_;
  DeletedBucketFilter deleted_buckets_;
  Semaphore concurrent_pulls_{16};
  bool has_logged_missing_source_ = false;
};

}  // namespace dodeca
