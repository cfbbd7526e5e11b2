#include "simulation/cluster/workloads/write_load.h"

namespace dodeca {

WriteLoad::WriteLoad(SimulatedCluster& cluster, std::size_t object_size)
    : cluster_(cluster), content_(std::string(object_size, 'x')) {
  for (Machine* gateway : cluster.get_gateways()) {
    auto& meter = gateway->process->create_object<TrafficMeter>();
    meters_[gateway->address] = &meter;
    gateway->process->spawn(meter.send_reports(*gateway->connection, gateway->name));
  }
}

void WriteLoad::start_closed_loop(int writer_count) {
  const MachineList& gateways = cluster_.get_gateways();
  for (int index = 0; index < writer_count; ++index) {
    Machine& gateway = *gateways[index % gateways.size()];
    gateway.process->spawn(run_writer(gateway));
  }
}

void WriteLoad::start_open_loop(Duration interval) {
  for (Machine* gateway : cluster_.get_gateways()) {
    gateway->process->spawn(run_arrivals(*gateway, interval * std::ssize(cluster_.get_gateways())));
  }
}

bool WriteLoad::stop_load() {
  is_stopped_ = true;
  return cluster_.wait_until(
      [this] { return total_.success_count + total_.failure_count == started_count_; }, 10min);
}

WriteLoad::Statistics WriteLoad::measure_interval(Duration duration) {
  interval_ = {};
  cluster_.simulator.run_for(duration);
  return interval_;
}

MachineList WriteLoad::list_piece_holders(const ObjectKey& key) {
  MachineList holders;
  ShardId shard{get_group_of_key(cluster_.get_map(), key), 0};
  for (Machine* owner : cluster_.list_owners(key)) {
    const auto write = owner->node->get_store().find_highest_version(shard, key).value();
    if (write && write->has_pieces) holders.push_back(owner);
    ++shard.slot;
  }
  return holders;
}

std::uint64_t WriteLoad::count_missing_pieces() {
  std::uint64_t count = 0;
  for (const ObjectKey& key : written_keys_) count += kSlotCount - list_piece_holders(key).size();
  return count;
}

std::uint64_t WriteLoad::count_writes_below_quorum(std::uint64_t write_count,
                                                   std::string_view rack) {
  return std::ranges::count_if(std::span(written_keys_).first(write_count), [&](const auto& key) {
    const MachineList holders = list_piece_holders(key);
    return std::ssize(holders) - std::ranges::count(holders, rack, &Machine::rack) < kWriteQuorum;
  });
}

Task<> WriteLoad::run_writer(Machine& gateway) {
  while (!is_stopped_) co_await write_object(gateway);
}

Task<> WriteLoad::run_arrivals(Machine& gateway, Duration interval) {
  while (!is_stopped_) {
    gateway.process->spawn(write_object(gateway));
    co_await gateway.process->sleep_for(interval);
  }
}

Task<> WriteLoad::write_object(Machine& gateway) {
  const ObjectKey key{cluster_.get_bucket(), std::to_string(++started_count_ % key_count_)};
  const TimePoint start_time = gateway.process->get_time();
  const std::unique_ptr<ObjectWriter> writer = gateway.client->begin_write(key);
  Status status = co_await writer->append(content_);
  if (status) status = co_await writer->commit({});
  if (status) written_keys_.push_back(key);
  meters_[gateway.address]->select_statistics(RequestClass::kOther).body_bytes += content_.size();
  for (Statistics* statistics : {&total_, &interval_}) {
    ++(status ? statistics->success_count : statistics->failure_count);
    if (!status) statistics->last_error = status.error().message;
    statistics->max_latency =
        std::max(statistics->max_latency, gateway.process->get_time() - start_time);
  }
}

}  // namespace dodeca
