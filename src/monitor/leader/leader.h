#pragma once

#include "monitor/leader/collection_scheduler.h"
#include "monitor/leader/gateway_registry.h"
#include "monitor/leader/history_verifier.h"
#include "monitor/leader/rebuild_scheduler.h"
#include "monitor/services/maintenance_service.h"
#include "monitor/services/registration_service.h"

namespace dodeca {

// Runs the schedulers while this monitor is the Raft leader, and commits their decisions in
// batches. Nothing that it holds in memory needs to survive a change of the leader.
class Leader {
 public:
  Leader(LeaderContext& context, HistoryVerifier& verifier)
      : context_(context), verifier_(verifier) {}

  // Never completes.
  Task<> run_schedulers();
  // Makes the schedulers run as soon as the minimum interval allows.
  void request_scheduling();
  // Succeeds if this monitor was the leader at some time after the call, and the nodes are not
  // known to have another history.
  Task<Status> confirm_leadership();
  // Call before handle_heartbeat, if another monitor has forwarded the heartbeat.
  void count_forwarded_heartbeat() { ++forwarded_heartbeat_count_; }

  Task<Result<HeartbeatResponse>> handle_heartbeat(HeartbeatRequest request);
  Task<Result<ReportTrafficRequest::Response>> handle_traffic_report(ReportTrafficRequest request);
  Task<Result<ReportHealthRequest::Response>> handle_health_report(ReportHealthRequest request,
                                                                   Duration pause_per_second);
  Task<Result<ReportReachabilityRequest::Response>> handle_reachability_report(
      ReportReachabilityRequest request);
  // The caller has confirmed the leadership.
  Task<Result<EpochResponse>> handle_request(GetEpochRequest request);
  Task<Result<ClusterStatus>> handle_request(GetStatusRequest request);
  Task<Result<ListEventsRequest::Response>> handle_request(ListEventsRequest request);

  // Requires: this monitor is the leader.
  ClusterStatus make_status() const;
  const HistoryVerifier& get_verifier() const { return verifier_; }
  const FailureDetector& get_detector() const { return detector_; }
  const ClientLoadTracker& get_client_load() const { return client_load_; }
  const MoveScheduler& get_move_scheduler() const { return move_scheduler_; }
  const LeaseQueue& get_lease_queue() const { return lease_queue_; }
  MonitorReservation& get_monitor_reservation() { return lease_queue_.get_monitor_reservation(); }
  MaintenanceService& get_maintenance_service() { return maintenance_service_; }
  RegistrationService& get_registration_service() { return registration_service_; }

 private:
  // Notices a new term or a pause of this process. Returns whether this monitor leads.
  bool update_leadership();
  void resign_if_unreachable();
  void resign_if_slow();
  // Waits only just after an election.
  Task<Status> wait_for_first_heartbeats();
  std::vector<Command> collect_commands();

  LeaderContext& context_;
  HistoryVerifier& verifier_;
  FailureDetector detector_{context_};
  ClientLoadTracker client_load_{context_.get_time()};
  MoveScheduler move_scheduler_{context_, detector_, client_load_};
  RebuildScheduler rebuild_scheduler_{context_, detector_, move_scheduler_, client_load_};
  LeaseQueue lease_queue_{context_, detector_, [this] { request_scheduling(); }};
  MaintenanceService maintenance_service_{context_, detector_, lease_queue_};
  RegistrationService registration_service_{context_, detector_};
  CollectionScheduler collection_scheduler_{context_, detector_};
  GatewayRegistry gateways_;
  RaftStatus last_status_;
  TimePoint last_update_time_;
  TimePoint next_usage_time_;
  // Since the last check of the reachability.
  int heartbeat_count_ = 0;
  int forwarded_heartbeat_count_ = 0;
  TimePoint next_reachability_time_;
  ReportTrafficRequest::Response traffic_response_;  // Shared by the reports of one interval.
  TimePoint traffic_response_expiry_;
  TimePoint resignation_time_ = kNoDeadline;  // If this monitor stays slow.
  Notifier scheduling_requested_;
};

}  // namespace dodeca
