#include "monitor/state_comparison.h"

#include "codec/checksum.h"
#include "common/version.h"

namespace dodeca {
namespace {

constexpr Duration kComparisonInterval = 10s;
constexpr Duration kCallTimeout = 1s;

// Omits the statistics and the history, which releases may record differently.
std::uint32_t compute_state_hash(const MonitorState& state) {
  std::vector<NodeRecord> records = state.node_records;
  for (NodeRecord& record : records) record.usage = {};
  const std::string other_fields =
      serialize(records) + serialize(state.rebalance) + serialize(state.throttle_bytes_per_second) +
      serialize(state.used_monitor_ids) + serialize(state.bucket_configurations);
  return compute_crc32c(serialize(state.map), compute_crc32c(other_fields));
}

}  // namespace

StateComparison::StateComparison(Runtime& runtime, RpcServer& server, RpcClient& client,
                                 const RaftNode& raft, const MonitorState& state, MonitorId id)
    : runtime_(runtime), client_(client), raft_(raft), state_(state), id_(id) {
  server.register_handler<GetStateHashRequest>(
      tasks_, [this](GetStateHashRequest) { return serve_request(); });
}

const StateComparison::StateHash& StateComparison::get_state_hash() {
  const std::uint64_t applied_index = raft_.get_status().applied_index;
  if (applied_index != cached_hash_.applied_index) {
    cached_hash_ = {applied_index, get_release_version(), compute_state_hash(state_)};
  }
  return cached_hash_;
}

Task<Error> StateComparison::wait_for_divergence() {
  while (true) {
    co_await runtime_.sleep_for(kComparisonInterval);
    if (const Status status = co_await compare_with_voters(); !status) co_return status.error();
  }
}

Task<Status> StateComparison::compare_with_voters() {
  // With a pending entry, the others have probably applied more.
  if (!raft_.get_status().is_log_applied) co_return {};
  const StateHash local = get_state_hash();
  std::size_t voter_count = 0;
  std::vector<Future<Result<StateHash>>> calls;
  for (const MonitorInfo& monitor : state_.map.header.monitors) {
    voter_count += monitor.is_voter;
    if (!monitor.is_voter || monitor.id == id_) continue;
    calls.push_back(client_.call(monitor.address, GetStateHashRequest{}, kCallTimeout));
  }
  std::map<std::uint32_t, std::size_t> counts_by_hash;
  for (const Future<Result<StateHash>>& call : calls) {
    const Result<StateHash> remote = co_await call;
    if (!remote || remote->applied_index != local.applied_index ||
        remote->release_version != local.release_version || remote->hash == local.hash ||
        ++counts_by_hash[remote->hash] <= voter_count / 2) {
      continue;
    }
    co_return make_error(ErrorCode::kCorruption,
                         "at log_index={} this monitor has state_hash={:08x}, and a majority has "
                         "{:08x}; move the content of its data directory away, and start it again",
                         local.applied_index, local.hash, remote->hash);
  }
  co_return {};
}

}  // namespace dodeca
