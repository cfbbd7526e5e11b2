#include "config/secure_random.h"

#include <openssl/rand.h>

#include <array>
#include <bit>

#include "common/check.h"

namespace dodeca {

void generate_secure_bytes(std::span<unsigned char> output) {
  DODECA_CHECK(RAND_bytes(output.data(), static_cast<int>(output.size())) == 1);
}

std::uint64_t generate_secure_integer() {
  std::array<unsigned char, sizeof(std::uint64_t)> bytes{};
  generate_secure_bytes(bytes);
  return std::bit_cast<std::uint64_t>(bytes);
}

}  // namespace dodeca
