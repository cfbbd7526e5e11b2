#include "monitor/services/attempt_service.h"

#include <algorithm>

namespace dodeca {

Task<Result<RecordAttemptsRequest::Response>> AttemptService::handle_request(
    RecordAttemptsRequest request) {
  RecordAttemptsRequest::Response response;
  for (auto [hash, number] : request.attempts) {
    if (const auto entry = highest_numbers_.find(hash); entry != highest_numbers_.end()) {
      number = entry->second = std::max(entry->second, number);
    } else if (number > 1) {
      if (insertion_order_.size() == kCapacity) {
        highest_numbers_.erase(insertion_order_.front());
        insertion_order_.pop_front();
      }
      highest_numbers_.emplace(hash, number);
      insertion_order_.push_back(hash);
    }
    response.highest_numbers.push_back(number);
  }
  co_return response;
}

}  // namespace dodeca
