#pragma once

// What each process tells the leader about the conditions that would stop it later.

#include "common/ids.h"
#include "protocol/method_id.h"

namespace dodeca {

inline constexpr Duration kHealthReportInterval = 5s;
// Between any two processes. Last-Modified has a resolution of a second.
inline constexpr Duration kMaxClockSkew = 2s;
inline constexpr std::size_t kMaxReportedShardCount = 256;

struct CertificateValidity {
  WallTime start_time;
  WallTime expiry_time;
  bool serves_clients = false;  // Otherwise it serves the monitoring endpoint.
  std::string reload_error;     // Why the present files are not in use.
};

// What can make a node or a monitor slow, in its disk, its CPU or its link.
struct MemberDelays {
  Duration sync{};              // Of one commit to its log.
  Duration pause_per_second{};  // For which its event loop was due and did not run.
  // From a node to the leader, or from a monitor to the nearest majority of the voters.
  Duration round_trip{};
};

// A member with shorter delays is never slow, whatever those of its peers are.
inline constexpr MemberDelays kSlowMemberDelays{500ms, 250ms, 150ms};

// For the leader.
struct ReportHealthRequest {
  static constexpr MethodId kMethod = MethodId::kReportHealth;
  struct Response {
    WallTime time;
    bool is_slow_monitor = false;  // It should let the others campaign first.
  };

  std::string process;  // For example "node r03n07".
  // The smallest difference from the leader's clock that the previous report is consistent with.
  std::optional<Duration> clock_offset;
  std::vector<CertificateValidity> certificates;
  std::optional<std::uint64_t> monitor_free_bytes;
  std::uint64_t read_error_count = 0;  // Of a node's disk, since the process started.
  Duration read_error_age{};           // Since the last of them.
  MemberDelays delays;
  std::vector<ShardId> forgotten_shards;  // See ShardTable::list_forgotten_shards.
};

}  // namespace dodeca
