#include "s3/operations/bucket/bucket_operations.h"

#include <algorithm>

#include "s3/authorization/authorizer.h"
#include "s3/operations/acl/acl_operations.h"
#include "s3/operations/lock/lock_operations.h"

namespace dodeca::s3 {
namespace {

S3Status validate_bucket_name(std::string_view name) {
  const auto is_separator = [](char character) { return character == '.' || character == '-'; };
  const auto contains = [&](std::string_view text) { return name.find(text) != name.npos; };
  const bool is_ip_address =
      name.find_first_not_of("0123456789.") == name.npos && std::ranges::count(name, '.') == 3;
  if (name.size() >= 3 && name.size() <= 63 &&
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-") == name.npos &&
      !is_separator(name.front()) && !is_separator(name.back()) && !contains("..") &&
      !contains(".-") && !contains("-.") && !is_ip_address) {
    return {};
  }
  return add_elements(
      make_s3_error(kInvalidBucketName,
                    "bucket={} must be a lowercase DNS name of 3 to 63 characters", name),
      {{"BucketName", name}});
}

S3Status validate_configuration(const XmlElement& configuration, std::string_view region) {
  for (const XmlElement& element : configuration.children) {
    if (element.name != "LocationConstraint") {
      return make_s3_error(kNotImplemented, "element={} is not implemented", element.name);
    }
    if (!element.text.empty() && element.text != region) {
      return add_elements(make_s3_error(kInvalidLocationConstraint,
                                        "LocationConstraint={} must be {}", element.text, region),
                          {{"LocationConstraint", element.text}});
    }
  }
  return {};
}

}  // namespace

OperationTask list_buckets(OperationContext& context) {
  const S3Request& request = context.request;
  const std::string_view prefix = request.find_parameter("prefix").value_or("");
  const std::string_view first_name = request.find_parameter("continuation-token").value_or("");
  const std::string_view max_count_text = request.find_parameter("max-buckets").value_or("10000");
  std::uint64_t remaining_count = parse_unsigned(max_count_text).value_or(0);
  if (remaining_count == 0) {
    co_return make_argument_error("max-buckets", max_count_text, "must be positive");
  }
  DODECA_CO_RETURN_IF_ERROR(co_await context.backend.refresh_map());
  XmlWriter xml("ListAllMyBucketsResult");
  add_owner_element(xml);
  if (!prefix.empty()) xml.add_element("Prefix", escape_unprintable(prefix));
  xml.open_element("Buckets");
  if (request.find_parameter("bucket-region").value_or(context.region) != context.region) {
    co_return xml.finish_response();
  }
  const MapPointer map = context.backend.get_map();
  for (const auto& [name, bucket] : map->buckets) {
    if (name < first_name || !name.starts_with(prefix)) continue;
    if (!context.key_scope.contains_bucket(name)) continue;
    if (remaining_count-- == 0) {
      xml.close_element();
      xml.add_element("ContinuationToken", name);
      break;
    }
    xml.open_element("Bucket");
    xml.add_element("Name", name);
    xml.add_element("CreationDate", format_xml_date(bucket.creation_time));
    xml.add_element("BucketRegion", context.region);
    xml.close_element();
  }
  co_return xml.finish_response();
}

OperationTask create_bucket(OperationContext& context) {
  const std::string& name = context.request.bucket;
  DODECA_CO_RETURN_IF_ERROR(validate_bucket_name(name));
  DODECA_CO_RETURN_IF_ERROR(validate_new_bucket_lock(context));
  const auto configuration = co_await context.read_xml_body("CreateBucketConfiguration");
  DODECA_CO_RETURN_IF_ERROR(configuration);
  if (*configuration) {
    DODECA_CO_RETURN_IF_ERROR(validate_configuration(**configuration, context.region));
  }

  const S3Status access = context.access.authorize({kCreateBucketAction, name});
  // rclone creates the bucket before every upload, which must not need the monitor leader.
  bool is_existing = false;
  if (const MapPointer map = context.backend.get_map(); map->buckets.contains(name)) {
    const BucketId bucket = map->buckets.at(name).id;
    // An earlier DeleteBucket either finds this record, or has marked the bucket before the fence.
    if (access) {
      DODECA_CO_RETURN_IF_ERROR(
          co_await context.backend.record_bucket_creation(name, context.requester.get_arrival()));
    }
    DODECA_CO_RETURN_IF_ERROR(co_await pass_deletion_fence(context.backend, bucket));
    is_existing = (co_await confirm_bucket(context.backend, name, bucket)).has_value() &&
                  !context.backend.get_map()->header.deleting_buckets.contains(bucket);
  }
  // A key that may not create the bucket may still be told that it exists.
  if (!is_existing && !access) {
    const S3Result<BucketId> bucket = co_await find_bucket(context.backend, name);
    if (!bucket && bucket.error().code.name == kNoSuchBucket.name)
      co_return S3Failure(access.error());
    DODECA_CO_RETURN_IF_ERROR(bucket);
    is_existing = true;
  }
  if (!is_existing) {
    Status status = co_await context.wait_for_leader();
    if (status)
      status = co_await context.backend.create_bucket(name, context.access.get_principal().user,
                                                      context.get_origin(), &context.requester);
    is_existing = has_error_code(status, ErrorCode::kAlreadyExists);
    if (has_error_code(status, ErrorCode::kFailedPrecondition)) {
      co_return add_elements(make_s3_error(kTooManyBuckets, "{}", status.error().message),
                             {{"CurrentNumberOfBuckets", kMaxBucketCount},
                              {"AllowedNumberOfBuckets", kMaxBucketCount}});
    }
    if (!status && !is_existing) co_return S3Failure(status.error());
  }
  if (is_existing && context.region != kDefaultRegion) {
    co_return add_elements(
        make_s3_error(kBucketAlreadyOwnedByYou, "bucket={} exists already", name),
        {{"BucketName", name}});
  }
  DODECA_CO_RETURN_IF_ERROR(co_await apply_new_bucket_lock(context, is_existing));
  DODECA_CO_RETURN_IF_ERROR(co_await apply_new_bucket_acl(context, is_existing));
  HttpResponse response;
  response.add_header("Location", "/" + name);
  co_return response;
}

OperationTask delete_bucket(OperationContext& context) {
  // A stale map may have the id of an earlier bucket of this name, whose deletion would succeed.
  DODECA_CO_RETURN_IF_ERROR(co_await context.wait_for_leader());
  const S3Result<BucketId> bucket = co_await find_bucket(context.backend, context.request.bucket);
  DODECA_CO_RETURN_IF_ERROR(bucket);
  context.bucket_id = *bucket;
  const Status status = co_await context.backend.delete_bucket(
      context.bucket_id, context.get_origin(), &context.requester);
  if (has_error_code(status, ErrorCode::kFailedPrecondition)) {
    co_return add_elements(
        make_s3_error(kBucketNotEmpty, "bucket={} has objects or versions", context.request.bucket),
        {{"BucketName", context.request.bucket}});
  }
  DODECA_CO_RETURN_IF_ERROR(status);
  co_return HttpResponse(204);
}

OperationTask head_bucket(OperationContext& context) {
  DODECA_CO_RETURN_IF_ERROR(co_await pass_deletion_fence(context.backend, context.bucket_id));
  HttpResponse response;
  response.add_header("x-amz-bucket-region", context.region);
  co_return response;
}

OperationTask get_bucket_location(OperationContext& context) {
  DODECA_CO_RETURN_IF_ERROR(co_await pass_deletion_fence(context.backend, context.bucket_id));
  XmlWriter xml("LocationConstraint");
  if (context.region != kDefaultRegion) xml.add_text(context.region);
  co_return xml.finish_response();
}

}  // namespace dodeca::s3
