#include "s3/preconditions.h"

#include "http/dates.h"

namespace dodeca::s3 {
namespace {

enum class Comparison { kStrong, kWeak };

// S3 also accepts an entity tag without quotes.
std::string_view remove_quotes(std::string_view tag) {
  const bool is_quoted = tag.size() >= 2 && tag.front() == '"' && tag.back() == '"';
  return is_quoted ? tag.substr(1, tag.size() - 2) : tag;
}

bool contains_etag(std::string_view tags, std::string_view etag, Comparison comparison) {
  while (!tags.empty()) {
    std::string_view tag = trim_whitespace(take_token(tags, ','));
    if (comparison == Comparison::kWeak) consume_prefix(tag, "W/");
    if (tag == "*" || remove_quotes(tag) == etag) return true;
  }
  return false;
}

}  // namespace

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
    if (!contains_etag(*tags, attributes.etag, Comparison::kStrong)) {
      return PreconditionResult::kFailed;
    }
  } else if (const auto date = find_date("if-unmodified-since"); date && time > *date) {
    return PreconditionResult::kFailed;
  }
  if (const auto tags = find_header("if-none-match")) {
    if (contains_etag(*tags, attributes.etag, Comparison::kWeak)) {
      return PreconditionResult::kNotModified;
    }
  } else if (const auto date = find_date("if-modified-since"); date && time <= *date) {
    return PreconditionResult::kNotModified;
  }
  return PreconditionResult::kPassed;
}

bool is_range_applicable(const S3Request& request, const ObjectAttributes& attributes) {
  const std::optional<std::string_view> validator = request.find_header("if-range");
  return !validator || remove_quotes(*validator) == attributes.etag ||
         parse_http_date(*validator) == truncate_to_seconds(attributes.modification_time);
}

S3Result<std::optional<ByteRange>> parse_range(const S3Request& request) {
  const std::optional<std::string_view> header = request.find_header("range");
  if (!header) return std::nullopt;
  std::string_view text = *header;
  if (text.find(',') != text.npos) {
    return make_s3_error(kNotImplemented, "Range={}: multiple ranges are not implemented", text);
  }
  if (consume_prefix(text, "bytes=") && text.find('-') != text.npos) {
    const std::string_view first_text = take_token(text, '-');
    const std::optional<std::uint64_t> first = parse_unsigned(first_text);
    const std::optional<std::uint64_t> last = parse_unsigned(text);
    if (first_text.empty() && last) return ByteRange{std::nullopt, *last};
    if (first && text.empty()) return ByteRange{first};
    if (first && last && *first <= *last) {
      return ByteRange{first, std::min(*last - *first, UINT64_MAX - 1) + 1};
    }
  }
  return make_s3_error(kInvalidArgument,
                       "Range={} must be bytes=FIRST-LAST, bytes=FIRST- or bytes=-LENGTH", *header);
}

}  // namespace dodeca::s3
