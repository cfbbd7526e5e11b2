#include "s3/checksum/checksum.h"

#include <isa-l/crc.h>

#include <array>

#include "codec/checksum.h"
#include "http/text.h"
#include "s3/checksum/crc64.h"

namespace dodeca::s3 {
namespace {

std::uint64_t update_crc32(std::string_view bytes, std::uint64_t seed) {
  return crc32_gzip_refl(seed, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
}

std::uint64_t update_crc32c(std::string_view bytes, std::uint64_t seed) {
  return compute_crc32c(bytes, seed);
}

constexpr std::array<ChecksumAlgorithm, 5> kAlgorithms = {{
    {"CRC32", "x-amz-checksum-crc32", 4, update_crc32, {}, 0xedb88320},
    {"CRC32C", "x-amz-checksum-crc32c", 4, update_crc32c, {}, 0x82f63b78},
    {"CRC64NVME", "x-amz-checksum-crc64nvme", 8, compute_crc64_nvme, {}, kCrc64NvmePolynomial},
    {"SHA1", "x-amz-checksum-sha1", 20, nullptr, DigestAlgorithm::kSha1},
    {"SHA256", "x-amz-checksum-sha256", 32, nullptr, DigestAlgorithm::kSha256},
}};

}  // namespace

std::span<const ChecksumAlgorithm> get_checksum_algorithms() { return kAlgorithms; }

const ChecksumAlgorithm* find_checksum_by_name(std::string_view name) {
  return find_checksum_by_header(std::string(kChecksumHeaderPrefix).append(name));
}

const ChecksumAlgorithm* find_checksum_by_header(std::string_view header_name) {
  for (const ChecksumAlgorithm& algorithm : kAlgorithms) {
    if (is_equal_ignoring_case(algorithm.header_name, header_name)) return &algorithm;
  }
  return nullptr;
}

Checksum make_crc_checksum(const ChecksumAlgorithm& algorithm, std::uint64_t crc) {
  std::string bytes;
  for (std::size_t index = algorithm.size; index-- > 0;)
    bytes += static_cast<char>(crc >> index * 8);
  return {&algorithm, encode_base64(bytes)};
}

ObjectHasher::ObjectHasher(const ChecksumAlgorithm* algorithm) : algorithm_(algorithm) {
  if (algorithm != nullptr && algorithm->digest) digest_.emplace(*algorithm->digest);
}

void ObjectHasher::update(std::string_view bytes) {
  md5_.update(bytes);
  if (digest_) {
    digest_->update(bytes);
  } else if (algorithm_ != nullptr) {
    crc_ = algorithm_->update_crc(bytes, crc_);
  }
}

ObjectHasher::Hashes ObjectHasher::finish() {
  if (algorithm_ == nullptr) return {md5_.finish()};
  if (!digest_) return {md5_.finish(), make_crc_checksum(*algorithm_, crc_)};
  return {md5_.finish(), Checksum{algorithm_, encode_base64(digest_->finish())}};
}

}  // namespace dodeca::s3
