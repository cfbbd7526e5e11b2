#include "s3/request/range_headers.h"

namespace dodeca::s3 {
namespace {

// Beyond the end of every object. A range up to it is still shorter than an open-ended one.
constexpr std::uint64_t kMaxPosition = INT64_MAX;

// HTTP sets no limit on the number of digits.
std::optional<std::uint64_t> parse_position(std::string_view text) {
  if (text.empty() || text.find_first_not_of("0123456789") != text.npos) return std::nullopt;
  return std::min(parse_unsigned(text).value_or(kMaxPosition), kMaxPosition);
}

// Parses "bytes=FIRST-LAST", "bytes=FIRST-" or "bytes=-LENGTH".
std::optional<ByteRange> parse_byte_range(std::string_view text) {
  if (!is_equal_ignoring_case(take_token(text, '='), "bytes") || text.find('-') == text.npos) {
    return std::nullopt;
  }
  const std::string_view first_text = take_token(text, '-');
  const std::optional<std::uint64_t> first = parse_position(first_text);
  const std::optional<std::uint64_t> last = parse_position(text);
  if (first_text.empty() && last) return ByteRange{std::nullopt, *last};
  if (first && text.empty()) return ByteRange{first};
  if (first && last && *first <= *last) return ByteRange{first, *last - *first + 1};
  return std::nullopt;
}

}  // namespace

S3Result<std::optional<ByteRange>> parse_range(const S3Request& request) {
  const std::optional<std::string_view> text = request.find_header("range");
  if (!text) return std::nullopt;
  if (text->find(',') != text->npos) {
    return add_elements(
        make_s3_error(kNotImplemented, "Range={}: multiple ranges are not implemented", *text),
        {{"Header", "Range"}});
  }
  if (const std::optional<ByteRange> range = parse_byte_range(*text)) return range;
  return make_argument_error("Range", *text,
                             "must be bytes=FIRST-LAST, bytes=FIRST- or bytes=-LENGTH");
}

S3Result<std::optional<ByteRange>> parse_copy_range(const S3Request& request) {
  const std::optional<std::string_view> text = request.find_header("x-amz-copy-source-range");
  if (!text) return std::nullopt;
  const std::optional<ByteRange> range = parse_byte_range(*text);
  if (range && range->offset && !text->ends_with('-')) return range;
  return make_argument_error("x-amz-copy-source-range", *text, "must be bytes=FIRST-LAST");
}

}  // namespace dodeca::s3
