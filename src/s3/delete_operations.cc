#include "s3/access_control.h"
#include "s3/keep_alive.h"
#include "s3/lock_headers.h"
#include "s3/write_conditions.h"

namespace dodeca::s3 {
namespace {

constexpr std::size_t kMaxDeletionCount = 1000;
constexpr int kConcurrentDeletionCount = 32;
// Well below the 60 s after which the AWS clients abandon a request and repeat it.
constexpr Duration kBatchTimeout = 15s;

// The version that a deletion has removed, or the delete marker that it has added.
struct DeletionOutcome {
  std::string version_id;  // Empty if neither applies.
  bool is_delete_marker = false;
};

struct Deletion {
  Resource object;
  DeletionOutcome outcome;  // Until a success, it has the requested version id.
  S3Status status;
  RequestedConditions conditions;
};

struct DeletionBatch {
  std::vector<Deletion> deletions;
  bool is_quiet = false;
  // By key. The removals of one object's versions would preempt each other.
  std::map<std::string_view, std::vector<Deletion*>> queued_deletions;
  TimePoint deadline;
  // After kNoMajority, or a failure after `deadline`, the remaining keys fail without waiting for
  // their own timeouts.
  Status cluster_status;
};

S3Status parse_size_condition(std::string_view text, RequestedConditions& conditions) {
  conditions.size = parse_unsigned(text);
  if (conditions.size) return {};
  return make_s3_error(kInvalidArgument, "the condition size={} must be an integer", text);
}

S3Status parse_time_condition(std::string_view text, RequestedConditions& conditions) {
  conditions.modification_time = parse_http_date(text);
  if (!conditions.modification_time) conditions.modification_time = parse_xml_date(text);
  if (conditions.modification_time) return {};
  return make_s3_error(kInvalidArgument, "the condition last_modified_time={} must be a date",
                       text);
}

// The result refers to `object`.
S3Result<Deletion> parse_deletion(const XmlElement& object) {
  Deletion deletion;
  RequestedConditions& conditions = deletion.conditions;
  for (const XmlElement& field : object.children) {
    const std::string_view text = trim_whitespace(field.text);
    if (field.name == "Key" && deletion.object.key.empty() && field.children.empty()) {
      deletion.object.key = field.text;
    } else if (field.name == "VersionId" && !deletion.object.version_id) {
      const S3Result<VersionId> id = parse_version_id(field.text);
      if (!id) deletion.status = S3Failure(S3Error(kNoSuchVersion, id.error().message));
      deletion.object.version_id = id.value_or(kMaxVersionId);
      deletion.outcome.version_id = escape_unprintable(field.text);
    } else if (field.name == "ETag" && !conditions.if_match) {
      conditions.if_match = text;
    } else if (field.name == "Size" && !conditions.size) {
      DODECA_RETURN_IF_ERROR(parse_size_condition(text, conditions));
    } else if (field.name == "LastModifiedTime" && !conditions.modification_time) {
      DODECA_RETURN_IF_ERROR(parse_time_condition(text, conditions));
    } else {
      return make_s3_error(kMalformedXml, "Object has an invalid element={}", field.name);
    }
  }
  if (deletion.object.key.empty())
    return make_s3_error(kMalformedXml, "each Object must have a Key");
  if (deletion.status) deletion.status = validate_key(deletion.object.key);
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

// `key` is that of an object or of a version.
Task<Result<DeletionOutcome>> delete_key(OperationContext& context, ObjectKey key,
                                         WriteCondition condition) {
  ObjectClient& client = context.get_object_client();
  if (key.kind == KeyKind::kVersion) {
    const auto removed = co_await client.change_version(
        key, {.condition = std::move(condition),
              .bypasses_governance = requests_governance_bypass(context.request)});
    DODECA_CO_RETURN_IF_ERROR(removed);
    co_return DeletionOutcome{format_version_id(get_version_id(key)),
                              *removed && is_delete_marker(**removed)};
  }
  const std::unique_ptr<ObjectWriter> writer =
      client.begin_write(std::move(key), std::move(condition));
  DODECA_CO_RETURN_IF_ERROR(co_await writer->commit_deletion());
  if (context.get_versioning().state == VersioningState::kUnversioned) co_return DeletionOutcome();
  co_return DeletionOutcome{format_version_id(writer->get_version_id()), true};
}

Task<> run_deletion(OperationContext& context, DeletionBatch& batch, Deletion& deletion) {
  WriteConditions conditions(context, deletion.object, deletion.conditions);
  Result<DeletionOutcome> outcome = batch.cluster_status.map([] { return DeletionOutcome(); });
  if (outcome) {
    outcome = co_await delete_key(context, deletion.object.make_key(context.bucket_id),
                                  conditions.make_condition());
  }
  if (outcome) {
    deletion.outcome = std::move(*outcome);
    co_return;
  }
  const Error& error = outcome.error();
  deletion.status = conditions.convert_error(error);
  if (error.code == ErrorCode::kLocked || error.code == ErrorCode::kConditionFailed) co_return;
  if (error.code == ErrorCode::kNoMajority || context.runtime.get_time() >= batch.deadline) {
    batch.cluster_status = Failure(error);
  }
}

Task<> run_deletions(OperationContext& context, DeletionBatch& batch) {
  while (!batch.queued_deletions.empty()) {
    const auto object = batch.queued_deletions.extract(batch.queued_deletions.begin());
    for (Deletion* deletion : object.mapped()) {
      if (deletion->status) deletion->status = authorize_key(object.key(), context.key_scope);
      if (deletion->status) co_await run_deletion(context, batch, *deletion);
      context.record.add_deletion(object.key(), deletion->outcome.version_id, deletion->status);
    }
  }
}

HttpResponse make_batch_response(const DeletionBatch& batch) {
  XmlWriter xml("DeleteResult");
  for (const auto& [object, outcome, status, conditions] : batch.deletions) {
    if (status && batch.is_quiet) continue;
    xml.open_element(status ? "Deleted" : "Error");
    xml.add_element("Key", object.key);
    if (object.version_id) xml.add_element("VersionId", outcome.version_id);
    if (outcome.is_delete_marker) {
      xml.add_element("DeleteMarker", "true");
      xml.add_element("DeleteMarkerVersionId", outcome.version_id);
    }
    if (!status) {
      xml.add_element("Code", status.error().code.name);
      xml.add_element("Message", escape_unprintable(status.error().message));
    }
    xml.close_element();
  }
  return xml.finish_response();
}

OperationTask run_batch(OperationContext& context, DeletionBatch& batch) {
  batch.deadline = context.runtime.get_time() + kBatchTimeout;
  for (Deletion& deletion : batch.deletions) {
    batch.queued_deletions[deletion.object.key].push_back(&deletion);
  }
  TaskScope workers;
  for (int index = 0; index < kConcurrentDeletionCount; ++index) {
    workers.spawn(run_deletions(context, batch));
  }
  co_await workers.join_all();
  co_return make_batch_response(batch);
}

}  // namespace

OperationTask delete_object(OperationContext& context) {
  const S3Request& request = context.request;
  RequestedConditions requested{request.http.find_header("if-match")};
  if (const auto text = request.find_header("x-amz-if-match-size")) {
    DODECA_CO_RETURN_IF_ERROR(parse_size_condition(*text, requested));
  }
  if (const auto text = request.find_header("x-amz-if-match-last-modified-time")) {
    DODECA_CO_RETURN_IF_ERROR(parse_time_condition(*text, requested));
  }
  WriteConditions conditions(context, request, requested);
  if (!conditions.empty()) DODECA_CO_RETURN_IF_ERROR(co_await conditions.check_early());
  const Result<DeletionOutcome> outcome = co_await delete_key(
      context, context.request.make_key(context.bucket_id), conditions.make_condition());
  if (!outcome) co_return conditions.convert_error(outcome.error());
  HttpResponse response(204);
  if (!outcome->version_id.empty()) response.add_header(kVersionIdHeader, outcome->version_id);
  if (outcome->is_delete_marker) response.add_header(kDeleteMarkerHeader, "true");
  co_return response;
}

OperationTask delete_objects(OperationContext& context) {
  const S3Result<std::optional<XmlElement>> root = co_await context.read_xml_body("Delete");
  DODECA_CO_RETURN_IF_ERROR(root);
  if (!*root) co_return make_s3_error(kMalformedXml, "the request must have a Delete element");
  S3Result<DeletionBatch> batch = parse_batch(**root);
  DODECA_CO_RETURN_IF_ERROR(batch);
  if (std::ranges::any_of(batch->deletions, [](const Deletion& deletion) {
        return deletion.conditions != RequestedConditions();
      })) {
    DODECA_CO_RETURN_IF_ERROR(co_await context.check_feature_version("conditional writes"));
  }
  co_return co_await run_with_keep_alive(context, run_batch(context, *batch));
}

}  // namespace dodeca::s3
