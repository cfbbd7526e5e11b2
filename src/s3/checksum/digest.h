#pragma once

// Hash functions on reusable OpenSSL contexts: a one-shot call of OpenSSL 3 looks up its algorithm
// under a lock each time. All results are raw bytes.

#include <openssl/types.h>

#include <memory>
#include <string>
#include <string_view>

namespace dodeca::s3 {

enum class DigestAlgorithm { kMd5, kSha1, kSha256 };

class Digest {
 public:
  explicit Digest(DigestAlgorithm algorithm);

  void update(std::string_view bytes);
  // Returns the digest and starts a new message.
  std::string finish();

 private:
  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context_;
};

class HmacSha256 {
 public:
  explicit HmacSha256(std::string_view key);

  std::string sign(std::string_view message);

 private:
  std::unique_ptr<EVP_MAC_CTX, void (*)(EVP_MAC_CTX*)> context_;
};

bool is_equal_in_constant_time(std::string_view left, std::string_view right);

}  // namespace dodeca::s3
