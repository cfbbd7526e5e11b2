#include "store/log/compact_coder.h"

namespace dodeca::store {
namespace {

using Digest = std::array<std::uint8_t, 16>;
constexpr std::size_t kDigitCount = 2 * sizeof(Digest);
constexpr std::string_view kDigits = "0123456789abcdef";
constexpr std::uint8_t kNoDigit = 0x10;

// Part of the format. A text is coded as its index here, or as the table's size plus its length,
// followed by its bytes.
constexpr auto kCommonTexts = std::to_array<std::string_view>({"cache-control",
                                                               "content-disposition",
                                                               "content-encoding",
                                                               "content-type",
                                                               "x-amz-checksum-crc32",
                                                               "x-amz-checksum-crc32c",
                                                               "x-amz-checksum-crc64nvme",
                                                               "x-amz-checksum-sha256",
                                                               "x-amz-meta-mtime",
                                                               "x-amz-tagging",
                                                               "application/json",
                                                               "application/octet-stream",
                                                               "application/pdf",
                                                               "application/xml",
                                                               "application/zip",
                                                               "binary/octet-stream",
                                                               "image/jpeg",
                                                               "image/png",
                                                               "image/tiff",
                                                               "text/html",
                                                               "text/plain",
                                                               "video/mp4"});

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

void CompactEncoder::code_metadata(const std::map<std::string, std::string>& metadata) {
  if (!code_flag(!metadata.empty())) return;
  const auto write_text = [this](std::string_view text) {
    const std::size_t index = std::ranges::find(kCommonTexts, text) - kCommonTexts.begin();
    if (index < kCommonTexts.size()) text = {};
    code_value(index + text.size());
    std::ranges::copy(text, extend(text.size()));
  };
  code_value(metadata.size());
  for (const auto& [name, value] : metadata) {
    write_text(name);
    write_text(value);
  }
}

void CompactDecoder::code_metadata(std::map<std::string, std::string>& metadata) {
  if (!code_flag(false)) return;
  const auto read_text = [this] {
    const std::uint64_t code = reader_.read_varint();
    return code < kCommonTexts.size() ? kCommonTexts[code]
                                      : reader_.read_bytes(code - kCommonTexts.size());
  };
  for (std::uint64_t count = reader_.read_varint(reader_.input.size()); count > 0; --count) {
    const std::string_view name = read_text();
    metadata.emplace(name, read_text());
  }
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
