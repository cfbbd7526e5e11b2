#pragma once

#include <cstdint>
#include <string_view>

namespace dodeca::s3 {

// Returns the CRC-64/NVME of `bytes`, which ISA-L 2.30 lacks. Pass an earlier result as `seed` to
// continue it.
std::uint64_t compute_crc64_nvme(std::string_view bytes, std::uint64_t seed = 0);

}  // namespace dodeca::s3
