#pragma once

#include "http/http_message.h"
#include "protocol/attempt_protocol.h"

namespace dodeca::s3 {

// Returns nothing unless `request` has the headers by which the AWS SDKs number their attempts.
std::optional<RequestAttempt> parse_request_attempt(const HttpRequest& request,
                                                    std::string_view access_key_id);

}  // namespace dodeca::s3
