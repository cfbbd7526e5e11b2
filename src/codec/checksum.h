#pragma once

#include <cstdint>
#include <string_view>

namespace dodeca {

// Returns the CRC-32C of `bytes`. Pass an earlier result as `seed` to continue it.
std::uint32_t compute_crc32c(std::string_view bytes, std::uint32_t seed = 0);

}  // namespace dodeca
