#include "simulation/cluster/usage_checker.h"

#include "simulation/cluster/garbage_checker.h"

namespace dodeca {
namespace {

UsageByBucket count_records(Store& store, ShardId shard) {
  UsageByBucket totals;
  for (const WriteRecord& record : list_records(store, shard)) {
    if (!record.version || record.version->is_tombstone) continue;
    BucketUsage& usage = totals[record.key.bucket];
    if (record.key.kind == KeyKind::kPart) {
      usage.part_bytes += record.get_object_size();
    } else if (record.key.kind == KeyKind::kUpload) {
      ++usage.upload_count;
    } else {
      ++usage.object_count;
      usage.object_bytes += record.get_object_size();
    }
  }
  std::erase_if(totals, [](const auto& entry) { return entry.second == BucketUsage(); });
  return totals;
}

}  // namespace

void check_usage_counters(SimulatedCluster& cluster) {
  for (const Machine* machine : cluster.get_nodes()) {
    if (machine->node == nullptr) continue;
    Store& store = machine->node->get_store();
    for (const ShardId shard : store.list_shards()) {
      UsageByBucket counters;
      if (store.find_shard(shard.group)->is_being_removed ||
          !store.add_bucket_usage(shard.group, counters))
        continue;
      cluster.report.count_event("check: usage counters of a shard");
      if (counters == count_records(store, shard)) continue;
      cluster.report.add_violation(
          "usage: the counters of group={} on node={} differ from its records",
          to_integer(shard.group), machine->name);
    }
  }
}

}  // namespace dodeca
