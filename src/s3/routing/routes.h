#pragma once

#include <algorithm>

#include "s3/operations/operations.h"

namespace dodeca::s3 {

enum class TargetKind {
  kService,
  kNewBucket,  // The bucket need not exist.
  kBucket,
  kObject,
};

// A route lists what its operation honors. Any other query parameter or header is rejected if it
// selects a feature of S3, and otherwise ignored.
struct Route {
  // Each operation that reads its body accepts the aws-chunked encoding.
  bool reads_body() const {
    return std::ranges::find(headers, "x-amz-decoded-content-length") != headers.end();
  }

  std::string_view name;  // Of the operation in S3.
  std::string_view method;
  TargetKind target = TargetKind::kService;
  // The query parameters and headers that must be present, separated by "&". A single one need not
  // be listed below.
  std::string_view selector;
  OperationTask (*operation)(OperationContext& context) = nullptr;
  std::vector<std::string_view> parameters;
  // "name" allows any value, and "name=value" one value in either case.
  std::vector<std::string_view> headers;
};

// Returns NotImplemented unless an operation honors every feature that the request selects.
S3Result<const Route*> find_route(const S3Request& request);

}  // namespace dodeca::s3
