#include "s3/operations/lock/lock_headers.h"

#include "http/dates.h"
#include "s3/authorization/authorizer.h"
#include "s3/operations/versioning/version_access.h"

namespace dodeca::s3 {

Task<S3Status> require_object_lock(OperationContext& context) {
  const auto has_object_lock = [&] {
    const MapPointer map = context.backend.get_map();
    const BucketVersioning* versioning = map->find_versioning(context.bucket_id);
    return versioning != nullptr && versioning->has_object_lock;
  };
  if (!has_object_lock())
    DODECA_CO_RETURN_IF_ERROR(co_await read_versioning(context.backend, context.bucket_id));
  if (has_object_lock()) co_return {};
  co_return make_s3_error(kInvalidRequest, "bucket={} has no ObjectLockConfiguration",
                          context.request.bucket);
}

Task<S3Result<Boxed<ObjectLock>>> parse_lock_headers(OperationContext& context) {
  const std::optional<std::string_view> mode = context.request.find_header(kLockModeHeader);
  const std::optional<std::string_view> date = context.request.find_header(kRetainUntilHeader);
  const std::optional<std::string_view> hold = context.request.find_header(kLegalHoldHeader);
  if (!mode && !date && !hold) co_return Boxed<ObjectLock>();
  DODECA_CO_RETURN_IF_ERROR(co_await require_object_lock(context));
  ObjectLock lock;
  if (mode || date) {
    const std::optional<RetentionMode> parsed_mode = parse_retention_mode(mode.value_or(""));
    if (!parsed_mode)
      co_return make_argument_error(kLockModeHeader, mode.value_or(""),
                                    "must be GOVERNANCE or COMPLIANCE");
    const S3Result<WallTime> time = parse_retention_date(kRetainUntilHeader, date.value_or(""),
                                                         context.runtime.get_wall_time());
    DODECA_CO_RETURN_IF_ERROR(time);
    lock.retention = {*parsed_mode, *time};
  }
  if (hold) {
    lock.has_legal_hold = parse_legal_hold(*hold);
    if (!lock.has_legal_hold.has_value())
      co_return make_argument_error(kLegalHoldHeader, *hold, "must be ON or OFF");
  }
  co_return Boxed(lock);
}

void add_lock_headers(OperationContext& context, const ObjectAttributes& attributes,
                      HttpResponse& response) {
  const ObjectLock& lock = *attributes.lock;
  const auto may_read = [&](std::string_view action) {
    return context.access.authorize_attribute_read(action, attributes).has_value();
  };
  if (lock.retention.mode != RetentionMode::kNone && may_read("s3:GetObjectRetention")) {
    response.add_header(kLockModeHeader, format_retention_mode(lock.retention.mode));
    response.add_header(kRetainUntilHeader, format_xml_date(lock.retention.retain_until));
  }
  if (lock.has_legal_hold.has_value() && may_read("s3:GetObjectLegalHold"))
    response.add_header(kLegalHoldHeader, format_legal_hold(*lock.has_legal_hold));
}

std::optional<RetentionMode> parse_retention_mode(std::string_view text) {
  if (text == "GOVERNANCE") return RetentionMode::kGovernance;
  if (text == "COMPLIANCE") return RetentionMode::kCompliance;
  return std::nullopt;
}

std::string_view format_retention_mode(RetentionMode mode) {
  return mode == RetentionMode::kGovernance ? "GOVERNANCE" : "COMPLIANCE";
}

S3Result<WallTime> parse_retention_date(std::string_view name, std::string_view text,
                                        WallTime now) {
  const std::optional<WallSeconds> date = parse_iso_date(text);
  if (!date) return make_argument_error(name, text, "must be a date in ISO 8601 format");
  if (*date <= truncate_to_seconds(now))
    return make_argument_error(name, text, "must be in the future");
  if (*date >= truncate_to_seconds(WallTime::max()))
    return make_argument_error(name, text,
                               fmt::format("must be before {}", format_xml_date(WallTime::max())));
  return WallTime(*date);
}

std::optional<bool> parse_legal_hold(std::string_view text) {
  if (text != "ON" && text != "OFF") return std::nullopt;
  return text == "ON";
}

}  // namespace dodeca::s3
