#pragma once

// Presigned URLs of AWS Signature Version 2, which boto3 creates by default.

#include "s3/authentication/signature.h"

namespace dodeca::s3 {

// Version 2 signs only some query parameters: older subresources and response overrides.
bool is_signed_by_version2(std::string_view name);

S3Status verify_text_v2(std::string_view text, std::string_view access_key_id,
                        std::string_view signature, std::string_view secret);

// Both require request.query_signature_v2.
S3Result<Authorization> parse_authorization_v2(const S3Request& request, WallSeconds now);
S3Status verify_signature_v2(const S3Request& request, std::string_view secret);

}  // namespace dodeca::s3
