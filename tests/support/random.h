#pragma once

#include <cstdint>
#include <iterator>
#include <string>
#include <utility>

#include "common/check.h"
#include "common/ids.h"
#include "common/time.h"

namespace dodeca {

// SplitMix64. Unlike the standard distributions, its results are equal on every platform.
class Random {
 public:
  explicit Random(std::uint64_t seed) : state_(mix_bits(seed)) {}

  std::uint64_t draw_bits() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }
  // Returns a value in [0, bound).
  std::uint64_t draw_below(std::uint64_t bound) {
    DODECA_CHECK(bound > 0);
    return static_cast<std::uint64_t>(static_cast<__uint128_t>(draw_bits()) * bound >> 64);
  }
  // Returns a value in [minimum, maximum].
  std::int64_t draw_between(std::int64_t minimum, std::int64_t maximum) {
    return minimum + static_cast<std::int64_t>(draw_below(maximum - minimum + 1));
  }
  Duration draw_duration(Duration minimum, Duration maximum) {
    return Duration(draw_between(minimum.count(), maximum.count()));
  }
  bool draw_bool(double probability) {
    return probability > 0 && static_cast<double>(draw_bits() >> 11) * 0x1p-53 < probability;
  }
  std::string draw_bytes(std::size_t size) {
    std::string bytes(size, '\0');
    std::uint64_t bits = 0;
    for (std::size_t index = 0; index < size; ++index) {
      bits = index % 8 == 0 ? draw_bits() : bits >> 8;
      bytes[index] = static_cast<char>(bits);
    }
    return bytes;
  }
  template <class Range>
  auto& draw_element(Range& range) {
    return *std::next(std::begin(range), draw_below(std::size(range)));
  }
  template <class Range>
  void shuffle_elements(Range& range) {
    for (std::size_t count = std::size(range); count > 1; --count) {
      std::swap(range[count - 1], range[draw_below(count)]);
    }
  }

 private:
  std::uint64_t state_;
};

// A uniform latency with an occasional additional delay of up to max_long_delay.
struct LatencyDistribution {
  Duration draw_latency(Random& random) const {
    const Duration latency = random.draw_duration(minimum, maximum);
    if (!random.draw_bool(long_delay_probability)) return latency;
    return latency + random.draw_duration(0s, max_long_delay);
  }

  Duration minimum = 50us;
  Duration maximum = 500us;
  double long_delay_probability = 0;
  Duration max_long_delay = 1s;
};

}  // namespace dodeca
