#include "runtime/linux/server_certificate.h"

#include <gmock/gmock.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <sys/resource.h>

#include <boost/algorithm/string/replace.hpp>

#include "config/files.h"
#include "local/self_signed_certificate.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/linux/tls_stream.h"
#include "runtime/synchronization.h"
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

// Replaces `path` by a new key and a self-signed certificate that is valid from `start_offset`
// to `end_offset` after the present time.
void write_certificate(const std::filesystem::path& path, std::chrono::seconds start_offset,
                       std::chrono::seconds end_offset) {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), start_offset.count());
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), end_offset.count());
  X509_set_pubkey(certificate.get(), key.get());
  ASSERT_GT(X509_sign(certificate.get(), key.get(), EVP_sha256()), 0);
  const std::string new_path = path.native() + ".new";
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(new_path.c_str(), "w"),
                                                       BIO_free);
  PEM_write_bio_X509(file.get(), certificate.get());
  PEM_write_bio_PrivateKey(file.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  std::filesystem::permissions(new_path, std::filesystem::perms::owner_read);
  // The link keeps the inode in use, so that each version of the file has another one.
  std::filesystem::create_hard_link(new_path, new_path + std::to_string(end_offset.count()));
  std::filesystem::rename(new_path, path);
}

TEST_F(ServerCertificateTest, ValidCertificateIsNotReplacedByAnExpiredOrFutureOne) {
  const std::filesystem::path path = directory_ / "certificate.pem";
  write_certificate(path, -2h, -1h);
  const auto certificate = ServerCertificate::load(path, path).value();
  const ServerCertificate::Context expired_context = certificate->get_context(TimePoint());
  write_certificate(path, -1h, 1h);
  const ServerCertificate::Context valid_context = certificate->get_context(TimePoint(2s));
  EXPECT_NE(valid_context, expired_context);
  write_certificate(path, -3h, -2h);
  EXPECT_EQ(certificate->get_context(TimePoint(4s)), valid_context);
  write_certificate(path, 1h, 2h);
  EXPECT_EQ(certificate->get_context(TimePoint(6s)), valid_context);
  write_certificate(path, -1h, 3h);
  EXPECT_NE(certificate->get_context(TimePoint(8s)), valid_context);
}

Task<> count_failed_handshake(std::unique_ptr<Stream> stream, int& count) {
  EXPECT_FALSE(co_await stream->read(kNoDeadline));
  ++count;
}

Task<> expect_few_handshakes_per_iteration(Runtime& runtime,
                                           std::vector<std::unique_ptr<Stream>> streams) {
  int finished_count = 0;
  TaskScope scope;
  for (auto& stream : streams)
    scope.spawn(count_failed_handshake(std::move(stream), finished_count));
  for (int previous_count = 0; previous_count < std::ssize(streams);) {
    co_await runtime.yield_to_event_loop();
    EXPECT_LE(finished_count - std::exchange(previous_count, finished_count), 16);
  }
}

TEST_F(ServerCertificateTest, BurstOfHandshakesLeavesTheEventLoopToOthers) {
  constexpr int kConnectionCount = 64;
  const std::filesystem::path path = directory_ / "certificate.pem";
  write_certificate(path, -1h, 1h);
  const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create({});
  Network& network = runtime->get_network();
  const auto listener = create_tls_listener(*runtime, network.listen({0x7f000001, 0}, {}).value(),
                                            ServerCertificate::load(path, path).value());
  std::vector<std::unique_ptr<Stream>> clients;
  std::vector<std::unique_ptr<Stream>> servers;
  while (clients.size() < kConnectionCount) {
    clients.push_back(
        runtime->run_task(network.connect(listener->get_address(), 0, {}, kNoDeadline)).value());
    ASSERT_TRUE(runtime->run_task(clients.back()->write({Buffer("no TLS record")}, kNoDeadline)));
    servers.push_back(runtime->run_task(listener->accept()).value());
  }
  runtime->run_task(expect_few_handshakes_per_iteration(*runtime, std::move(servers)));
}

class CertificateChainTest : public ScratchDirectoryTest {
 protected:
  // Returns the PEM texts of a new certificate and of its key.
  std::pair<std::string, std::string> create_pem_texts() {
    write_certificate(directory_ / "source.pem", -1h, 1h);
    const std::string text = read_text_file(directory_ / "source.pem").value();
    const std::size_t key_offset = text.find("-----BEGIN PRIVATE KEY");
    return {text.substr(0, key_offset), text.substr(key_offset)};
  }
  Result<int> count_intermediates(const std::string& chain, const std::string& key) {
    DODECA_RETURN_IF_ERROR(replace_text_file(directory_ / "chain.pem", chain, kPublicFileMode));
    DODECA_RETURN_IF_ERROR(replace_text_file(directory_ / "key.pem", key, kPrivateFileMode));
    const auto certificate =
        ServerCertificate::load(directory_ / "chain.pem", directory_ / "key.pem");
    DODECA_RETURN_IF_ERROR(certificate);
    STACK_OF(X509)* intermediates = nullptr;
    SSL_CTX_get0_chain_certs((*certificate)->get_context(TimePoint()).get(),
                             static_cast<void*>(&intermediates));
    return std::max(sk_X509_num(intermediates), 0);
  }
};

TEST_F(CertificateChainTest, LoadsIndentedLinesCrlfAndByteOrderMarks) {
  const auto [pem, key] = create_pem_texts();
  const std::pair<std::string, std::string> cases[] = {
      {"", "\n"}, {"  ", "\n  "}, {"\t", "\r\n\t"}, {"\n\xef\xbb\xbf", "\r\n"}};
  for (const auto& [prefix, line_end] : cases) {
    SCOPED_TRACE(fmt::format("prefix={:?}", prefix));
    const std::string variant = prefix + boost::replace_all_copy(pem, "\n", line_end);
    EXPECT_EQ(count_intermediates(pem + variant, key), 1);
    EXPECT_EQ(count_intermediates(fmt::format("{0}{0}{1}", variant, pem),
                                  prefix + boost::replace_all_copy(key, "\n", line_end)),
              2);
  }
}

TEST_F(CertificateChainTest, SkipsOnlyACertificateThatIsCommentedOut) {
  const auto [pem, key] = create_pem_texts();
  EXPECT_EQ(count_intermediates(pem + "# " + boost::replace_all_copy(pem, "\n", "\n# "), key), 0);
  EXPECT_EQ(count_intermediates(pem + ";" + boost::replace_all_copy(pem, "\n", "\n;"), key), 0);
  EXPECT_EQ(count_intermediates(pem + "#" + pem + pem, key), 1);
  for (const std::string& intermediate : {"> " + boost::replace_all_copy(pem, "\n", "\n> "),
                                          pem.substr(1), pem.substr(40), pem.substr(0, 100)}) {
    const Result<int> count = count_intermediates(pem + intermediate, key);
    ASSERT_FALSE(count) << intermediate;
    EXPECT_THAT(count.error().message, testing::HasSubstr("cannot load tls_certificate="));
  }
}

}  // namespace
}  // namespace dodeca
