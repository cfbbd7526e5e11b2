#include "common/units.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

TEST(UnitsTest, ParsesAndFormatsDurations) {
  const struct {
    const char* text;
    Duration expected_duration;
    const char* expected_text;
  } cases[] = {{"0s", 0s, "0s"},
               {"90s", 90s, "1m30s"},
               {"2h", 2h, "2h"},
               {"1.5h", 90min, "1h30m"},
               {"1d250ms", 24h + 250ms, "1d250ms"}};
  for (const auto& [text, expected_duration, expected_text] : cases) {
    EXPECT_EQ(parse_duration(text).value(), expected_duration) << text;
    EXPECT_EQ(format_duration(expected_duration), expected_text);
  }
  EXPECT_EQ(parse_duration(format_duration(Duration::max())).value(), Duration::max());
}

TEST(UnitsTest, RejectsInvalidDurations) {
  for (const char* text : {"", "90", "s", "-1s", "1.s", ".5s", "1 s", "1h30", "1w", "106752d",
                           "106751d106751d", "99999999999999999999999999999999999999999s"}) {
    EXPECT_TRUE(has_error_code(parse_duration(text), ErrorCode::kInvalidArgument)) << text;
  }
}

TEST(UnitsTest, ParsesAndFormatsSizes) {
  const struct {
    const char* text;
    std::uint64_t expected_bytes;
    const char* expected_text;
  } cases[] = {{"0B", 0, "0B"},
               {"1kB", 1000, "1000B"},
               {"1.5GiB", 3 << 29, "1.5GiB"},
               {"200MiB", 200 << 20, "200MiB"},
               {"16TB", 16'000'000'000'000, "14.6TiB"},
               {"18446744073709551615B", UINT64_MAX, "16384PiB"}};
  for (const auto& [text, expected_bytes, expected_text] : cases) {
    EXPECT_EQ(parse_size(text).value(), expected_bytes) << text;
    EXPECT_EQ(parse_rate(std::string(text) + "/s").value(), expected_bytes) << text;
    EXPECT_EQ(format_size(expected_bytes), expected_text);
  }
  EXPECT_EQ(format_rate(200 << 20), "200MiB/s");
}

TEST(UnitsTest, RejectsInvalidSizesAndRates) {
  for (const char* text : {"", "1", "GiB", "-1B", "1gib", "1GiB1B", "16384PiB", "1GiB/s"}) {
    EXPECT_TRUE(has_error_code(parse_size(text), ErrorCode::kInvalidArgument)) << text;
  }
  for (const char* text : {"", "/s", "200MiB", "200/s", "1MiB/h", "16384PiB/s"}) {
    EXPECT_TRUE(has_error_code(parse_rate(text), ErrorCode::kInvalidArgument)) << text;
  }
}

}  // namespace
}  // namespace dodeca
