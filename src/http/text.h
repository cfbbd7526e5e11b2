#pragma once

// The text encodings of HTTP and S3.

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace dodeca {

// Uses lowercase digits.
std::string encode_hex(std::string_view bytes);
std::optional<std::string> decode_hex(std::string_view text);
std::string encode_base64(std::string_view bytes);
// Accepts only the padded, canonical form.
std::optional<std::string> decode_base64(std::string_view text);

// Both escape every byte except A-Z, a-z, 0-9 and "-._~". A path also keeps '/'.
std::string encode_uri_component(std::string_view bytes);
std::string encode_uri_path(std::string_view bytes);
// Returns nothing for a malformed escape sequence.
std::optional<std::string> decode_uri_path(std::string_view text);

struct QueryParameter {
  std::string name;
  std::string value;

  auto operator<=>(const QueryParameter&) const = default;
};

// Decodes "name=value&name", in which '+' is a space. Keeps the order.
std::optional<std::vector<QueryParameter>> parse_query(std::string_view text);

// Percent-encodes the bytes that are not printable ASCII, for messages.
std::string escape_unprintable(std::string_view bytes);
// Returns nothing if `text` is not valid UTF-8.
std::optional<std::size_t> count_code_points(std::string_view text);
// Returns whether `text` has no control character other than tab.
bool is_valid_header_value(std::string_view text);

// These know only the letters of ASCII.
std::string convert_to_lowercase(std::string_view text);
void convert_to_lowercase_in_place(std::span<char> text);
bool is_equal_ignoring_case(std::string_view left, std::string_view right);

// Accepts digits only.
std::optional<std::uint64_t> parse_unsigned(std::string_view text, int base = 10);
inline std::string_view remove_byte_order_mark(std::string_view text) {
  return text.substr(text.starts_with("\xef\xbb\xbf") ? 3 : 0);
}
std::string_view trim_whitespace(std::string_view text);
// Removes the text up to and including the first `separator`, or all of it, and returns that text
// without the separator.
std::string_view take_token(std::string_view& text, char separator);
// Removes `prefix` and returns true if `text` starts with it.
bool consume_prefix(std::string_view& text, std::string_view prefix);

}  // namespace dodeca
