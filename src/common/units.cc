#include "common/units.h"

#include <algorithm>
#include <limits>
#include <optional>
#include <span>

namespace dodeca {
namespace {

using WideInteger = unsigned __int128;

struct Unit {
  std::string_view name;
  std::uint64_t factor;
};

constexpr Unit kDurationUnits[] = {{"d", 86'400'000'000'000},
                                   {"h", 3'600'000'000'000},
                                   {"m", 60'000'000'000},
                                   {"s", 1'000'000'000},
                                   {"ms", 1'000'000},
                                   {"us", 1'000},
                                   {"ns", 1}};
constexpr Unit kSizeUnits[] = {{"PiB", 1ULL << 50},
                               {"TiB", 1ULL << 40},
                               {"GiB", 1 << 30},
                               {"MiB", 1 << 20},
                               {"KiB", 1 << 10},
                               {"B", 1},
                               {"kB", 1'000},
                               {"KB", 1'000},
                               {"MB", 1'000'000},
                               {"GB", 1'000'000'000},
                               {"TB", 1'000'000'000'000},
                               {"PB", 1'000'000'000'000'000}};

// With this many digits, the product of a number and a unit fits in a WideInteger.
constexpr std::size_t kMaxDigitCount = 22;
constexpr std::string_view kDigits = "0123456789";

std::string_view remove_prefix(std::string_view& text, std::size_t length) {
  const std::string_view prefix = text.substr(0, length);
  text.remove_prefix(prefix.size());
  return prefix;
}

// Removes a number and its unit from the start of `text`, and returns their product, rounded down.
std::optional<WideInteger> consume_term(std::string_view& text, std::span<const Unit> units) {
  std::string digits(remove_prefix(text, text.find_first_not_of(kDigits)));
  if (digits.empty()) return std::nullopt;
  std::string_view fraction;
  if (text.starts_with('.')) {
    text.remove_prefix(1);
    fraction = remove_prefix(text, text.find_first_not_of(kDigits));
    if (fraction.empty()) return std::nullopt;
    digits += fraction;
  }
  const auto unit =
      std::ranges::find(units, remove_prefix(text, text.find_first_of(kDigits)), &Unit::name);
  if (unit == units.end() || digits.size() > kMaxDigitCount) return std::nullopt;
  WideInteger value = 0;
  for (const char digit : digits) value = value * 10 + (digit - '0');
  value *= unit->factor;
  for (std::size_t index = 0; index < fraction.size(); ++index) value /= 10;
  return value;
}

}  // namespace

Result<Duration> parse_duration(std::string_view text) {
  WideInteger total = 0;
  std::string_view remainder = text;
  do {
    const std::optional<WideInteger> term = consume_term(remainder, kDurationUnits);
    total += term.value_or(0);
    if (!term || total > static_cast<WideInteger>(Duration::max().count())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "duration=\"{}\" must be a number with a unit (ms, s, m, h or d), such as "
                        "90s or 2h, and below 292 years",
                        text);
    }
  } while (!remainder.empty());
  return Duration(static_cast<Duration::rep>(total));
}

Result<std::uint64_t> parse_size(std::string_view text) {
  std::string_view remainder = text;
  const std::optional<WideInteger> bytes = consume_term(remainder, kSizeUnits);
  if (!bytes || !remainder.empty() || *bytes > std::numeric_limits<std::uint64_t>::max()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "size=\"{}\" must be a number with a unit (B, KiB to PiB or kB to PB), such "
                      "as 1GiB, and below 16384PiB",
                      text);
  }
  return static_cast<std::uint64_t>(*bytes);
}

Result<std::uint64_t> parse_rate(std::string_view text) {
  if (text.ends_with("/s")) {
    if (auto bytes = parse_size(text.substr(0, text.size() - 2))) return bytes;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "rate=\"{}\" must be a size per second, such as 200MiB/s, and below 16384PiB/s",
                    text);
}

std::string format_duration(Duration duration) {
  if (duration == 0ns) return "0s";
  std::string text = duration < 0ns ? "-" : "";
  auto remainder = static_cast<std::uint64_t>(duration.count());
  if (duration < 0ns) remainder = -remainder;
  for (const auto& [name, factor] : kDurationUnits) {
    if (remainder >= factor) text += fmt::format("{}{}", remainder / factor, name);
    remainder %= factor;
  }
  return text;
}

std::string format_size(std::uint64_t bytes) {
  const Unit& unit = *std::ranges::find_if(kSizeUnits, [&](const Unit& candidate) {
    return bytes >= candidate.factor || candidate.factor == 1;
  });
  const double value = static_cast<double>(bytes) / static_cast<double>(unit.factor);
  return value >= 100 ? fmt::format("{:.0f}{}", value, unit.name)
                      : fmt::format("{:.3g}{}", value, unit.name);
}

std::string format_rate(std::uint64_t bytes_per_second) {
  return format_size(bytes_per_second) + "/s";
}

}  // namespace dodeca
