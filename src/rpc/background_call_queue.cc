#include "rpc/background_call_queue.h"

namespace dodeca {

void BackgroundCallQueue::add_call(Address address, Call call) {
  std::vector<Call>& calls = calls_by_address_[address];
  calls.push_back(std::move(call));
  if (calls.size() == 1) batches_.spawn(wait_and_send_batch(address));
}

Task<> BackgroundCallQueue::wait_and_send_batch(Address address) {
  co_await wait_for_ready_tasks();
  co_await window_.run_exchange(send_batch(address));
}

Task<bool> BackgroundCallQueue::send_batch(Address address) {
  const Future<bool> is_answered;
  const auto is_first = std::make_shared<bool>(true);
  const auto batch = calls_by_address_.extract(address);
  for (Call& call : batch.mapped()) {
    call.callback = [is_answered, is_first,
                     callback = std::move(call.callback)](Result<Buffer> reply) {
      if (std::exchange(*is_first, false)) {
        is_answered.set_value(!has_error_code(reply, ErrorCode::kTimeout) &&
                              !has_error_code(reply, ErrorCode::kConnectionLost));
      }
      callback(std::move(reply));
    };
    start_call_(address, std::move(call));
  }
  co_return co_await is_answered;
}

}  // namespace dodeca
