#pragma once

#include "cluster/cluster_clock.h"
#include "cluster/late_reply_tracker.h"
#include "cluster/leader_client.h"
#include "cluster/majority_probe.h"
#include "cluster/pause_detector.h"

namespace dodeca {

inline constexpr Duration kMaxRecentMapAge = 1s;

class WriteFlowControl;

struct ConnectionOptions {
  ClusterCredentials credentials;
  // Where to look for monitors until a map names the present ones.
  std::vector<Address> monitor_addresses;
  std::uint32_t source_host = 0;
  CallRelay* relay = nullptr;              // See RpcClient.
  AddedMonitorSource read_added_monitors;  // May be empty.
  // Makes refresh_map fail unless the nodes confirm the monitors. See GetEpochRequest.
  bool needs_node_confirmation = false;
  bool defers_subscription = false;  // Until start_subscription.
  // For a process that only inspects the map. Otherwise check_served_version applies to it.
  bool accepts_retired_versions = false;
};

// One thread's access to a cluster: RPC, the subscription to the map, and the monitor leader.
class ClusterConnection {
 public:
  // Subscribes to the map in the background. `runtime` must outlive the connection.
  ClusterConnection(Runtime& runtime, ConnectionOptions options);

  // Requires: `defers_subscription` was set. Call it once.
  void start_subscription() { subscription_.start_polling(); }
  // See MapSubscription.
  void search_newer_map() { subscription_.search_newer_map(); }

  Runtime& get_runtime() { return runtime_; }
  RpcClient& get_rpc_client() { return rpc_client_; }
  MapHistory& get_map_history() { return map_history_; }
  ClusterClock& get_clock() { return clock_; }
  PauseDetector& get_pause_detector() { return pause_detector_; }
  LateReplyTracker& get_late_reply_tracker() { return late_reply_tracker_; }
  WriteFlowControl& get_write_flow_control() { return *write_flow_control_; }
  const std::string& get_secret_fingerprint() const { return secret_fingerprint_; }
  MapPointer get_map() const { return map_history_.get_map(); }

  // Waits for a map of at least `epoch`, which is known to be committed. If the subscription does
  // not deliver it within a few milliseconds, asks `peer` and the other monitors. Concurrent calls
  // share their requests.
  Task<Status> fetch_epoch(Epoch epoch, TimePoint deadline, std::optional<Address> peer = {});
  // Waits for a map that includes every change committed before the call.
  Task<Status> refresh_map(TimePoint deadline);
  // Waits for a map that a quorum of the monitors had within kMaxRecentMapAge. Needs no leader, and
  // no request while writes keep the majority probe running.
  Task<Status> fetch_recent_map(TimePoint deadline);

  // Whether the last probe found a leader that does not continue the map, or that the nodes reject.
  bool has_history_conflict() const { return !leader_client_.check_history_conflict(); }
  // Requires: this process has not served under its map.
  void replace_history(ClusterMap map, const BucketConfigurations& configurations) {
    majority_probe_.clear_highest_epoch();
    map_history_.replace_history(std::move(map), configurations);
  }

  // Succeeds when a quorum of the monitors has answered a probe that was sent after the call.
  // Concurrent calls share a probe. Returns kNoMajority at `deadline`. The probe tells the caches
  // of all gateways that the key of `announcement` is being written.
  Task<Status> probe_majority(TimePoint deadline, std::optional<KeyHash> announcement = {});
  // See MajorityProbe.
  std::vector<FeedCursor> list_feed_cursors() const { return majority_probe_.list_feed_cursors(); }
  void submit_attempt_query(AttemptQuery& query) { majority_probe_.submit_query(query); }
  Task<Status> wait_for_attempt_query(const AttemptQuery& query, TimePoint deadline) {
    return majority_probe_.wait_for_quorum(query.sequence_number, deadline);
  }

  // Sends `request` to the leader, and repeats it after kNotLeader or a lost connection, so it must
  // be idempotent. Abandons a leader that has been replaced, also while a call is pending. Returns
  // kNoMajority if no leader with a quorum was found before `deadline`, and kPermissionDenied at
  // once. Returns kTimeout if such a leader answers probes but not the request. A handler's
  // kUnavailable is returned after one repetition. `update_request` runs before each attempt.
  template <class Request>
  Task<Result<typename Request::Response>> call_leader(
      Request request, TimePoint deadline,
      std::function<void(std::type_identity_t<Request>&)> update_request = nullptr) {
    const Result<Buffer> reply = co_await leader_client_.call_leader(
        Request::kMethod,
        [&] {
          if (update_request) update_request(request);
          BufferChain payload;
          serialize_to_chain(request, payload);
          return payload;
        },
        deadline);
    DODECA_CO_RETURN_IF_ERROR(reply);
    co_return deserialize<typename Request::Response>(*reply);
  }

 private:
  struct RefreshRound {
    TimePoint deadline;
    std::optional<Status> status;
    Notifier finished;
  };

  Task<> run_refresh_rounds();

  Runtime& runtime_;
  const bool needs_node_confirmation_;
  const std::string secret_fingerprint_;
  ClusterClock clock_{runtime_};
  PauseDetector pause_detector_{runtime_};
  LateReplyTracker late_reply_tracker_;
  RpcClient rpc_client_;
  MapHistory map_history_;
  MapSubscription subscription_;
  MajorityProbe majority_probe_;
  LeaderClient leader_client_;
  std::shared_ptr<WriteFlowControl> write_flow_control_;  // Its type is incomplete here.
  std::shared_ptr<RefreshRound> next_refresh_;            // Has callers, and has not started.
  TaskScope refresh_scope_;
};

}  // namespace dodeca
