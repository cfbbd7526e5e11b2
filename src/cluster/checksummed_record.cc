#include "cluster/checksummed_record.h"

#include <array>
#include <bit>
#include <cstring>

#include "codec/checksum.h"

namespace dodeca {
namespace {

struct RecordHeader {
  std::uint32_t payload_size = 0;
  std::uint32_t checksum = 0;
};

std::string encode_integer(std::uint32_t value) {
  const auto bytes = std::bit_cast<std::array<char, sizeof(value)>>(value);
  return {bytes.data(), bytes.size()};
}

// Covering the size keeps a page of zeros from passing for empty records.
std::uint32_t compute_checksum(std::string_view payload) {
  return compute_crc32c(payload, compute_crc32c(encode_integer(payload.size())));
}

}  // namespace

std::string encode_format_header(FileFormat format) {
  const std::string fields = std::string(format.magic) + encode_integer(format.version);
  return fields + encode_integer(compute_crc32c(fields));
}

Result<std::uint32_t> take_format_header(FileFormat format, std::string_view& input) {
  FileFormat stored_format = format;
  if (input.size() >= format.magic.size() + sizeof(format.version)) {
    std::memcpy(&stored_format.version, input.data() + format.magic.size(), sizeof(format.version));
  }
  const std::string header = encode_format_header(stored_format);
  if (!input.starts_with(header)) {
    return make_error(ErrorCode::kCorruption, "it has no intact header with magic={}",
                      format.magic);
  }
  if (stored_format.version == 0 || stored_format.version > format.version) {
    return make_error(ErrorCode::kFailedPrecondition, "format_version={} is not the supported {}",
                      stored_format.version, format.version);
  }
  input.remove_prefix(header.size());
  return stored_format.version;
}

std::string encode_checksummed_record(std::string_view payload) {
  const auto header = std::bit_cast<std::array<char, sizeof(RecordHeader)>>(
      RecordHeader{static_cast<std::uint32_t>(payload.size()), compute_checksum(payload)});
  return std::string(header.data(), header.size()).append(payload);
}

std::optional<std::string_view> take_checksummed_record(std::string_view& input) {
  RecordHeader header;
  if (input.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, input.data(), sizeof(header));
  const std::string_view payload = input.substr(sizeof(header), header.payload_size);
  if (payload.size() != header.payload_size || compute_checksum(payload) != header.checksum) {
    return std::nullopt;
  }
  input.remove_prefix(sizeof(header) + payload.size());
  return payload;
}

}  // namespace dodeca
