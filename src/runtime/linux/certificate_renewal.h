#pragma once

#include <openssl/types.h>

#include <span>
#include <vector>

#include "common/result.h"

namespace dodeca {

// Returns the certificates of `context` below the first root that this machine trusts, which omits
// a cross-signature of that root. Without such a root, it returns all of them.
std::vector<X509*> list_required_certificates(SSL_CTX& context);

// Fails if clients that accept the chain of `previous` for one of `domains`, or for a subdomain,
// would reject that of `next`. A change of the root passes, because the clients may know both.
Status check_renewal(SSL_CTX& previous, SSL_CTX& next, std::span<const std::string> domains);

}  // namespace dodeca
