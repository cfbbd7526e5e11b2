#include "s3/checksum/digest.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>

#include <array>

#include "common/check.h"

namespace dodeca::s3 {
namespace {

const EVP_MD* get_implementation(DigestAlgorithm algorithm) {
  // An ETag is an MD5, which the system's configuration may exclude. A new context does not read
  // it.
  static OSSL_LIB_CTX* const kMd5Context = OSSL_LIB_CTX_new();
  static const std::array kImplementations = {EVP_MD_fetch(kMd5Context, "MD5", nullptr),
                                              EVP_MD_fetch(nullptr, "SHA1", nullptr),
                                              EVP_MD_fetch(nullptr, "SHA256", nullptr)};
  return kImplementations.at(static_cast<std::size_t>(algorithm));
}

EVP_MAC* get_hmac_implementation() {
  static EVP_MAC* const kImplementation = EVP_MAC_fetch(nullptr, "HMAC", nullptr);
  return kImplementation;
}

const unsigned char* get_unsigned_data(std::string_view bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

}  // namespace

Digest::Digest(DigestAlgorithm algorithm) : context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  DODECA_CHECK(EVP_DigestInit_ex2(context_.get(), get_implementation(algorithm), nullptr) == 1);
}

void Digest::update(std::string_view bytes) {
  DODECA_CHECK(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
}

std::string Digest::finish() {
  std::array<unsigned char, EVP_MAX_MD_SIZE> output{};
  unsigned size = 0;
  DODECA_CHECK(EVP_DigestFinal_ex(context_.get(), output.data(), &size) == 1);
  DODECA_CHECK(EVP_DigestInit_ex2(context_.get(), nullptr, nullptr) == 1);
  return {output.begin(), output.begin() + size};
}

HmacSha256::HmacSha256(std::string_view key)
    : context_(EVP_MAC_CTX_new(get_hmac_implementation()), EVP_MAC_CTX_free) {
  std::string digest_name = "SHA256";
  const std::array parameters = {
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest_name.data(), 0),
      OSSL_PARAM_construct_end()};
  DODECA_CHECK(
      EVP_MAC_init(context_.get(), get_unsigned_data(key), key.size(), parameters.data()) == 1);
}

std::string HmacSha256::sign(std::string_view message) {
  std::array<unsigned char, 32> output{};
  std::size_t size = 0;
  DODECA_CHECK(EVP_MAC_update(context_.get(), get_unsigned_data(message), message.size()) == 1);
  DODECA_CHECK(EVP_MAC_final(context_.get(), output.data(), &size, output.size()) == 1);
  // A null key restarts the context with the key that it has.
  DODECA_CHECK(EVP_MAC_init(context_.get(), nullptr, 0, nullptr) == 1);
  return {output.begin(), output.end()};
}

bool is_equal_in_constant_time(std::string_view left, std::string_view right) {
  return left.size() == right.size() && CRYPTO_memcmp(left.data(), right.data(), left.size()) == 0;
}

}  // namespace dodeca::s3
