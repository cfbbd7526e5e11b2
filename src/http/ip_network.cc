#include "http/ip_network.h"

#include <arpa/inet.h>

#include <algorithm>
#include <cstring>

#include "http/text.h"

namespace dodeca {
namespace {

constexpr std::size_t kVersion4Offset = 12;
constexpr IpAddress kZeroVersion4Address{{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff}};

std::size_t get_offset(const IpAddress& address) {
  return address.is_version4() ? kVersion4Offset : 0;
}

}  // namespace

bool IpAddress::is_version4() const {
  return std::memcmp(bytes.data(), kZeroVersion4Address.bytes.data(), kVersion4Offset) == 0;
}

bool IpNetwork::contains(const IpAddress& other) const {
  if (address.is_version4() != other.is_version4()) return false;
  std::size_t index = get_offset(address);
  for (int bit_count = static_cast<int>(prefix_length); bit_count > 0; bit_count -= 8, ++index) {
    if ((address.bytes[index] ^ other.bytes[index]) >> std::max(8 - bit_count, 0) != 0)
      return false;
  }
  return true;
}

bool contains_address(const IpNetworks& networks, const IpAddress& address) {
  return std::ranges::any_of(networks,
                             [&](const IpNetwork& entry) { return entry.contains(address); });
}

IpAddress make_ip_address(const Address& address) {
  IpAddress result = kZeroVersion4Address;
  const std::uint32_t host = htonl(address.host);
  std::memcpy(&result.bytes[kVersion4Offset], &host, sizeof(host));
  return result;
}

std::optional<IpAddress> parse_ip_address(std::string_view text) {
  if (text.find('\0') != text.npos) return std::nullopt;
  const std::string terminated_text(text);
  IpAddress address = kZeroVersion4Address;
  if (inet_pton(AF_INET, terminated_text.c_str(), &address.bytes[kVersion4Offset]) == 1 ||
      inet_pton(AF_INET6, terminated_text.c_str(), address.bytes.data()) == 1) {
    return address;
  }
  return std::nullopt;
}

std::string format_ip_address(const IpAddress& address) {
  std::array<char, INET6_ADDRSTRLEN> text{};
  return inet_ntop(address.is_version4() ? AF_INET : AF_INET6, &address.bytes[get_offset(address)],
                   text.data(), text.size());
}

std::optional<IpNetwork> parse_ip_network(std::string_view text) {
  const bool has_length = text.find('/') != text.npos;
  const std::optional<IpAddress> address = parse_ip_address(take_token(text, '/'));
  if (!address) return std::nullopt;
  const std::uint64_t max_length = address->is_version4() ? 32 : 128;
  const std::uint64_t length = has_length ? parse_unsigned(text).value_or(UINT64_MAX) : max_length;
  if (length > max_length) return std::nullopt;
  return IpNetwork{*address, length};
}

}  // namespace dodeca
