#include "object/object_client.h"

#include "object/bucket_deletion.h"
#include "object/cache/caching_writer.h"
#include "object/cache/home_client.h"
#include "object/consensus/commands/abort.h"
#include "object/consensus/commands/completion.h"
#include "object/multipart/closed_upload_detection.h"
#include "object/multipart/decided_completion.h"
#include "object/multipart/part_listing.h"
#include "object/read/streaming_reader.h"
#include "object/tails/tail_reader.h"
#include "object/versioning/head_refresh.h"
#include "object/write/ordered_write.h"
#include "object/write/revision.h"
#include "object/write/two_round_write.h"
#include "record/rebase.h"
#include "record/tail_key.h"

namespace dodeca {
namespace {

class QuorumClient final : public ObjectClient {
 public:
  QuorumClient(ClusterConnection& connection, ObjectClientOptions options)
      : context_{connection, std::move(options.cache)},
        mark_policy_(options.mark_policy),
        publishes_revisions_(options.publishes_revisions) {
    connection.get_pause_detector().start_timer();
    context_.block_memory.reserver = std::move(options.block_reserver);
    if (context_.cache) {
      context_.witness.emplace(connection, context_.cache->get_feeds(), std::move(options.witness));
      if (options.uses_read_copies) context_.homes = std::make_shared<HomeClient>(connection);
    }
  }

  std::unique_ptr<ObjectWriter> begin_write(ObjectKey key, WriteCondition condition,
                                            Requester* requester) override {
    if (requester != nullptr && requester->allows_reservation())
      return make_ordered_write(std::move(key), std::move(condition), requester);
    if (!condition && context_.cache && key.kind == KeyKind::kObject) {
      return std::make_unique<CachingWriter>(context_, std::move(key), requester);
    }
    return make_write(std::move(key), std::move(condition), requester);
  }

  Task<Status> delete_object(ObjectKey key, WriteCondition condition, Requester* requester,
                             Version* written_version) override {
    std::unique_ptr<StagedWrite> write = make_write(key, condition, requester);
    Status status = co_await write->commit_tombstone();
    if (has_error_code(status, ErrorCode::kNoSpace) && co_await replaces_null_object(key)) {
      auto replacement = make_ordered_write(std::move(key), std::move(condition), requester);
      replacement->use_deletion_reserve();
      write = std::move(replacement);
      status = co_await write->commit_tombstone();
    }
    DODECA_CO_RETURN_IF_ERROR(status);
    if (written_version != nullptr) *written_version = write->get_version();
    co_return Status{};
  }

  Task<Result<WriteRecord>> get_record(ObjectKey key, CachePolicy policy) override {
    Result<ReadResult> result = co_await read_latest_version(context_, key, kEmptyRange, policy);
    DODECA_CO_RETURN_IF_ERROR(result);
    if (needs_confirmation(key, result->record))
      DODECA_CO_RETURN_IF_ERROR(co_await confirm_read(key, kEmptyRange, *result));
    co_return std::move(result->record);
  }

  Task<Result<std::optional<Version>>> get_highest_version(ObjectKey key) override {
    ClusterConnection& connection = context_.connection;
    auto record = co_await retry_while_fenced(
        connection, key, connection.get_runtime().get_time() + kRetryTimeout,
        [&](const GroupRoute& route) { return read_highest_record(context_, route, key); });
    DODECA_CO_RETURN_IF_ERROR(record);
    co_return *record ? std::move((*record)->version) : std::nullopt;
  }

  Task<Result<bool>> has_staged_writes(ObjectKey key) override {
    ClusterConnection& connection = context_.connection;
    const TimePoint deadline = connection.get_runtime().get_time() + kRetryTimeout;
    const Result<LatestTag> latest =
        co_await retry_while_fenced(connection, key, deadline, [&](const GroupRoute& route) {
          return context_.validator.find_latest_tag(route, key, deadline);
        });
    co_return latest.map([](const LatestTag& tag) { return tag.has_staged_writes; });
  }

  Task<Result<std::unique_ptr<ObjectReader>>> open_object(ObjectKey key, ByteRange range,
                                                          CachePolicy policy) override {
    Result<ReadResult> result = co_await read_latest_version(context_, key, range, policy);
    DODECA_CO_RETURN_IF_ERROR(result);
    if (needs_confirmation(key, result->record))
      DODECA_CO_RETURN_IF_ERROR(co_await confirm_read(key, range, *result));
    if (result->record.has_tails() && result->interval.begin < result->interval.end)
      co_return co_await TailReader::open(context_, std::move(*result));
    co_return std::make_unique<StreamingReader>(context_, std::move(*result));
  }

  Task<Result<ObjectAttributes>> revise_version(WriteRecord base, RevisionKind kind,
                                                AttributeUpdate update,
                                                Requester* requester) override {
    return write_revision(context_, finisher_, std::move(base), kind, std::move(update), requester);
  }

  Task<Result<UploadId>> create_upload(ObjectKey key, ObjectAttributes attributes) override {
    TwoRoundWrite write(context_.connection, std::move(key));
    co_return co_await write.commit_new_upload(std::move(attributes));
  }

  Task<Result<std::vector<PartVersion>>> list_parts(ObjectKey upload_key,
                                                    PartRange range) override {
    return read_part_versions(context_, std::move(upload_key), range);
  }

