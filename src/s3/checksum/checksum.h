#pragma once

// The object checksums that a client can select.

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "s3/checksum/digest.h"

namespace dodeca::s3 {

struct ChecksumAlgorithm {
  std::string_view name;  // As in x-amz-checksum-algorithm.
  std::string_view header_name;
  std::size_t size = 0;
  // Exactly one of these is set.
  std::uint64_t (*update_crc)(std::string_view bytes, std::uint64_t seed) = nullptr;
  std::optional<DigestAlgorithm> digest;
  std::uint64_t crc_polynomial = 0;  // Bit-reflected. Set with update_crc.
};

std::span<const ChecksumAlgorithm> get_checksum_algorithms();
// Both ignore case, and return null for an unknown algorithm.
const ChecksumAlgorithm* find_checksum_by_name(std::string_view name);
const ChecksumAlgorithm* find_checksum_by_header(std::string_view header_name);

inline constexpr std::string_view kChecksumHeaderPrefix = "x-amz-checksum-";
inline constexpr std::string_view kFullObjectType = "FULL_OBJECT";
inline constexpr std::string_view kCompositeType = "COMPOSITE";

struct Checksum {
  const ChecksumAlgorithm* algorithm = nullptr;
  std::string value;  // Base64. A composite checksum ends in "-" and the number of parts.

  // As in x-amz-checksum-type.
  std::string_view get_type() const {
    return value.find('-') == std::string::npos ? kFullObjectType : kCompositeType;
  }
};

Checksum make_crc_checksum(const ChecksumAlgorithm& algorithm, std::uint64_t crc);

// Computes the MD5 of an object and, unless `algorithm` is null, its checksum.
class ObjectHasher {
 public:
  struct Hashes {
    std::string md5;  // Raw bytes.
    std::optional<Checksum> checksum;
  };

  explicit ObjectHasher(const ChecksumAlgorithm* algorithm);

  void update(std::string_view bytes);
  Hashes finish();

 private:
  Digest md5_{DigestAlgorithm::kMd5};
  const ChecksumAlgorithm* algorithm_;
  std::optional<Digest> digest_;
  std::uint64_t crc_ = 0;
};

}  // namespace dodeca::s3
