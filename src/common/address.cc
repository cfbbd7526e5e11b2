#include "common/address.h"

#include <arpa/inet.h>

#include <charconv>

namespace dodeca {

Result<Address> parse_address(std::string_view text) {
  const std::size_t separator = text.find(':');
  in_addr host{};
  std::uint16_t port = 0;
  if (separator != std::string_view::npos &&
      inet_pton(AF_INET, std::string(text.substr(0, separator)).c_str(), &host) == 1) {
    const auto [end, error] = std::from_chars(text.begin() + separator + 1, text.end(), port);
    if (error == std::errc() && end == text.end() && port != 0) {
      return Address{ntohl(host.s_addr), port};
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "address \"{}\" must be an IPv4 address and a port, such as 127.0.0.1:9000",
                    text);
}

std::string format_host(const Address& address) {
  return fmt::format("{}.{}.{}.{}", address.host >> 24, address.host >> 16 & 0xff,
                     address.host >> 8 & 0xff, address.host & 0xff);
}

std::string format_address(const Address& address) {
  return fmt::format("{}:{}", format_host(address), address.port);
}

}  // namespace dodeca
