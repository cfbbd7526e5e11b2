#include "runtime/linux/pem_file.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>

#include <array>
#include <memory>
#include <sstream>
#include <system_error>
#include <utility>

#include "common/check.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxFileSize = 16 << 20;
// Whitespace, and the bytes of a byte order mark.
constexpr std::string_view kIgnoredLinePrefixBytes = " \t\xef\xbb\xbf";

using BioPointer = std::unique_ptr<BIO, decltype(&BIO_free)>;
using CertificatePointer = std::unique_ptr<X509, decltype(&X509_free)>;

struct PemText {
  BioPointer input{BIO_new(BIO_s_mem()), BIO_free};
  int certificate_count = 0;  // By their END lines.
};

Failure make_load_error(std::string_view parameter, const std::filesystem::path& path) {
  const auto code = ERR_get_error();
  ERR_clear_error();
  const char* reason = ERR_reason_error_string(code);
  return make_error(ErrorCode::kInvalidArgument, "cannot load {}={}: {}", parameter, path.native(),
                    ERR_SYSTEM_ERROR(code) ? std::system_category().message(ERR_GET_REASON(code))
                                           : std::string(reason != nullptr ? reason : "invalid"));
}

// The default callback would wait for the password on the terminal.
int refuse_password(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*argument*/) {
  return -1;
}

// OpenSSL takes a block for a comment unless its BEGIN marker is at the start of a line.
Result<PemText> read_pem_text(std::string_view parameter, const std::filesystem::path& path) {
  ERR_clear_error();
  const BioPointer file(BIO_new_file(path.c_str(), "re"), BIO_free);
  if (!file) return make_load_error(parameter, path);
  std::string content;
  std::array<char, 4096> chunk;
  for (int size = 0; (size = BIO_read(file.get(), chunk.data(), chunk.size())) > 0;) {
    content.append(chunk.data(), size);
    if (content.size() > kMaxFileSize) {
      return make_error(ErrorCode::kInvalidArgument, "cannot load {}={}: it exceeds max_size={}",
                        parameter, path.native(), kMaxFileSize);
    }
  }
  if (ERR_peek_error() != 0) return make_load_error(parameter, path);

  PemText text;
  std::istringstream lines(content);
  bool is_commented_out = false;  // The block, by either of its markers.
  for (std::string line; std::getline(lines, line);) {
    line.erase(0, line.find_first_not_of(kIgnoredLinePrefixBytes)).push_back('\n');
    if (line.find(" CERTIFICATE-") != std::string::npos)
      is_commented_out |= line.find_first_of("#;/") == 0;
    if (line.find("END CERTIFICATE-") != std::string::npos &&
        !std::exchange(is_commented_out, false))
      ++text.certificate_count;
    DODECA_CHECK(BIO_write(text.input.get(), line.data(), line.size()) > 0);
  }
  return text;
}

}  // namespace

Status load_certificate_chain(SSL_CTX& context, const std::filesystem::path& path) {
  constexpr std::string_view kParameter = "tls_certificate";
  const Result<PemText> text = read_pem_text(kParameter, path);
  DODECA_RETURN_IF_ERROR(text);
  BIO* const input = text->input.get();
  const CertificatePointer leaf(PEM_read_bio_X509_AUX(input, nullptr, refuse_password, nullptr),
                                X509_free);
  if (!leaf || SSL_CTX_use_certificate(&context, leaf.get()) != 1)
    return make_load_error(kParameter, path);
  int loaded_count = 1;
  while (const CertificatePointer issuer{
      PEM_read_bio_X509(input, nullptr, refuse_password, nullptr), X509_free}) {
    if (SSL_CTX_add1_chain_cert(&context, issuer.get()) != 1)
      return make_load_error(kParameter, path);
    ++loaded_count;
  }
  // This error marks the end of the input.
  if (ERR_peek_last_error() != ERR_PACK(ERR_LIB_PEM, 0, PEM_R_NO_START_LINE))
    return make_load_error(kParameter, path);
  ERR_clear_error();
  if (loaded_count >= text->certificate_count) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "cannot load {}={}: only {} of its {} certificates start with the line "
                    "-----BEGIN CERTIFICATE-----",
                    kParameter, path.native(), loaded_count, text->certificate_count);
}

Status load_private_key(SSL_CTX& context, const std::filesystem::path& path) {
  constexpr std::string_view kParameter = "tls_key";
  const Result<PemText> text = read_pem_text(kParameter, path);
  DODECA_RETURN_IF_ERROR(text);
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      PEM_read_bio_PrivateKey(text->input.get(), nullptr, refuse_password, nullptr), EVP_PKEY_free);
  if (!key || SSL_CTX_use_PrivateKey(&context, key.get()) != 1 ||
      SSL_CTX_check_private_key(&context) != 1) {
    return make_load_error(kParameter, path);
  }
  return {};
}

}  // namespace dodeca
