#pragma once

// The addresses of clients, which a proxy can report as IPv4 or IPv6.

#include <array>
#include <optional>
#include <vector>

#include "common/address.h"

namespace dodeca {

// An IPv4 address is stored in its mapped form, ::ffff:A.B.C.D.
struct IpAddress {
  bool is_version4() const;
  bool operator==(const IpAddress&) const = default;

  std::array<std::uint8_t, 16> bytes{};
};

// As in AWS's policies, a network of one version contains no address of the other.
struct IpNetwork {
  bool contains(const IpAddress& other) const;

  IpAddress address;
  std::size_t prefix_length = 0;  // Of the 32 or 128 bits of its version.
};

using IpNetworks = std::vector<IpNetwork>;

bool contains_address(const IpNetworks& networks, const IpAddress& address);
IpAddress make_ip_address(const Address& address);
std::optional<IpAddress> parse_ip_address(std::string_view text);
std::string format_ip_address(const IpAddress& address);
// Parses "ADDRESS" or "ADDRESS/PREFIX_LENGTH".
std::optional<IpNetwork> parse_ip_network(std::string_view text);

}  // namespace dodeca
