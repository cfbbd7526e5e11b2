#pragma once

// Cross-origin resource sharing: applies the rules of a bucket to the requests of browsers.

#include "s3/backend.h"
#include "s3/request/s3_request.h"

namespace dodeca::s3 {

// Answers an OPTIONS request, which is never signed.
Task<S3Result<HttpResponse>> answer_preflight(Backend& backend, const S3Request& request);

// Adds the CORS headers to the response of any other request, which may be an error.
void add_cors_headers(Backend& backend, const S3Request& request, HttpResponse& response);

}  // namespace dodeca::s3
