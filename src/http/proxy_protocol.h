#pragma once

// HAProxy's PROXY protocol, versions 1 and 2.

#include "http/ip_network.h"
#include "runtime/network.h"
#include "runtime/runtime.h"

namespace dodeca {

// What the first bytes of a connection show about its header.
struct ProxyHeader {
  // The header has at least so many further bytes. It is complete if this is 0.
  std::size_t missing_size = 0;
  // Absent if the proxy has connected on its own behalf.
  std::optional<IpAddress> client;
  bool is_from_tls = false;  // Only version 2 can state it.
};

// Requires: `bytes` do not extend beyond the header, which holds if the caller appends
// missing_size bytes at a time.
Result<ProxyHeader> parse_proxy_header(std::string_view bytes);

// Connections from `proxies` must begin with a header, which sets Stream::proxied_host and
// is_proxied_from_tls. Others pass unchanged. Requires: the streams of `listener` honor the
// destination of read_into.
std::unique_ptr<Listener> create_proxy_listener(Runtime& runtime,
                                                std::unique_ptr<Listener> listener,
                                                IpNetworks proxies);

}  // namespace dodeca
