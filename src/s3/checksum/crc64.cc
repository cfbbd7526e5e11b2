#include "s3/checksum/crc64.h"

#include <array>

#ifdef __x86_64__
#include <immintrin.h>
#endif

namespace dodeca::s3 {
namespace {

// Returns `value` * x^`exponent` modulo the polynomial.
constexpr std::uint64_t multiply_by_power(std::uint64_t value, int exponent) {
  for (int step = 0; step < exponent; ++step)
    value = value >> 1 ^ (value & 1 ? kCrc64NvmePolynomial : 0);
  return value;
}

constexpr auto kByteTable = [] {
  std::array<std::uint64_t, 256> table{};
  for (std::size_t byte = 0; byte < table.size(); ++byte) table[byte] = multiply_by_power(byte, 8);
  return table;
}();

std::uint64_t update_bytewise(std::uint64_t state, std::string_view bytes) {
  for (const unsigned char byte : bytes) state = kByteTable[(state ^ byte) & 0xff] ^ state >> 8;
  return state;
}

#ifdef __x86_64__
constexpr int kLaneCount = 4;
constexpr int kBlockSize = kLaneCount * sizeof(__m128i);

// Folds the whole blocks of `bytes`, at least one, into one block with the same remainder, and
// removes them from `bytes`.
[[gnu::target("pclmul")]] std::uint64_t update_blockwise(std::uint64_t state,
                                                         std::string_view& bytes) {
  // A carry-less product of reflected operands has an extra factor x, so each exponent is 1 less.
  constexpr std::uint64_t kOne = std::uint64_t{1} << 63;
  constexpr std::uint64_t kLowFactor = multiply_by_power(kOne, kBlockSize * 8 + 63);
  constexpr std::uint64_t kHighFactor = multiply_by_power(kOne, kBlockSize * 8 - 1);
  const __m128i factors = _mm_set_epi64x(kHighFactor, kLowFactor);
  const auto load_lane = [&bytes](int lane) {
    return _mm_loadu_si128(reinterpret_cast<const __m128i*>(bytes.data()) + lane);
  };

  __m128i lanes[kLaneCount];
  for (int lane = 0; lane < kLaneCount; ++lane) lanes[lane] = load_lane(lane);
  lanes[0] ^= _mm_set_epi64x(0, state);
  for (bytes.remove_prefix(kBlockSize); bytes.size() >= kBlockSize;
       bytes.remove_prefix(kBlockSize)) {
    for (int lane = 0; lane < kLaneCount; ++lane) {
      lanes[lane] = _mm_clmulepi64_si128(lanes[lane], factors, 0x00) ^
                    _mm_clmulepi64_si128(lanes[lane], factors, 0x11) ^ load_lane(lane);
    }
  }
  return update_bytewise(0, {reinterpret_cast<const char*>(lanes), kBlockSize});
}
#endif

}  // namespace

std::uint64_t compute_crc64_nvme(std::string_view bytes, std::uint64_t seed) {
  std::uint64_t state = ~seed;
#ifdef __x86_64__
  if (bytes.size() >= kBlockSize && __builtin_cpu_supports("pclmul")) {
    state = update_blockwise(state, bytes);
  }
#endif
  return ~update_bytewise(state, bytes);
}

}  // namespace dodeca::s3
