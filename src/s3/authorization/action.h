#pragma once

#include <string_view>

namespace dodeca::s3 {

// The classes of actions that a KeyScope distinguishes.
enum class AccessLevel {
  kRead,
  // Reveals the upload ids of other keys, which would allow to replace their parts.
  kReadUploadIds,
  // Creates data. For an append-only key, WriteConditions keeps it from replacing an object.
  kAppend,
  kModify,
};

struct Action {
  std::string_view name;  // In AWS's policy language.
  AccessLevel level = AccessLevel::kModify;
};

// The actions that several features use. The others are declared with their routes.
inline constexpr Action kGetObjectAction{"s3:GetObject", AccessLevel::kRead};
inline constexpr Action kGetTagsAction{"s3:GetObjectTagging", AccessLevel::kRead};
inline constexpr Action kPutObjectAction{"s3:PutObject", AccessLevel::kAppend};
inline constexpr Action kListBucketAction{"s3:ListBucket", AccessLevel::kRead};

}  // namespace dodeca::s3
