#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"

namespace dodeca {

// An IPv4 TCP endpoint.
struct Address {
  std::uint32_t host = 0;  // In host byte order.
  std::uint16_t port = 0;

  bool is_loopback() const { return host >> 24 == 127; }
  auto operator<=>(const Address&) const = default;
};

// For Boost's hash tables, which mix the result.
inline std::size_t hash_value(Address address) {
  return std::size_t{address.host} << 16 | address.port;
}

// Parses "A.B.C.D:PORT".
Result<Address> parse_address(std::string_view text);
std::string format_host(const Address& address);
std::string format_address(const Address& address);

}  // namespace dodeca
