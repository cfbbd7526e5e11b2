#include "monitor/quorum_round_trip.h"

#include "protocol/monitor_protocol.h"

namespace dodeca {
namespace {

constexpr Duration kProbeInterval = 1s;
constexpr Duration kProbeTimeout = 5s;

Task<> probe_voter(Runtime& runtime, RpcClient& client, Address address,
                   std::vector<Duration>& round_trips) {
  const TimePoint send_time = runtime.get_time();
  if (co_await client.call(address, ProbeRequest{}, kProbeTimeout))
    round_trips.push_back(runtime.get_time() - send_time);
}

}  // namespace

Task<> measure_quorum_round_trips(Runtime& runtime, RpcClient& client, const ClusterMap& map,
                                  DelayMeter& meter) {
  while (true) {
    std::vector<Duration> round_trips;  // Ascending.
    std::size_t voter_count = 0;
    TaskScope probes;
    for (const MonitorInfo& monitor : map.header.monitors) {
      if (!monitor.is_voter) continue;
      ++voter_count;
      probes.spawn(probe_voter(runtime, client, monitor.address, round_trips));
    }
    const TimePoint deadline = runtime.get_time() + kProbeTimeout;
    do {
      co_await runtime.sleep_for(kProbeInterval);
    } while (round_trips.size() <= voter_count / 2 && runtime.get_time() < deadline);
    if (round_trips.size() > voter_count / 2) meter.record_round_trip(round_trips[voter_count / 2]);
  }
}

}  // namespace dodeca
