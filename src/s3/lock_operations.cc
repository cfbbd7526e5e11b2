#include "s3/lock_headers.h"

namespace dodeca::s3 {
namespace {

constexpr std::uint64_t kMaxRetentionYearCount = 100;
constexpr std::uint64_t kMaxRetentionDayCount = 365 * kMaxRetentionYearCount;

S3Result<RetentionMode> parse_mode_element(const XmlElement& parent) {
  const std::string_view text = parent.find_child_text("Mode").value_or("");
  if (const std::optional<RetentionMode> mode = parse_retention_mode(text)) return *mode;
  return make_s3_error(kMalformedXml, "Mode={} must be GOVERNANCE or COMPLIANCE", text);
}

S3Result<DefaultRetention> parse_default_retention(const XmlElement& configuration) {
  if (configuration.find_child_text("ObjectLockEnabled") != "Enabled") {
    return make_s3_error(kMalformedXml, "ObjectLockEnabled must be Enabled");
  }
  const XmlElement* rule = configuration.find_child("Rule");
  if (rule == nullptr) return DefaultRetention();
  DODECA_RETURN_IF_ERROR(rule->validate_children({"DefaultRetention"}));
  if (rule->children.empty())
    return make_s3_error(kMalformedXml, "Rule must have a DefaultRetention");
  const XmlElement& retention = rule->children.front();
  DODECA_RETURN_IF_ERROR(retention.validate_children({"Mode", "Days", "Years"}));
  const S3Result<RetentionMode> mode = parse_mode_element(retention);
  DODECA_RETURN_IF_ERROR(mode);
  const std::optional<std::string_view> days = retention.find_child_text("Days");
  const std::optional<std::string_view> years = retention.find_child_text("Years");
  if (days.has_value() == years.has_value()) {
    return make_s3_error(kMalformedXml, "DefaultRetention must have either Days or Years");
  }
  const std::string_view text = days ? *days : *years;
  const std::uint64_t count = parse_unsigned(text).value_or(0);
  const std::uint64_t max_count = days ? kMaxRetentionDayCount : kMaxRetentionYearCount;
  if (count == 0 || count > max_count) {
    return make_s3_error(kInvalidRetentionPeriod, "{}={} must be in [1, {}]",
                         days ? "Days" : "Years", text, max_count);
  }
  DefaultRetention result{*mode};
  (days ? result.day_count : result.year_count) = count;
  return result;
}

// An empty element removes the retention.
S3Result<ObjectLock> parse_retention(const XmlElement& retention, WallTime now) {
  if (retention.children.empty()) return ObjectLock();
  const S3Result<RetentionMode> mode = parse_mode_element(retention);
  DODECA_RETURN_IF_ERROR(mode);
  const std::optional<std::string_view> text = retention.find_child_text("RetainUntilDate");
  if (!text)
    return make_s3_error(kMalformedXml, "a Retention with a Mode must have a RetainUntilDate");
  const S3Result<std::int64_t> date = parse_retention_date("RetainUntilDate", *text, now);
  DODECA_RETURN_IF_ERROR(date);
  return ObjectLock{*mode, *date};
}

Task<S3Result<WriteRecord>> read_lockable_record(OperationContext& context) {
  DODECA_CO_RETURN_IF_ERROR(co_await check_bucket_has_lock(context));
  co_return co_await read_record(context);
}

OperationTask change_lock(OperationContext& context, std::function<void(ObjectLock&)> update_lock) {
  const S3Result<WriteRecord> record = co_await read_lockable_record(context);
  DODECA_CO_RETURN_IF_ERROR(record);
  const auto update = [&update_lock](ObjectAttributes& attributes) {
    ObjectLock lock = get_object_lock(attributes);
    update_lock(lock);
    set_object_lock(lock, attributes.metadata);
  };
  const auto previous = co_await context.get_object_client().change_version(
      make_version_key(record->key, get_version_id(record->key)),
      {.update = update, .bypasses_governance = requests_governance_bypass(context.request)});
  DODECA_CO_RETURN_IF_ERROR(previous);
  if (!*previous) co_return convert_read_error({ErrorCode::kNotFound}, context.request);
  HttpResponse response;
  add_version_header(context.backend, record->key, response);
  co_return response;
}

}  // namespace

OperationTask get_object_lock_configuration(OperationContext& context) {
  DODECA_CO_RETURN_IF_ERROR(co_await pass_bucket_fence(context.backend, context.bucket_id));
  const BucketVersioning versioning = context.get_versioning();
  if (!versioning.has_object_lock) {
    co_return add_elements(
        make_s3_error(kObjectLockConfigurationNotFound,
                      "bucket={} has no object lock configuration", context.request.bucket),
        {{"BucketName", context.request.bucket}});
  }
  XmlWriter xml("ObjectLockConfiguration");
  xml.add_element("ObjectLockEnabled", "Enabled");
  if (const auto [mode, day_count, year_count] = versioning.default_retention;
      mode != RetentionMode::kNone) {
    xml.open_element("Rule");
    xml.open_element("DefaultRetention");
    xml.add_element("Mode", format_retention_mode(mode));
    xml.add_element(day_count > 0 ? "Days" : "Years", std::to_string(day_count + year_count));
  }
  co_return xml.finish_response();
}

OperationTask put_object_lock_configuration(OperationContext& context) {
  const S3Result<XmlElement> root =
      co_await context.read_configuration("ObjectLockConfiguration", {"ObjectLockEnabled", "Rule"});
  DODECA_CO_RETURN_IF_ERROR(root);
  const S3Result<DefaultRetention> retention = parse_default_retention(*root);
  DODECA_CO_RETURN_IF_ERROR(retention);
  co_return co_await configure_versioning(context, {.default_retention = *retention});
}

OperationTask get_object_retention(OperationContext& context) {
  const S3Result<WriteRecord> record = co_await read_lockable_record(context);
  DODECA_CO_RETURN_IF_ERROR(record);
  const ObjectLock lock = get_object_lock(record->version->attributes);
  if (lock.mode == RetentionMode::kNone) {
    co_return make_s3_error(kNoSuchObjectLockConfiguration, "the version has no retention");
  }
  XmlWriter xml("Retention");
  xml.add_element("Mode", format_retention_mode(lock.mode));
  xml.add_element("RetainUntilDate", format_retention_date(lock));
  co_return xml.finish_response();
}

OperationTask put_object_retention(OperationContext& context) {
  const S3Result<XmlElement> root =
      co_await context.read_configuration("Retention", {"Mode", "RetainUntilDate"});
  DODECA_CO_RETURN_IF_ERROR(root);
  const S3Result<ObjectLock> retention = parse_retention(*root, context.runtime.get_wall_time());
  DODECA_CO_RETURN_IF_ERROR(retention);
  co_return co_await change_lock(context, [&retention](ObjectLock& lock) {
    lock = {retention->mode, retention->retain_until_ms, lock.legal_hold};
  });
}

OperationTask get_object_legal_hold(OperationContext& context) {
  const S3Result<WriteRecord> record = co_await read_lockable_record(context);
  DODECA_CO_RETURN_IF_ERROR(record);
  const std::optional<bool> legal_hold = get_object_lock(record->version->attributes).legal_hold;
  if (!legal_hold) {
    co_return make_s3_error(kNoSuchObjectLockConfiguration,
                            "the version has never had a legal hold");
  }
  XmlWriter xml("LegalHold");
  xml.add_element("Status", format_legal_hold(*legal_hold));
  co_return xml.finish_response();
}

OperationTask put_object_legal_hold(OperationContext& context) {
  const S3Result<XmlElement> root = co_await context.read_configuration("LegalHold", {"Status"});
  DODECA_CO_RETURN_IF_ERROR(root);
  const std::string_view text = root->find_child_text("Status").value_or("");
  const std::optional<bool> legal_hold = parse_legal_hold(text);
  if (!legal_hold) co_return make_s3_error(kMalformedXml, "Status={} must be ON or OFF", text);
  co_return co_await change_lock(context,
                                 [legal_hold](ObjectLock& lock) { lock.legal_hold = legal_hold; });
}

}  // namespace dodeca::s3
