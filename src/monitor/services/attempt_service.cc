#include "monitor/services/attempt_service.h"

#include <algorithm>

namespace dodeca {
namespace {

// An invocation hash has several records only if attempts are reordered, or requests share it.
constexpr std::size_t kMaxRecordsPerHash = 4;

}  // namespace

std::vector<RequestAttempt> AttemptService::exchange_attempts(
    std::span<const RequestAttempt> attempts, TimePoint now) {
  std::vector<RequestAttempt> later_attempts;
  for (const RequestAttempt& attempt : attempts) {
    const std::uint64_t hash = attempt.invocation_hash;
    if (attempt.is_retry()) {
      insert_record(hash, {attempt.number, attempt.signing_time, now - attempt.age});
    }
    const auto entry = records_.find(hash);
    if (entry == records_.end()) continue;
    for (const auto& [number, signing_time, arrival_time] : entry->second) {
      if (number <= attempt.number) break;
      later_attempts.push_back({hash, number, signing_time, now - arrival_time});
    }
  }
  return later_attempts;
}

void AttemptService::insert_record(std::uint64_t invocation_hash, Record record) {
  auto& records = records_[invocation_hash];
  if (records.empty()) insertion_order_.push_back(invocation_hash);
  // A merged record supersedes every attempt that one of its parts does.
  while (!records.empty() &&
         (records.back().number <= record.number || records.size() == kMaxRecordsPerHash)) {
    const Record& other = records.back();
    record = {std::max(record.number, other.number),
              std::max(record.signing_time, other.signing_time),
              std::max(record.arrival_time, other.arrival_time)};
    records.pop_back();
  }
  records.push_back(record);
  if (insertion_order_.size() > kCapacity) {
    records_.erase(insertion_order_.front());
    insertion_order_.pop_front();
  }
}

}  // namespace dodeca
