#pragma once

#include "monitor/leader/lease_evaluation.h"
#include "monitor/leader/lease_request_state.h"
#include "monitor/leader/monitor_reservation.h"

namespace dodeca {

// The lease requests in progress on the leader: their order, their barriers, and whether their
// callers are still running.
class LeaseQueue {
 public:
  // `request_scheduling` must cause a call of decide_pending_leases soon.
  LeaseQueue(LeaderContext& context, const FailureDetector& detector,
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

    RequestMaintenanceRequest request;
    TimePoint start_time;
    TimePoint deadline;
    LeaseRequestState state;
    LeaseSelection selection;
    Epoch arrival_epoch = 0;
    Epoch evaluated_epoch = 0;
    std::map<NodeId, WallTime> earlier_lease_times;  // Of the leases that existed at its arrival.
    // Set while only leases delay the request. Later queued requests must not delay it further.
    std::optional<QueuedRequest> reservation;
    // Set while only switches delay a waiting request. New ones would starve it.
    bool awaits_switches = false;
  };

  // Why a request has ended or lost its pending leases.
  struct Withdrawal {
    bool is_timeout = false;  // Otherwise an operator released them, or a node failed.
    Refusal refusal;
  };

  bool is_ready(const QueueEntry& entry, const LeaseEvaluation& evaluation) const;
  std::optional<QueuedRequest> make_reservation(const QueueEntry& entry) const;
  // Returns an earlier request that new leases on `nodes` would delay, or null.
  const QueueEntry* find_delayed_request(const QueueEntry& entry, const NodeSet& nodes) const;
  void update_queue_entry(QueueEntry& entry, const LeaseEvaluation& evaluation) const;
  Refusal make_timeout_refusal(const QueueEntry& entry, const LeaseEvaluation& evaluation) const;
  // Returns the nodes without a recent heartbeat that proves a write after the ready time, or none
  // if the request is safe even if they have all failed.
  NodeSet find_unconfirmed_nodes(const QueueEntry& entry, const LeaseEvaluation& evaluation) const;
  bool awaits_monitor_replies(const QueueEntry& entry) const;
  Withdrawal make_barrier_timeout(const NodeSet& blocking_nodes, Duration duration) const;
  bool confirm_caller();
  bool can_begin_lease(const QueueEntry& entry, const LeaseEvaluation& evaluation) const;

  Task<Result<MaintenanceResponse>> acquire_leases(QueueEntry& entry);
  // Lets one request per iteration of the event loop continue.
  Task<> wait_for_evaluation_turn();
  // Succeeds with false if the state machine finds the leases unsafe.
  Task<Result<bool>> begin_leases(const QueueEntry& entry);
  // Returns the reason if the pending lease ends without a grant.
  Task<Result<std::optional<Withdrawal>>> wait_for_barrier(const QueueEntry& entry);
  Task<Result<MaintenanceResponse>> complete_request(const QueueEntry& entry, bool has_new_lease);

  LeaderContext& context_;
  const FailureDetector& detector_;
  std::function<void()> request_scheduling_;
  UnlinkingList<QueueEntry> queue_;  // In order of arrival.
  MonitorReservation monitor_reservation_{context_};
  Semaphore evaluation_mutex_{1};
  Epoch observed_barrier_epoch_ = 0;
  std::uint64_t barrier_round_ = 0;  // The first Raft round after that barrier began.
};

// Makes the granted leases of `nodes` end no sooner than `duration` from now, and shortens none.
Task<Status> extend_leases(LeaderContext& context, NodeSet nodes, Duration duration,
                           ChangeOrigin origin);

}  // namespace dodeca
