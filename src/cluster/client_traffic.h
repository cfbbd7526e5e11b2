#pragma once

// What gateways measure about their clients' requests, and how the leader learns it.

#include "cluster/cluster_connection.h"
#include "common/latency_histogram.h"

namespace dodeca {

inline constexpr std::uint64_t kMaxSmallRequestSize = 1 << 20;

enum class RequestClass : std::uint8_t {
  kRead,        // GET or HEAD of an object.
  kWrite,       // PUT or DELETE of an object or a part.
  kLargeRead,   // A read of more than kMaxSmallRequestSize.
  kLargeWrite,  // A write of more than kMaxSmallRequestSize.
  kOther,       // Listings, copies, bucket operations, and requests that were refused.
};

inline constexpr std::array<std::string_view, 5> kRequestClassNames = {
    "read", "write", "large_read", "large_write", "other"};

struct RequestStatistics {
  void add_statistics(const RequestStatistics& other);

  // From the last byte of the request to the first of the response, which excludes a slow client.
  LatencyHistogram latency;
  std::uint64_t client_error_count = 0;  // Status 4xx or 501.
  std::uint64_t server_error_count = 0;  // Any other status 5xx.
  std::uint64_t body_bytes = 0;          // Of the successful requests and their responses.
};

struct ClientTraffic {
  RequestStatistics& get_statistics(RequestClass id) { return by_class[to_integer(id)]; }
  const RequestStatistics& get_statistics(RequestClass id) const {
    return by_class[to_integer(id)];
  }
  void add_traffic(const ClientTraffic& other);

  std::array<RequestStatistics, kRequestClassNames.size()> by_class;
};

inline constexpr Duration kTrafficReportInterval = 1s;

// For the leader: the requests of one gateway thread since its last report. A report may be lost or
// counted twice.
struct ReportTrafficRequest {
  static constexpr MethodId kMethod = MethodId::kReportTraffic;
  struct Response {
    std::vector<NodeId> slow_nodes;  // Whose MemberDelays are far above those of their peers.
  };

  ClientTraffic traffic;
  std::string gateway_name;
  std::string version;             // Of the release.
  std::vector<NodeId> slow_nodes;  // See WriteFlowControl::list_slow_nodes.
  std::string secret_fingerprint;
};

// Counts the requests of one event loop.
class TrafficMeter {
 public:
  // Returns the counters that a finished request must update.
  RequestStatistics& select_statistics(RequestClass id) {
    return unreported_traffic_.get_statistics(id);
  }
  ClientTraffic get_total_traffic() const;
  // Never completes. A report without requests tells the leader that the gateway is running.
  Task<> send_reports(ClusterConnection& connection, std::string gateway_name);

 private:
  ClientTraffic reported_traffic_;
  ClientTraffic unreported_traffic_;
};

}  // namespace dodeca
