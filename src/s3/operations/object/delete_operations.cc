#include "s3/abandonment/keep_alive.h"
#include "s3/authorization/authorizer.h"
#include "s3/operations/object/object_operations.h"
#include "s3/reporting/cancellation_guard.h"
#include "s3/request/write_conditions.h"

namespace dodeca::s3 {
namespace {

constexpr std::size_t kMaxDeletionCount = 1000;
constexpr int kConcurrentDeletionCount = 32;
// Well below the 60 s after which the AWS clients abandon a request and repeat it.
constexpr Duration kBatchTimeout = 15s;

struct Deletion {
  std::string key;
  std::optional<std::string> version_id;
  S3Status status;
};

struct DeletionBatch {
  std::vector<Deletion> deletions;
  bool is_quiet = false;
  std::size_t next_index = 0;
  TimePoint deadline;
  // After kNoMajority, kConnectionLost or a failure after `deadline`, the remaining keys fail
  // without waiting for their own timeouts.
  Status cluster_status;
  Status last_failure;
  S3Status client_status;
};

S3Result<Deletion> parse_deletion(const XmlElement& object) {
  Deletion deletion;
  for (const XmlElement& field : object.children) {
    if (field.name == "Key" && deletion.key.empty() && field.children.empty()) {
      deletion.key = field.text;
    } else if (field.name == "VersionId" && !deletion.version_id) {
      deletion.version_id = field.text;
    } else if (field.name == "ETag" || field.name == "LastModifiedTime" || field.name == "Size") {
      return make_s3_error(kNotImplemented, "deletion on condition={} is not implemented",
                           field.name);
    } else {
      return make_s3_error(kMalformedXml, "Object has an invalid element={}", field.name);
    }
  }
  if (deletion.key.empty()) return make_s3_error(kMalformedXml, "each Object must have a Key");
  deletion.status = validate_key(deletion.key);
  if (deletion.status && deletion.version_id) {
    deletion.status = validate_version_id(*deletion.version_id);
  }
  return deletion;
}

S3Result<DeletionBatch> parse_batch(const XmlElement& root) {
  DeletionBatch batch;
  for (const XmlElement& element : root.children) {
    if (element.name == "Object") {
      S3Result<Deletion> deletion = parse_deletion(element);
      DODECA_RETURN_IF_ERROR(deletion);
      batch.deletions.push_back(std::move(*deletion));
    } else if (element.name == "Quiet") {
      batch.is_quiet = is_equal_ignoring_case(trim_whitespace(element.text), "true");
    } else {
      return make_s3_error(kMalformedXml, "Delete has an invalid element={}", element.name);
    }
  }
  if (batch.deletions.empty() || batch.deletions.size() > kMaxDeletionCount) {
    return make_s3_error(kMalformedXml, "object_count={} must be in [1, {}]",
                         batch.deletions.size(), kMaxDeletionCount);
  }
  return batch;
}

Task<> run_deletions(OperationContext& context, DeletionBatch& batch) {
  while (batch.next_index < batch.deletions.size()) {
    batch.client_status = context.check_client_waits();
    if (!batch.client_status) break;
    Deletion& deletion = batch.deletions[batch.next_index++];
    if (!deletion.status) {
      context.record.add_deletion(deletion.key, deletion.status);
      continue;
    }
    Status status = batch.cluster_status;
    if (status) {
      CancellationGuard guard(
          [&] { context.record.add_deletion(deletion.key, make_s3_error(kCancelled, "")); });
      status = co_await context.get_object_client().delete_object({context.bucket_id, deletion.key},
                                                                  {}, &context.requester);
      guard.mark_finished();
    }
    if (!status) deletion.status = S3Failure(status.error());
    context.record.add_deletion(deletion.key, deletion.status);
    if (status) continue;
    batch.last_failure = status;
    if (status.error().code == ErrorCode::kNoMajority ||
        status.error().code == ErrorCode::kConnectionLost ||
        context.runtime.get_time() >= batch.deadline) {
      batch.cluster_status = status;
    }
  }
}

HttpResponse make_batch_response(const DeletionBatch& batch) {
  XmlWriter xml("DeleteResult");
  for (const auto& [key, version_id, status] : batch.deletions) {
    if (status && batch.is_quiet) continue;
    xml.open_element(status ? "Deleted" : "Error");
    xml.add_element("Key", truncate_error_text(key));
    if (version_id) xml.add_element("VersionId", truncate_error_text(*version_id));
    if (!status) {
      xml.add_element("Code", status.error().code.name);
      xml.add_element("Message", escape_unprintable(truncate_error_text(status.error().message)));
    }
    xml.close_element();
  }
  return xml.finish_response();
}

OperationTask run_batch(OperationContext& context, DeletionBatch& batch, HttpResponse response) {
  batch.deadline = context.runtime.get_time() + kBatchTimeout;
  TaskScope workers;
  for (int index = 0; index < kConcurrentDeletionCount; ++index) {
    workers.spawn(run_deletions(context, batch));
  }
  co_await workers.join_all();
  DODECA_CO_RETURN_IF_ERROR(batch.client_status);
  // Clients repeat a failed request, but some ignore the errors of single keys.
  DODECA_CO_RETURN_IF_ERROR(batch.last_failure);
  co_return response;
}

}  // namespace

OperationTask delete_object(OperationContext& context) {
  WriteConditions conditions(context);
  if (!conditions.empty()) {
    DODECA_CO_RETURN_IF_ERROR(co_await conditions.check_early());
    DODECA_CO_RETURN_IF_ERROR(context.check_client_waits());
  }
  const Status status = co_await context.get_object_client().delete_object(
      context.get_object_key(), conditions.make_condition(), &context.requester);
  if (!status) co_return conditions.convert_error(status.error());
  co_return HttpResponse(204);
}

OperationTask delete_objects(OperationContext& context) {
  const S3Result<std::optional<XmlElement>> root = co_await context.read_xml_body("Delete");
  DODECA_CO_RETURN_IF_ERROR(root);
  if (!*root) co_return make_s3_error(kMalformedXml, "the request must have a Delete element");
  S3Result<DeletionBatch> batch = parse_batch(**root);
  DODECA_CO_RETURN_IF_ERROR(batch);
  for (Deletion& deletion : batch->deletions) {
    if (!deletion.status) continue;
    deletion.status = context.access.authorize({.action = kDeleteObjectAction,
                                                .bucket = context.request.bucket,
                                                .key = deletion.key,
                                                .version_id = deletion.version_id});
  }
  // Any later error fails the whole batch, so the response to a success is already known.
  HttpResponse response = make_batch_response(*batch);
  const std::size_t size = response.content_length;
  co_return co_await run_with_keep_alive(context, run_batch(context, *batch, std::move(response)),
                                         size);
}

}  // namespace dodeca::s3
