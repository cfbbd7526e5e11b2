#pragma once

#include "monitor/leader/lease_evaluation.h"
#include "monitor/leader/lease_request_state.h"
#include "monitor/leader/monitor_reservation.h"

namespace dodeca {

// The lease requests in progress on the leader. It gathers their evidence, and performs the actions
// of advance_lease_request.
class LeaseQueue {
 public:
  // `request_scheduling` must cause a call of decide_pending_leases soon.
  LeaseQueue(LeaderContext& context, FailureDetector& detector,
             std::function<void()> request_scheduling)
      : context_(context),
        detector_(detector),
        request_scheduling_(std::move(request_scheduling)) {}

  Task<Result<MaintenanceResponse>> request_leases(RequestMaintenanceRequest request);
  void renew_request(std::uint64_t renewal_id);
  MonitorReservation& get_monitor_reservation() { return monitor_reservation_; }
  const MonitorReservation& get_monitor_reservation() const { return monitor_reservation_; }
  std::optional<MonitorId> get_reserved_monitor() const {
    return monitor_reservation_.get_monitor();
  }
  HostSet get_reserved_hosts() const { return monitor_reservation_.get_reserved_hosts(); }
  // In order of arrival, without those whose leases are pending.
  std::vector<QueuedRequestStatus> list_waiting_requests() const;

  // Like decide_barrier. Grants only while the caller of a request waits for the pending leases.
  std::optional<command::FinishBarrier> decide_pending_leases();

  // Returns the nodes that are about to get a lease. Their groups must start no switch.
  NodeSet get_held_nodes() const;
  // Returns whether a request needs to know which nodes can write.
  bool needs_write_probes() const;

 private:
  // A lease request in progress.
  struct QueueEntry : UnlinkingListHook {
    QueueEntry(RequestMaintenanceRequest new_request, TimePoint now);
    TimePoint get_min_probe_time() const { return state.ready_time.value_or(start_time); }

    RequestMaintenanceRequest request;
    TimePoint start_time;
    LeaseRequestState state;
    Epoch arrival_epoch = 0;
    std::map<NodeId, WallTime> earlier_lease_times;  // Of the leases that existed at its arrival.
    // Of its last evaluation.
    Epoch evaluated_epoch = 0;
    LeaseSelection selection;
    LeaseEvaluation evaluation;
    NodeSet unconfirmed_nodes;
    // Set while only leases delay the request. Later queued requests must not delay it further.
    std::optional<QueuedRequest> reservation;
    Refusal barrier_refusal;  // Why its last barrier has failed.
  };

  // Evidence.
  Status evaluate_request(QueueEntry& entry) const;
  LeaseEvidence gather_evidence(const QueueEntry& entry) const;
  MonitorSafety get_monitor_safety(const QueueEntry& entry) const;
  bool awaits_monitor_replies(const QueueEntry& entry) const;
  // Returns an earlier request that the new leases of `entry` would delay, or null.
  const QueueEntry* find_delayed_request(const QueueEntry& entry) const;
  std::optional<QueuedRequest> make_reservation(const QueueEntry& entry) const;
  bool confirm_caller();

  // Actions.
  Task<Result<MaintenanceResponse>> drive_request(QueueEntry& entry);
  // Lets one request per iteration of the event loop continue.
  Task<> wait_for_evaluation_turn();
  Task<Status> probe_monitors(QueueEntry& entry);
  Task<Status> begin_leases(QueueEntry& entry);
  Task<Status> wait_for_barrier(QueueEntry& entry);
  Task<Result<MaintenanceResponse>> complete_request(const QueueEntry& entry);
  MaintenanceResponse refuse_request(const QueueEntry& entry, Refusal default_refusal) const;
  Refusal make_timeout_refusal(const QueueEntry& entry) const;

  LeaderContext& context_;
  FailureDetector& detector_;
  std::function<void()> request_scheduling_;
  UnlinkingList<QueueEntry> queue_;  // In order of arrival, or of the last barrier timeout.
  MonitorReservation monitor_reservation_{context_};
  Semaphore evaluation_mutex_{1};
  Epoch observed_barrier_epoch_ = 0;
  std::uint64_t barrier_round_ = 0;  // The first Raft round after that barrier began.
};

// Makes the granted leases of `nodes` end no sooner than `duration` from now, and shortens none.
Task<Status> extend_leases(LeaderContext& context, NodeSet nodes, Duration duration,
                           ChangeOrigin origin);

}  // namespace dodeca
