#include "runtime/linux/certificate_renewal.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <memory>
#include <vector>

namespace dodeca {
namespace {

using Chain = std::vector<X509*>;

// The first one is that of the server.
Chain list_certificates(SSL_CTX& context) {
  Chain chain = {SSL_CTX_get0_certificate(&context)};
  STACK_OF(X509)* others = nullptr;
  SSL_CTX_get0_chain_certs(&context, static_cast<void*>(&others));
  for (int index = 0; index < sk_X509_num(others); ++index)
    chain.push_back(sk_X509_value(others, index));
  return chain;
}

// Current clients ignore the common name.
bool covers_host(SSL_CTX& context, const std::string& host) {
  return X509_check_host(SSL_CTX_get0_certificate(&context), host.data(), host.size(),
                         X509_CHECK_FLAG_NEVER_CHECK_SUBJECT, nullptr) == 1;
}

X509* find_issuer(X509* certificate, const Chain& candidates) {
  const auto issuer = std::ranges::find_if(candidates, [&](X509* candidate) {
    return X509_check_issued(candidate, certificate) == X509_V_OK;
  });
  return issuer == candidates.end() ? nullptr : *issuer;
}

bool is_self_issued(X509* certificate) {
  return find_issuer(certificate, {certificate}) != nullptr;
}

// Returns the certificates that lead to a root of this machine, without that root, or nothing.
Chain find_trusted_path(SSL_CTX& context, unsigned long verification_flags) {
  const std::unique_ptr<X509_STORE, decltype(&X509_STORE_free)> store(X509_STORE_new(),
                                                                      X509_STORE_free);
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> verifier(
      X509_STORE_CTX_new(), X509_STORE_CTX_free);
  STACK_OF(X509)* others = nullptr;
  SSL_CTX_get0_chain_certs(&context, static_cast<void*>(&others));
  if (!store || !verifier || X509_STORE_set_default_paths(store.get()) != 1 ||
      X509_STORE_set_flags(store.get(), verification_flags) != 1 ||
      X509_STORE_CTX_init(verifier.get(), store.get(), SSL_CTX_get0_certificate(&context),
                          others) != 1 ||
      X509_verify_cert(verifier.get()) != 1) {
    return {};
  }
  // A trusted certificate of the server itself is a path of one.
  Chain path = {SSL_CTX_get0_certificate(&context)};
  for (int index = 1; index < X509_STORE_CTX_get_num_untrusted(verifier.get()); ++index)
    path.push_back(sk_X509_value(X509_STORE_CTX_get0_chain(verifier.get()), index));
  return path;
}

bool is_publicly_trusted(SSL_CTX& context) { return !find_trusted_path(context, 0).empty(); }

}  // namespace

Chain list_required_certificates(SSL_CTX& context) {
  Chain chain = list_certificates(context);
  if (chain.size() == 1) return chain;
  Chain path = find_trusted_path(context, X509_V_FLAG_NO_CHECK_TIME);
  ERR_clear_error();
  return path.empty() ? chain : path;
}

Status check_renewal(SSL_CTX& previous, SSL_CTX& next, std::span<const std::string> domains) {
  for (const std::string& domain : domains) {
    for (const std::string& host : {domain, "bucket." + domain}) {
      if (covers_host(previous, host) && !covers_host(next, host))
        return make_error(ErrorCode::kInvalidArgument, "is not valid for host={}", host);
    }
  }
  // The last certificate that clients can reach from that of the server.
  const Chain chain = list_certificates(next);
  X509* last = chain.front();
  for (std::size_t count = 1; count < chain.size(); ++count) {
    if (X509* const issuer = find_issuer(last, chain)) last = issuer;
  }
  X509* const omitted_issuer = find_issuer(last, list_certificates(previous));
  const bool lacks_intermediate = omitted_issuer != nullptr && !is_self_issued(omitted_issuer);
  const bool may_lack_intermediate =
      !is_self_issued(last) && (lacks_intermediate || is_publicly_trusted(previous));
  const bool is_incomplete = may_lack_intermediate && !is_publicly_trusted(next);
  ERR_clear_error();
  if (!is_incomplete) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "lacks an intermediate certificate, which must follow that of the server");
}

}  // namespace dodeca
