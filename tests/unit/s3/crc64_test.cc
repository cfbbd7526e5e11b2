#include "s3/checksum/crc64.h"

#include <gtest/gtest.h>

#include <boost/crc.hpp>

#include "support/random.h"

namespace dodeca::s3 {
namespace {

TEST(Crc64Test, MatchesTheCheckValue) {
  EXPECT_EQ(compute_crc64_nvme("123456789"), 0xae8b14860a799888);
}

TEST(Crc64Test, MatchesBoostForEverySizeAndContinues) {
  Random random(1);
  for (std::size_t size = 0; size < 1000; ++size) {
    const std::string bytes = random.draw_bytes(size);
    const std::uint64_t expected_crc =
        boost::crc<64, 0xad93d23594c93659, UINT64_MAX, UINT64_MAX, true, true>(bytes.data(), size);
    const std::string_view view = bytes;
    const std::size_t offset = random.draw_below(size + 1);
    EXPECT_EQ(compute_crc64_nvme(view), expected_crc) << size;
    EXPECT_EQ(compute_crc64_nvme(view.substr(offset), compute_crc64_nvme(view.substr(0, offset))),
              expected_crc)
        << size;
  }
}

}  // namespace
}  // namespace dodeca::s3
