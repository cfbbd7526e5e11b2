#pragma once

#include "http/http_message.h"
#include "http/ip_network.h"

namespace dodeca::s3 {

// Where a request comes from, behind the trusted proxies.
struct RequestOrigin {
  IpAddress address;
  bool is_encrypted = false;
};

struct OriginOptions {
  bool is_encrypted = false;  // The connections use TLS.
  // The proxies that append their client to X-Forwarded-For, and set X-Forwarded-Proto.
  IpNetworks forwarding_proxies;
};

RequestOrigin find_request_origin(const HttpRequest& request, const HttpExchange& exchange,
                                  const OriginOptions& options);

}  // namespace dodeca::s3
