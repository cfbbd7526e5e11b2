#include "support/simulated_network.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <deque>

#include "runtime/synchronization.h"
#include "support/simulator.h"

namespace dodeca {
namespace {

constexpr Duration kConnectRetryInterval = 200ms;
constexpr Duration kMaxConnectDuration = 127s;  // The default of Linux.
constexpr std::uint16_t kFirstEphemeralPort = 32768;
constexpr std::size_t kMaxSegmentSize = 1448;

enum class SegmentKind { kData, kEndOfStream, kReset };

// Resumes the tasks of a process from one of its own timers, so that a pause holds them.
class Wakeup {
 public:
  // `time` is virtual time. Only the earliest request is kept: a waiter repeats its own.
  void request_at(TimePoint time) {
    if (process == nullptr || time == kNoDeadline || (timer_.is_pending() && time_ <= time)) return;
    time_ = time;
    process->start_timer(timer_, time + process->get_clock_offset(),
                         [this] { notifier_.notify_all(); });
  }
  auto wait_until(TimePoint deadline) { return notifier_.wait_until(*process, deadline); }
  void detach_process() {
    process = nullptr;
    timer_.cancel();
  }

  SimulatedProcess* process = nullptr;  // Null after a close or a crash.

 private:
  TimePoint time_;
  Timer timer_;
  Notifier notifier_;
};

Failure make_network_error(ErrorCode code, std::string_view problem, const Address& address) {
  return make_error(code, "{}: address={}", problem, format_address(address));
}

}  // namespace

struct SimulatedNetwork::Segment {
  SegmentKind kind = SegmentKind::kData;
  Buffer data;
  TimePoint arrival_time;  // kNoDeadline while a partition holds the segment.
};

struct SimulatedNetwork::Endpoint : EndpointHook {
  bool is_open() const { return wakeup.process != nullptr; }
  TimePoint get_reset_time() const { return has_reset() ? input.back().arrival_time : kNoDeadline; }
  bool has_reset() const { return !input.empty() && input.back().kind == SegmentKind::kReset; }
  void drop_segments_after(TimePoint time) {
    for (; !input.empty() && input.back().arrival_time > time; input.pop_back()) {
      input_size -= input.back().data.size();
    }
  }

  Address address;
  Endpoint* peer = nullptr;
  Wakeup wakeup;
  std::deque<Segment> input;  // In order of arrival. Only data segments are consumed.
  std::size_t input_size = 0;
  bool is_output_closed = false;
  bool is_unresponsive = false;  // Its host has lost power and has not restarted.
  int retransmission_timeout_count = 0;
};

struct SimulatedNetwork::Connection {
  Endpoint client;
  Endpoint server;
};

class SimulatedNetwork::SimulatedStream final : public Stream {
 public:
  SimulatedStream(SimulatedNetwork& network, std::shared_ptr<Endpoint> endpoint)
      : network_(network), endpoint_(std::move(endpoint)), peer_(*endpoint_->peer) {}

  ~SimulatedStream() override {
    if (!endpoint_->is_open()) return;
    close_output();
    endpoint_->wakeup.detach_process();
    if (endpoint_->input_size > 0) network_.send_segment(peer_, {SegmentKind::kReset});
  }

  Task<Result<Buffer>> read(TimePoint deadline) override {
    const std::deque<Segment>& input = endpoint_->input;
    while (endpoint_->is_open()) {
      const TimePoint arrival_time = input.empty() ? kNoDeadline : input.front().arrival_time;
      if (arrival_time <= get_time()) {
        if (input.front().kind == SegmentKind::kReset) break;
        co_return take_arrived_data();
      }
      if (has_expired(deadline)) co_return make_stream_error(ErrorCode::kTimeout, "read timed out");
      endpoint_->wakeup.request_at(arrival_time);
      co_await endpoint_->wakeup.wait_until(deadline);
    }
    co_return make_stream_error(ErrorCode::kUnavailable, "connection reset");
  }

