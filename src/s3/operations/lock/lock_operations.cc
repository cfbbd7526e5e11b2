#include "s3/operations/lock/lock_operations.h"

#include <charconv>

#include "http/dates.h"
#include "s3/authorization/authorizer.h"
#include "s3/operations/bucket/bucket_operations.h"
#include "s3/operations/lock/lock_headers.h"
#include "s3/operations/versioning/version_access.h"
#include "s3/operations/versioning/versioning_operations.h"

namespace dodeca::s3 {
namespace {

constexpr std::string_view kConfigurationName = "ObjectLockConfiguration";
constexpr S3ErrorCode kInvalidRetentionPeriod{400, "InvalidRetentionPeriod"};
constexpr S3ErrorCode kNoSuchLock{404, "NoSuchObjectLockConfiguration"};
constexpr S3ErrorCode kNoSuchConfiguration{404, "ObjectLockConfigurationNotFoundError"};
constexpr std::int64_t kMaxYearCount = 100;

S3Result<DefaultRetention> parse_default_retention(const XmlElement& rule) {
  DODECA_RETURN_IF_ERROR(rule.check_child_names({"DefaultRetention"}));
  const XmlElement* retention = rule.find_child("DefaultRetention");
  if (retention == nullptr)
    return make_s3_error(kMalformedXml, "Rule must have a DefaultRetention");
  DODECA_RETURN_IF_ERROR(retention->check_child_names({"Mode", "Days", "Years"}));
  const std::optional<RetentionMode> mode =
      parse_retention_mode(retention->find_text("Mode").value_or(""));
  const std::optional<std::string_view> days = retention->find_text("Days");
  const std::optional<std::string_view> years = retention->find_text("Years");
  const std::string_view text = days.value_or(years.value_or(""));
  std::int64_t period = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), period);
  if (!mode || days.has_value() == years.has_value() || error != std::errc() || end != text.end()) {
    return make_s3_error(
        kMalformedXml,
        "DefaultRetention must have the Mode GOVERNANCE or COMPLIANCE, and either Days or Years");
  }
  const std::int64_t max_period = years ? kMaxYearCount : 365 * kMaxYearCount;
  if (period < 1 || period > max_period)
    return make_s3_error(kInvalidRetentionPeriod, "{}={} must be in [1, {}]",
                         years ? "Years" : "Days", period, max_period);
  return DefaultRetention{*mode, static_cast<std::uint32_t>(period), years.has_value()};
}

// An empty element removes the retention.
S3Result<Retention> parse_retention(const XmlElement& root, WallTime now) {
  DODECA_RETURN_IF_ERROR(root.check_child_names({"Mode", "RetainUntilDate"}));
  const std::string_view mode_text = root.find_text("Mode").value_or("");
  const std::string_view date = root.find_text("RetainUntilDate").value_or("");
  if (mode_text.empty() && date.empty()) return Retention();
  const std::optional<RetentionMode> mode = parse_retention_mode(mode_text);
  if (!mode || date.empty())
    return make_s3_error(
        kMalformedXml,
        "Retention must have the Mode GOVERNANCE or COMPLIANCE, and a RetainUntilDate");
  const S3Result<WallTime> time = parse_retention_date("RetainUntilDate", date, now);
  DODECA_RETURN_IF_ERROR(time);
  return Retention{*mode, *time};
}

Task<S3Result<XmlElement>> read_required_body(OperationContext& context,
                                              std::string_view root_name) {
  S3Result<std::optional<XmlElement>> root = co_await context.read_xml_body(root_name);
  DODECA_CO_RETURN_IF_ERROR(root);
  if (!*root)
    co_return make_s3_error(kMalformedXml, "the request must have a {} element", root_name);
  co_return std::move(**root);
}

Task<S3Result<ObjectLock>> read_lock(OperationContext& context) {
  DODECA_CO_RETURN_IF_ERROR(co_await require_object_lock(context));
  const S3Result<Version> version = co_await read_selected_version(context);
  DODECA_CO_RETURN_IF_ERROR(version);
  co_return *version->attributes.lock;
}

OperationTask change_lock(OperationContext& context, std::function<void(ObjectLock&)> change) {
  DODECA_CO_RETURN_IF_ERROR(co_await require_object_lock(context));
  const S3Result<Version> version =
      co_await revise_object(context, [&](ObjectAttributes& attributes) {
        change(attributes.lock.modify_value());
        return true;
      });
  DODECA_CO_RETURN_IF_ERROR(version);
  HttpResponse response;
  add_version_header(context, *version, response);
  co_return response;
}

bool requests_bucket_lock(const S3Request& request) {
  return is_equal_ignoring_case(
      request.find_header("x-amz-bucket-object-lock-enabled").value_or(""), "true");
}

}  // namespace

OperationTask get_object_lock_configuration(OperationContext& context) {
  const auto versioning = co_await read_versioning(context.backend, context.bucket_id);
  DODECA_CO_RETURN_IF_ERROR(versioning);
  if (!*versioning || !(*versioning)->has_object_lock) {
    co_return add_elements(make_s3_error(kNoSuchConfiguration, "bucket={} has no {}",
                                         context.request.bucket, kConfigurationName),
                           {{"BucketName", context.request.bucket}});
  }
  XmlWriter xml(kConfigurationName);
  xml.add_element("ObjectLockEnabled", "Enabled");
  if (const DefaultRetention& retention = (*versioning)->default_retention;
      retention.mode != RetentionMode::kNone) {
    xml.open_element("Rule");
    xml.open_element("DefaultRetention");
    xml.add_element("Mode", format_retention_mode(retention.mode));
    xml.add_element(retention.is_in_years ? "Years" : "Days", std::to_string(retention.period));
  }
  co_return xml.finish_response();
}

