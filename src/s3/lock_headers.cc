#include "s3/lock_headers.h"

namespace dodeca::s3 {
namespace {

constexpr std::string_view kModeHeader = "x-amz-object-lock-mode";
constexpr std::string_view kDateHeader = "x-amz-object-lock-retain-until-date";
constexpr std::string_view kLegalHoldHeader = "x-amz-object-lock-legal-hold";

S3Result<ObjectLock> parse_lock_headers(const S3Request& request, WallTime now) {
  ObjectLock lock;
  if (const auto text = request.find_header(kLegalHoldHeader)) {
    lock.legal_hold = parse_legal_hold(*text);
    if (!lock.legal_hold) return make_argument_error(kLegalHoldHeader, *text, "must be ON or OFF");
  }
  const std::optional<std::string_view> mode_text = request.find_header(kModeHeader);
  const std::optional<std::string_view> date_text = request.find_header(kDateHeader);
  if (!mode_text && !date_text) return lock;
  const std::optional<RetentionMode> mode = parse_retention_mode(mode_text.value_or(""));
  if (!mode) {
    return make_argument_error(kModeHeader, mode_text.value_or(""),
                               "must be GOVERNANCE or COMPLIANCE");
  }
  const S3Result<std::int64_t> date =
      parse_retention_date(kDateHeader, date_text.value_or(""), now);
  DODECA_RETURN_IF_ERROR(date);
  return ObjectLock{*mode, *date, lock.legal_hold};
}

}  // namespace

std::optional<RetentionMode> parse_retention_mode(std::string_view text) {
  for (const RetentionMode mode : {RetentionMode::kGovernance, RetentionMode::kCompliance}) {
    if (text == format_retention_mode(mode)) return mode;
  }
  return std::nullopt;
}

std::string_view format_retention_mode(RetentionMode mode) {
  return mode == RetentionMode::kGovernance ? "GOVERNANCE" : "COMPLIANCE";
}

std::optional<bool> parse_legal_hold(std::string_view text) {
  return text == "ON" || text == "OFF" ? std::optional(text == "ON") : std::nullopt;
}

std::string_view format_legal_hold(bool is_on) { return is_on ? "ON" : "OFF"; }

S3Result<std::int64_t> parse_retention_date(std::string_view name, std::string_view text,
                                            WallTime now) {
  const std::optional<WallMilliseconds> date = parse_precise_xml_date(text);
  if (!date) return make_argument_error(name, text, "must be a date such as 2040-01-31T00:00:00Z");
  if (*date <= std::chrono::floor<std::chrono::milliseconds>(now)) {
    return make_argument_error(name, text, "must be in the future");
  }
  return date->time_since_epoch().count();
}

std::string format_retention_date(const ObjectLock& lock) {
  return format_precise_xml_date(WallMilliseconds(std::chrono::milliseconds(lock.retain_until_ms)));
}

bool requests_governance_bypass(const S3Request& request) {
  return is_equal_ignoring_case(
      request.find_header("x-amz-bypass-governance-retention").value_or(""), "true");
}

bool has_lock_headers(const S3Request& request) {
  return request.find_header(kModeHeader) || request.find_header(kDateHeader) ||
         request.find_header(kLegalHoldHeader);
}

Task<S3Status> check_bucket_has_lock(OperationContext& context) {
  if (context.get_versioning().has_object_lock) co_return {};
  DODECA_CO_RETURN_IF_ERROR(co_await pass_bucket_fence(context.backend, context.bucket_id));
  if (context.get_versioning().has_object_lock) co_return {};
  co_return make_s3_error(kInvalidRequest, "bucket={} has no object lock configuration",
                          context.request.bucket);
}

Task<S3Status> add_requested_lock(OperationContext& context, Metadata& metadata) {
  if (!has_lock_headers(context.request)) co_return {};
  const S3Result<ObjectLock> lock =
      parse_lock_headers(context.request, context.runtime.get_wall_time());
  DODECA_CO_RETURN_IF_ERROR(lock);
  set_object_lock(*lock, metadata);
  co_return co_await check_bucket_has_lock(context);
}

void add_lock_headers(const ObjectLock& lock, HttpResponse& response) {
  if (lock.legal_hold) response.add_header(kLegalHoldHeader, format_legal_hold(*lock.legal_hold));
  if (lock.mode == RetentionMode::kNone) return;
  response.add_header(kModeHeader, format_retention_mode(lock.mode));
  response.add_header(kDateHeader, format_retention_date(lock));
}

}  // namespace dodeca::s3
