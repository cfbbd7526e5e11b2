#include "s3/policy/action_names.h"

#include <algorithm>
#include <array>

#include "http/text.h"

namespace dodeca::s3 {
namespace {

constexpr std::string_view kKnownActions =
    "iam:CreateAccessKey iam:CreateRole iam:CreateUser iam:DeleteAccessKey iam:DeleteRole "
    "iam:DeleteRolePolicy iam:DeleteUser iam:DeleteUserPolicy iam:GetRole iam:GetRolePolicy "
    "iam:GetUser iam:GetUserPolicy iam:ListAccessKeys iam:ListRolePolicies iam:ListRoles "
    "iam:ListUserPolicies iam:ListUsers iam:PutRolePolicy iam:PutUserPolicy "
    "iam:UpdateAssumeRolePolicy s3:AbortMultipartUpload s3:BypassGovernanceRetention "
    "s3:CreateBucket s3:DeleteBucket s3:DeleteBucketPolicy s3:DeleteBucketWebsite s3:DeleteObject "
    "s3:DeleteObjectTagging s3:DeleteObjectVersion s3:DeleteObjectVersionTagging "
    "s3:GetAccelerateConfiguration s3:GetAnalyticsConfiguration s3:GetBucketAcl s3:GetBucketCORS "
    "s3:GetBucketLocation s3:GetBucketLogging s3:GetBucketNotification "
    "s3:GetBucketObjectLockConfiguration s3:GetBucketOwnershipControls s3:GetBucketPolicy "
    "s3:GetBucketPolicyStatus s3:GetBucketPublicAccessBlock s3:GetBucketRequestPayment "
    "s3:GetBucketTagging s3:GetBucketVersioning s3:GetBucketWebsite s3:GetEncryptionConfiguration "
    "s3:GetInventoryConfiguration s3:GetLifecycleConfiguration s3:GetMetricsConfiguration "
    "s3:GetObject s3:GetObjectAcl s3:GetObjectAttributes s3:GetObjectLegalHold "
    "s3:GetObjectRetention s3:GetObjectTagging s3:GetObjectTorrent s3:GetObjectVersion "
    "s3:GetObjectVersionAcl s3:GetObjectVersionAttributes s3:GetObjectVersionTagging "
    "s3:GetReplicationConfiguration s3:ListAllMyBuckets s3:ListBucket "
    "s3:ListBucketMultipartUploads s3:ListBucketVersions s3:ListMultipartUploadParts "
    "s3:PutAccelerateConfiguration s3:PutAnalyticsConfiguration s3:PutBucketAcl s3:PutBucketCORS "
    "s3:PutBucketLogging s3:PutBucketNotification s3:PutBucketObjectLockConfiguration "
    "s3:PutBucketOwnershipControls s3:PutBucketPolicy s3:PutBucketPublicAccessBlock "
    "s3:PutBucketRequestPayment s3:PutBucketTagging s3:PutBucketVersioning s3:PutBucketWebsite "
    "s3:PutEncryptionConfiguration s3:PutInventoryConfiguration s3:PutLifecycleConfiguration "
    "s3:PutMetricsConfiguration s3:PutObject s3:PutObjectAcl s3:PutObjectLegalHold "
    "s3:PutObjectRetention s3:PutObjectTagging s3:PutObjectVersionAcl s3:PutObjectVersionTagging "
    "s3:PutReplicationConfiguration s3:RestoreObject sts:AssumeRole ";

struct ObjectAction {
  std::string_view name;
  std::string_view version_name;
  bool is_object_dependent = true;
};

constexpr auto kObjectActions = std::to_array<ObjectAction>({
    {"s3:GetObject", "s3:GetObjectVersion"},
    {"s3:DeleteObject", "s3:DeleteObjectVersion", false},
    {"s3:DeleteObjectTagging", "s3:DeleteObjectVersionTagging"},
    {"s3:GetObjectAcl", "s3:GetObjectVersionAcl"},
    {"s3:GetObjectAttributes", "s3:GetObjectVersionAttributes"},
    {"s3:GetObjectLegalHold", "s3:GetObjectLegalHold"},
    {"s3:GetObjectRetention", "s3:GetObjectRetention"},
    {"s3:GetObjectTagging", "s3:GetObjectVersionTagging"},
    {"s3:PutObjectAcl", "s3:PutObjectVersionAcl"},
    {"s3:PutObjectTagging", "s3:PutObjectVersionTagging"},
});

}  // namespace

bool matches_known_action(const Pattern& pattern) {
  static const std::string kLowercaseActions = convert_to_lowercase(kKnownActions);
  for (std::string_view names = kLowercaseActions; !names.empty();) {
    if (pattern.matches(take_token(names, ' '))) return true;
  }
  return false;
}

bool is_object_dependent_action(std::string_view name) {
  return std::ranges::any_of(kObjectActions, [&](const ObjectAction& action) {
    return action.is_object_dependent && (is_equal_ignoring_case(action.name, name) ||
                                          is_equal_ignoring_case(action.version_name, name));
  });
}

std::string_view get_version_action(std::string_view name) {
  const auto* const action = std::ranges::find(kObjectActions, name, &ObjectAction::name);
  return action == kObjectActions.end() ? name : action->version_name;
}

}  // namespace dodeca::s3
