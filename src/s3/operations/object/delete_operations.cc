#include "s3/abandonment/keep_alive.h"
#include "s3/authorization/authorizer.h"
#include "s3/operations/bucket_lookup.h"
#include "s3/operations/object/deletion.h"
#include "s3/operations/object/object_operations.h"
#include "s3/operations/versioning/version_access.h"
#include "s3/reporting/cancellation_guard.h"

namespace dodeca::s3 {
namespace {

constexpr std::size_t kMaxDeletionCount = 1000;
constexpr std::size_t kConcurrentDeletionCount = 32;
// A costly policy takes milliseconds per key, during which the thread's other requests wait.
constexpr std::size_t kDecisionsPerTurn = 4;
// Well below the 60 s after which the AWS clients abandon a request and repeat it.
constexpr Duration kBatchTimeout = 15s;

// Of the elements that a result can have besides its key and its version id.
constexpr std::size_t kMaxOutcomeSize = 512;

struct BatchEntry {
  std::string key;
  std::optional<std::string> version_id;
  DeletionConditions conditions;
  S3Status status;
  std::optional<VersionId> delete_marker;  // That the deletion has written or removed.
};

struct DeletionBatch {
  std::vector<BatchEntry> deletions;
  bool is_versioned = false;
  // By key. The last of them refreshes the head.
  std::map<std::string_view, int> remaining_version_counts;
  bool is_quiet = false;
  std::size_t next_index = 0;
  std::size_t worker_count = 1;
  TimePoint deadline;
  // After kNoMajority, kConnectionLost or a failure after `deadline`, the remaining keys fail
  // without waiting for their own timeouts.
  Status cluster_status;
  Status last_failure;
  S3Status client_status;
};

S3Result<BatchEntry> parse_deletion(const XmlElement& object) {
  DODECA_RETURN_IF_ERROR(
      object.check_child_names({"Key", "VersionId", "ETag", "LastModifiedTime", "Size"}));
  const XmlElement* key = object.find_child("Key");
  if (key == nullptr || key->text.empty() || !key->children.empty())
    return make_s3_error(kMalformedXml, "each Object must have a Key");
  S3Result<DeletionConditions> conditions = parse_deletion_conditions(
      object.find_text("ETag"), object.find_text("LastModifiedTime"), object.find_text("Size"));
  DODECA_RETURN_IF_ERROR(conditions);
  BatchEntry deletion{.key = key->text, .conditions = std::move(*conditions)};
  if (const XmlElement* id = object.find_child("VersionId")) deletion.version_id = id->text;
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
      S3Result<BatchEntry> deletion = parse_deletion(element);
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

// Returns a failure of the cluster. A refusal is only the status of `entry`.
Task<Status> run_entry(OperationContext& context, DeletionBatch& batch, BatchEntry& entry) {
  ObjectKey key{context.bucket_id, entry.key};
  const std::optional<VersionId> id = parse_version_id(entry.version_id.value_or(""));
  if (id && batch.is_versioned) key = make_version_key(key, *id);
  if (id && !batch.is_versioned && *id != kNullVersionId) co_return Status{};
  Status status;
  Deletion deletion{key, entry.conditions, id.has_value(), /*defers_refresh=*/true};
  const auto marker = co_await run_deletion(context, std::move(deletion), status);
  entry.status =
      marker.map([&](std::optional<VersionId> marker_id) { entry.delete_marker = marker_id; });
  if (key.kind != KeyKind::kVersion) co_return status;
  if (--batch.remaining_version_counts[entry.key] > 0 && status) co_return status;
  const Status refresh_status = co_await context.backend.find_version_client()->refresh_head(key);
  co_return status ? refresh_status : status;
}

// Before each deletion, adds as many workers to `workers` as the memory budget has room for.
Task<> run_deletions(OperationContext& context, DeletionBatch& batch, TaskScope& workers,
                     [[maybe_unused]] MemoryBudget::Reservation reservation) {
  while (batch.next_index < batch.deletions.size()) {
    if (batch.worker_count < std::min(batch.deletions.size(), kConcurrentDeletionCount)) {
      if (auto next_reservation = context.memory_budget.try_reserve_for_deletion()) {
        ++batch.worker_count;
        workers.spawn(run_deletions(context, batch, workers, std::move(*next_reservation)));
        continue;  // The new worker may have taken the last entry.
      }
    }
    batch.client_status = context.check_client_waits();
    if (!batch.client_status) break;
    BatchEntry& deletion = batch.deletions[batch.next_index++];
    if (!deletion.status) {
      context.record.add_deletion(deletion.key, deletion.status);
      continue;
    }
    Status status = batch.cluster_status;
    if (status) {
      CancellationGuard guard(
          [&] { context.record.add_deletion(deletion.key, make_s3_error(kCancelled, "")); });
      status = co_await run_entry(context, batch, deletion);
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
  for (const auto& [key, version_id, conditions, status, delete_marker] : batch.deletions) {
    if (status && batch.is_quiet) continue;
    xml.open_element(status ? "Deleted" : "Error");
    xml.add_element("Key", truncate_error_text(key));
    if (version_id) xml.add_element("VersionId", truncate_error_text(*version_id));
    if (delete_marker) {
      xml.add_element("DeleteMarker", "true");
      xml.add_element("DeleteMarkerVersionId", format_version_id(*delete_marker));
    }
    if (!status) {
      xml.add_element("Code", status.error().code.name);
      xml.add_element("Message", escape_unprintable(truncate_error_text(status.error().message)));
    }
    xml.close_element();
  }
  return xml.finish_response();
}

// Returns a bound of the size of the response. A refusal can repeat the key, with escapes.
std::size_t get_max_response_size(DeletionBatch batch) {
  if (!batch.is_versioned &&
      std::ranges::all_of(batch.deletions, &DeletionConditions::empty, &BatchEntry::conditions))
    return make_batch_response(batch).content_length;
  batch.is_quiet = false;
  return 5 * make_batch_response(batch).content_length + kMaxOutcomeSize * batch.deletions.size();
}

// The owners refuse the writes of a deleted bucket, but a refused deletion and the removal of an
// absent version write nothing.
Task<S3Status> confirm_unwritten_result(OperationContext& context) {
  return confirm_bucket(context.backend, context.request.bucket, context.bucket_id);
}

OperationTask run_batch(OperationContext& context, DeletionBatch& batch) {
  batch.deadline = context.runtime.get_time() + kBatchTimeout;
  TaskScope workers;
  // The first worker takes no more memory than a DeleteObject, so a batch never waits for it.
  workers.spawn(run_deletions(context, batch, workers, {}));
  co_await workers.join_all();
  DODECA_CO_RETURN_IF_ERROR(batch.client_status);
  // Clients repeat a failed request, but some ignore the errors of single keys.
  DODECA_CO_RETURN_IF_ERROR(batch.last_failure);
  if (std::ranges::any_of(batch.deletions, [](const BatchEntry& entry) {
        return entry.version_id || !entry.status;
      })) {
    DODECA_CO_RETURN_IF_ERROR(co_await confirm_unwritten_result(context));
  }
  co_return make_batch_response(batch);
}

}  // namespace

OperationTask delete_object(OperationContext& context) {
  const S3Request& request = context.request;
  S3Result<DeletionConditions> conditions =
      parse_deletion_conditions(request.http.find_header("if-match"),
                                request.find_header("x-amz-if-match-last-modified-time"),
                                request.find_header("x-amz-if-match-size"));
  DODECA_CO_RETURN_IF_ERROR(conditions);
  HttpResponse response(204);
  S3Result<ObjectKey> key = context.get_object_key();
  std::optional<std::string_view> version_id = request.find_parameter("versionId");
  if (version_id) key = co_await select_version(context.backend, std::move(*key), *version_id);
  if (!key && key.error().code.name == kNoSuchVersion.name) {
    DODECA_CO_RETURN_IF_ERROR(co_await confirm_unwritten_result(context));
    co_return response;
  }
  DODECA_CO_RETURN_IF_ERROR(key);
  const bool is_version = key->kind == KeyKind::kVersion;
  Status cluster_status;
  Deletion deletion{std::move(*key), std::move(*conditions), version_id.has_value()};
  const auto marker = co_await run_deletion(context, std::move(deletion), cluster_status);
  DODECA_CO_RETURN_IF_ERROR(marker);
  if (is_version) DODECA_CO_RETURN_IF_ERROR(co_await confirm_unwritten_result(context));
  if (*marker) response.add_header(kDeleteMarkerHeader, "true");
  if (*marker || is_version)
    response.add_header(kVersionIdHeader, *marker ? format_version_id(**marker) : *version_id);
  co_return response;
}

OperationTask delete_objects(OperationContext& context) {
  S3Result<std::optional<XmlElement>> root = co_await context.read_xml_body("Delete");
  DODECA_CO_RETURN_IF_ERROR(root);
  if (!*root) co_return make_s3_error(kMalformedXml, "the request must have a Delete element");
  S3Result<DeletionBatch> batch = parse_batch(**root);
  DODECA_CO_RETURN_IF_ERROR(batch);
  root->reset();
  for (std::size_t count = 0; BatchEntry & deletion : batch->deletions) {
    if (!deletion.status) continue;
    if (++count % kDecisionsPerTurn == 0) co_await context.runtime.yield_to_event_loop();
    deletion.status =
        context.access.authorize({.action = kDeleteObjectAction,
                                  .bucket = context.request.bucket,
                                  .key = deletion.key,
                                  .version_id = deletion.version_id,
                                  .is_conditional_entry = !deletion.conditions.empty(),
                                  .entry_etag = deletion.conditions.etag});
  }
  for (const BatchEntry& deletion : batch->deletions) {
    if (deletion.status && deletion.version_id) ++batch->remaining_version_counts[deletion.key];
  }
  if (!batch->remaining_version_counts.empty() && !is_versioned(context.backend, context.bucket_id))
    DODECA_CO_RETURN_IF_ERROR(co_await read_versioning(context.backend, context.bucket_id));
  batch->is_versioned = is_versioned(context.backend, context.bucket_id);
  const std::size_t size = get_max_response_size(*batch);
  co_return co_await run_with_keep_alive(context, run_batch(context, *batch), size);
}

}  // namespace dodeca::s3
