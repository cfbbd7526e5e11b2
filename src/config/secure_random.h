#pragma once

// The cryptographically secure generator, for commands that have no Runtime.

#include <cstdint>
#include <span>

namespace dodeca {

void generate_secure_bytes(std::span<unsigned char> output);
std::uint64_t generate_secure_integer();

}  // namespace dodeca
