#include "object/multipart/multipart.h"

namespace dodeca {
namespace {

constexpr int kMaxCompletionAttemptCount = 3;

Task<Result<CompletedObject>> repeat_completion(ObjectClient& client, ObjectKey upload_key) {
  Result<WriteRecord> object = co_await client.get_record({upload_key.bucket, upload_key.name});
  DODECA_CO_RETURN_IF_ERROR(object);
  if (object->version->attributes.upload_id != upload_key.upload_id) {
    co_return make_error(ErrorCode::kNotFound, "the upload is closed, and the object is another");
  }
  co_return CompletedObject{std::move(object->version->attributes), get_version_id(object->key)};
}

}  // namespace

Task<Result<OpenUpload>> read_open_upload(ObjectClient& client, ObjectKey upload_key,
                                          PartRange range) {
  // Owners drop parts only after the tombstone is saved, so a later read of the open record proves
  // that the list is complete.
  Result<std::vector<PartVersion>> parts = co_await client.list_parts(upload_key, range);
  Result<WriteRecord> upload = co_await client.get_record(upload_key);
  DODECA_CO_RETURN_IF_ERROR(upload);
  DODECA_CO_RETURN_IF_ERROR(parts);
  co_return OpenUpload{std::move(upload->version->attributes), std::move(*parts)};
}

Task<Result<CompletedObject>> complete_upload(ObjectClient& client, ObjectKey upload_key,
                                              PartRange range, ObjectAssembler assembler,
                                              WriteCondition condition, bool requires_new_version) {
  const ObjectKey key =
      make_stored_version_key(upload_key, requires_new_version ? kMaxVersionId : VersionId());
  for (int attempt = 0; attempt < kMaxCompletionAttemptCount; ++attempt) {
    const Result<OpenUpload> upload = co_await read_open_upload(client, upload_key, range);
    if (has_error_code(upload, ErrorCode::kNotFound)) {
      co_return co_await repeat_completion(client, upload_key);
    }
    DODECA_CO_RETURN_IF_ERROR(upload);
    Result<AssembledObject> object = assembler(*upload);
    DODECA_CO_RETURN_IF_ERROR(object);
    object->attributes.upload_id = upload_key.upload_id;
    const std::unique_ptr<ObjectWriter> writer = client.begin_write(key, condition);
    const Status status =
        co_await writer->commit_links(std::move(object->blobs), object->attributes);
    // A replacement or an abort has freed a part since the listing. The next listing shows which.
    if (has_error_code(status, ErrorCode::kFailedPrecondition)) continue;
    DODECA_CO_RETURN_IF_ERROR(status);
    // If the upload stayed open, a later completion could overwrite a newer version of the object.
    DODECA_CO_RETURN_IF_ERROR(co_await client.delete_object(upload_key));
    co_return CompletedObject{std::move(object->attributes), writer->get_version_id()};
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "a part was undecodable in attempt_count={} attempts",
                       kMaxCompletionAttemptCount);
}

Task<Status> abort_upload(ObjectClient& client, ObjectKey upload_key) {
  DODECA_CO_RETURN_IF_ERROR(co_await client.get_record(upload_key));
  co_return co_await client.delete_object(upload_key);
}

}  // namespace dodeca
