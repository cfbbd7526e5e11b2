#pragma once

#include "s3/operations/operations.h"

namespace dodeca::s3 {

// A key of 1,024 bytes takes 6 KiB with XML's escapes, and 3 KiB in a URL.
inline constexpr std::size_t kMaxSingleKeyResultSize = 16 << 10;

// Runs `operation`, whose duration grows with the data and whose response is an XML document. If it
// takes long, an HTTP/1.1 client gets an early 200 and whitespace, as from S3, and an error then
// truncates the response. If the client disconnects, `operation` is cancelled.
OperationTask run_with_keep_alive(OperationContext& context, OperationTask operation,
                                  std::size_t max_result_size = kMaxSingleKeyResultSize);

// What determines the version headers of a copy or a completion.
struct VersionHeaderOptions {
  enum class Write : std::uint8_t {
    kNone,       // It adds no version.
    kUnordered,  // It learns its id only by its commit, and so gets no early response.
    kOrdered,    // The early response reserves its id.
  };

  Write write = Write::kNone;
  std::optional<UploadId> completed_upload;
  std::optional<std::string> source_version_id;
};

// The same for an operation on one key. An early response has the version headers of the result, or
// else ends with an error.
OperationTask run_with_keep_alive(OperationContext& context, OperationTask operation,
                                  VersionHeaderOptions options);

}  // namespace dodeca::s3
