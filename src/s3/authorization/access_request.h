#pragma once

#include <optional>
#include <string>

#include "s3/authorization/action.h"

namespace dodeca::s3 {

// One action on one resource.
struct AccessRequest {
  Action action;
  const std::string& bucket;  // Empty for the service.
  // The object's key, or the prefix of a listing. Absent for an action on the bucket itself.
  std::optional<std::string_view> key;
  // The operation submits a further request for each resource that it finds in the bucket. `key`
  // then stands for every key that begins with it.
  bool is_preliminary = false;
  bool is_listing = false;
  // Selects the action for a version, such as s3:GetObjectVersion.
  std::optional<std::string_view> version_id;
  // An entry of the body that tests the object. Its ETag stands for If-Match.
  bool is_conditional_entry = false;
  std::optional<std::string_view> entry_etag;
};

}  // namespace dodeca::s3
