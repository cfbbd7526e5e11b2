#pragma once

#include "s3/authentication/session.h"
#include "s3/authentication/signature.h"
#include "s3/authorization/principal.h"
#include "s3/backend.h"

namespace dodeca::s3 {

struct Credentials {
  SignatureChain signatures;
  Principal principal;
};

// Verifies signatures, and finds the principals of their keys. It caches the parsed policies.
class Authenticator {
 public:
  explicit Authenticator(Backend& backend) : backend_(backend) {}

  // What `authorization` signs: the policy of a form if there is one, and else `request`.
  struct SignedInput {
    const S3Request& request;
    std::optional<std::string_view> session_token;
    std::optional<std::string_view> form_policy;
  };

  Task<S3Result<Credentials>> authenticate(Authorization authorization, SignedInput input,
                                           WallTime now);
  // Returns the key that signs for `access_key_id`. It sets `session` if there is a token.
  Task<S3Result<std::shared_ptr<const AccessKey>>> find_key(
      std::string_view access_key_id, std::optional<std::string_view> session_token,
      std::optional<Session>& session);

 private:
  struct CachedPolicy {
    std::uint64_t identity_id = 0;
    Epoch revision = 0;
    std::shared_ptr<const Policy> policy;
  };

  S3Result<Principal> find_user(const AccessKey& key);
  Task<S3Status> enter_session(const Session& session, WallTime now, Principal& principal);
  Result<std::shared_ptr<const Policy>> get_identity_policy(const std::string& name,
                                                            const Identity& identity);
  Result<std::shared_ptr<const Policy>> get_session_policy(const std::string& text);

  Backend& backend_;
  SignatureVerifier verifier_;
  std::map<std::string, CachedPolicy> identity_policies_;                  // By name.
  std::map<std::string, std::shared_ptr<const Policy>> session_policies_;  // By text.
};

}  // namespace dodeca::s3
