#include "monitor/services/registration_service.h"

#include "common/log.h"
#include "map/id_ranges.h"

namespace dodeca {
namespace {

constexpr Duration kMaxBatchDelay = 500ms;

}  // namespace

Task<Result<EpochResponse>> RegistrationService::handle_request(RegisterNodeRequest request) {
  const std::optional<NodeId> node = find_node_by_name(context_.map, request.name);
  const bool is_leased = node && context_.map.get_node(*node).lease;
  if (is_leased) co_await join_batch(*node, request);
  // A batch has one result, so a refused registration is repeated alone for its error.
  if (!is_leased || context_.map.get_node(*node).boot_id != request.boot_id) {
    DODECA_CO_RETURN_IF_ERROR(co_await commit_registrations({command::RegisterNode{request}}));
  }
  log_info("registered node={} at epoch={}", request.name, context_.map.epoch);
  co_return EpochResponse{context_.map.epoch};
}

Task<> RegistrationService::join_batch(NodeId node, const RegisterNodeRequest& request) {
  const bool is_first = open_batch_ == nullptr;
  if (is_first) open_batch_ = std::make_shared<Batch>();
  const std::shared_ptr<Batch> batch = open_batch_;
  batch->registrations.emplace_back(command::RegisterNode{request});
  batch->nodes.insert(node);
  batch->node_added.notify_all();
  if (is_first) tasks_.spawn(run_batch());
  while (!batch->is_finished) co_await batch->finished.wait();
}

Task<> RegistrationService::run_batch() {
  const TimePoint deadline = context_.get_time() + kMaxBatchDelay;
  while (!has_all_absent_leased_nodes(*open_batch_) && context_.get_time() < deadline) {
    co_await open_batch_->node_added.wait_until(context_.runtime, deadline);
  }
  const std::shared_ptr<Batch> batch = std::exchange(open_batch_, nullptr);
  std::ignore = co_await commit_registrations(std::move(batch->registrations));
  batch->is_finished = true;
  batch->finished.notify_all();
}

bool RegistrationService::has_all_absent_leased_nodes(const Batch& batch) const {
  for (const NodeId id : get_node_ids(context_.map)) {
    const NodeInfo& node = context_.map.get_node(id);
    if (node.lease && !node.is_up && !batch.nodes.contains(id)) return false;
  }
  return true;
}

Task<Result<Epoch>> RegistrationService::commit_registrations(std::vector<Command> registrations) {
  // A registration resets the traffic of the node's previous process.
  std::vector<Command> commands = detector_.make_usage_commands(false);
  std::ranges::move(registrations, std::back_inserter(commands));
  return context_.commit_commands(std::move(commands));
}

}  // namespace dodeca
