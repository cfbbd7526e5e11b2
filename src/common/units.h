#pragma once

// Quantities as operators write them. A parser accepts a non-negative decimal number, optionally
// with a fraction, and a unit. It returns kInvalidArgument for other text and on overflow.

#include <cstdint>
#include <string>
#include <string_view>

#include "common/result.h"
#include "common/time.h"

namespace dodeca {

// Units: ns, us, ms, s, m, h and d. Several terms add up, as in "1h30m".
Result<Duration> parse_duration(std::string_view text);
// Units: B, KiB to PiB, and kB (or KB) to PB. Returns bytes.
Result<std::uint64_t> parse_size(std::string_view text);
// A size followed by "/s". Returns bytes per second.
Result<std::uint64_t> parse_rate(std::string_view text);

// Exact, and accepted by parse_duration unless negative: "1h30m", "250ms", "0s".
std::string format_duration(Duration duration);
// Rounded to three significant digits or to an integer: "512B", "1.5GiB", "200MiB".
std::string format_size(std::uint64_t bytes);
std::string format_rate(std::uint64_t bytes_per_second);

}  // namespace dodeca
