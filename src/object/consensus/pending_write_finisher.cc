#include "object/consensus/pending_write_finisher.h"

#include "cluster/backoff.h"
#include "object/consensus/commands/settlement.h"
#include "object/consensus/commands/withdrawal.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxKeyCount = 1024;
constexpr std::size_t kMaxWithdrawalCount = 1024;
// Each failed attempt leaves a record on the reachable owners.
constexpr int kMaxAttemptCount = 16;

}  // namespace

void PendingWriteFinisher::add_key(const ObjectKey& key) {
  if (keys_.size() < kMaxKeyCount && keys_.insert(key).second) tasks_.spawn(finish_write(key));
}

void PendingWriteFinisher::add_rejected_write(const WriteRecord& stage) {
  if (withdrawal_count_ < kMaxWithdrawalCount) tasks_.spawn(withdraw_write(stage));
}

Task<> PendingWriteFinisher::withdraw_write(WriteRecord stage) {
  ++withdrawal_count_;
  std::ignore = co_await withdraw_rejected_write(context_, std::move(stage));
  --withdrawal_count_;
}

Task<> PendingWriteFinisher::finish_write(ObjectKey key) {
  Backoff backoff(250ms, 2s);
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount;) {
    co_await context_.connection.get_runtime().sleep_for(backoff.take_delay());
    const GroupRoute route = make_route(context_.connection, key);
    if ((route.available_slots & route.counted_slots).size() < kWriteQuorum) continue;
    ++attempt_count;
    if (co_await settle_key(context_, key, [](const WriteRecord&) { return true; })) break;
  }
  keys_.erase(key);
}

}  // namespace dodeca
