#include "s3/checksum/digest.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>

#include "http/text.h"

namespace dodeca::s3 {
namespace {

// The child is a new process, which has not yet fetched the algorithm.
TEST(DigestTest, Md5WorksIfTheSystemAllowsOnlyFipsAlgorithms) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto hash_in_fips_mode = [] {
    EVP_default_properties_enable_fips(nullptr, 1);
    Digest digest(DigestAlgorithm::kMd5);
    digest.update("abc");
    return encode_hex(digest.finish()) == "900150983cd24fb0d6963f7d28e17f72";
  };
  EXPECT_EXIT(_exit(hash_in_fips_mode() ? 0 : 1), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace dodeca::s3
