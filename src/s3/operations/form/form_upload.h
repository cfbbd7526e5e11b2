#pragma once

#include "s3/authentication/form_policy.h"
#include "s3/authentication/signature.h"

namespace dodeca::s3 {

// Returns whether `request` is a PostObject, whose signature is in its body.
bool is_form_upload(const S3Request& request);

// Converts a PostObject into a PutObject, whose body is the file of the form.
class FormUpload final : public RequestBody {
 public:
  // The arguments must outlive the object. Call the next three methods in their order.
  FormUpload(const S3Request& request, HttpExchange& exchange);

  Task<S3Status> read_fields();
  S3Result<Authorization> parse_authorization(std::string_view region) const;
  // Enforces the policy, whose signature must be verified, and returns the equivalent request.
  S3Result<const S3Request*> convert_request(WallSeconds now);

  // In base64, as it is signed.
  std::string_view get_policy() const { return get_field("policy"); }
  std::optional<std::string_view> find_session_token() const {
    const std::string_view token = get_field(kSessionTokenHeader);
    return token.empty() ? std::nullopt : std::optional(token);
  }
  const SizeRange& get_size_range() const { return size_range_; }
  Task<HttpResult<Buffer>> read_next() override;
  // Reads the form after the end of the file. Fails if it has a second one.
  Task<S3Status> read_trailing_parts();
  // Returns the response that the form asks for, given that of the PutObject.
  HttpResponse convert_response(const HttpResponse& put_response) const;

 private:
  // The result is empty if the form has no such field.
  std::string_view get_field(std::string_view name) const;
  S3Status add_header(std::string_view field_name, std::string value);

  const S3Request& request_;
  HttpExchange& exchange_;
  std::string boundary_;
  FormDecoder decoder_;
  Buffer file_bytes_;
  SizeRange size_range_;
  HttpRequest put_http_{.method = "PUT", .is_chunked = true};
  S3Request put_request_{{}, put_http_};
};

}  // namespace dodeca::s3
