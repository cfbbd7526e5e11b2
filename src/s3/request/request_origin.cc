#include "s3/request/request_origin.h"

#include <algorithm>

#include "http/text.h"

namespace dodeca::s3 {
namespace {

std::string_view take_last_entry(std::string_view& list) {
  const std::size_t offset = list.rfind(',') + 1;
  const std::string_view entry = trim_whitespace(list.substr(offset));
  list = list.substr(0, std::max<std::size_t>(offset, 1) - 1);
  return entry;
}

// Some proxies append the client's port.
std::optional<IpAddress> parse_forwarded_address(std::string_view text) {
  if (consume_prefix(text, "[")) return parse_ip_address(take_token(text, ']'));
  return parse_ip_address(std::ranges::count(text, ':') == 1 ? take_token(text, ':') : text);
}

}  // namespace

RequestOrigin find_request_origin(const HttpRequest& request, const HttpExchange& exchange,
                                  const OriginOptions& options) {
  const std::string_view proxied_host = exchange.get_proxied_host();
  RequestOrigin origin{proxied_host.empty() ? make_ip_address(exchange.get_remote_address())
                                            : parse_ip_address(proxied_host).value(),
                       options.is_encrypted || exchange.is_proxied_from_tls()};
  if (!contains_address(options.forwarding_proxies, origin.address)) return origin;
  if (std::optional<std::string_view> schemes = request.find_header("x-forwarded-proto"))
    origin.is_encrypted = is_equal_ignoring_case(take_last_entry(*schemes), "https");
  // Each trusted proxy has appended its own peer. The client may have written all earlier entries.
  std::string_view entries = request.find_header("x-forwarded-for").value_or("");
  while (!entries.empty() && contains_address(options.forwarding_proxies, origin.address)) {
    // An unknown client must not pass for the proxy, so it gets the address "::".
    origin.address = parse_forwarded_address(take_last_entry(entries)).value_or(IpAddress());
  }
  return origin;
}

}  // namespace dodeca::s3
