#include "client/checksummed_record.h"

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

// Covering the size keeps a page of zeros from passing for empty records.
std::uint32_t compute_checksum(std::string_view payload) {
  const auto size = std::bit_cast<std::array<char, 4>>(static_cast<std::uint32_t>(payload.size()));
  return compute_crc32c(payload, compute_crc32c({size.data(), size.size()}));
}

}  // namespace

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
