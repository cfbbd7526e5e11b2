#pragma once

// The framing of the map archive, of backups and of the small state files: a format header and
// records. docs/storage-format.md specifies both.

#include <optional>
#include <string>
#include <string_view>

#include "common/serialization.h"

namespace dodeca {

struct FileFormat {
  std::string_view magic;  // 8 bytes.
  std::uint32_t version = 0;
};

std::string encode_format_header(FileFormat format);

// Removes the header from the start of `input`, and returns its version. Returns
// kFailedPrecondition for an intact header of a version above that of `format`, and kCorruption for
// any other mismatch. An error leaves `input` unchanged.
Result<std::uint32_t> take_format_header(FileFormat format, std::string_view& input);

std::string encode_checksummed_record(std::string_view payload);

// Removes one record from the start of `input`, and returns its payload. Returns nothing, and
// leaves `input` unchanged, if the record is truncated or corrupt.
std::optional<std::string_view> take_checksummed_record(std::string_view& input);

// A file with a format header and one record.
template <class Value>
std::string encode_record_file(FileFormat format, const Value& value) {
  return encode_format_header(format) + encode_checksummed_record(serialize(value));
}

// Returns kFailedPrecondition for a later format version, and otherwise only kCorruption.
template <class Value>
Result<Value> decode_record_file(FileFormat format, std::string_view content) {
  DODECA_RETURN_IF_ERROR(take_format_header(format, content));
  const std::optional<std::string_view> payload = take_checksummed_record(content);
  if (!payload || !content.empty()) {
    return make_error(ErrorCode::kCorruption, "its size or its checksum is wrong");
  }
  Result<Value> value = deserialize<Value>(*payload);
  if (!value) return make_error(ErrorCode::kCorruption, "{}", value.error().message);
  return value;
}

}  // namespace dodeca
