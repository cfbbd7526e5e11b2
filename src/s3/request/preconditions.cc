#include "s3/request/preconditions.h"

#include "http/dates.h"
#include "record/version_time.h"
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

}  // namespace

bool matches_etag(std::string_view tags, std::string_view etag) {
  return contains_etag(tags, etag, Comparison::kStrong);
}

PreconditionResult evaluate_preconditions(const S3Request& request, std::string_view header_prefix,
                                          const ObjectAttributes& attributes) {
  std::string full_name;
  const auto find_header = [&](std::string_view name) {
    return request.find_header(
        header_prefix.empty() ? name : full_name.assign(header_prefix).append(name));
  };
  const auto find_date = [&](std::string_view name) {
    const std::optional<std::string_view> text = find_header(name);
    return text ? parse_http_date(*text) : std::nullopt;
  };
  const WallSeconds time = truncate_to_seconds(attributes.modification_time);

  if (const auto tags = find_header("if-match")) {
    if (!matches_etag(*tags, attributes.etag)) {
      return {PreconditionOutcome::kFailed, "If-Match"};
    }
  } else if (const auto date = find_date("if-unmodified-since"); date && time > *date) {
    return {PreconditionOutcome::kFailed, "If-Unmodified-Since"};
  }
  if (const auto tags = find_header("if-none-match")) {
    if (contains_etag(*tags, attributes.etag, Comparison::kWeak)) {
      return {PreconditionOutcome::kNotModified, "If-None-Match"};
    }
  } else if (const auto date = find_date("if-modified-since");
             date && !is_modified_since(attributes.modification_time, *date)) {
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