OperationTask put_object_lock_configuration(OperationContext& context) {
  const S3Result<XmlElement> root = co_await read_required_body(context, kConfigurationName);
  DODECA_CO_RETURN_IF_ERROR(root);
  DODECA_CO_RETURN_IF_ERROR(root->check_child_names({"ObjectLockEnabled", "Rule"}));
  if (root->find_text("ObjectLockEnabled") != "Enabled")
    co_return make_s3_error(kMalformedXml, "ObjectLockEnabled must be Enabled");
  const XmlElement* rule = root->find_child("Rule");
  const S3Result<DefaultRetention> retention =
      rule != nullptr ? parse_default_retention(*rule) : DefaultRetention();
  DODECA_CO_RETURN_IF_ERROR(retention);
  co_return co_await change_versioning(context, std::nullopt, *retention);
}

OperationTask get_object_retention(OperationContext& context) {
  const S3Result<ObjectLock> lock = co_await read_lock(context);
  DODECA_CO_RETURN_IF_ERROR(lock);
  if (lock->retention.mode == RetentionMode::kNone)
    co_return make_s3_error(kNoSuchLock, "the version of key={} has no retention",
                            context.request.key);
  XmlWriter xml("Retention");
  xml.add_element("Mode", format_retention_mode(lock->retention.mode));
  xml.add_element("RetainUntilDate", format_xml_date(lock->retention.retain_until));
  co_return xml.finish_response();
}

OperationTask put_object_retention(OperationContext& context) {
  const S3Result<XmlElement> root = co_await read_required_body(context, "Retention");
  DODECA_CO_RETURN_IF_ERROR(root);
  DODECA_CO_RETURN_IF_ERROR(co_await require_object_lock(context));
  const S3Result<Retention> retention = parse_retention(*root, context.runtime.get_wall_time());
  DODECA_CO_RETURN_IF_ERROR(retention);
  co_return co_await change_lock(context, [&](ObjectLock& lock) {
    // A default retention ends within a second, whose fraction no response states.
    const WallTime date = std::exchange(lock.retention, *retention).retain_until;
    if (retention->retain_until == truncate_to_seconds(date)) lock.retention.retain_until = date;
  });
}

OperationTask get_object_legal_hold(OperationContext& context) {
  const S3Result<ObjectLock> lock = co_await read_lock(context);
  DODECA_CO_RETURN_IF_ERROR(lock);
  if (!lock->has_legal_hold.has_value())
    co_return make_s3_error(kNoSuchLock, "the version of key={} has never had a legal hold",
                            context.request.key);
  XmlWriter xml("LegalHold");
  xml.add_element("Status", format_legal_hold(*lock->has_legal_hold));
  co_return xml.finish_response();
}

OperationTask put_object_legal_hold(OperationContext& context) {
  const S3Result<XmlElement> root = co_await read_required_body(context, "LegalHold");
  DODECA_CO_RETURN_IF_ERROR(root);
  DODECA_CO_RETURN_IF_ERROR(root->check_child_names({"Status"}));
  const std::optional<bool> has_hold = parse_legal_hold(root->find_text("Status").value_or(""));
  if (!has_hold.has_value()) co_return make_s3_error(kMalformedXml, "Status must be ON or OFF");
  co_return co_await change_lock(context,
                                 [&](ObjectLock& lock) { lock.has_legal_hold = has_hold; });
}

S3Status validate_new_bucket_lock(OperationContext& context) {
  const FeatureVersion version = context.backend.get_map()->header.feature_version;
  if (!requests_bucket_lock(context.request) || version >= kFeatureVersion4) return {};
  return make_s3_error(kNotImplemented,
                       "object lock needs feature_version={}; run dodeca cluster upgrade",
                       kFeatureVersion4);
}

Task<S3Status> apply_new_bucket_lock(OperationContext& context, bool is_existing) {
  const std::string& bucket = context.request.bucket;
  if (!requests_bucket_lock(context.request)) co_return {};
  const S3Result<BucketId> bucket_id = co_await find_bucket(context.backend, bucket);
  DODECA_CO_RETURN_IF_ERROR(bucket_id);
  context.bucket_id = *bucket_id;
  if (is_existing) {
    if (co_await require_object_lock(context)) co_return {};
    // The request may repeat one that has failed halfway, and must not report a lock that is
    // missing.
    DODECA_CO_RETURN_IF_ERROR(context.access.authorize({kCreateBucketAction, bucket}));
    const Result<ListPage> page =
        co_await context.backend.list_objects({.bucket = *bucket_id, .max_entry_count = 1});
    DODECA_CO_RETURN_IF_ERROR(page);
    if (!page->entries.empty() || is_versioned(context.backend, *bucket_id)) {
      co_return add_elements(make_s3_error(kBucketAlreadyOwnedByYou,
                                           "bucket={} exists already, without object lock", bucket),
                             {{"BucketName", bucket}});
    }
  }
  DODECA_CO_RETURN_IF_ERROR(co_await change_versioning(context, true, DefaultRetention()));
  co_return {};
}

}  // namespace dodeca::s3
