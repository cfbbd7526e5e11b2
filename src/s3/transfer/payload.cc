#include "s3/transfer/payload.h"

#include "codec/erasure_code.h"
#include "s3/checksum/checksum_headers.h"

namespace dodeca::s3 {
namespace {

// The algorithm is null if the request has no checksum.
S3Result<Checksum> parse_expected_checksum(const S3Request& request) {
  S3Result<Checksum> checksum = parse_stated_checksum(request);
  DODECA_RETURN_IF_ERROR(checksum);
  const auto& [algorithm, value] = *checksum;
  if (algorithm != nullptr && !request.find_header("x-amz-trailer") &&
      decode_base64(value).value_or("").size() != algorithm->size) {
    return make_s3_error(kBadDigest, "{}={} must be the base64 of {} bytes", algorithm->header_name,
                         value, algorithm->size);
  }
  for (const std::string_view name : {"x-amz-sdk-checksum-algorithm", kAlgorithmHeader}) {
    const S3Result<const ChecksumAlgorithm*> selected = parse_algorithm_header(request, name);
    DODECA_RETURN_IF_ERROR(selected);
    if (*selected == nullptr || *selected == algorithm) continue;
    return make_s3_error(kInvalidRequest, "{}={} requires the header or trailer {}", name,
                         (*selected)->name, (*selected)->header_name);
  }
  return checksum;
}

}  // namespace

S3Result<Payload> Payload::create(const S3Request& request, RequestBody& body,
                                  SignatureChain& signatures, std::uint64_t max_size,
                                  PayloadOptions options) {
  S3Result<Checksum> checksum =
      options.ignores_checksum_headers ? Checksum() : parse_expected_checksum(request);
  DODECA_RETURN_IF_ERROR(checksum);
  Payload payload(body, max_size, std::move(*checksum));
  payload.min_size_ = options.min_size;
  if (const ChecksumAlgorithm* required = options.required_algorithm) {
    DODECA_RETURN_IF_ERROR(
        validate_upload_algorithm(payload.expected_checksum_.algorithm, *required));
    payload.hasher_ = ObjectHasher(required);
  }
  DODECA_RETURN_IF_ERROR(payload.parse_encoding(request, signatures));
  DODECA_RETURN_IF_ERROR(payload.parse_size(request));
  if (const auto md5 = request.find_header("content-md5")) {
    payload.expected_md5_ = decode_base64(*md5).value_or("");
    if (payload.expected_md5_->size() != 16) {
      return add_elements(
          make_s3_error(kInvalidDigest, "Content-MD5={} must be the base64 of 16 bytes", *md5),
          {{"Content-MD5", *md5}});
    }
  }
  return payload;
}

S3Status Payload::parse_encoding(const S3Request& request, SignatureChain& signatures) {
  const std::string_view mode =
      request.find_header("x-amz-content-sha256").value_or(kUnsignedPayload);
  const bool has_trailer = request.find_header("x-amz-trailer").has_value();
  if (has_trailer && expected_checksum_.algorithm == nullptr) {
    return make_s3_error(kNotImplemented, "x-amz-trailer is not implemented for this operation");
  }
  if (has_trailer && !mode.ends_with("-TRAILER")) {
    return make_s3_error(kInvalidRequest, "x-amz-content-sha256={} allows no x-amz-trailer", mode);
  }
  const std::string_view trailer_name =
      has_trailer ? expected_checksum_.algorithm->header_name : "";
  if (mode == "STREAMING-UNSIGNED-PAYLOAD-TRAILER") {
    decoder_.emplace(nullptr, trailer_name);
  } else if (mode == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD" ||
             mode == "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER") {
    decoder_.emplace(&signatures, trailer_name);
  } else if (mode.size() == 64 && mode.find_first_not_of("0123456789abcdefABCDEF") == mode.npos) {
    expected_sha256_ = convert_to_lowercase(mode);
    sha256_.emplace(DigestAlgorithm::kSha256);
  } else if (mode != kUnsignedPayload) {
    return make_argument_error("x-amz-content-sha256", mode,
                               "must be a SHA-256, UNSIGNED-PAYLOAD or a STREAMING mode");
  } else if (remove_aws_chunked(request.find_header("content-encoding").value_or(""))) {
    // The chunk headers would become a part of the object, and no digest would reveal that.
    return make_argument_error("Content-Encoding", "aws-chunked",
                               "requires a STREAMING mode in x-amz-content-sha256");
  }
  return {};
}

S3Status Payload::parse_size(const S3Request& request) {
  if (const auto text = request.find_header("x-amz-decoded-content-length")) {
    expected_size_ = parse_unsigned(*text);
    if (!expected_size_) {
      return make_argument_error("x-amz-decoded-content-length", *text, "must be an integer");
    }
  } else if (!decoder_ && !request.http.is_chunked) {
    expected_size_ = request.http.content_length.value_or(0);
  }
  return validate_size(expected_size_.value_or(0));
}

S3Status Payload::validate_size(std::uint64_t size) const {
  if (size > max_size_) {
    return add_elements(
        make_s3_error(kEntityTooLarge, "body size={} exceeds max_size={}", size, max_size_),
        {{"ProposedSize", size}, {"MaxSizeAllowed", max_size_}});
  }
  if (size > get_max_size()) {
    return add_elements(
        make_s3_error(kIncompleteBody, "the body exceeds its stated size={}", get_max_size()),
        {{"NumberBytesExpected", get_max_size()}, {"NumberBytesProvided", size}});
  }
  return {};
}

void Payload::hash_in_background(Runtime& runtime, std::uint64_t stripe_size) {
  DODECA_CHECK(expected_size_ && size_ == 0);
  background_hasher_ = std::make_unique<BackgroundHasher>(runtime, std::move(hasher_));
  stripe_size_ = stripe_size;
}

// The hasher is a stripe behind at the end, so the owners store that stripe while it finishes.
Task<S3Result<Buffer>> Payload::read_next_row() {
  const std::uint64_t offset = size_ - unreturned_bytes_.size();
  if (offset == get_max_size()) co_return co_await read_next_buffer();
  co_await background_hasher_->wait_for_backlog(offset % stripe_size_ + kMaxHashBacklog);
  Buffer row = Buffer::allocate_exactly(std::min(kRowSize, get_max_size() - offset));
  for (std::size_t filled_size = 0; filled_size < row.size();) {
    if (unreturned_bytes_.empty()) {
      // It is not empty, because an early end is an error.
      S3Result<Buffer> bytes = co_await read_next_buffer();
      DODECA_CO_RETURN_IF_ERROR(bytes);
      unreturned_bytes_ = std::move(*bytes);
    }
    const Buffer part =
        unreturned_bytes_.take_prefix(std::min(unreturned_bytes_.size(), row.size() - filled_size));
    std::ranges::copy(part.get_view(), row.get_mutable_data() + filled_size);
    filled_size += part.size();
  }
  background_hasher_->add_bytes(row);
  co_return row;
}

Task<S3Result<Buffer>> Payload::read_next_buffer() {
  S3Result<Buffer> data;
  while (data->empty()) {
    if (input_.empty()) {
      HttpResult<Buffer> input = co_await body_.read_next();
      DODECA_CO_RETURN_IF_ERROR(input);
      if (input->empty()) {
        if (background_hasher_) co_await background_hasher_->wait_for_backlog(0);
        DODECA_CO_RETURN_IF_ERROR(verify_end());
        co_return Buffer();
      }
      input_ = std::move(*input);
    }
    data = decoder_ ? decoder_->decode(input_) : std::exchange(input_, {});
    DODECA_CO_RETURN_IF_ERROR(data);
  }
  size_ += data->size();
  DODECA_CO_RETURN_IF_ERROR(validate_size(size_));
  if (!background_hasher_) hasher_.update(data->get_view());
  if (sha256_) sha256_->update(data->get_view());
  co_return data;
}

S3Status Payload::verify_end() {
  if (decoder_) {
    S3Result<std::string> trailer = decoder_->finish();
    DODECA_RETURN_IF_ERROR(trailer);
    if (expected_checksum_.value.empty()) expected_checksum_.value = std::move(*trailer);
  }
  if (size_ != expected_size_.value_or(size_)) {
    return add_elements(make_s3_error(kIncompleteBody, "body size={} is below its stated size={}",
                                      size_, *expected_size_),
                        {{"NumberBytesExpected", *expected_size_}, {"NumberBytesProvided", size_}});
  }
  if (size_ < min_size_) {
    return add_elements(
        make_s3_error(kEntityTooSmall, "body size={} is below min_size={}", size_, min_size_),
        {{"ProposedSize", size_}, {"MinSizeAllowed", min_size_}});
  }
  if (const std::string sha256 = sha256_ ? encode_hex(sha256_->finish()) : "";
      sha256 != expected_sha256_) {
    return add_elements(
        make_s3_error(kContentSha256Mismatch, "the body does not match x-amz-content-sha256={}",
                      expected_sha256_),
        {{"ClientComputedContentSHA256", expected_sha256_}, {"S3ComputedContentSHA256", sha256}});
  }
  if (background_hasher_) hasher_ = background_hasher_->take_hasher();
  hashes_ = hasher_.finish();
  if (expected_md5_ && hashes_.md5 != *expected_md5_) {
    return add_elements(
        make_s3_error(kBadDigest, "Content-MD5={} differs from the computed value={}",
                      encode_base64(*expected_md5_), encode_base64(hashes_.md5)),
        {{"ExpectedDigest", encode_base64(*expected_md5_)},
         {"CalculatedDigest", encode_base64(hashes_.md5)}});
  }
  if (expected_checksum_.algorithm != nullptr &&
      hashes_.checksum->value != expected_checksum_.value) {
    return make_s3_error(kBadDigest, "{}={} differs from the computed value={}",
                         expected_checksum_.algorithm->header_name, expected_checksum_.value,
                         hashes_.checksum->value);
  }
  return {};
}

}  // namespace dodeca::s3
