#pragma once

// The settings of a bucket that decide who may use it.

#include "common/buffer.h"
#include "s3/policy/policy_parser.h"

namespace dodeca::s3 {

struct BucketPolicy {
  std::string text;
  Policy policy;
};

// Its document is the JSON text.
struct PolicySection {
  using Value = BucketPolicy;
  static constexpr std::string_view kName = "policy";
  static constexpr std::size_t kMaxSize = kMaxPolicySize;

  static Result<BucketPolicy> decode_document(const Buffer& document) {
    Result<Policy> policy = parse_policy(document.get_view(), PolicyKind::kBucket);
    DODECA_RETURN_IF_ERROR(policy);
    return BucketPolicy{std::string(document.get_view()), std::move(*policy)};
  }
};

struct PublicAccessBlock {
  bool blocks_public_acls = false;
  bool ignores_public_acls = false;
  bool blocks_public_policy = false;
  bool restricts_public_buckets = false;
};

struct PublicAccessBlockSection {
  using Value = PublicAccessBlock;
  static constexpr std::string_view kName = "public_access_block";
  static constexpr std::size_t kMaxSize = 64;
};

// The canned ACLs that grant something. A bucket or an object without one is private.
inline constexpr std::string_view kPublicReadAcl = "public-read";
inline constexpr std::string_view kAuthenticatedReadAcl = "authenticated-read";

struct AclSection {
  using Value = std::string;
  static constexpr std::string_view kName = "acl";
  static constexpr std::size_t kMaxSize = 64;
};

// Set before the first object of the bucket gets an ACL. Without it, a request that no policy
// allows is denied without a read of its object.
struct ObjectAclsSection {
  using Value = bool;
  static constexpr std::string_view kName = "object_acls";
  static constexpr std::size_t kMaxSize = 1;
};

inline bool is_access_section(std::string_view name) {
  return name == PolicySection::kName || name == PublicAccessBlockSection::kName ||
         name == AclSection::kName || name == ObjectAclsSection::kName;
}

}  // namespace dodeca::s3
