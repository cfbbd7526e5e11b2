#include "s3/transfer/aws_chunked.h"

namespace dodeca::s3 {
namespace {

constexpr std::size_t kMaxTextSize = 1024;

}  // namespace

std::optional<std::string> remove_aws_chunked(std::string_view encodings) {
  std::string other_encodings;
  bool is_chunked = false;
  while (!encodings.empty()) {
    const std::string_view encoding = take_token(encodings, ',');
    if (is_equal_ignoring_case(trim_whitespace(encoding), "aws-chunked")) {
      is_chunked = true;
    } else {
      other_encodings.append(other_encodings.empty() ? "" : ",").append(encoding);
    }
  }
  if (!is_chunked) return std::nullopt;
  return std::string(trim_whitespace(other_encodings));
}

S3Result<Buffer> AwsChunkedDecoder::decode(Buffer& input) {
  while (!input.empty() && state_ != State::kChunkData) {
    const std::string_view bytes = input.get_view();
    const std::size_t newline_index = state_ == State::kTrailer ? bytes.npos : bytes.find('\n');
    const std::size_t size = newline_index == bytes.npos ? bytes.size() : newline_index + 1;
    if (text_.size() + size > kMaxTextSize) {
      return make_s3_error(kInvalidRequest, "an aws-chunked header or trailer exceeds max_size={}",
                           kMaxTextSize);
    }
    text_ += bytes.substr(0, size);
    input = input.get_suffix(size);
    if (newline_index == bytes.npos) break;
    DODECA_RETURN_IF_ERROR(parse_line(text_));
    text_.clear();
  }
  if (input.empty()) return Buffer();

  Buffer data = input.get_slice(0, std::min<std::uint64_t>(remaining_chunk_size_, input.size()));
  input = input.get_suffix(data.size());
  if (signatures_ != nullptr) sha256_.update(data.get_view());
  remaining_chunk_size_ -= data.size();
  if (remaining_chunk_size_ == 0) state_ = State::kChunkEnd;
  return data;
}

S3Status AwsChunkedDecoder::parse_line(std::string_view line) {
  if (state_ == State::kChunkEnd) {
    if (line != "\r\n") return make_s3_error(kIncompleteBody, "a chunk does not end at its size");
    state_ = State::kChunkHeader;
    return verify_chunk();
  }
  std::string_view fields = line.ends_with("\r\n") ? line.substr(0, line.size() - 2) : "";
  const std::optional<std::uint64_t> size = parse_unsigned(take_token(fields, ';'), 16);
  if (!size || (signatures_ != nullptr && !consume_prefix(fields, "chunk-signature="))) {
    return make_s3_error(kInvalidRequest, "an aws-chunked chunk header is malformed");
  }
  chunk_signature_ = fields;
  remaining_chunk_size_ = *size;
  state_ = *size > 0 ? State::kChunkData : State::kTrailer;
  return *size > 0 ? S3Status() : verify_chunk();
}

S3Status AwsChunkedDecoder::verify_chunk() {
  if (signatures_ == nullptr) return {};
  return signatures_->verify_chunk(sha256_.finish(), chunk_signature_);
}

S3Result<std::string> AwsChunkedDecoder::finish() {
  if (state_ != State::kTrailer) {
    return make_s3_error(kIncompleteBody, "the aws-chunked body ends before its final chunk");
  }
  std::optional<std::string_view> value;
  std::string_view signature;
  // Clients differ in the line endings and empty lines that they put here.
  for (std::string_view lines = text_; !lines.empty();) {
    std::string_view line = trim_whitespace(take_token(lines, '\n'));
    if (line.empty()) continue;
    const std::string name = convert_to_lowercase(take_token(line, ':'));
    if (name == "x-amz-trailer-signature") {
      signature = trim_whitespace(line);
    } else if (!name.empty() && name == trailer_name_ && !value) {
      value = trim_whitespace(line);
    } else {
      return make_s3_error(kMalformedTrailer, "trailer={} is not in x-amz-trailer", name);
    }
  }
  if (trailer_name_.empty()) return "";
  if (!value) return make_s3_error(kMalformedTrailer, "trailer={} is missing", trailer_name_);
  if (signatures_ != nullptr) {
    sha256_.update(fmt::format("{}:{}\n", trailer_name_, *value));
    DODECA_RETURN_IF_ERROR(signatures_->verify_trailer(sha256_.finish(), signature));
  }
  return std::string(*value);
}

}  // namespace dodeca::s3
