#include "object/object_client.h"

#include "object/bucket_deletion.h"
#include "object/cache/caching_writer.h"
#include "object/multipart/part_listing.h"
#include "object/read/streaming_reader.h"
#include "object/versions/version_change.h"
#include "object/versions/version_read.h"
#include "object/write/quorum_write.h"
#include "object/write/revision.h"

namespace dodeca {
namespace {

class QuorumClient final : public ObjectClient {
 public:
  QuorumClient(ClusterConnection& connection, ObjectClientOptions options)
      : context_{connection, std::move(options.cache)}, mark_policy_(options.mark_policy) {
    if (context_.cache) {
      context_.witness.emplace(connection, context_.cache->get_feeds(), std::move(options.witness));
    }
  }

  std::unique_ptr<ObjectWriter> begin_write(ObjectKey key, WriteCondition condition) override {
    if (!condition && context_.cache && key.kind == KeyKind::kObject) {
      return std::make_unique<CachingWriter>(context_, std::move(key));
    }
    return std::make_unique<VersionWriter>(context_, std::move(key), std::move(condition));
  }

  Task<Result<std::optional<WriteRecord>>> change_version(ObjectKey version_key,
                                                          VersionChange change) override {
    return apply_version_change(context_, std::move(version_key), std::move(change));
  }

  Task<Result<WriteRecord>> get_record(ObjectKey key) override {
    Result<ReadResult> result = co_await read_object(context_, key, kEmptyRange);
    DODECA_CO_RETURN_IF_ERROR(result);
    if (must_wait_for_deletion(key)) {
      DODECA_CO_RETURN_IF_ERROR(
          co_await wait_for_deletion_outcome(context_.connection, key.bucket));
    }
    co_return std::move(result->record);
  }

  Task<Result<std::unique_ptr<ObjectReader>>> open_object(ObjectKey key, ByteRange range) override {
    Result<ReadResult> result = co_await read_object(context_, key, range);
    DODECA_CO_RETURN_IF_ERROR(result);
    if (must_wait_for_deletion(key)) {
      DODECA_CO_RETURN_IF_ERROR(
          co_await wait_for_deletion_outcome(context_.connection, key.bucket));
    }
    co_return std::make_unique<StreamingReader>(context_, std::move(*result));
  }

  Task<Status> revise_version(WriteRecord base, RevisionKind kind,
                              ObjectAttributes attributes) override {
    return write_revision(context_, std::move(base), kind, std::move(attributes));
  }

  Task<Result<UploadId>> create_upload(ObjectKey key, ObjectAttributes attributes) override {
    QuorumWrite write(context_.connection, std::move(key));
    co_return co_await write.commit_new_upload(std::move(attributes));
  }

  Task<Result<std::vector<PartVersion>>> list_parts(ObjectKey upload_key,
                                                    PartRange range) override {
    return read_part_versions(context_, std::move(upload_key), range);
  }

 private:
  bool must_wait_for_deletion(const ObjectKey& key) const {
    return mark_policy_ == DeletionMarkPolicy::kWait && is_object_or_version(key.kind) &&
           is_bucket_marked_or_deleted(*context_.connection.get_map(), key.bucket);
  }

  ReadContext context_;
  DeletionMarkPolicy mark_policy_;
};

}  // namespace

std::unique_ptr<ObjectClient> ObjectClient::create(ClusterConnection& connection,
                                                   ObjectClientOptions options) {
  return std::make_unique<QuorumClient>(connection, std::move(options));
}

Task<Status> ObjectClient::delete_object(ObjectKey key, WriteCondition condition) {
  const std::unique_ptr<ObjectWriter> writer = begin_write(std::move(key), std::move(condition));
  co_return co_await writer->commit_deletion();
}

Task<Status> ObjectClient::link_blobs(ObjectKey key, std::vector<BlobReference> blobs,
                                      ObjectAttributes attributes, WriteCondition condition) {
  const std::unique_ptr<ObjectWriter> writer = begin_write(std::move(key), std::move(condition));
  co_return co_await writer->commit_links(std::move(blobs), std::move(attributes));
}

}  // namespace dodeca