  Task<Status> write(BufferChain data, TimePoint deadline) override {
    // The caller may modify its buffers after the write.
    Buffer unsent = data.size() == 1 ? Buffer::copy_from(data[0].get_view()) : join_buffers(data);
    network_.simulator_.add_to_trace(unsent.get_view());
    while (endpoint_->is_open() && !endpoint_->is_output_closed &&
           endpoint_->get_reset_time() > get_time()) {
      send_within_window(unsent);
      if (unsent.empty()) co_return Status{};
      if (has_expired(deadline)) {
        co_return make_stream_error(ErrorCode::kTimeout, "write timed out");
      }
      endpoint_->wakeup.request_at(endpoint_->get_reset_time());
      co_await endpoint_->wakeup.wait_until(deadline);
    }
    co_return make_stream_error(ErrorCode::kUnavailable, "connection reset or closed");
  }

  Task<Status> write_control_message(TimePoint /*deadline*/) override {
    ++network_.counters_.control_message_count;
    co_return Status{};
  }

  void close_output() override {
    if (!endpoint_->is_open() || std::exchange(endpoint_->is_output_closed, true)) return;
    network_.send_segment(peer_, {SegmentKind::kEndOfStream});
  }

  Address get_remote_address() const override { return peer_.address; }
  int count_retransmission_timeouts() const override {
    return endpoint_->retransmission_timeout_count;
  }
  Duration get_input_age() const override {
    TimePoint data_time = last_data_time_;
    for (const Segment& segment : endpoint_->input) {
      if (segment.arrival_time > get_time() || segment.kind != SegmentKind::kData) break;
      data_time = segment.arrival_time;
    }
    return get_time() - data_time;
  }
  Duration get_hang_up_age() const override {
    for (const Segment& segment : endpoint_->input) {
      if (segment.arrival_time > get_time()) break;
      if (segment.kind != SegmentKind::kData) return get_input_age();
    }
    return {};
  }
  Duration get_hang_up_delay() const override { return network_.options_.hang_up_delay; }
  bool has_unsent_bytes() const override {
    return network_.options_.reports_unread_bytes_as_unsent && peer_.input_size > 0;
  }
  // An acknowledgement takes no time, but a partition holds it.
  bool has_unacknowledged_bytes() const override {
    return !peer_.is_open() ||
           network_.is_link_blocked(peer_.address.host, endpoint_->address.host) ||
           (!peer_.input.empty() && peer_.input.back().arrival_time > get_time());
  }

 private:
  TimePoint get_time() const { return network_.simulator_.get_time(); }
  bool has_expired(TimePoint deadline) const {
    return endpoint_->wakeup.process->get_time() >= deadline;
  }
  Failure make_stream_error(ErrorCode code, std::string_view problem) const {
    return make_network_error(code, problem, peer_.address);
  }

  Buffer take_arrived_data() {
    if (endpoint_->input_size >= network_.options_.window_size) {
      peer_.wakeup.request_at(get_time() +
                              network_.draw_latency(endpoint_->address.host, peer_.address.host));
    }
    boost::container::small_vector<Buffer, 4> chain;
    for (auto& input = endpoint_->input;
         !input.empty() && input.front().kind == SegmentKind::kData &&
         input.front().arrival_time <= get_time();
         input.pop_front()) {
      endpoint_->input_size -= input.front().data.size();
      last_data_time_ = input.front().arrival_time;
      chain.push_back(std::move(input.front().data));
    }
    return join_buffers({chain.data(), chain.size()});
  }

  // Removes the bytes that were sent from `unsent`.
  void send_within_window(Buffer& unsent) {
    const SimulatedNetworkOptions& options = network_.options_;
    Random& random = network_.simulator_.get_random();
    while (!unsent.empty() && peer_.input_size < options.window_size) {
      std::size_t size = std::min(unsent.size(), options.window_size - peer_.input_size);
      if (random.draw_bool(options.split_probability)) size = 1 + random.draw_below(size);
      if (random.draw_bool(options.reset_probability)) network_.reset_connection(*endpoint_);
      network_.counters_.sent_bytes += size;
      network_.send_segment(peer_, {SegmentKind::kData, unsent.get_slice(0, size)});
      if (!peer_.is_open() && !peer_.is_unresponsive) {
        network_.send_segment(*endpoint_, {SegmentKind::kReset});
      }
      unsent = unsent.get_suffix(size);
    }
  }

