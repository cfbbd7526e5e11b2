#pragma once

#include "cluster/client_traffic.h"
#include "s3/request/s3_request.h"

namespace dodeca::s3 {

// Classifies and counts an answered request. Allocates nothing.
void count_request(const S3Request& request, const HttpResponse& response, bool is_rate_limited,
                   Duration latency, TrafficMeter& meter);
// Adds a server error for a counted GET whose body of `size` bytes has failed.
void count_failed_download(const S3Request& request, std::uint64_t size, TrafficMeter& meter);

}  // namespace dodeca::s3
