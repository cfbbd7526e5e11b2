#include "store/log/compact_coder.h"

namespace dodeca::store {
namespace {

using Digest = std::array<std::uint8_t, 16>;
constexpr std::size_t kDigitCount = 2 * sizeof(Digest);
constexpr std::string_view kDigits = "0123456789abcdef";
constexpr std::uint8_t kNoDigit = 0x10;

// A table, because the branches between digits and letters of a digest are unpredictable.
constexpr auto kDigitValues = [] {
  std::array<std::uint8_t, 256> values{};
  values.fill(kNoDigit);
  for (std::size_t value = 0; value < kDigits.size(); ++value) values.at(kDigits[value]) = value;
  return values;
}();

std::optional<Digest> parse_leading_digest(std::string_view text) {
  if (text.size() < kDigitCount) return std::nullopt;
  Digest digest{};
  unsigned all_bits = 0;
  for (std::size_t index = 0; index < digest.size(); ++index) {
    const unsigned high = kDigitValues[static_cast<std::uint8_t>(text[2 * index])];
    const unsigned low = kDigitValues[static_cast<std::uint8_t>(text[2 * index + 1])];
    all_bits |= high | low;
    digest[index] = high << 4 | low;
  }
  return (all_bits & kNoDigit) == 0 ? std::optional(digest) : std::nullopt;
}

}  // namespace

void CompactEncoder::code_digest_text(const std::string& text) {
  const std::optional<Digest> digest = parse_leading_digest(text);
  if (code_flag(digest.has_value())) code_fixed(*digest);
  const std::string_view rest = std::string_view(text).substr(digest ? kDigitCount : 0);
  if (code_flag(!rest.empty())) code_bytes(rest);
}

void CompactDecoder::code_digest_text(std::string& text) {
  if (code_flag(false)) {
    Digest digest{};
    code_fixed(digest);
    text.resize(kDigitCount);
    for (std::size_t index = 0; index < digest.size(); ++index) {
      text[2 * index] = kDigits[digest[index] >> 4];
      text[2 * index + 1] = kDigits[digest[index] & 0xf];
    }
  }
  if (!code_flag(false)) return;
  std::string_view rest;
  code_bytes(rest);
  text += rest;
}

std::string encode_write_record(const WriteRecord& record) {
  CompactEncoder encoder;
  code_write_record(encoder, record);
  return std::string(encoder.get_bytes());
}

std::optional<WriteRecord> decode_write_record(std::string_view bytes) {
  CompactDecoder decoder(bytes);
  std::optional<WriteRecord> record(std::in_place);
  code_write_record(decoder, *record);
  if (!decoder.is_complete()) record.reset();
  return record;
}

}  // namespace dodeca::store
