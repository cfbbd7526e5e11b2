#include "object/multipart/multipart.h"

#include <set>

namespace dodeca {
namespace {

// A completion starts again at most this often after it has found a freed or a replaced part.
constexpr int kMaxFreedPartCount = 3;
constexpr int kMaxReplacedPartCount = 16;

// Returns the `parts` that `object` may consist of. An empty part leaves no blob in it.
std::vector<PartVersion> select_linked_parts(std::vector<PartVersion> parts,
                                             const AssembledObject& object) {
  std::set<BlobId> blob_ids;
  for (const BlobReference& blob : object.blobs) blob_ids.insert(blob.id);
  std::erase_if(parts, [&](const PartVersion& part) {
    return part.blob && !blob_ids.contains(part.blob->id);
  });
  return parts;
}

Task<Status> close_open_upload(ObjectClient& client, ObjectKey upload_key) {
  DODECA_CO_RETURN_IF_ERROR(co_await client.get_record(upload_key));
  co_return co_await client.delete_object(upload_key);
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
  co_return AssembledObject{std::move(object->blobs), std::move(object->version->attributes),
                            std::move(object->version->extension)};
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

Task<> read_object_record(ObjectClient& client, ObjectKey key, Result<WriteRecord>& record) {
  record = co_await client.get_record(std::move(key));
}

// Owners drop parts only after the tombstone is saved, so a later read of the open record proves
// that the list is complete.
Task<Result<OpenUpload>> confirm_part_list(ObjectClient& client, ObjectKey upload_key,
                                           Result<std::vector<PartVersion>> parts) {
  Result<WriteRecord> upload = co_await client.get_record(std::move(upload_key));
  DODECA_CO_RETURN_IF_ERROR(upload);
  DODECA_CO_RETURN_IF_ERROR(parts);
  co_return OpenUpload{std::move(upload->version->attributes), std::move(*parts)};
}

}  // namespace

Task<Result<OpenUpload>> read_open_upload(ObjectClient& client, ObjectKey upload_key,
                                          PartRange range) {
  Result<std::vector<PartVersion>> parts = co_await client.list_parts(upload_key, range);
  co_return co_await confirm_part_list(client, std::move(upload_key), std::move(parts));
}

Task<Status> check_upload_incomplete(ObjectClient& client, ObjectKey upload_key,
                                     PendingCompletionPolicy policy) {
  const Result<bool> is_closed = co_await client.is_upload_closed(upload_key, policy);
  DODECA_CO_RETURN_IF_ERROR(is_closed);
  if (!*is_closed) {
    // An interrupted completion from format 2 has left only its object. The upload may be meant to
    // replace an object that is unreadable.
    const Result<WriteRecord> object =
        co_await client.get_record({upload_key.bucket, upload_key.name});
    if (!object || object->version->attributes.upload_id != upload_key.upload_id)
      co_return Status{};
    DODECA_CO_RETURN_IF_ERROR(co_await repeat_completion(client, upload_key));
  }
  co_return make_closed_upload_error();
}

Task<Result<AssembledObject>> complete_upload(ObjectClient& client, ObjectKey upload_key,
                                              PartRange range, ObjectAssembler assembler,
                                              WriteCondition condition, Requester* requester) {
  const ObjectKey key{upload_key.bucket, upload_key.name};
  int freed_count = 0;
  int replaced_count = 0;
  while (freed_count < kMaxFreedPartCount && replaced_count < kMaxReplacedPartCount) {
    // Before the open record, so that a condition fails only on an object from while it was open.
    Result<WriteRecord> latest;
    TaskScope scope;
    scope.spawn(read_object_record(client, key, latest));
    Result<std::vector<PartVersion>> parts = co_await client.list_parts(upload_key, range);
    co_await scope.join_all();
    if (!has_error_code(latest, ErrorCode::kNotFound)) DODECA_CO_RETURN_IF_ERROR(latest);
    const ObjectAttributes* attributes = latest ? &latest->version->attributes : nullptr;
    Result<OpenUpload> upload = co_await confirm_part_list(client, upload_key, std::move(parts));
    if (has_error_code(upload, ErrorCode::kNotFound) ||
        (attributes != nullptr && attributes->upload_id == upload_key.upload_id)) {
      co_return co_await repeat_completion(client, upload_key);
    }
    DODECA_CO_RETURN_IF_ERROR(upload);
    Result<AssembledObject> object = evaluate_condition(condition, latest ? &*latest : nullptr)
                                         ? assembler(*upload)
                                         : make_condition_error();
    if (!object) co_return co_await reject_completion(client, upload_key, object.error());
    object->attributes.upload_id = upload_key.upload_id;
    Version version;
    const Status status = co_await client.link_blobs(
        key, object->blobs, object->attributes, condition, requester,
        select_linked_parts(std::move(upload->parts), *object), &version);
    // A replacement or an abort has followed the listing. The next listing shows which.
    const bool is_freed = has_error_code(status, ErrorCode::kFailedPrecondition);
    if (is_freed || has_error_code(status, ErrorCode::kAlreadyExists)) {
      ++(is_freed ? freed_count : replaced_count);
      continue;
    }
    if (has_error_code(status, ErrorCode::kNotFound))
      co_return co_await repeat_completion(client, upload_key);
    if (has_error_code(status, ErrorCode::kConditionFailed))
      co_return co_await reject_completion(client, upload_key, status.error());
    DODECA_CO_RETURN_IF_ERROR(status);
    object->extension = std::move(version.extension);
    co_return object;
  }
  co_return make_error(
      ErrorCode::kUnavailable,
      "a part was undecodable in freed_count={} and replaced in replaced_count={} attempts",
      freed_count, replaced_count);
}

Task<Status> abort_upload(ObjectClient& client, ObjectKey upload_key, Requester* requester) {
  return client.decide_abort(std::move(upload_key), requester);
}

}  // namespace dodeca
