#include "cluster/encrypted_keys.h"

#include <openssl/evp.h>

#include "rpc/handshake.h"

namespace dodeca {
namespace {

constexpr std::string_view kKeyLabel = "dodeca map archive";
constexpr int kNonceSize = 12;
constexpr int kTagSize = 16;

enum class Direction : std::uint8_t { kDecrypt, kEncrypt };

// Transforms `text` in place, and writes or verifies `tag`.
bool run_cipher(Direction direction, const std::string& secret, std::string_view nonce,
                std::string& text, std::string& tag) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(
      EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  const std::string key = derive_key(secret, kKeyLabel);
  auto* bytes = reinterpret_cast<unsigned char*>(text.data());
  const bool is_encryption = direction == Direction::kEncrypt;
  int size = 0;
  return EVP_CipherInit_ex(context.get(), EVP_aes_256_gcm(), nullptr,
                           reinterpret_cast<const unsigned char*>(key.data()),
                           reinterpret_cast<const unsigned char*>(nonce.data()),
                           is_encryption) == 1 &&
         EVP_CipherUpdate(context.get(), bytes, &size, bytes, static_cast<int>(text.size())) == 1 &&
         (is_encryption ||
          EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, tag.data()) == 1) &&
         EVP_CipherFinal_ex(context.get(), bytes + size, &size) == 1 &&
         (!is_encryption ||
          EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, tag.data()) == 1);
}

}  // namespace

std::string encrypt_access_keys(Runtime& runtime, const std::string& secret,
                                const AccessKeys& keys) {
  std::string nonce(kNonceSize, '\0');
  runtime.fill_secure_random(nonce);
  std::string text = serialize(keys);
  std::string tag(kTagSize, '\0');
  DODECA_CHECK(run_cipher(Direction::kEncrypt, secret, nonce, text, tag));
  return nonce + text + tag;
}

std::optional<AccessKeys> decrypt_access_keys(const std::string& secret, std::string_view input) {
  if (input.size() <= kNonceSize + kTagSize) return std::nullopt;
  std::string text(input.substr(kNonceSize, input.size() - kNonceSize - kTagSize));
  std::string tag(input.substr(input.size() - kTagSize));
  if (!run_cipher(Direction::kDecrypt, secret, input.substr(0, kNonceSize), text, tag)) {
    return std::nullopt;
  }
  Result<AccessKeys> keys = deserialize<AccessKeys>(text);
  return keys ? std::optional(std::move(*keys)) : std::nullopt;
}

}  // namespace dodeca
