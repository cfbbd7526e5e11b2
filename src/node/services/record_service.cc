#include "node/services/record_service.h"

#include <set>

#include "record/index_name.h"
#include "record/version_history.h"

namespace dodeca {
namespace {

// Records of multipart objects can be large, so a response is bounded by their blobs too.
constexpr std::size_t kMaxBlobsPerResponse = 32768;

bool is_response_full(std::size_t lookup_count, std::size_t blob_count) {
  return lookup_count >= kMaxRecordsPerResponse || blob_count >= kMaxBlobsPerResponse;
}

void record_offer(ShardState& shard, const GetSummaryRequest& request, std::uint64_t root_hash) {
  if (!request.offer || request.offer->slot >= kSlotCount || request.offer->root_hash == root_hash)
    return;
  shard.comparison.add_offer(request.offer->slot);
  shard.contents_changed.notify_all();
}

}  // namespace

template <class Request>
Task<Result<typename Request::Response>> RecordService::handle_request(Request request) {
  if constexpr (std::same_as<Request, GetSummaryRequest>) {
    const Result<ShardState*> admitted = co_await node_.table.admit_request(request.header);
    DODECA_CO_RETURN_IF_ERROR(admitted);
    // The next steps can fail for as long as the disk is full, and only an offer reveals a backlog.
    if (!node_.table.get_map_archive().get_last_status()) {
      if (const Result<ShardStatus> status = node_.table.get_stored_status(request.header.shard))
        record_offer(**admitted, request, status->root_hash);
    }
    // Every sync begins with this request, so 7 owners remember a new owner before it counts.
    DODECA_CO_RETURN_IF_ERROR(
        co_await node_.table.persist_ownership_epochs(request.header.shard.group));
    DODECA_CO_RETURN_IF_ERROR(co_await collector_.prepare_summary(request));
  }
  co_return co_await node_.run_fenced_lookup(
      request.header, [&](ShardState& shard) { return execute_request(shard, request); });
}

RecordService::RecordService(const ServiceContext& node, GarbageCollector& collector)
    : node_(node), collector_(collector) {
  register_handlers<GetSummaryRequest, ListChildrenRequest, ListWritesRequest, GetWritesRequest,
                    GetSuccessorsRequest>(
      node_.server, tasks_, [this](auto request) { return handle_request(std::move(request)); });
  node_.store.set_saved_key_observer([this](GroupId group, const ObjectKey& key) {
    saved_keys_.append_key(group, key, node_.connection.get_runtime().get_time());
  });
}

Result<ShardSummary> RecordService::execute_request(ShardState& shard,
                                                    const GetSummaryRequest& request) {
  const Result<ShardStatus> status = node_.table.get_stored_status(shard.id);
  DODECA_RETURN_IF_ERROR(status);
  record_offer(shard, request, status->root_hash);
  ShardSummary summary{shard.is_synced(), node_.table.has_synced_as_owner(shard), status->root_hash,
                       get_summary_write_count(*status), shard.omitted_stage_epoch};
  if (shard.is_synced()) summary.fenced_hash = shard.get_fenced_hash(status->root_hash);
  return summary;
}

Result<ListChildrenResponse> RecordService::execute_request(ShardState& shard,
                                                            const ListChildrenRequest& request) {
  if (request.parent.level >= kLeafLevel) {
    return make_error(ErrorCode::kInvalidArgument, "level={} has no children",
                      request.parent.level);
  }
  auto children = node_.store.list_child_summaries(shard.id, request.parent);
  DODECA_RETURN_IF_ERROR(children);
  ListChildrenResponse response{std::move(*children), saved_keys_.get_end_position()};
  if (request.parent.level > 0) return response;
  for (const std::vector<RangeSummary>* ranges = &response.children;
       !ranges->empty() && ranges->back().range.level < kLeafLevel;) {
    children = node_.store.list_child_summaries(shard.id, ranges->back().range);
    DODECA_RETURN_IF_ERROR(children);
    ranges = &response.newest_descendants.emplace_back(std::move(*children));
  }
  return response;
}

Result<std::vector<WriteSummary>> RecordService::execute_request(ShardState& shard,
                                                                 const ListWritesRequest& request) {
  return list_write_interval(node_.store, shard.id, request.first_id, request.last_timestamp_us,
                             kWritePageSize);
}

Result<GetWritesResponse> RecordService::execute_request(ShardState& shard,
                                                         const GetWritesRequest& request) {
  GetWritesResponse response;
  std::size_t blob_count = 0;
  for (const WriteId& id : request.ids) {
    if (is_response_full(response.processed_count, blob_count)) break;
    auto write = node_.store.find_write(shard.id, id);
    DODECA_RETURN_IF_ERROR(write);
    ++response.processed_count;
    if (!*write) continue;
    blob_count += (*write)->record.blobs.size();
    DODECA_RETURN_IF_ERROR(append_record(shard.id, std::move((*write)->record), response.records));
  }
  return response;
}

Result<GetSuccessorsResponse> RecordService::execute_request(ShardState& shard,
                                                             const GetSuccessorsRequest& request) {
  const std::uint64_t end_position =
      request.interval.end_position.value_or(saved_keys_.get_end_position());
  DODECA_RETURN_IF_ERROR(saved_keys_.check_interval(request.interval.first_position, end_position));
  GetSuccessorsResponse response;
  std::set<ObjectKey> visited_keys;
  std::size_t blob_count = 0;
  for (std::uint64_t position = request.interval.first_position; position < end_position;
       ++position) {
    if (is_response_full(visited_keys.size(), blob_count)) {
      response.remaining_interval = {position, end_position};
      break;
    }
    const ObjectKey* key = saved_keys_.find_key(shard.id.group, position);
    if (key == nullptr || !visited_keys.insert(*key).second) continue;
    auto write = find_successor(shard.id, *key);
    DODECA_RETURN_IF_ERROR(write);
    if (!*write) continue;
    blob_count += (*write)->record.blobs.size();
    const bool has_history =
        key->kind == KeyKind::kObject && !is_unversioned(*(*write)->record.version);
    DODECA_RETURN_IF_ERROR(append_record(shard.id, std::move((*write)->record), response.records));
    if (!has_history) continue;
    // An earlier head may have replaced the null version, and still be its successor.
    write = find_successor(shard.id, make_version_key(*key, kNullVersionId));
    DODECA_RETURN_IF_ERROR(write);
    if (!*write || (*write)->record.id == response.records.back().id) continue;
    blob_count += (*write)->record.blobs.size();
    response.records.push_back(std::move((*write)->record));
  }
  return response;
}

// The other owners may have collected that removal, and a pull can end after any response.
Status RecordService::append_record(ShardId shard, WriteRecord record,
                                    std::vector<WriteRecord>& records) {
  const ClusterMap& map = *node_.connection.get_map();
  if (record.begin_epoch < map.get_group(shard.group).checkpoint.horizon &&
      map.find_versioning(record.key.bucket) != nullptr) {
    if (const std::optional<ObjectKey> key = find_version_key(record)) {
      auto write = node_.store.find_highest_version(shard, *key);
      DODECA_RETURN_IF_ERROR(write);
      if (*write && (*write)->record.key == *key && (*write)->record.version->is_tombstone)
        records.push_back(std::move((*write)->record));
    }
  }
  records.push_back(std::move(record));
  return {};
}

Result<std::optional<StoredWrite>> RecordService::find_successor(ShardId shard,
                                                                 const ObjectKey& key) {
  auto write = node_.store.find_saved_version(shard, key);
  if (!write || *write || key.kind != KeyKind::kPart) return write;
  // The tombstone that has removed the part may be logged after the end of the interval.
  return node_.store.find_saved_version(shard, make_upload_key(key, key.upload_id));
}

}  // namespace dodeca
