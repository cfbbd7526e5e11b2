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

}  // namespace dodeca::s3
