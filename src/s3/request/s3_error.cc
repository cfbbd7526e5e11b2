#include "s3/request/s3_error.h"

#include "http/http_parser.h"
#include "http/text.h"
#include "s3/request/xml.h"

namespace dodeca::s3 {
namespace {

S3ErrorCode convert_error_code(ErrorCode code) {
  switch (code) {
    case ErrorCode::kOverloaded:
      return kSlowDown;
    case ErrorCode::kNoSpace:
      return kInsufficientStorage;
    case ErrorCode::kConnectionLost:
      return kRequestTimeout;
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
      return add_elements(make_s3_error(kRequestHeaderSectionTooLarge,
                                        "the header section exceeds max_size={}", kMaxHeaderSize),
                          {{"MaxSizeAllowed", kMaxHeaderSize}})
          .value();
    case HttpError::kUnsupportedFeature:
      return add_elements(make_s3_error(kNotImplemented,
                                        "the value of Transfer-Encoding is not implemented"),
                          {{"Header", "Transfer-Encoding"}})
          .value();
    case HttpError::kTimeout:
      return {kRequestTimeout, "the request did not arrive within the timeout"};
    case HttpError::kIncomplete:
      return {kIncompleteBody, "the connection ended before the end of the request"};
    case HttpError::kMalformed:
      break;
  }
  return {kBadRequest, "the request is not valid HTTP/1.1"};
}

std::string escape_element_text(std::string_view text) {
  return is_xml_text(text) ? std::string(text) : escape_unprintable(text);
}

}  // namespace

S3Error::S3Error(const Error& error) : S3Error(convert_error_code(error.code), error.message) {}
S3Error::S3Error(HttpError error) : S3Error(convert_http_error(error)) {}

S3Failure add_elements(S3Failure failure, std::initializer_list<ErrorElement> elements) {
  failure.value().elements.insert(failure.value().elements.end(), elements);
  return failure;
}

S3Failure make_argument_error(std::string_view name, std::string_view value,
                              std::string_view requirement) {
  return add_elements(make_s3_error(kInvalidArgument, "{}={} {}", name, value, requirement),
                      {{"ArgumentName", name}, {"ArgumentValue", value}});
}

// fsspec recognizes this error by the text of S3's message.
S3Failure make_precondition_error(std::string_view condition) {
  return add_elements(
      make_s3_error(kPreconditionFailed,
                    "At least one of the pre-conditions you specified did not hold"),
      {{"Condition", condition}});
}

S3Failure make_missing_bucket_error(std::string_view bucket) {
  return add_elements(make_s3_error(kNoSuchBucket, "bucket={} does not exist", bucket),
                      {{"BucketName", bucket}});
}

HttpResponse format_error(const S3Error& error, std::string_view path, std::string_view request_id,
                          std::string_view host_id) {
  XmlWriter xml("Error", XmlWriter::Namespace::kNone);
  xml.add_element("Code", error.code.name);
  xml.add_element("Message", escape_unprintable(truncate_error_text(error.message)));
  for (const auto& [name, text] : error.elements)
    xml.add_element(name, escape_element_text(truncate_error_text(text)));
  xml.add_element("Resource", escape_unprintable(truncate_error_text(path)));
  xml.add_element("RequestId", request_id);
  xml.add_element("HostId", host_id);
  HttpResponse response = xml.finish_response(error.code.status);
  for (const auto& [name, value] : error.headers) response.add_header(name, value);
  return response;
}

}  // namespace dodeca::s3
