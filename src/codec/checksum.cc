#include "codec/checksum.h"

#include <isa-l/crc.h>

#include <climits>

#include "common/check.h"

namespace dodeca {

std::uint32_t compute_crc32c(std::string_view bytes, std::uint32_t seed) {
  DODECA_CHECK(bytes.size() <= INT_MAX);
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~seed);
}

}  // namespace dodeca