  Task<Status> link_blobs(ObjectKey key, std::vector<BlobReference> blobs,
                          ObjectAttributes attributes, WriteCondition condition,
                          Requester* requester, std::vector<PartVersion> parts,
                          Version* written_version) override {
    std::unique_ptr<WriteCommand> command;
    const std::optional<UploadId> upload_id = attributes.upload_id;
    if (upload_id) {
      command =
          std::make_unique<CompletionCommand>(*upload_id, std::move(parts), std::move(condition));
    } else {
      command = make_write_command(key, std::move(condition));
    }
    OrderedWrite write(context_, finisher_, std::move(key), std::move(command), requester);
    DODECA_CO_RETURN_IF_ERROR(
        co_await write.commit_links(std::move(blobs), std::move(attributes), upload_id));
    if (written_version != nullptr) *written_version = write.get_version();
    co_return Status{};
  }

  Task<Status> decide_abort(ObjectKey upload_key, Requester* requester) override {
    return run_abort(context_, std::move(upload_key), requester);
  }

  Task<Status> finish_completion(ObjectKey upload_key) override {
    return finish_decided_completion(context_, std::move(upload_key));
  }

  Task<Result<bool>> is_upload_closed(ObjectKey upload_key,
                                      PendingCompletionPolicy policy) override {
    Result<bool> is_closed = co_await detect_closed_upload(context_, upload_key, policy);
    if (is_closed == true) finisher_.add_key({upload_key.bucket, upload_key.name});
    co_return is_closed;
  }

 private:
  std::unique_ptr<StagedWrite> make_write(ObjectKey key, WriteCondition condition,
                                          Requester* requester) {
    if (!condition) {
      return std::make_unique<TwoRoundWrite>(context_.connection, std::move(key), requester);
    }
    return make_ordered_write(std::move(key), std::move(condition), requester);
  }

  std::unique_ptr<WriteCommand> make_write_command(const ObjectKey& key, WriteCondition condition) {
    // An owner of release 0.4 may refuse the commit of a chosen write that has its own tag.
    const bool follows_base =
        condition != nullptr || key.bucket == kTailBucket ||
        context_.connection.get_map()->header.feature_version < kFeatureVersion5;
    return std::make_unique<ConditionalWriteCommand>(std::move(condition), follows_base);
  }

  std::unique_ptr<OrderedWrite> make_ordered_write(ObjectKey key, WriteCondition condition,
                                                   Requester* requester) {
    auto command = make_write_command(key, std::move(condition));
    return std::make_unique<OrderedWrite>(context_, finisher_, std::move(key), std::move(command),
                                          requester);
  }

  // Returns whether a delete marker of `key` is known to free an object.
  Task<bool> replaces_null_object(ObjectKey key) {
    const MapPointer map = context_.connection.get_map();
    const BucketVersioning* versioning = map->find_versioning(key.bucket);
    if (key.kind != KeyKind::kObject || versioning == nullptr || versioning->is_enabled)
      co_return false;
    const auto version = co_await get_highest_version(make_version_key(key, kNullVersionId));
    co_return version && *version && !is_deleted(**version);
  }

  bool must_wait_for_deletion(const ObjectKey& key) const {
    return mark_policy_ == DeletionMarkPolicy::kWait &&
           (key.kind == KeyKind::kObject || key.kind == KeyKind::kVersion) &&
           is_bucket_marked_or_deleted(*context_.connection.get_map(), key.bucket);
  }

  bool must_publish_revision(const ObjectKey& key) const {
    return publishes_revisions_ && key.kind == KeyKind::kVersion;
  }

  bool must_publish_null_version(const ObjectKey& key, const WriteRecord& record) const {
    return must_publish_revision(key) && key.version_id == kNullVersionId &&
           is_disputable(&record) &&
           context_.connection.get_map()->find_versioning(key.bucket) != nullptr;
  }

  // `record` is the result of a read of `key`.
  bool needs_confirmation(const ObjectKey& key, const WriteRecord& record) const {
    return must_wait_for_deletion(record.key) || must_publish_revision(record.key) ||
           must_publish_null_version(key, record);
  }

  Task<Status> confirm_read(const ObjectKey& key, ByteRange range, ReadResult& result) {
    WriteRecord& record = result.record;
    ClusterConnection& connection = context_.connection;
    if (must_wait_for_deletion(record.key))
      DODECA_CO_RETURN_IF_ERROR(co_await wait_for_deletion_outcome(connection, record.key.bucket));
    if (must_publish_revision(record.key)) co_return co_await publish_revision(connection, record);
    if (!must_publish_null_version(key, record)) co_return Status{};
    const Status status = co_await publish_null_version(connection, record);
    if (status) co_return status;
    // The write has not taken effect, and the head may have the null version that it replaces.
    const ObjectKey head_key = make_head_key(key);
    const TimePoint deadline = connection.get_runtime().get_time() + kRetryTimeout;
    const ReadParameters parameters{head_key, range, deadline, /*should_cache_rows=*/false,
                                    /*returns_tombstone=*/true};
    result = {};
    Result<ReadResult> head = co_await retry_while_fenced(
        connection, key, deadline,
        [&](const GroupRoute& route) { return read_under_route(context_, route, parameters); });
    if (!head || head->record.version->is_tombstone ||
        get_version_id(*head->record.version->extension) != kNullVersionId) {
      co_return status;
    }
    result = std::move(*head);
    co_return Status{};
  }

  ReadContext context_;
  DeletionMarkPolicy mark_policy_;
  bool publishes_revisions_;
  PendingWriteFinisher finisher_{context_};
};

}  // namespace

std::unique_ptr<ObjectClient> ObjectClient::create(ClusterConnection& connection,
                                                   ObjectClientOptions options) {
  return std::make_unique<QuorumClient>(connection, std::move(options));
}

}  // namespace dodeca
