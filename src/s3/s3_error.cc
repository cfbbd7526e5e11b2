#include "s3/s3_error.h"

#include "http/http_parser.h"

namespace dodeca::s3 {
namespace {

S3ErrorCode convert_error_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::kOverloaded:
      return kSlowDown;
    case ErrorCode::kNoSpace:
      return kInsufficientStorage;
    case ErrorCode::kInternal:
    case ErrorCode::kInvalidArgument:
      return kInternalError;
    default:
      return kServiceUnavailable;
  }
}

S3Error convert_http_error(HttpError error) {
  switch (error) {
    case HttpError::kHeaderTooLarge:
      return {kRequestHeaderSectionTooLarge,
              fmt::format("the header section exceeds max_size={}", kMaxHeaderSize)};
    case HttpError::kUnsupportedFeature:
      return {kNotImplemented, "the value of Transfer-Encoding is not implemented"};
    case HttpError::kTimeout:
      return {kRequestTimeout, "the request did not arrive within the timeout"};
    case HttpError::kIncomplete:
      return {kIncompleteBody, "the connection ended before the end of the request"};
    case HttpError::kMalformed:
      break;
  }
  return {kBadRequest, "the request is not valid HTTP/1.1"};
}

}  // namespace

S3Error::S3Error(const Error& error) : S3Error(convert_error_code(error.code), error.message) {}
S3Error::S3Error(HttpError error) : S3Error(convert_http_error(error)) {}

}  // namespace dodeca::s3
