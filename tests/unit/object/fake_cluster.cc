#include "fake_cluster.h"

#include <numeric>

namespace dodeca {

FakeCluster::FakeCluster(FakeClusterOptions options) : simulator(options.seed) {
  map.header.feature_version = kLatestFeatureVersion;
  map.header.placement_state = PlacementState::kActive;
  for (std::uint32_t id = 1; id <= 5; ++id) {
    monitors.emplace_back(
        simulator, map.header.monitors.emplace_back(MonitorInfo{
                       MonitorId{id}, fmt::format("mon{}", id), "", {make_host(900 + id), 7000}}));
  }
  for (int index = 0; index < options.node_count; ++index) {
    map.nodes.push_back({.name = fmt::format("node{}", index),
                         .address = {make_host(1 + index), 7000},
                         .is_up = true,
                         .fence_epoch = 1,
                         .has_reported = true});
    nodes.emplace_back(simulator, map, NodeId(index));
  }
  std::vector<int> node_indexes(options.node_count);
  std::iota(node_indexes.begin(), node_indexes.end(), 0);
  map.groups.resize(options.group_count);
  for (PlacementGroup& group : map.groups) {
    for (int slot = 0; slot < kSlotCount; ++slot)
      group.slots[slot].owner = NodeId(node_indexes[slot]);
    simulator.get_random().shuffle_elements(node_indexes);
  }
  set_leader(0);
  commit_map();
  connection = &gateway.create_object<ClusterConnection>(gateway, make_connection_options());
  client = &gateway.adopt_object(ObjectClient::create(*connection));
  simulator.run_for(100ms);
}

void FakeCluster::commit_map() {
  ++map.epoch;
  for (FakeMonitor& monitor : monitors) monitor.publish_map(map);
}

void FakeCluster::fence_groups() {
  ++map.epoch;
  for (PlacementGroup& group : map.groups) group.min_changed_epoch = map.epoch;
}

void FakeCluster::set_leader(int monitor_index) {
  for (FakeMonitor& monitor : monitors) monitor.leader = map.header.monitors[monitor_index].address;
}

ConnectionOptions FakeCluster::make_connection_options() const {
  ConnectionOptions options{.credentials = kFakeCredentials};
  for (const MonitorInfo& monitor : map.header.monitors) {
    options.monitor_addresses.push_back(monitor.address);
  }
  return options;
}

Task<Status> FakeCluster::write_object(ObjectKey key, std::string content, std::size_t chunk_size) {
  const std::unique_ptr<ObjectWriter> writer = client->begin_write(std::move(key));
  for (std::size_t offset = 0; offset < content.size(); offset += chunk_size) {
    DODECA_CO_RETURN_IF_ERROR(co_await writer->append(Buffer(content.substr(offset, chunk_size))));
  }
  co_return co_await writer->commit({.etag = "etag"});
}

Task<Result<std::string>> FakeCluster::read_object(ObjectKey key, ByteRange range) {
  const auto reader = co_await client->open_object(std::move(key), range);
  DODECA_CO_RETURN_IF_ERROR(reader);
  co_return co_await read_to_end(**reader);
}

Task<Result<std::string>> FakeCluster::read_to_end(ObjectReader& reader) {
  std::string content;
  while (true) {
    const Result<BufferChain> bytes = co_await reader.read_next();
    DODECA_CO_RETURN_IF_ERROR(bytes);
    if (bytes->empty()) co_return content;
    for (const Buffer& buffer : *bytes) content += buffer.get_view();
  }
}

WriteRecord FakeCluster::insert_version(const ObjectKey& key, const std::vector<std::string>& parts,
                                        SlotSet slots, bool is_saved) {
  const WriteId id{++inserted_count, 0};
  WriteRecord record{.id = id,
                     .key = key,
                     .version = Version{{map.epoch, inserted_count, id},
                                        parts.empty(),
                                        {.etag = std::to_string(inserted_count)}},
                     .is_saved = is_saved};
  for (const std::string& part : parts) {
    if (part.empty()) continue;
    const BlobId blob{inserted_count, record.blobs.size() + 1};
    record.blobs.push_back({blob, part.size()});
    for (RowIndex row = 0; row < get_row_count(part.size()); ++row) {
      const auto blocks = encode_row(blob, row, Buffer(part.substr(row * kRowSize, kRowSize)));
      for (int slot = 0; slot < kSlotCount; ++slot)
        get_owner(key, slot).blobs[blob][row] = blocks[slot];
    }
  }
  for (int slot = 0; slot < kSlotCount; ++slot) {
    if (slots.contains(slot)) get_owner(key, slot).merge_record(record);
  }
  return record;
}

FakeNode& FakeCluster::get_owner(const ObjectKey& key, int slot) {
  return nodes[to_integer(map.get_group(get_group_of_key(map, key)).slots[slot].owner)];
}

std::uint64_t FakeCluster::count_holders(const WriteId& id) {
  return sum_over_nodes([&](const FakeNode& node) {
    const WriteRecord* highest = node.find_highest_version(kKey);
    return highest != nullptr && highest->id == id;
  });
}

}  // namespace dodeca
