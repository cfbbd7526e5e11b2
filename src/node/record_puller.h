#pragma once

#include <functional>

#include "node/group_view.h"
#include "node/reconciliation_protocol.h"
#include "node/shard_table.h"

namespace dodeca {

// The sources of a pull. Only tenured owners are sources.
struct PulledSources {
  SlotSet slots;
  SlotSet synced_slots;
};

// Returns whether `sources` hold every record that a sync must recover: 7 owners of which 5 are
// synced, or any 8.
bool is_sync_quorum(const PulledSources& sources);

// Returns up to `max_count` writes, from `first_id` to the last with `last_timestamp_us`.
Result<std::vector<WriteSummary>> list_write_interval(Store& store, ShardId shard, WriteId first_id,
                                                      std::uint64_t last_timestamp_us,
                                                      std::size_t max_count);

// Copies the write records that this node lacks from the owners of a group. After a pull, the node
// has every write that a source had when it answered, or a saved version that supersedes it. Equal
// shards cost one round trip; otherwise the cost follows the number of differing leaves.
class RecordPuller {
 public:
  RecordPuller(ClusterConnection& connection, Store& store, ShardTable& table)
      : connection_(connection), store_(store), table_(table) {}

  // Asks the owners of `slots`, and pulls from the first ones that satisfy `is_sufficient`. For
  // `checkpoint_epoch`, see GetSummaryRequest.
  Task<Status> pull_records(ShardId shard, SlotSet slots,
                            std::function<bool(const PulledSources&)> is_sufficient,
                            Epoch checkpoint_epoch = 0);
  // Pulls from the owners of all `slots`, which must be synced.
  Task<Status> pull_from_all(ShardId shard, SlotSet slots, Epoch checkpoint_epoch = 0);
  // Succeeds if the owners of `slots` could complete a sync now. Pulls nothing.
  Task<Status> check_sync_sources(ShardId shard, SlotSet slots);
  // Offers the root hash to the owner of `slot`, which pulls if its own differs. Returns whether
  // the hashes were equal.
  Task<Result<bool>> offer_summary(ShardId shard, SlotIndex slot);

 private:
  struct Source {
    Address address;
    ShardHeader header;
    std::uint64_t root_hash = 0;
  };

  // Returns one source for each distinct root hash.
  Task<Result<std::vector<Source>>> find_sources(
      ShardId shard, SlotSet slots, std::function<bool(const PulledSources&)> is_sufficient,
      Epoch checkpoint_epoch);
  Task<Status> pull_differences(ShardId shard, const Source& source);
  Task<Status> pull_range(ShardId shard, const Source& source, SummaryRange range);
  Task<Status> pull_interval(ShardId shard, const Source& source, SummaryRange first,
                             SummaryRange last);
  Task<Status> pull_writes(ShardId shard, const Source& source, std::vector<WriteId> ids);
  Task<> store_write(ShardId shard, Epoch changed_epoch, WriteRecord record, Status& status);

  ClusterConnection& connection_;
  Store& store_;
  ShardTable& table_;
  Semaphore concurrent_pulls_{16};
};

}  // namespace dodeca