  SimulatedNetwork& network_;
  std::shared_ptr<Endpoint> endpoint_;  // Shares ownership of the Connection.
  Endpoint& peer_;
  TimePoint last_data_time_ = get_time();  // The arrival of the last segment that was read.
};

class SimulatedNetwork::SimulatedListener final : public Listener {
 public:
  SimulatedListener(SimulatedNetwork& network, SimulatedProcess& process, Address address,
                    StreamOptions stream_options)
      : options(std::move(stream_options)), network_(network), address_(address) {
    wakeup.process = &process;
    network_.listeners_[address_] = this;
  }
  ~SimulatedListener() override {
    if (wakeup.process != nullptr) network_.listeners_.erase(address_);
  }

  Task<Result<std::unique_ptr<Stream>>> accept() override {
    while (backlog.empty()) co_await wakeup.wait_until(kNoDeadline);
    std::unique_ptr<Stream> stream = std::move(backlog.front());
    backlog.pop_front();
    co_return stream;
  }
  Address get_address() const override { return address_; }

  StreamOptions options;
  Wakeup wakeup;
  std::deque<std::unique_ptr<Stream>> backlog;

 private:
  SimulatedNetwork& network_;
  Address address_;
};

void SimulatedNetwork::block_link(std::uint32_t source_host, std::uint32_t destination_host) {
  blocked_links_.emplace(source_host, destination_host);
  apply_partitions();
}

void SimulatedNetwork::unblock_link(std::uint32_t source_host, std::uint32_t destination_host) {
  blocked_links_.erase({source_host, destination_host});
  apply_partitions();
}

void SimulatedNetwork::partition_hosts(const std::vector<std::uint32_t>& first_hosts,
                                       const std::vector<std::uint32_t>& second_hosts) {
  for (const std::uint32_t first_host : first_hosts) {
    for (const std::uint32_t second_host : second_hosts) {
      blocked_links_.emplace(first_host, second_host);
      blocked_links_.emplace(second_host, first_host);
    }
  }
  apply_partitions();
}

void SimulatedNetwork::isolate_host(std::uint32_t host) {
  isolated_hosts_.insert(host);
  apply_partitions();
}

void SimulatedNetwork::heal_partitions() {
  blocked_links_.clear();
  isolated_hosts_.clear();
  apply_partitions();
}

void SimulatedNetwork::limit_link_rate(const std::vector<std::uint32_t>& hosts,
                                       std::uint64_t bytes_per_second) {
  limited_links_[{hosts.begin(), hosts.end()}] = {{bytes_per_second}, {bytes_per_second}};
}

Duration SimulatedNetwork::get_queue_delay() const {
  return std::max<Duration>(packet_queue_.drain_time - simulator_.get_time(), 0s);
}

void SimulatedNetwork::reset_connections(std::uint32_t host) {
  for (EndpointHook& hook : endpoints_) {
    auto& endpoint = static_cast<Endpoint&>(hook);
    if (endpoint.address.host == host && endpoint.is_open()) reset_connection(endpoint);
  }
}

void SimulatedNetwork::set_retransmission_timeout_count(std::uint32_t host, int count) {
  for (EndpointHook& hook : endpoints_) {
    auto& endpoint = static_cast<Endpoint&>(hook);
    if (endpoint.address.host == host) endpoint.retransmission_timeout_count = count;
  }
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::listen(SimulatedProcess& process,
                                                           Address address, StreamOptions options) {
  if (address.host == 0) address.host = process.get_host();
  if (address.port == 0) address.port = allocate_port(address.host);
  if (listeners_.contains(address)) {
    return make_network_error(ErrorCode::kAlreadyExists, "address in use", address);
  }
  return std::make_unique<SimulatedListener>(*this, process, address, std::move(options));
}

Task<Result<std::unique_ptr<Stream>>> SimulatedNetwork::connect(SimulatedProcess& process,
                                                                Address address,
                                                                std::uint32_t source_host,
                                                                StreamOptions options,
                                                                TimePoint deadline) {
  deadline = std::min(deadline, process.get_time() + kMaxConnectDuration);
  for (Duration delay = transmit_bytes(source_host, address.host, 0);;
       delay = kConnectRetryInterval) {
    co_await process.sleep_until(std::min(process.get_time() + delay, deadline));
    if (process.get_time() >= deadline) break;
    if (!is_reachable(source_host, address)) continue;
    auto stream = establish_connection(process, address, source_host, options);
    const TimePoint reply_time = process.get_time() + transmit_bytes(address.host, source_host, 0);
    co_await process.sleep_until(std::min(reply_time, deadline));
    if (reply_time > deadline) break;
    co_return stream;
  }
  co_return make_network_error(ErrorCode::kTimeout, "connect timed out", address);
}

Result<std::unique_ptr<Stream>> SimulatedNetwork::establish_connection(
    SimulatedProcess& process, Address address, std::uint32_t source_host,
    const StreamOptions& options) {
  if (!listeners_.contains(address)) {
    return make_network_error(ErrorCode::kUnavailable, "connection refused", address);
  }
  SimulatedListener& listener = *listeners_.at(address);
  const auto connection = std::make_shared<Connection>();
  const auto open_stream = [&](Endpoint& endpoint, Endpoint& peer, SimulatedProcess* owner) {
    endpoint.peer = &peer;
    endpoint.wakeup.process = owner;
    endpoints_.push_back(endpoint);
    return std::make_unique<SimulatedStream>(*this,
                                             std::shared_ptr<Endpoint>(connection, &endpoint));
  };
  auto& [client, server] = *connection;
  client.address = {source_host, allocate_port(source_host)};
  server.address = address;
  listener.backlog.push_back(open_stream(server, client, listener.wakeup.process));
  listener.wakeup.request_at(simulator_.get_time() + draw_latency(source_host, address.host));
  std::unique_ptr<Stream> stream = open_stream(client, server, &process);
  ++counters_.connection_count;
  if (options.preshared_key != listener.options.preshared_key &&
      !(client.address.is_loopback() && address.is_loopback())) {
    reset_connection(client);
  }
  return stream;
}

void SimulatedNetwork::detach_process(SimulatedProcess& process, CrashMode mode) {
  if (mode == CrashMode::kPowerLoss) unpowered_hosts_.insert(process.get_host());
  std::erase_if(listeners_, [&](const auto& entry) {
    if (entry.second->wakeup.process != &process) return false;
    entry.second->wakeup.detach_process();
    return true;
  });
  for (EndpointHook& hook : endpoints_) {
    auto& endpoint = static_cast<Endpoint&>(hook);
    if (endpoint.wakeup.process != &process) continue;
    endpoint.wakeup.detach_process();
    // A random prefix of the data in flight has left the host.
    endpoint.peer->drop_segments_after(
        simulator_.get_time() + draw_latency(endpoint.address.host, endpoint.peer->address.host));
    endpoint.is_unresponsive = mode == CrashMode::kPowerLoss;
    if (!endpoint.is_unresponsive) send_segment(*endpoint.peer, {SegmentKind::kReset});
  }
}

void SimulatedNetwork::power_on_host(std::uint32_t host) {
  if (unpowered_hosts_.erase(host) == 0) return;
  for (EndpointHook& hook : endpoints_) {
    auto& endpoint = static_cast<Endpoint&>(hook);
    if (endpoint.address.host != host || !std::exchange(endpoint.is_unresponsive, false)) continue;
    // Only a retransmission provokes the reset. An idle peer learns nothing.
    if (!endpoint.input.empty()) send_segment(*endpoint.peer, {SegmentKind::kReset});
  }
}

bool SimulatedNetwork::is_link_blocked(std::uint32_t source_host,
                                       std::uint32_t destination_host) const {
  return source_host != destination_host &&
         (isolated_hosts_.contains(source_host) || isolated_hosts_.contains(destination_host) ||
          blocked_links_.contains({source_host, destination_host}));
}

void SimulatedNetwork::set_connects_blocked(std::uint32_t source_host,
                                            std::uint32_t destination_host, bool is_blocked) {
  blocked_connects_.erase({source_host, destination_host});
  if (is_blocked) blocked_connects_.emplace(source_host, destination_host);
}

bool SimulatedNetwork::is_reachable(std::uint32_t source_host, const Address& address) const {
  return !blocked_connects_.contains({source_host, address.host}) &&
         !is_link_blocked(source_host, address.host) &&
         !is_link_blocked(address.host, source_host) &&
         (!unpowered_hosts_.contains(address.host) || listeners_.contains(address));
}

Duration SimulatedNetwork::draw_latency(std::uint32_t first_host, std::uint32_t second_host) {
  Duration latency = options_.latency.draw_latency(simulator_.get_random());
  for (const auto& [host, delay] : host_delays_) {
    if ((host == first_host) != (host == second_host)) latency += delay;
  }
  return latency;
}

TimePoint SimulatedNetwork::RateQueue::enqueue_amount(TimePoint time, std::uint64_t amount) {
  if (rate == 0) return time;
  return drain_time = std::max(drain_time, time) + Duration(Duration(1s).count() * amount / rate);
}

Duration SimulatedNetwork::transmit_bytes(std::uint32_t source_host, std::uint32_t destination_host,
                                          std::size_t size) {
  const Duration latency = draw_latency(source_host, destination_host);
  if (source_host == destination_host) return latency;
  const std::size_t data_packet_count =
      std::max<std::size_t>((size + kMaxSegmentSize - 1) / kMaxSegmentSize, 1);
  // TCP acknowledges every second packet, and the last one.
  const std::size_t packet_count = data_packet_count + (data_packet_count + 1) / 2;
  counters_.packet_count += packet_count;
  TimePoint time = packet_queue_.enqueue_amount(simulator_.get_time(), packet_count);
  for (auto& [hosts, link] : limited_links_) {
    const bool is_outbound = hosts.contains(source_host);
    if (is_outbound == hosts.contains(destination_host)) continue;
    time = (is_outbound ? link.outbound : link.inbound).enqueue_amount(time, size);
  }
  return time - simulator_.get_time() + latency;
}

std::uint16_t SimulatedNetwork::allocate_port(std::uint32_t host) {
  while (true) {
    const std::uint16_t port = kFirstEphemeralPort | port_counter_++;
    if (!listeners_.contains({host, port})) return port;
  }
}

void SimulatedNetwork::send_segment(Endpoint& receiver, Segment segment) {
  if (receiver.has_reset()) return;
  segment.arrival_time =
      is_link_blocked(receiver.peer->address.host, receiver.address.host)
          ? kNoDeadline
          : simulator_.get_time() + transmit_bytes(receiver.peer->address.host,
                                                   receiver.address.host, segment.data.size());
  if (!receiver.input.empty()) {
    segment.arrival_time = std::max(segment.arrival_time, receiver.input.back().arrival_time);
  }
  receiver.wakeup.request_at(segment.arrival_time);
  receiver.input_size += segment.data.size();
  receiver.input.push_back(std::move(segment));
}

void SimulatedNetwork::reset_connection(Endpoint& endpoint) {
  ++counters_.injected_reset_count;
  for (Endpoint* receiver : {&endpoint, endpoint.peer}) {
    receiver->drop_segments_after(simulator_.get_time());
    send_segment(*receiver, {SegmentKind::kReset});
  }
}

void SimulatedNetwork::apply_partitions() {
  const TimePoint now = simulator_.get_time();
  for (EndpointHook& hook : endpoints_) {
    auto& receiver = static_cast<Endpoint&>(hook);
    const bool is_blocked = is_link_blocked(receiver.peer->address.host, receiver.address.host);
    TimePoint previous_time = now;
    for (Segment& segment : receiver.input) {
      if (is_blocked && segment.arrival_time > now) {
        segment.arrival_time = kNoDeadline;
      } else if (segment.arrival_time == kNoDeadline) {
        segment.arrival_time = std::max(
            previous_time, now + transmit_bytes(receiver.peer->address.host, receiver.address.host,
                                                segment.data.size()));
        receiver.wakeup.request_at(segment.arrival_time);
      }
      previous_time = segment.arrival_time;
    }
  }
}

}  // namespace dodeca
