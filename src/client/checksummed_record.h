#pragma once

// The framing of the map journal and of backups: a payload size (4 bytes), the CRC-32C of the size
// and the payload (4 bytes), and the payload. Integers are little-endian.

#include <optional>
#include <string>
#include <string_view>

namespace dodeca {

std::string encode_checksummed_record(std::string_view payload);

// Removes one record from the start of `input`, and returns its payload. Returns nothing, and
// leaves `input` unchanged, if the record is truncated or corrupt.
std::optional<std::string_view> take_checksummed_record(std::string_view& input);

}  // namespace dodeca
