#pragma once

#include <algorithm>

#include "s3/authorization/action.h"
#include "s3/operations/operations.h"

namespace dodeca::s3 {

// What an operation acts on. It selects the form of the path, and what is authorized.
enum class ResourceKind {
  kService,
  kNewBucket,  // The operation authorizes the creation, if the bucket does not exist.
  kBucket,
  kKeyPrefix,   // The keys of the bucket that begin with the parameter `prefix`.
  kKeysInBody,  // The operation authorizes each of them.
  kObject,
  kObjectAndCopySource,  // The source needs kGetObjectAction.
};

using Names = std::vector<std::string_view>;

// A route lists what its operation honors. Any other query parameter or header is rejected if it
// selects a feature of S3, and otherwise ignored.
struct Route {
  // Each operation that reads its body accepts the aws-chunked encoding.
  bool reads_body() const {
    return std::ranges::find(headers, "x-amz-decoded-content-length") != headers.end();
  }
  bool has_object() const {
    return resource == ResourceKind::kObject || resource == ResourceKind::kObjectAndCopySource;
  }
  bool requires_bucket() const {
    return resource != ResourceKind::kService && resource != ResourceKind::kNewBucket;
  }

  std::string_view name;  // Of the operation in S3.
  std::string_view method;
  // The query parameters and headers that must be present, separated by "&". A single one need not
  // be listed below.
  std::string_view selector;
  Action action;
  ResourceKind resource = ResourceKind::kService;
  OperationTask (*operation)(OperationContext& context) = nullptr;
  Names parameters;
  // "name" allows any value, and "name=value" one value in either case.
  Names headers;
};

Names join_names(std::initializer_list<Names> lists);

// The headers that the routes of several features honor.
Names get_checksum_value_headers();
Names get_payload_headers();  // Of an operation that reads its body.
Names get_new_object_headers();
Names get_write_condition_headers();

}  // namespace dodeca::s3
