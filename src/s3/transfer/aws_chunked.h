#pragma once

#include "s3/authentication/signature.h"

namespace dodeca::s3 {

// Returns the Content-Encoding value `encodings` without its aws-chunked tokens, or nothing if it
// has none. That token describes the transfer, not the object.
std::optional<std::string> remove_aws_chunked(std::string_view encodings);

// Decodes an aws-chunked body, without I/O. The bytes that it returns are authentic only once
// finish has succeeded.
class AwsChunkedDecoder {
 public:
  // `signatures` is null if the chunks are unsigned. `trailer_name` is the lowercase name of the
  // announced trailer, or empty.
  AwsChunkedDecoder(SignatureChain* signatures, std::string_view trailer_name)
      : signatures_(signatures), trailer_name_(trailer_name) {}

  // Removes a prefix from `input` and returns the payload bytes in it. The result is empty only if
  // all of `input` was consumed.
  S3Result<Buffer> decode(Buffer& input);
  // Call it at the end of the input. Returns the value of the trailer.
  S3Result<std::string> finish();

 private:
  enum class State { kChunkHeader, kChunkData, kChunkEnd, kTrailer };

  S3Status parse_line(std::string_view line);
  S3Status verify_chunk();

  SignatureChain* signatures_;
  std::string_view trailer_name_;
  State state_ = State::kChunkHeader;
  std::string text_;  // The incomplete line, or the trailer section.
  std::uint64_t remaining_chunk_size_ = 0;
  std::string chunk_signature_;
  Digest sha256_{DigestAlgorithm::kSha256};
};

}  // namespace dodeca::s3
