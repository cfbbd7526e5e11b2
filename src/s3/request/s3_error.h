#pragma once

#include "http/http_message.h"

namespace dodeca::s3 {

struct S3ErrorCode {
  int status = 0;
  std::string_view name;
};

inline constexpr S3ErrorCode kAuthorizationHeaderMalformed{400, "AuthorizationHeaderMalformed"};
inline constexpr S3ErrorCode kAuthorizationQueryParametersError{
    400, "AuthorizationQueryParametersError"};
inline constexpr S3ErrorCode kBadDigest{400, "BadDigest"};
inline constexpr S3ErrorCode kBadRequest{400, "BadRequest"};
inline constexpr S3ErrorCode kContentSha256Mismatch{400, "XAmzContentSHA256Mismatch"};
inline constexpr S3ErrorCode kEntityTooLarge{400, "EntityTooLarge"};
inline constexpr S3ErrorCode kEntityTooSmall{400, "EntityTooSmall"};
inline constexpr S3ErrorCode kIncompleteBody{400, "IncompleteBody"};
inline constexpr S3ErrorCode kInvalidArgument{400, "InvalidArgument"};
inline constexpr S3ErrorCode kInvalidBucketName{400, "InvalidBucketName"};
inline constexpr S3ErrorCode kInvalidDigest{400, "InvalidDigest"};
inline constexpr S3ErrorCode kInvalidLocationConstraint{400, "InvalidLocationConstraint"};
inline constexpr S3ErrorCode kInvalidPart{400, "InvalidPart"};
inline constexpr S3ErrorCode kInvalidPartOrder{400, "InvalidPartOrder"};
inline constexpr S3ErrorCode kInvalidPolicyDocument{400, "InvalidPolicyDocument"};
inline constexpr S3ErrorCode kInvalidRequest{400, "InvalidRequest"};
inline constexpr S3ErrorCode kInvalidTag{400, "InvalidTag"};
inline constexpr S3ErrorCode kInvalidUri{400, "InvalidURI"};
inline constexpr S3ErrorCode kKeyTooLong{400, "KeyTooLongError"};
inline constexpr S3ErrorCode kMalformedPostRequest{400, "MalformedPOSTRequest"};
inline constexpr S3ErrorCode kMalformedTrailer{400, "MalformedTrailerError"};
inline constexpr S3ErrorCode kMalformedXml{400, "MalformedXML"};
inline constexpr S3ErrorCode kMaxPostPreDataLengthExceeded{400,
                                                           "MaxPostPreDataLengthExceededError"};
inline constexpr S3ErrorCode kMetadataTooLarge{400, "MetadataTooLarge"};
inline constexpr S3ErrorCode kRequestHeaderSectionTooLarge{400, "RequestHeaderSectionTooLarge"};
inline constexpr S3ErrorCode kRequestTimeout{400, "RequestTimeout"};
// Only in the access log, because the connection has ended.
inline constexpr S3ErrorCode kCancelled{499, "Cancelled"};
inline constexpr S3ErrorCode kTooManyBuckets{400, "TooManyBuckets"};
inline constexpr S3ErrorCode kAccessDenied{403, "AccessDenied"};
inline constexpr S3ErrorCode kAccessForbidden{403, "AccessForbidden"};
inline constexpr S3ErrorCode kInvalidAccessKeyId{403, "InvalidAccessKeyId"};
inline constexpr S3ErrorCode kRequestTimeTooSkewed{403, "RequestTimeTooSkewed"};
inline constexpr S3ErrorCode kSignatureDoesNotMatch{403, "SignatureDoesNotMatch"};
inline constexpr S3ErrorCode kNoSuchBucket{404, "NoSuchBucket"};
inline constexpr S3ErrorCode kNoSuchKey{404, "NoSuchKey"};
inline constexpr S3ErrorCode kNoSuchUpload{404, "NoSuchUpload"};
inline constexpr S3ErrorCode kMethodNotAllowed{405, "MethodNotAllowed"};
inline constexpr S3ErrorCode kBucketNotEmpty{409, "BucketNotEmpty"};
inline constexpr S3ErrorCode kBucketAlreadyOwnedByYou{409, "BucketAlreadyOwnedByYou"};
inline constexpr S3ErrorCode kMissingContentLength{411, "MissingContentLength"};
inline constexpr S3ErrorCode kPreconditionFailed{412, "PreconditionFailed"};
inline constexpr S3ErrorCode kInvalidPartNumber{416, "InvalidPartNumber"};
inline constexpr S3ErrorCode kInvalidRange{416, "InvalidRange"};
inline constexpr S3ErrorCode kInternalError{500, "InternalError"};
inline constexpr S3ErrorCode kNotImplemented{501, "NotImplemented"};
inline constexpr S3ErrorCode kServiceUnavailable{503, "ServiceUnavailable"};
inline constexpr S3ErrorCode kSlowDown{503, "SlowDown"};
inline constexpr S3ErrorCode kInsufficientStorage{507, "InsufficientStorage"};

// An element of an error document besides Code and Message. Clients read them by S3's names.
struct ErrorElement {
  template <class Value>
  ErrorElement(std::string_view element_name, const Value& value)
      : name(element_name), text(fmt::format("{}", value)) {}

  std::string_view name;
  std::string text;
};

// The conversions are implicit so that DODECA_RETURN_IF_ERROR applies them.
struct S3Error {
  S3Error(S3ErrorCode error_code, std::string text) : code(error_code), message(std::move(text)) {}
  // A failure of the cluster. It never becomes a 403 or a 404.
  S3Error(const Error& error);
  S3Error(HttpError error);

  S3ErrorCode code;
  std::string message;
  std::vector<ErrorElement> elements;
  std::vector<std::pair<std::string_view, std::string>> headers;  // Of the response.
};

template <class T>
using S3Result = tl::expected<T, S3Error>;
using S3Status = S3Result<void>;
using S3Failure = tl::unexpected<S3Error>;

template <class... Args>
S3Failure make_s3_error(S3ErrorCode code, fmt::format_string<Args...> format, Args&&... arguments) {
  return S3Failure(S3Error(code, fmt::vformat(format, fmt::make_format_args(arguments...))));
}

S3Failure add_elements(S3Failure failure, std::initializer_list<ErrorElement> elements);
// Returns InvalidArgument with the message "NAME=VALUE REQUIREMENT".
S3Failure make_argument_error(std::string_view name, std::string_view value,
                              std::string_view requirement);
// `condition` is the name of the header that does not hold.
S3Failure make_precondition_error(std::string_view condition);
S3Failure make_missing_bucket_error(std::string_view bucket);

// Returns the part of `text` that a response may repeat, outside the memory budget.
inline std::string_view truncate_error_text(std::string_view text) { return text.substr(0, 4096); }

// Returns the error document with the status and the headers of `error`.
HttpResponse format_error(const S3Error& error, std::string_view path, std::string_view request_id,
                          std::string_view host_id);

}  // namespace dodeca::s3
