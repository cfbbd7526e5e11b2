#pragma once

#include "s3/checksum/checksum.h"
#include "s3/transfer/aws_chunked.h"
#include "s3/transfer/background_hasher.h"

namespace dodeca::s3 {

inline constexpr std::uint64_t kMaxHashBacklog = 2 << 20;

struct PayloadOptions {
  // The request's checksum, if any, must have this algorithm. Without one, it is computed.
  const ChecksumAlgorithm* required_algorithm = nullptr;
  // The checksum headers describe something other than the body.
  bool ignores_checksum_headers = false;
  std::uint64_t min_size = 0;
};

// The decoded body of a request, verified against every length, signature, digest and checksum
// that the request states.
class Payload {
 public:
  // Validates the headers and reads nothing. The arguments must outlive the payload.
  static S3Result<Payload> create(const S3Request& request, RequestBody& body,
                                  SignatureChain& signatures, std::uint64_t max_size,
                                  PayloadOptions options = {});

  std::optional<std::uint64_t> get_expected_size() const { return expected_size_; }
  // The size that the request states, or else `max_size`.
  std::uint64_t get_max_size() const { return expected_size_.value_or(max_size_); }
  // Makes read_next return whole rows, which another thread hashes. That holds no other bytes than
  // those of the present stripe, which the caller holds too, and kMaxHashBacklog before them.
  // Requires: the size is stated, and nothing was read.
  void hash_in_background(Runtime& runtime, std::uint64_t stripe_size);
  // Returns the next bytes, which are not verified yet. Returns an empty buffer at the end, if the
  // whole payload is valid.
  Task<S3Result<Buffer>> read_next() {
    return background_hasher_ ? read_next_row() : read_next_buffer();
  }
  // Requires: read_next has returned an empty buffer.
  const ObjectHasher::Hashes& get_hashes() const { return hashes_; }

 private:
  Payload(RequestBody& body, std::uint64_t max_size, Checksum expected_checksum)
      : body_(body),
        max_size_(max_size),
        expected_checksum_(std::move(expected_checksum)),
        hasher_(expected_checksum_.algorithm) {}

  S3Status parse_encoding(const S3Request& request, SignatureChain& signatures);
  S3Status parse_size(const S3Request& request);
  S3Status validate_size(std::uint64_t size) const;
  Task<S3Result<Buffer>> read_next_buffer();
  Task<S3Result<Buffer>> read_next_row();
  S3Status verify_end();

  RequestBody& body_;
  std::uint64_t min_size_ = 0;
  std::uint64_t max_size_;
  std::optional<std::uint64_t> expected_size_;
  std::optional<std::string> expected_md5_;
  std::string expected_sha256_;  // Hexadecimal. Set with sha256_.
  Checksum expected_checksum_;   // Its value is empty while it is to come in a trailer.

  std::optional<AwsChunkedDecoder> decoder_;
  Buffer input_;
  std::uint64_t size_ = 0;
  std::optional<Digest> sha256_;
  ObjectHasher hasher_;
  ObjectHasher::Hashes hashes_;
  std::unique_ptr<BackgroundHasher> background_hasher_;  // Has `hasher_` until the end.
  std::uint64_t stripe_size_ = 0;
  Buffer unreturned_bytes_;  // Those that follow the last row.
};

}  // namespace dodeca::s3
