#pragma once

#include "s3/operations/operations.h"

namespace dodeca::s3 {

// What a write requires of the object that it replaces: If-Match, If-None-Match, and absence if the
// access key is append-only.
class WriteConditions {
 public:
  // `context` must outlive the object.
  explicit WriteConditions(OperationContext& context);

  bool empty() const { return !if_match_ && !if_none_match_ && !context_.key_scope.is_append_only; }
  // Fails if they do not hold now, which saves the transfer. Requires: they are not empty.
  Task<S3Status> check_early();
  // Returns the condition for the object client, which refers to this object.
  WriteCondition make_condition();
  // Converts the error of a write that had that condition.
  S3Failure convert_error(const Error& error) const;
  // `attributes` is null if the key is absent.
  S3Status evaluate(const ObjectAttributes* attributes) const;

 private:
  OperationContext& context_;
  std::optional<std::string_view> if_match_;
  std::optional<std::string_view> if_none_match_;
  S3Status last_result_;
};

}  // namespace dodeca::s3
