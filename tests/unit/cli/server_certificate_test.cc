#include "runtime/linux/server_certificate.h"

#include <sys/resource.h>

#include "local/self_signed_certificate.h"
#include "scratch_directory.h"

namespace dodeca {
namespace {

using ServerCertificateTest = ScratchDirectoryTest;

TEST_F(ServerCertificateTest, RenewalIsRepeatedAfterATemporaryFailure) {
  const Manifest manifest{.directory = directory_,
                          .processes = {{"gw1", Role::kGateway, "", {0x7f000001, 9000}}}};
  const std::filesystem::path chain_path = directory_ / kCertificateFileName;
  const std::filesystem::path key_path = directory_ / kPrivateKeyFileName;
  ASSERT_TRUE(create_gateway_certificate(manifest));
  const auto certificate = ServerCertificate::load(chain_path, key_path).value();
  const ServerCertificate::Context old_context = certificate->get_context(TimePoint());
  // The renamed files keep their inodes, so the new ones have others.
  for (const auto& path : {chain_path, key_path})
    std::filesystem::rename(path, path.native() + "~");
  // This also primes the type cache of UBSan, whose first check of a type needs a descriptor.
  EXPECT_EQ(certificate->get_context(TimePoint(1s)), old_context);
  ASSERT_TRUE(create_gateway_certificate(manifest));

  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted_limit{0, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted_limit), 0);
  const ServerCertificate::Context context = certificate->get_context(TimePoint(2s));
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_EQ(context, old_context);
  EXPECT_NE(certificate->get_context(TimePoint(4s)), old_context);
}

}  // namespace
}  // namespace dodeca
