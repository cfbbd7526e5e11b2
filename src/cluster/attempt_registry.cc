#include "cluster/attempt_registry.h"

namespace dodeca {
namespace {

constexpr Duration kBatchTimeout = 500ms;

}  // namespace

Task<bool> AttemptRegistry::record_attempt(RequestAttempt attempt) {
  if (connection_.get_map()->header.feature_version < kFeatureVersion3) co_return false;
  if (!next_batch_) next_batch_ = std::make_shared<Batch>();
  const std::shared_ptr<Batch> batch = next_batch_;
  const std::size_t index = batch->highest_numbers.size();
  batch->request.attempts.push_back(attempt);
  batch->highest_numbers.push_back(attempt.number);
  if (scope_.empty()) scope_.spawn(send_batches());
  co_await batch->finished.wait();
  co_return batch->highest_numbers[index] > attempt.number;
}

Task<> AttemptRegistry::send_batches() {
  while (next_batch_) {
    co_await wait_for_ready_tasks();
    co_await send_batch(std::exchange(next_batch_, nullptr));
  }
}

Task<> AttemptRegistry::send_batch(std::shared_ptr<Batch> batch) {
  const auto handle_reply = [batch](const Result<RecordAttemptsRequest::Response>& reply) {
    std::vector<std::uint64_t>& numbers = batch->highest_numbers;
    if (!reply || reply->highest_numbers.size() != numbers.size()) return;
    std::ranges::transform(numbers, reply->highest_numbers, numbers.begin(), std::ranges::max);
    ++batch->reply_count;
    batch->replied.notify_all();
  };
  const MapPointer map = connection_.get_map();
  int voter_count = 0;
  for (const MonitorInfo& monitor : map->header.monitors) {
    if (!monitor.is_voter) continue;
    ++voter_count;
    connection_.get_rpc_client()
        .prepare_call(monitor.address, batch->request, kBatchTimeout)
        .set_callback(handle_reply);
  }
  Runtime& runtime = connection_.get_runtime();
  const TimePoint deadline = runtime.get_time() + kBatchTimeout;
  while (2 * batch->reply_count <= voter_count) {
    if (!co_await batch->replied.wait_until(runtime, deadline)) break;
  }
  batch->finished.notify_all();
}

}  // namespace dodeca
