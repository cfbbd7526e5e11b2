#pragma once

#include <cstdint>
#include <string_view>

namespace dodeca::s3 {

// Bit-reflected: bit 63 is the coefficient of x^0.
inline constexpr std::uint64_t kCrc64NvmePolynomial = 0x9a6c9329ac4bc9b5;

// Returns the CRC-64/NVME of `bytes`, which ISA-L 2.30 lacks. Pass an earlier result as `seed` to
// continue it.
std::uint64_t compute_crc64_nvme(std::string_view bytes, std::uint64_t seed = 0);

}  // namespace dodeca::s3
