#pragma once

// Loads PEM files whose lines may have indentation, CRLF or a byte order mark.

#include <openssl/types.h>

#include <filesystem>

#include "common/result.h"

namespace dodeca {

// Fails unless it loads every certificate of the file that is not commented out with "#", ";" or
// "//".
Status load_certificate_chain(SSL_CTX& context, const std::filesystem::path& path);
// Fails if the key is encrypted, or does not match the certificate of `context`.
Status load_private_key(SSL_CTX& context, const std::filesystem::path& path);

}  // namespace dodeca
