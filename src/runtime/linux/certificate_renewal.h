#pragma once

#include <openssl/types.h>

#include <span>

#include "common/result.h"

namespace dodeca {

// Fails if clients that accept the chain of `previous` for one of `domains`, or for a subdomain,
// would reject that of `next`. A change of the root passes, because the clients may know both.
Status check_renewal(SSL_CTX& previous, SSL_CTX& next, std::span<const std::string> domains);

}  // namespace dodeca
