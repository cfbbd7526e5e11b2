#include "simulation/cluster/workloads/latency_load.h"

#include <gtest/gtest.h>

namespace dodeca {

Duration LatencyLoad::Latencies::get_percentile(int percent) const {
  DODECA_CHECK(!samples.empty());
  std::vector<Duration> sorted_samples = samples;
  std::ranges::sort(sorted_samples);
  return sorted_samples[(samples.size() - 1) * percent / 100];
}

LatencyLoad::LatencyLoad(SimulatedCluster& cluster, LatencyLoadOptions options)
    : cluster_(cluster), options_(options), content_(std::string(options.object_size, 'x')) {
  const MachineList& gateways = cluster.get_gateways();
  for (Machine* gateway : gateways) {
    auto& meter = gateway->process->create_object<TrafficMeter>();
    meters_[gateway->address] = &meter;
    gateway->process->spawn(meter.send_reports(*gateway->connection, gateway->name));
  }
  for (std::uint64_t index = 0; index < options.key_count; ++index) {
    Machine& gateway = *gateways[index % gateways.size()];
    cluster.simulator.run_task(*gateway.process, run_request(gateway, /*is_write=*/true, index));
  }
  interval_ = {};
  for (Machine* gateway : gateways) {
    gateway->process->spawn(run_arrivals(*gateway, /*is_write=*/false, options.reads_per_second));
    gateway->process->spawn(run_arrivals(*gateway, /*is_write=*/true, options.writes_per_second));
  }
}

LatencyLoad::~LatencyLoad() {
  is_stopped_ = true;
  EXPECT_TRUE(cluster_.wait_until([this] { return running_task_count_ == 0; }, 10min));
}

Task<> LatencyLoad::run_arrivals(Machine& gateway, bool is_write, int requests_per_second) {
  if (requests_per_second == 0) co_return;
  ++running_task_count_;
  Random random(gateway.process->generate_random());
  const Duration interval = Duration(1s) * std::ssize(meters_) / requests_per_second;
  while (!is_stopped_) {
    gateway.process->spawn(run_request(gateway, is_write, random.draw_bits() % options_.key_count));
    co_await gateway.process->sleep_for(random.draw_duration(0s, 2 * interval));
  }
  --running_task_count_;
}

Task<> LatencyLoad::run_request(Machine& gateway, bool is_write, std::uint64_t key_index) {
  ++running_task_count_;
  const ObjectKey key{cluster_.get_bucket(), std::to_string(key_index)};
  const TimePoint start_time = gateway.process->get_time();
  Status status;
  if (is_write) {
    status = co_await write_object(gateway, key);
  } else {
    status = (co_await gateway.client->open_object(key, {})).map([](const auto& /*reader*/) {});
  }
  EXPECT_TRUE(status) << status.error().message;
  const Duration latency = gateway.process->get_time() - start_time;
  RequestStatistics& statistics = meters_[gateway.address]->select_statistics(
      is_write ? RequestClass::kWrite : RequestClass::kRead);
  statistics.latency.add_sample(latency);
  statistics.body_bytes += content_.size();
  (is_write ? interval_.writes : interval_.reads).samples.push_back(latency);
  --running_task_count_;
}

Task<Status> LatencyLoad::write_object(Machine& gateway, ObjectKey key) {
  const std::unique_ptr<ObjectWriter> writer = gateway.client->begin_write(std::move(key));
  DODECA_CO_RETURN_IF_ERROR(co_await writer->append(content_));
  co_return co_await writer->commit({});
}

}  // namespace dodeca
