#include "s3/request/preconditions.h"

#include "http/dates.h"
#include "record/version_date.h"
#include "s3/request/object_metadata.h"

namespace dodeca::s3 {
namespace {

enum class Comparison { kStrong, kWeak };

bool contains_etag(std::string_view tags, std::string_view etag, Comparison comparison) {
  while (!tags.empty()) {
    std::string_view tag = trim_whitespace(take_token(tags, ','));
    if (comparison == Comparison::kWeak) consume_prefix(tag, "W/");
    if (tag == "*" || unquote_etag(tag) == etag) return true;
  }
  return false;
}

std::optional<std::string_view> find_prefixed_header(const S3Request& request,
                                                     std::string_view prefix,
                                                     std::string_view name) {
  if (prefix.empty()) return request.find_header(name);
  return request.find_header(std::string(prefix).append(name));
}

}  // namespace

CachePolicy select_cache_policy(const S3Request& request, std::string_view header_prefix) {
  const auto has_header = [&](std::string_view name) {
    return find_prefixed_header(request, header_prefix, name).has_value();
  };
  const bool compares_date = (has_header("if-unmodified-since") && !has_header("if-match")) ||
                             (has_header("if-modified-since") && !has_header("if-none-match"));
  return compares_date ? CachePolicy::kBypass : CachePolicy::kValidate;
}

bool matches_etag(std::string_view tags, std::string_view etag) {
  return contains_etag(tags, etag, Comparison::kStrong);
}

PreconditionResult evaluate_preconditions(const S3Request& request, std::string_view header_prefix,
                                          const ObjectAttributes& attributes) {
  const auto find_header = [&](std::string_view name) {
    return find_prefixed_header(request, header_prefix, name);
  };
  const auto find_date = [&](std::string_view name) {
    const std::optional<std::string_view> text = find_header(name);
    return text ? parse_http_date(*text) : std::nullopt;
  };

  if (const auto tags = find_header("if-match")) {
    if (!matches_etag(*tags, attributes.etag)) {
      return {PreconditionOutcome::kFailed, "If-Match"};
    }
  } else if (const auto date = find_date("if-unmodified-since");
             date && !is_unmodified_since(attributes, *date)) {
    return {PreconditionOutcome::kFailed, "If-Unmodified-Since"};
  }
  if (const auto tags = find_header("if-none-match")) {
    if (contains_etag(*tags, attributes.etag, Comparison::kWeak)) {
      return {PreconditionOutcome::kNotModified, "If-None-Match"};
    }
  } else if (const auto date = find_date("if-modified-since");
             date && !is_modified_since(attributes, *date)) {
    return {PreconditionOutcome::kNotModified, "If-Modified-Since"};
  }
  return {};
}

S3Status validate_copy_conditions(const S3Request& request, const ObjectAttributes& source) {
  for (const std::string_view name :
       {"x-amz-copy-source-if-modified-since", "x-amz-copy-source-if-unmodified-since"}) {
    if (const auto text = request.find_header(name); text && !parse_http_date(*text)) {
      return make_argument_error(name, *text, "must be an HTTP date");
    }
  }
  const auto [outcome, condition] = evaluate_preconditions(request, "x-amz-copy-source-", source);
  if (outcome == PreconditionOutcome::kPassed) return {};
  return make_precondition_error(fmt::format("x-amz-copy-source-{}", condition));
}

bool is_range_applicable(const S3Request& request, const ObjectAttributes& attributes) {
  const std::optional<std::string_view> validator = request.find_header("if-range");
  return !validator || unquote_etag(*validator) == attributes.etag;
}

}  // namespace dodeca::s3
