#include "memory_backend.h"

namespace dodeca::s3 {

class MemoryBackend::Reader final : public ObjectReader {
 public:
  Reader(MemoryBackend& backend, Object object, ByteRange range)
      : backend_(backend),
        object_(std::move(object)),
        interval_(resolve_range(range, object_.content.size())),
        offset_(interval_.begin) {}

  const WriteRecord& get_record() const override { return object_.record; }
  ByteInterval get_interval() const override { return interval_; }
  std::uint64_t limit_buffered_bytes(std::uint64_t size) override { return size; }
  bool discard_buffers(std::uint64_t unread_size) override {
    offset_ -= unread_size;
    return true;
  }
  Task<Result<BufferChain>> read_next() override {
    DODECA_CO_RETURN_IF_ERROR(backend_.object_status);
    const std::size_t size = std::min(kReadSize, interval_.end - offset_);
    if (size == 0) co_return BufferChain();
    backend_.read_size += size;
    co_return BufferChain{object_.content.get_slice(std::exchange(offset_, offset_ + size), size)};
  }

 private:
  MemoryBackend& backend_;
  Object object_;
  ByteInterval interval_;
  std::uint64_t offset_;
};

class MemoryBackend::Writer final : public ObjectWriter {
 public:
  Writer(MemoryBackend& backend, ObjectKey key, WriteCondition condition, Requester* requester)
      : backend_(backend),
        key_(std::move(key)),
        condition_(std::move(condition)),
        requester_(requester) {}

  void select_layout(BlobLayout layout, std::uint64_t /*expected_size*/) override {
    layout_ = layout;
  }
  Task<Status> append(Buffer data) override {
    if (backend_.before_append) co_await backend_.before_append();
    content_ += data.get_view();
    co_return backend_.object_status;
  }
  Task<Status> commit(ObjectAttributes attributes) override {
    DODECA_CO_RETURN_IF_ERROR(backend_.object_status);
    DODECA_CO_RETURN_IF_ERROR(co_await backend_.admit_commit(key_, condition_, requester_));
    if (requester_ != nullptr) requester_->amend_attributes(attributes);
    version_.attributes = attributes;
    WriteRecord record{.key = key_, .version = Version{.attributes = std::move(attributes)}};
    const BlobId blob{++backend_.write_count_};
    if (!content_.empty()) record.blobs.push_back({blob, content_.size(), layout_});
    backend_.blobs_[blob] = Buffer(std::move(content_));
    backend_.objects_[key_] = {std::move(record), backend_.blobs_[blob]};
    co_return {};
  }
  const Version& get_version() const override { return version_; }

