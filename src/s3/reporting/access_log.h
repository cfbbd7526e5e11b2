#pragma once

// The lines of the access log: one JSON object per request, and one per key of a DeleteObjects.

#include "protocol/cluster_event.h"
#include "s3/request/request_origin.h"
#include "s3/request/s3_request.h"

namespace dodeca::s3 {

struct Principal;

class AccessLog {
 public:
  virtual ~AccessLog() = default;

  // `line` ends with a newline. Thread-safe, and never waits for I/O.
  virtual void append_line(std::string_view line) = 0;
};

// What is known about a running request. The views refer to the request.
struct AccessRecord {
  // Both do nothing without a log. `error_code` is empty for a success.
  void add_response(const HttpResponse& response, std::string_view error_code) const;
  void add_deletion(std::string_view key, const S3Status& status) const;
  // For the event of a change of the map.
  ChangeOrigin get_change_origin() const;
  // Call when the signature has matched.
  void set_principal(const Principal& principal);

  AccessLog* log = nullptr;
  Runtime& runtime;
  const HttpRequest& http;
  const HttpExchange& exchange;
  TimePoint start_time;
  std::string request_id;
  RequestOrigin origin;
  const S3Request* request = nullptr;  // Null if the target is invalid.
  std::string_view access_key_id;      // As the request states it.
  bool is_authenticated = false;
  bool is_rate_limited = false;  // Its 503 is no failure of the cluster.
  std::string user;              // See Principal.
  std::string session;           // "role/ROLE/NAME"
  std::string_view operation;    // Empty if the request selects none.
};

// Returns the line that stands for `line_count` lines that the log has dropped.
std::string format_drop_line(WallTime time, std::uint64_t line_count);

}  // namespace dodeca::s3
