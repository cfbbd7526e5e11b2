#include "s3/operations/multipart/multipart_checksum.h"

#include "s3/checksum/checksum_headers.h"

namespace dodeca::s3 {
namespace {

constexpr const char* kTypeHeader = "x-amz-checksum-type";

// Arithmetic modulo the polynomial of a CRC, whose highest bit is the coefficient of x^0.
class CrcArithmetic {
 public:
  explicit CrcArithmetic(const ChecksumAlgorithm& algorithm)
      : polynomial_(algorithm.crc_polynomial), one_(std::uint64_t{1} << (8 * algorithm.size - 1)) {}

  std::uint64_t multiply_values(std::uint64_t left, std::uint64_t right) const {
    std::uint64_t product = 0;
    for (std::uint64_t bit = one_; bit != 0; bit >>= 1) {
      if ((left & bit) != 0) product ^= right;
      right = right >> 1 ^ ((right & 1) != 0 ? polynomial_ : 0);
    }
    return product;
  }

  // Returns x^(8 * byte_count), by which appending that many bytes multiplies a CRC.
  std::uint64_t compute_shift_factor(std::uint64_t byte_count) const {
    std::uint64_t factor = one_;
    for (std::uint64_t square = one_ >> 8; byte_count != 0; byte_count >>= 1) {
      if ((byte_count & 1) != 0) factor = multiply_values(factor, square);
      square = multiply_values(square, square);
    }
    return factor;
  }

 private:
  std::uint64_t polynomial_;
  std::uint64_t one_;
};

Checksum concatenate_crcs(const ChecksumAlgorithm& algorithm,
                          const std::vector<PartChecksum>& parts) {
  const CrcArithmetic arithmetic(algorithm);
  std::map<std::uint64_t, std::uint64_t> factors;  // By part size, which is usually one value.
  std::uint64_t crc = 0;
  for (const auto& [bytes, part_size] : parts) {
    const auto [factor, is_new] = factors.try_emplace(part_size);
    if (is_new) factor->second = arithmetic.compute_shift_factor(part_size);
    std::uint64_t part_crc = 0;
    for (const unsigned char byte : bytes) part_crc = part_crc << 8 | byte;
    crc = arithmetic.multiply_values(crc, factor->second) ^ part_crc;
  }
  return make_crc_checksum(algorithm, crc);
}

}  // namespace

S3Result<UploadChecksum> parse_upload_checksum(const S3Request& request) {
  const S3Result<const ChecksumAlgorithm*> selected = parse_algorithm_header(request);
  DODECA_RETURN_IF_ERROR(selected);
  const ChecksumAlgorithm* algorithm = *selected;
  const std::optional<std::string_view> type = request.find_header(kTypeHeader);
  if (algorithm == nullptr) {
    if (!type) return UploadChecksum{};
    return make_s3_error(kInvalidRequest, "{} requires {}", kTypeHeader, kAlgorithmHeader);
  }
  if (algorithm->name != "CRC64NVME" && type.value_or(kCompositeType) == kCompositeType) {
    return UploadChecksum{algorithm, kCompositeType};
  }
  if (!algorithm->digest && type.value_or(kFullObjectType) == kFullObjectType) {
    return UploadChecksum{algorithm, kFullObjectType};
  }
  return make_s3_error(kInvalidRequest, "{}={} cannot be used with {}={}", kTypeHeader,
                       type.value_or(""), kAlgorithmHeader, algorithm->name);
}

void store_upload_checksum(const UploadChecksum& checksum, Metadata& metadata) {
  if (checksum.algorithm == nullptr) return;
  metadata[kAlgorithmHeader] = checksum.algorithm->name;
  metadata[kTypeHeader] = checksum.type;
}

UploadChecksum take_upload_checksum(Metadata& metadata) {
  const auto algorithm = metadata.extract(kAlgorithmHeader);
  const auto type = metadata.extract(kTypeHeader);
  if (algorithm.empty() || type.empty()) return {};
  return {find_checksum_by_name(algorithm.mapped()),
          type.mapped() == kCompositeType ? kCompositeType : kFullObjectType};
}

Checksum combine_checksums(const UploadChecksum& selection,
                           const std::vector<PartChecksum>& parts) {
  if (selection.type == kFullObjectType) return concatenate_crcs(*selection.algorithm, parts);
  ObjectHasher hasher(selection.algorithm);
  for (const PartChecksum& part : parts) hasher.update(part.bytes);
  Checksum checksum = *hasher.finish().checksum;
  checksum.value += fmt::format("-{}", parts.size());
  return checksum;
}

}  // namespace dodeca::s3
