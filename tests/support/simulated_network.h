#pragma once

#include <map>
#include <set>
#include <vector>

#include "runtime/network.h"
#include "support/random.h"

namespace dodeca {

class Simulator;
class SimulatedProcess;
enum class CrashMode;

// May be changed at any time.
struct SimulatedNetworkOptions {
  LatencyDistribution latency;           // One way.
  std::size_t window_size = 256 * 1024;  // Bytes written but not read, at which writes block.
  double split_probability = 0;  // That a segment is cut at a random byte and arrives in parts.
  double reset_probability = 0;  // That a segment resets its connection instead of being sent.
  Duration hang_up_delay{};      // What Stream::get_hang_up_delay returns.
  bool reports_unread_bytes_as_unsent = false;  // For Stream::has_unsent_bytes.
};

struct SimulatedNetworkCounters {
  std::uint64_t connection_count = 0;
  std::uint64_t injected_reset_count = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t control_message_count = 0;
  std::uint64_t packet_count = 0;  // Estimated, for an MTU of 1,500 bytes.
};

// TCP between hosts. A refusal and a reset are kUnavailable. Different pre-shared keys reset the
// connection unless both ends are on loopback.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Simulator& simulator) : simulator_(simulator) {}

  SimulatedNetworkOptions& get_options() { return options_; }
  const SimulatedNetworkCounters& get_counters() const { return counters_; }

  // Holds the data from `source_host` to `destination_host`, including that in flight, until the
  // link is unblocked. Connection attempts in both directions time out.
  void block_link(std::uint32_t source_host, std::uint32_t destination_host);
  void unblock_link(std::uint32_t source_host, std::uint32_t destination_host);
  // Makes the connection attempts from `source_host` to `destination_host` time out, like a
  // stateful firewall. Open connections are not affected.
  void set_connects_blocked(std::uint32_t source_host, std::uint32_t destination_host,
                            bool is_blocked);
  // Blocks both directions between the two sets, in addition to the links that are blocked.
  void partition_hosts(const std::vector<std::uint32_t>& first_hosts,
                       const std::vector<std::uint32_t>& second_hosts);
  // Blocks both directions between `host` and all others, until heal_partitions.
  void isolate_host(std::uint32_t host);
  void heal_partitions();
  // Adds `delay` to each direction between `host` and any other host.
  void set_host_delay(std::uint32_t host, Duration delay) { host_delays_[host] = delay; }
  // Makes the packets between all hosts share one lossless FIFO queue. 0 removes the limit.
  void limit_packet_rate(std::uint64_t packets_per_second) { packet_queue_ = {packets_per_second}; }
  // Gives each direction between `hosts` and the others such a queue. 0 removes the limit.
  void limit_link_rate(const std::vector<std::uint32_t>& hosts, std::uint64_t bytes_per_second);
  // Returns how long a packet would now wait because of limit_packet_rate.
  Duration get_queue_delay() const;
  // Resets every connection of `host` and drops its data in flight.
  void reset_connections(std::uint32_t host);
  // Sets what Stream::count_retransmission_timeouts returns for the present streams of `host`.
  void set_retransmission_timeout_count(std::uint32_t host, int count);

 private:
  friend class SimulatedProcess;
  class SimulatedListener;
  class SimulatedStream;
  struct Endpoint;
  struct Connection;
  struct Segment;
  struct EndpointHook : UnlinkingListHook {};
  struct RateQueue {
    // Returns when `amount` has left the queue, if it enters at `time`.
    TimePoint enqueue_amount(TimePoint time, std::uint64_t amount);

    std::uint64_t rate = 0;  // Per second, or 0 for no limit.
    TimePoint drain_time{};
  };
  struct LimitedLink {
    RateQueue outbound;
    RateQueue inbound;
  };

  Result<std::unique_ptr<Listener>> listen(SimulatedProcess& process, Address address,
                                           StreamOptions options);
  Task<Result<std::unique_ptr<Stream>>> connect(SimulatedProcess& process, Address address,
                                                std::uint32_t source_host, StreamOptions options,
                                                TimePoint deadline);
  Result<std::unique_ptr<Stream>> establish_connection(SimulatedProcess& process, Address address,
                                                       std::uint32_t source_host,
                                                       const StreamOptions& options);
  void detach_process(SimulatedProcess& process, CrashMode mode);
  void power_on_host(std::uint32_t host);

  bool is_link_blocked(std::uint32_t source_host, std::uint32_t destination_host) const;
  bool is_reachable(std::uint32_t source_host, const Address& address) const;
  Duration draw_latency(std::uint32_t first_host, std::uint32_t second_host);
  // Queues a transmission, and returns the time until its arrival.
  Duration transmit_bytes(std::uint32_t source_host, std::uint32_t destination_host,
                          std::size_t size);
  std::uint16_t allocate_port(std::uint32_t host);
  void send_segment(Endpoint& receiver, Segment segment);
  void reset_connection(Endpoint& endpoint);
  void apply_partitions();

  Simulator& simulator_;
  SimulatedNetworkOptions options_;
  SimulatedNetworkCounters counters_;
  std::map<Address, SimulatedListener*> listeners_;
  UnlinkingList<EndpointHook> endpoints_;
  std::set<std::pair<std::uint32_t, std::uint32_t>> blocked_links_;
  std::set<std::pair<std::uint32_t, std::uint32_t>> blocked_connects_;
  std::set<std::uint32_t> isolated_hosts_;
  std::set<std::uint32_t> unpowered_hosts_;
  std::map<std::uint32_t, Duration> host_delays_;
  RateQueue packet_queue_;
  std::map<std::set<std::uint32_t>, LimitedLink> limited_links_;  // By the hosts behind the link.
  std::uint16_t port_counter_ = 0;
};

}  // namespace dodeca
