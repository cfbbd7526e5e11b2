#pragma once

#include "http/http_message.h"

namespace dodeca::s3 {

// What a client is known to tolerate. The defaults are safe for every client: it gets no byte
// before the outcome of its request.
struct ClientProfile {
  ClientTraits connection;
  // It takes a response that ends before its Content-Length for a failure, whatever the status.
  bool detects_truncation = false;
  // It takes an Error document with status 200 for a failure, except that of a DeleteObjects.
  bool detects_error_documents = false;
  // It closes after every request, so its close is no timeout.
  bool closes_after_request = false;
};

ClientProfile find_client_profile(const HttpRequest& request);

}  // namespace dodeca::s3
