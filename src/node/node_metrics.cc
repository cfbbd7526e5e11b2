#include "node/node_metrics.h"

#include "map/admission.h"
#include "map/id_ranges.h"

namespace dodeca {

Status check_node_readiness(const ClusterMap& map, const ShardTable& table) {
  if (!contains_node(map, table.get_node_id())) {
    return make_error(ErrorCode::kUnavailable, "not registered with the monitors");
  }
  const NodeInfo& node = map.get_node(table.get_node_id());
  if (!node.is_up) return make_error(ErrorCode::kUnavailable, "marked down");
  if (!has_caught_up(node)) return make_error(ErrorCode::kUnavailable, "catching up");
  return {};
}

void write_node_metrics(const ClusterMap& map, const Store& store, const TrafficCounters& traffic,
                        MetricsWriter& writer) {
  const std::vector<ShardId> shards = store.list_shards();
  ShardStatus totals;
  for (const ShardId id : shards) {
    const ShardStatus& shard = *store.find_shard(id.group);
    totals.write_count += shard.write_count;
    totals.incomplete_write_count += shard.incomplete_write_count;
    totals.piece_bytes += shard.piece_bytes;
  }
  const StoreUsage usage = store.get_usage();
  write_map_epoch(map.epoch, writer);
  writer.add_gauge("dodeca_node_used_bytes", "Bytes that count against the capacity.",
                   usage.used_bytes);
  writer.add_gauge("dodeca_node_fast_used_bytes", "Bytes in the fast directory.",
                   usage.fast_used_bytes);
  writer.add_gauge("dodeca_node_piece_bytes", "Bytes of the stored pieces.", totals.piece_bytes);
  writer.add_gauge("dodeca_node_records", "Stored write records.", totals.write_count);
  writer.add_gauge("dodeca_node_incomplete_records", "Stored write records that lack a piece.",
                   totals.incomplete_write_count);
  writer.add_gauge("dodeca_node_disk_full", "Whether new pieces may be refused.", usage.is_full);
  writer.add_gauge("dodeca_node_disk_stall_seconds", "Time without progress of the disk.",
                   convert_to_float_seconds(usage.stall_duration));
  writer.add_counter("dodeca_node_read_errors_total", "Reads that the disk has failed.",
                     store.get_read_error_count());
  writer.add_histogram("dodeca_node_commit_duration_seconds", "Durable writes of the log.",
                       store.get_commit_latency());
  write_traffic_counters("dodeca_node_background_bytes_total", traffic, writer);
}

}  // namespace dodeca
