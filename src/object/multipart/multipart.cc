#include "object/multipart/multipart.h"

namespace dodeca {
namespace {

constexpr int kMaxCompletionAttemptCount = 3;

Task<Status> close_open_upload(ObjectClient& client, ObjectKey upload_key,
                               CancellationCheck is_cancelled = {}) {
  DODECA_CO_RETURN_IF_ERROR(co_await client.get_record(upload_key));
  co_return co_await client.delete_object(upload_key, {}, std::move(is_cancelled));
}

Task<Result<AssembledObject>> repeat_completion(ObjectClient& client, ObjectKey upload_key) {
  DODECA_CO_RETURN_IF_ERROR(co_await client.finish_completion(upload_key));
  Result<WriteRecord> object = co_await client.get_record({upload_key.bucket, upload_key.name});
  DODECA_CO_RETURN_IF_ERROR(object);
  if (object->version->attributes.upload_id != upload_key.upload_id) {
    co_return make_error(ErrorCode::kNotFound, "the upload is closed, and the object is another");
  }
  // The tombstone of the upload may have reached fewer owners than the object.
  const Status status = co_await close_open_upload(client, upload_key);
  if (!has_error_code(status, ErrorCode::kNotFound)) DODECA_CO_RETURN_IF_ERROR(status);
  co_return AssembledObject{std::move(object->blobs), std::move(object->version->attributes)};
}

// `rejection` says that the upload stays open, so it holds only if no earlier completion takes
// effect.
Task<Result<AssembledObject>> reject_completion(ObjectClient& client, ObjectKey upload_key,
                                                Error rejection) {
  DODECA_CO_RETURN_IF_ERROR(co_await client.finish_completion(upload_key));
  const Result<WriteRecord> upload = co_await client.get_record(upload_key);
  if (has_error_code(upload, ErrorCode::kNotFound))
    co_return co_await repeat_completion(client, upload_key);
  DODECA_CO_RETURN_IF_ERROR(upload);
  co_return Failure(std::move(rejection));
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

Task<Status> check_upload_incomplete(ObjectClient& client, ObjectKey upload_key,
                                     PendingCompletionPolicy policy) {
  const Result<bool> is_closed = co_await client.is_upload_closed(upload_key, policy);
  DODECA_CO_RETURN_IF_ERROR(is_closed);
  if (!*is_closed) {
    // A completion of release 0.2 leaves only its object. The upload may be meant to replace an
    // object that is unreadable.
    const Result<WriteRecord> object =
        co_await client.get_record({upload_key.bucket, upload_key.name});
    if (!object || object->version->attributes.upload_id != upload_key.upload_id)
      co_return Status{};
    DODECA_CO_RETURN_IF_ERROR(co_await repeat_completion(client, upload_key));
  }
  co_return make_error(ErrorCode::kNotFound, "the upload is completed or aborted");
}

Task<Result<AssembledObject>> complete_upload(ObjectClient& client, ObjectKey upload_key,
                                              PartRange range, ObjectAssembler assembler,
                                              WriteCondition condition,
                                              CancellationCheck is_cancelled) {
  const ObjectKey key{upload_key.bucket, upload_key.name};
  for (int attempt = 0; attempt < kMaxCompletionAttemptCount; ++attempt) {
    // Read first, so that a condition fails only on an object from while the upload was open.
    const Result<WriteRecord> latest = co_await client.get_record(key);
    if (!has_error_code(latest, ErrorCode::kNotFound)) DODECA_CO_RETURN_IF_ERROR(latest);
    const ObjectAttributes* attributes = latest ? &latest->version->attributes : nullptr;
    const Result<OpenUpload> upload = co_await read_open_upload(client, upload_key, range);
    if (has_error_code(upload, ErrorCode::kNotFound) ||
        (attributes != nullptr && attributes->upload_id == upload_key.upload_id)) {
      co_return co_await repeat_completion(client, upload_key);
    }
    DODECA_CO_RETURN_IF_ERROR(upload);
    Result<AssembledObject> object =
        !condition || condition(attributes) ? assembler(*upload) : make_condition_error();
    if (!object) co_return co_await reject_completion(client, upload_key, object.error());
    object->attributes.upload_id = upload_key.upload_id;
    const Status status =
        co_await client.link_blobs(key, object->blobs, object->attributes, condition, is_cancelled);
    // A replacement or an abort has freed a part since the listing. The next listing shows which.
    if (has_error_code(status, ErrorCode::kFailedPrecondition)) continue;
    if (has_error_code(status, ErrorCode::kNotFound))
      co_return co_await repeat_completion(client, upload_key);
    if (has_error_code(status, ErrorCode::kConditionFailed))
      co_return co_await reject_completion(client, upload_key, status.error());
    DODECA_CO_RETURN_IF_ERROR(status);
    co_return object;
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "a part was undecodable in attempt_count={} attempts",
                       kMaxCompletionAttemptCount);
}

Task<Status> abort_upload(ObjectClient& client, ObjectKey upload_key,
                          CancellationCheck is_cancelled) {
  // Otherwise the object of a failed completion could appear long after the abort. Full owners
  // may refuse the ballot, and need the space of the parts.
  const Status status = co_await client.finish_completion(upload_key);
  if (!has_error_code(status, ErrorCode::kNoSpace)) DODECA_CO_RETURN_IF_ERROR(status);
  co_return co_await close_open_upload(client, std::move(upload_key), std::move(is_cancelled));
}

}  // namespace dodeca
