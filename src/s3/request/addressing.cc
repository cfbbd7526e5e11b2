#include "s3/request/addressing.h"

#include <algorithm>

#include "http/text.h"

namespace dodeca::s3 {

bool is_valid_host_name(std::string_view name) {
  return !name.empty() && name.front() != '.' && name.back() != '.' &&
         name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789.-_") == name.npos;
}

S3Result<std::string> parse_host_bucket(std::string_view host,
                                        std::span<const std::string> domains) {
  if (host.starts_with('[')) return "";  // An IPv6 address, through a proxy.
  host = take_token(host, ':');
  if (host.ends_with('.')) host.remove_suffix(1);
  const auto dot_count = std::ranges::count(host, '.');
  const auto is_numeric = [](char character) {
    return character == '.' || (character >= '0' && character <= '9');
  };
  if (dot_count == 0 || (dot_count == 3 && std::ranges::all_of(host, is_numeric))) return "";

  const std::string name = convert_to_lowercase(host);
  // The longest domain applies.
  for (std::string_view suffix = name; !suffix.empty(); take_token(suffix, '.')) {
    if (std::ranges::find(domains, suffix) == domains.end() || !is_valid_host_name(name)) continue;
    return suffix == name ? "" : name.substr(0, name.size() - suffix.size() - 1);
  }
  return make_s3_error(kInvalidRequest,
                       "host={} is not DOMAIN or BUCKET.DOMAIN for a domain of this gateway; add "
                       "the host name of the endpoint to the gateway's option domain",
                       host);
}

}  // namespace dodeca::s3
