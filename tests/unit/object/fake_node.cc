#include "fake_node.h"

#include "codec/layout.h"
#include "fake_monitor.h"
#include "node/services/version_scan.h"

namespace dodeca {

FakeNode::FakeNode(Simulator& simulator, const ClusterMap& map, NodeId id)
    : simulator_(simulator), map_(map), id_(id) {
  start_process();
}

template <class... Requests>
void FakeNode::register_handlers(RpcServer& server, TaskScope& scope) {
  (server.register_handler<Requests>(
       scope, [this](Requests request) { return serve_request(std::move(request)); }),
   ...);
}

template <class Request>
Task<Result<typename Request::Response>> FakeNode::serve_request(Request request) {
  ++request_counts[Request::kMethod];
  // It waits for no disk and no queue.
  if (std::same_as<Request, GetWallTimeRequest>) co_return handle_request(request);
  if (delay > 0s) co_await process->sleep_for(delay);
  if (error) co_return Failure(*error);
  co_return handle_request(request);
}

void FakeNode::start_process() {
  const NodeInfo& info = map_.get_node(id_);
  process.emplace(simulator_, info.name, info.address.host);
  RpcServer& server =
      process->adopt_object(RpcServer::create(*process, kFakeCredentials, info.address).value());
  register_handlers<GetMapRequest, PutBlocksRequest, PutWriteRequest, GetTagRequest, ReadRequest,
                    GetBlocksRequest, LocateRequest, AuditRequest, ListRequest, GetWallTimeRequest>(
      server, process->create_object<TaskScope>());
}

Result<GetWallTimeRequest::Response> FakeNode::handle_request(
    const GetWallTimeRequest& /*request*/) {
  return GetWallTimeRequest::Response{process->get_wall_time()};
}

const WriteRecord* FakeNode::find_highest_version(const ObjectKey& key) const {
  const auto writes = records.find(key);
  if (writes == records.end()) return nullptr;
  const WriteRecord* highest = nullptr;
  for (const auto& [id, record] : writes->second) {
    if (record.version && (highest == nullptr || record.version->tag > highest->version->tag)) {
      highest = &record;
    }
  }
  return highest;
}

void FakeNode::merge_record(const WriteRecord& record) {
  WriteRecord& stored = records[record.key].try_emplace(record.id, record).first->second;
  if (record.get_state() > stored.get_state()) stored = record;
}

bool FakeNode::has_pieces(const WriteRecord& record) const {
  return std::ranges::all_of(record.blobs, [&](const BlobReference& blob) {
    return blobs.contains(blob.id) && blobs.at(blob.id).size() == get_row_count(blob.size);
  });
}

Status FakeNode::check_fence(const ShardHeader& header, bool is_fenced) const {
  const SlotAssignment& slot = map_.get_slot(header.shard);
  const bool is_admitted =
      is_fenced
          ? slot.owner == id_ && header.changed_epoch == get_changed_epoch(map_, header.shard.group)
          : slot.owner == id_ || slot.previous_holder == id_;
  if (is_admitted) return {};
  return make_error(ErrorCode::kStaleEpoch, "changed_epoch={} is stale", header.changed_epoch);
}

void FakeNode::store_blocks(const BlobId& blob, const std::vector<Block>& blocks) {
  DODECA_CHECK(blocks.size() <= kMaxBlocksPerMessage);
  for (const Block& block : blocks) blobs[blob][block.row] = block;
}

std::vector<Block> FakeNode::read_blocks(const BlobId& blob, RowIndex first_row,
                                         RowIndex row_count) {
  DODECA_CHECK(row_count <= kMaxBlocksPerMessage);
  std::vector<Block> blocks;
  for (const auto& [row, block] : blobs[blob]) {
    if (row >= first_row && row - first_row < row_count) blocks.push_back(block);
  }
  sent_block_count += blocks.size();
  return blocks;
}

Result<MapUpdate> FakeNode::handle_request(const GetMapRequest& /*request*/) {
  return MapUpdate{.snapshot = Buffer(serialize(map_))};
}

Result<EmptyResponse> FakeNode::handle_request(const PutBlocksRequest& request) {
  DODECA_RETURN_IF_ERROR(check_fence(request.header, false));
  store_blocks(request.blob, request.blocks);
  return EmptyResponse{};
}

Result<PutWriteResponse> FakeNode::handle_request(const PutWriteRequest& request) {
  if (before_put_write) before_put_write(request);
  if (write_error) return Failure(*write_error);
  DODECA_RETURN_IF_ERROR(check_fence(request.header));
  const WriteRecord& record = request.record;
  store_blocks(record.id, request.blocks);
  merge_record(record);
  PutWriteResponse response{is_synced, has_pieces(record)};
  if (const WriteRecord* highest = find_highest_version(record.key)) {
    response.highest_tag = highest->version->tag;
  }
  response.has_other_versions = std::ranges::any_of(records[record.key], [&](const auto& entry) {
    return entry.first != record.id && entry.second.version;
  });
  return response;
}

Result<GetTagResponse> FakeNode::handle_request(const GetTagRequest& request) {
  DODECA_RETURN_IF_ERROR(check_fence(request.header));
  const WriteRecord* highest = find_highest_version(request.key);
  GetTagResponse response{is_synced};
  if (highest != nullptr) response.highest_tag = highest->version->tag;
  if (const auto writes = records.find(request.key); writes != records.end()) {
    response.has_staged_writes = std::ranges::any_of(
        writes->second, [](const auto& entry) { return !entry.second.version; });
  }
  return response;
}

Result<ReadResponse> FakeNode::handle_request(const ReadRequest& request) {
  DODECA_RETURN_IF_ERROR(check_fence(request.header));
  const WriteRecord* highest = find_highest_version(request.key);
  if (highest == nullptr) return ReadResponse{is_synced};
  ReadResponse response{is_synced, *highest, has_pieces(*highest)};
  std::uint64_t offset = resolve_range(request.range, highest->get_object_size()).begin;
  for (const BlobReference& blob : highest->blobs) {
    if (offset < blob.size) {
      if (!get_layout(blob.layout).plan_read(blob.size, {offset, offset + 1}, 1).slot)
        response.blocks = read_blocks(blob.id, offset / kRowSize, request.max_row_count);
      break;
    }
    offset -= blob.size;
  }
  return response;
}

Result<GetBlocksResponse> FakeNode::handle_request(const GetBlocksRequest& request) {
  if (before_get_blocks) before_get_blocks(request);
  DODECA_RETURN_IF_ERROR(check_fence(request.header, /*is_fenced=*/false));
  return GetBlocksResponse{read_blocks(request.blob, request.first_row, request.row_count)};
}

Result<LocateResponse> FakeNode::handle_request(const LocateRequest& request) {
  DODECA_RETURN_IF_ERROR(check_fence(request.header));
  const WriteRecord* highest = find_highest_version(request.key);
  if (highest == nullptr) return LocateResponse{is_synced};
  return LocateResponse{is_synced, *highest, has_pieces(*highest)};
}

// Each page has one record.
Result<AuditResponse> FakeNode::handle_request(const AuditRequest& request) {
  DODECA_RETURN_IF_ERROR(check_fence(request.header));
  if (!is_synced) return make_error(ErrorCode::kUnavailable, "the shard is syncing");
  std::map<WriteId, const WriteRecord*> shard_records;
  for (const auto& [key, writes] : records) {
    if (get_group_of_key(map_, key) != request.header.shard.group) continue;
    for (const auto& [id, record] : writes) shard_records[id] = &record;
  }
  auto entry = shard_records.lower_bound(request.cursor.value_or(WriteId{}));
  if (entry == shard_records.end()) return AuditResponse{};
  AuditResponse response{.record_count = 1};
  if (!has_pieces(*entry->second)) response.damaged_keys = {entry->second->key};
  if (request.lists_objects)
    response.object_records = {{*entry->second, response.damaged_keys.empty()}};
  if (++entry != shard_records.end()) response.next_cursor = entry->first;
  return response;
}

Result<ListResponse> FakeNode::handle_request(const ListRequest& request) {
  std::vector<GroupId> groups;
  for (std::size_t index = 0; index < map_.groups.size() && is_synced; ++index) {
    if (std::ranges::count(map_.groups[index].slots, id_, &SlotAssignment::owner) > 0) {
      groups.push_back(GroupId(index));
    }
  }
  const IndexScanner scanner = [&](std::string_view first_name, const VersionVisitor& visitor) {
    for (auto entry = records.lower_bound({request.bucket, std::string(first_name)});
         entry != records.end() && entry->first.bucket == request.bucket; ++entry) {
      ++scanned_key_count;
      const WriteRecord* highest = find_highest_version(entry->first);
      if (highest != nullptr &&
          !visitor(get_group_of_key(map_, entry->first), summarize_version(*highest), false))
        break;
    }
    return Status{};
  };
  Result<ListResponse> response = scan_index(map_, groups, request, scanner);
  while (response) {
    const std::optional<ListRequest> remaining = find_remaining_request(request, *response);
    if (!remaining) break;
    append_response_part(*response, scan_index(map_, groups, *remaining, scanner).value());
  }
  return response;
}

}  // namespace dodeca
