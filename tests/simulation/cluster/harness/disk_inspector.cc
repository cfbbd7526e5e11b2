#include "simulation/cluster/harness/disk_inspector.h"

namespace dodeca {

DiskCopy::DiskCopy(const Machine& machine, const ClusterOptions& options) {
  const auto take_durable_snapshot = [&random =
                                          simulator_.get_random()](const SimulatedDisk& disk) {
    SimulatedDisk::Snapshot contents = disk.take_snapshot();
    for (auto& [name, file] : contents.files) file.lose_unsynced_changes(random, 1);
    for (auto& [name, index] : contents.indexes) index.lose_unflushed_batches(random, 1);
    return contents;
  };
  disk_.restore_snapshot(take_durable_snapshot(*machine.disk));
  if (const SimulatedDisk* slow_disk = machine.disk->find_slow_disk())
    disk_.add_slow_disk().restore_snapshot(take_durable_snapshot(*slow_disk));
  const NodeDirectories directories = open_node_directories(process_, disk_);
  auto store = simulator_.run_task(
      process_, Store::open(process_, *directories.data,
                            {.cluster_id = kSimulatedClusterId,
                             .capacity_bytes = options.node_capacity_bytes,
                             .fast_directory = directories.fast,
                             .fast_capacity_bytes = options.fast_capacity_bytes}));
  if (store) store_ = &process_.adopt_object(std::move(*store));
}

bool DiskCopy::verify_pieces(ShardId shard, const WriteRecord& record) {
  return std::ranges::all_of(record.blobs, [&](const BlobReference& blob) {
    const RowIndex row_count = get_row_count(blob.size);
    const auto blocks =
        simulator_.run_task(process_, store_->read_blocks(shard, blob.id, 0, row_count));
    return blocks && blocks->size() == row_count &&
           std::ranges::all_of(*blocks, [&](const Block& block) {
             return verify_block(blob.id, shard.slot, block);
           });
  });
}

Store* DiskInspector::get_store(const Machine& machine) {
  // A failed store answers no lookup, while its process still tells the leader the cause.
  const bool has_store =
      machine.node != nullptr && (!machine.is_stopping || machine.node->get_store().check_disk());
  if (has_store && !copies_every_disk_) return &machine.node->get_store();
  return get_copy(machine).get_store();
}

DiskCopy& DiskInspector::get_copy(const Machine& machine) {
  CachedCopy& cached = copies_[machine.address];
  if (!cached.copy || cached.stop_count != machine.stop_count) {
    cached = {machine.stop_count, std::make_unique<DiskCopy>(machine, cluster_.get_options())};
    cluster_.report.count_event("check: disk copy opened");
  }
  return *cached.copy;
}

HeldWrite DiskInspector::inspect_write(const Machine& machine, ShardId shard,
                                       const WriteRecord& record) {
  Store* store = get_store(machine);
  if (store == nullptr) return {};
  HeldWrite held;
  auto write = store->find_highest_version(shard, record.key).value_or(std::nullopt);
  if (!write || write->record.id != record.id) {
    held.has_higher_version = write && write->record.version->tag > record.version->tag;
    write = store->find_write(shard, record.id).value_or(std::nullopt);
  }
  held.has_version = write && write->record.version;
  held.has_pieces = write && write->has_pieces &&
                    (!copies_every_disk_ || get_copy(machine).verify_pieces(shard, record));
  return held;
}

bool DiskInspector::has_shard(const Machine& machine, ShardId shard) {
  const Store* store = get_store(machine);
  const ShardStatus* status = store != nullptr ? store->find_shard(shard.group) : nullptr;
  return status != nullptr && status->id == shard && !status->is_being_removed;
}

}  // namespace dodeca
