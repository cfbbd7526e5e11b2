#pragma once

#include "monitor/failure_detector.h"

namespace dodeca {

// The leader's handlers of the maintenance requests. The caller has confirmed the leadership.
class MaintenanceService {
 public:
  // `request_scheduling` must cause a call of decide_pending_leases soon.
  MaintenanceService(LeaderContext& context, const FailureDetector& detector,
                     std::function<void()> request_scheduling)
      : context_(context),
        detector_(detector),
        request_scheduling_(std::move(request_scheduling)) {}

  Task<Result<MaintenanceResponse>> handle_request(CheckMaintenanceRequest request);
  Task<Result<MaintenanceResponse>> handle_request(RequestMaintenanceRequest request);
  Task<Result<EmptyResponse>> handle_request(RenewMaintenanceRequest request);
  Task<Result<LeaseListResponse>> handle_request(ExtendMaintenanceRequest request);
  Task<Result<LeaseListResponse>> handle_request(ReleaseMaintenanceRequest request);
  Task<Result<LeaseListResponse>> handle_request(ListMaintenanceRequest request);
  Task<Result<GetNodeProgressRequest::Response>> handle_request(GetNodeProgressRequest request);

  // Like decide_barrier. Grants only while the caller of a request waits for the pending leases.
  std::optional<command::FinishBarrier> decide_pending_leases();

  // Returns the nodes that are about to get a lease. Their groups must start no switch.
  NodeSet get_held_nodes() const;

 private:
  struct Selection {
    NodeSet nodes;
    std::set<std::string> racks;
    int min_piece_count = kWriteQuorum;
  };
  struct Evaluation {
    NodeSet new_nodes;  // The selected nodes that have no lease.
    MaintenanceDecision pieces;
    MonitorDecision monitors;
    bool is_pending = false;  // A selected node has a pending lease.
    bool is_granted = false;  // Leases cover the whole selection.
  };
  // A lease request in progress.
  struct QueueEntry : UnlinkingListHook {
    RequestMaintenanceRequest request;
    TimePoint start_time;
    TimePoint deadline;
    Selection selection;
    Epoch evaluated_epoch = 0;
    // Since when nothing but its turn or a transient state delays the request.
    std::optional<TimePoint> ready_time;
    TimePoint renewal_deadline = kNoDeadline;  // From then on, the caller counts as gone.
    // The caller was running after the request became ready, or after the barrier completed.
    bool is_caller_confirmed = true;
    bool is_in_barrier = false;
    Epoch completed_barrier_epoch = 0;
    std::map<NodeId, WallTime> earlier_lease_times;  // Of the leases that existed at its arrival.
    // Set while only leases delay the request. Later queued requests must not delay it further.
    std::optional<QueuedRequest> reservation;
  };

  Result<Selection> resolve_selector(const NodeSelector& selector,
                                     std::uint32_t min_piece_count = kWriteQuorum) const;
  Evaluation evaluate_selection(const Selection& selection) const;
  bool is_ready(const QueueEntry& entry, const Evaluation& evaluation) const;
  std::optional<QueuedRequest> make_reservation(const QueueEntry& entry) const;
  // Returns an earlier request that new leases on `nodes` would delay, or null.
  const QueueEntry* find_delayed_request(const QueueEntry& entry, const NodeSet& nodes) const;
  void update_queue_entry(QueueEntry& entry, const Evaluation& evaluation) const;
  Refusal make_timeout_refusal(const QueueEntry& entry, const Evaluation& evaluation) const;
  bool confirm_caller();
  bool can_begin_lease(const QueueEntry& entry, const Evaluation& evaluation) const;
  MaintenanceResponse make_response(const Selection& selection) const;
  MaintenanceResponse make_refusal(const Selection& selection, const Evaluation& evaluation,
                                   Refusal default_refusal) const;

  Task<Result<MaintenanceResponse>> acquire_leases(QueueEntry& entry);
  // Returns the reason if the pending lease ends without a grant.
  Task<Result<std::optional<Refusal>>> wait_for_barrier(const QueueEntry& entry);
  Task<Result<MaintenanceResponse>> complete_request(const QueueEntry& entry, bool has_new_lease);
  Task<Status> extend_leases(NodeSet nodes, Duration duration, ChangeOrigin origin);

  LeaderContext& context_;
  const FailureDetector& detector_;
  std::function<void()> request_scheduling_;
  UnlinkingList<QueueEntry> queue_;  // In order of arrival.
};

}  // namespace dodeca