 private:
  MemoryBackend& backend_;
  ObjectKey key_;
  WriteCondition condition_;
  Requester* requester_;
  Version version_;
  BlobLayout layout_{};
  std::string content_;
};

Task<Status> MemoryBackend::set_bucket_configuration(SectionChange change, ChangeOrigin /*origin*/,
                                                     const Requester* /*requester*/) {
  if (before_monitor_request) co_await before_monitor_request();
  DODECA_CO_RETURN_IF_ERROR(monitor_status);
  ++committed_map.epoch;
  DODECA_CO_RETURN_IF_ERROR(apply_section_change(change, committed_map, committed_configurations));
  co_return co_await refresh_map();
}

Task<Status> MemoryBackend::refresh_map() {
  if (before_monitor_request) co_await before_monitor_request();
  ++refresh_count;
  DODECA_CO_RETURN_IF_ERROR(monitor_status);
  local_map_ = std::make_shared<ClusterMap>(committed_map);
  local_configurations_ = committed_configurations;
  co_return {};
}

Task<Status> MemoryBackend::create_bucket(std::string name, std::string /*owner*/,
                                          ChangeOrigin /*origin*/, const Requester* /*requester*/) {
  if (before_monitor_request) co_await before_monitor_request();
  DODECA_CO_RETURN_IF_ERROR(monitor_status);
  const Bucket bucket{
      BucketId(committed_map.buckets.size() + committed_map.deleted_buckets.size() + 1)};
  if (committed_map.buckets.emplace(name, bucket).second) co_return {};
  co_return make_error(ErrorCode::kAlreadyExists, "bucket={} exists", name);
}

Task<Status> MemoryBackend::delete_bucket(BucketId bucket, ChangeOrigin /*origin*/,
                                          Requester* requester) {
  if (before_monitor_request) co_await before_monitor_request();
  DODECA_CO_RETURN_IF_ERROR(monitor_status);
  const Result<ListPage> page = co_await list_objects({bucket});
  DODECA_CO_RETURN_IF_ERROR(page);
  if (!page->entries.empty()) co_return make_error(ErrorCode::kFailedPrecondition, "not empty");
  DODECA_CO_RETURN_IF_ERROR(co_await check_cancellation(requester));
  std::erase_if(committed_map.buckets,
                [&](const auto& entry) { return entry.second.id == bucket; });
  committed_map.deleted_buckets[bucket] = committed_map.epoch;
  co_return co_await refresh_map();
}

Task<Result<ListPage>> MemoryBackend::list_objects(ListQuery query) {
  DODECA_CO_RETURN_IF_ERROR(object_status);
  ListPage page;
  for (const auto& [key, object] : objects_) {
    if (key.bucket != query.bucket || key.kind != query.kind || !key.name.starts_with(query.prefix))
      continue;
    const ObjectAttributes& attributes = object.record.version->attributes;
    ListEntry entry{make_index_name(key), false, object.content.size(), attributes.etag,
                    attributes.modification_time};
    const std::size_t index = key.name.find(query.delimiter, query.prefix.size());
    if (!query.delimiter.empty() && index != std::string::npos) {
      entry = {key.name.substr(0, index + query.delimiter.size()), true};
    }
    if (entry.name <= query.start_after) continue;
    page.is_truncated = page.entries.size() == query.max_entry_count;
    if (page.is_truncated) break;
    query.start_after = entry.name;
    page.entries.push_back(std::move(entry));
  }
  co_return page;
}

std::unique_ptr<ObjectWriter> MemoryBackend::begin_write(ObjectKey key, WriteCondition condition,
                                                         Requester* requester) {
  return std::make_unique<Writer>(*this, std::move(key), std::move(condition), requester);
}

Task<Status> MemoryBackend::delete_object(ObjectKey key, WriteCondition condition,
                                          Requester* requester, Version* /*written_version*/) {
  if (before_object_operation) co_await before_object_operation();
  DODECA_CO_RETURN_IF_ERROR(co_await admit_commit(key, condition, requester));
  DODECA_CO_RETURN_IF_ERROR(object_status);
  objects_.erase(key);
  tombstones_[key] = {.is_tombstone = true,
                      .attributes = {.modification_time = runtime_.get_wall_time()}};
  co_return {};
}

Task<Result<std::optional<Version>>> MemoryBackend::get_highest_version(ObjectKey key) {
  if (objects_.contains(key)) co_return objects_.at(key).record.version;
  co_return tombstones_.contains(key) ? std::optional(tombstones_.at(key)) : std::nullopt;
}

Task<Result<WriteRecord>> MemoryBackend::get_record(ObjectKey key, CachePolicy policy) {
  const Result<std::unique_ptr<ObjectReader>> reader =
      co_await open_object(std::move(key), {}, policy);
  DODECA_CO_RETURN_IF_ERROR(reader);
  co_return (*reader)->get_record();
}

Task<Result<std::unique_ptr<ObjectReader>>> MemoryBackend::open_object(ObjectKey key,
                                                                       ByteRange range,
                                                                       CachePolicy policy) {
  last_cache_policy = policy;
  if (before_object_operation) co_await before_object_operation();
  DODECA_CO_RETURN_IF_ERROR(object_status);
  const auto entry = objects_.find(key);
  if (entry == objects_.end()) co_return make_error(ErrorCode::kNotFound, "the key is absent");
  co_return std::make_unique<Reader>(*this, entry->second, range);
}

Task<Result<ObjectAttributes>> MemoryBackend::revise_version(WriteRecord base,
                                                             RevisionKind /*kind*/,
                                                             AttributeUpdate update,
                                                             Requester* requester) {
  DODECA_CO_RETURN_IF_ERROR(object_status);
  DODECA_CO_RETURN_IF_ERROR(co_await admit_commit(base.key, {}, requester));
  if (!objects_.contains(base.key)) co_return make_error(ErrorCode::kNotFound, "the key is absent");
  ObjectAttributes& attributes = objects_.at(base.key).record.version->attributes;
  if (!update(attributes)) co_return make_condition_error();
  co_return attributes;
}

Task<Result<UploadId>> MemoryBackend::create_upload(ObjectKey key, ObjectAttributes attributes) {
  const UploadId id{{++write_count_}, 1};
  DODECA_CO_RETURN_IF_ERROR(
      co_await link_blobs(make_upload_key(key, id), {}, std::move(attributes), {}, {}, {}, {}));
  co_return id;
}

Task<Result<std::vector<PartVersion>>> MemoryBackend::list_parts(ObjectKey upload_key,
                                                                 PartRange range) {
  DODECA_CO_RETURN_IF_ERROR(object_status);
  std::vector<PartVersion> parts;
  for (std::uint32_t number = range.first; number <= range.last; ++number) {
    const auto entry = objects_.find(make_part_key(upload_key, number));
    if (entry != objects_.end()) parts.push_back(make_part_version(entry->second.record));
  }
  co_return parts;
}

Task<Status> MemoryBackend::link_blobs(ObjectKey key, std::vector<BlobReference> blobs,
                                       ObjectAttributes attributes, WriteCondition condition,
                                       Requester* requester, std::vector<PartVersion> /*parts*/,
                                       Version* /*written_version*/) {
  if (before_append) co_await before_append();
  DODECA_CO_RETURN_IF_ERROR(object_status);
  DODECA_CO_RETURN_IF_ERROR(co_await admit_commit(key, condition, requester));
  if (attributes.upload_id && closes_completed_uploads)
    objects_.erase(make_upload_key(key, *attributes.upload_id));
  std::string content;
  for (const BlobReference& blob : blobs) content += blobs_.at(blob.id).get_view();
  objects_[key] = {{.key = key,
                    .blobs = std::move(blobs),
                    .version = Version{.attributes = std::move(attributes)}},
                   Buffer(std::move(content))};
  co_return {};
}

Task<Status> MemoryBackend::decide_abort(ObjectKey upload_key, Requester* requester) {
  DODECA_CO_RETURN_IF_ERROR(co_await get_record(upload_key, CachePolicy::kValidate));
  co_return co_await delete_object(std::move(upload_key), {}, requester, nullptr);
}

Task<Status> MemoryBackend::admit_commit(const ObjectKey& key, const WriteCondition& condition,
                                         Requester* requester) {
  if (requester != nullptr) last_arrival = requester->get_arrival();
  if (before_commit) co_await before_commit();
  DODECA_CO_RETURN_IF_ERROR(co_await check_cancellation(requester));
  const auto entry = objects_.find(key);
  if (evaluate_condition(condition, entry == objects_.end() ? nullptr : &entry->second.record))
    co_return {};
  co_return make_error(ErrorCode::kConditionFailed, "the condition does not hold");
}

}  // namespace dodeca::s3
