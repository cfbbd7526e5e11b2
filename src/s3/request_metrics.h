#pragma once

#include "cluster/client_traffic.h"
#include "s3/s3_request.h"

namespace dodeca::s3 {

// Classifies and counts an answered request. Allocates nothing.
void count_request(const S3Request& request, const HttpResponse& response, Duration latency,
                   TrafficMeter& meter);

}  // namespace dodeca::s3
