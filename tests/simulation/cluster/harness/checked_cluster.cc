#include "simulation/cluster/harness/checked_cluster.h"

#include "cluster/inspection.h"
#include "simulation/cluster/checkers/garbage_checker.h"
#include "simulation/cluster/checkers/status_checker.h"
#include "simulation/cluster/harness/convergence.h"

namespace dodeca {
namespace {

// Longer than any lease and timer of a run, and than a few rounds of anti-entropy.
constexpr Duration kConvergenceTimeout = 180s;
constexpr Duration kConvergencePollInterval = 250ms;
constexpr Duration kOperationTimeout = 180s;

}  // namespace

CheckedCluster::CheckedCluster(std::uint64_t seed, ClusterOptions options,
                               WorkloadOptions workload_options, double disk_copy_probability)
    : SimulatedCluster(seed, std::move(options)),
      workload(*this, workload_options, std::bind_front(&CheckedCluster::observe_operation, this)),
      durability_checker_(*this, damage, disk_copy_probability) {
  if (const Status status = bootstrap_cluster(); !status) {
    report.add_violation("bootstrap: {}", status.error().message);
  }
}

// The tasks of the gateways refer to the workload.
CheckedCluster::~CheckedCluster() {
  for (Machine* gateway : get_gateways()) crash_machine(*gateway, CrashMode::kKill);
  crash_machine(get_operator(), CrashMode::kKill);
}

void CheckedCluster::observe_operation(const Operation& operation, const Status& status) {
  availability_checker_.check_operation(operation, status);
  if (status && operation.is_write()) durability_checker_.observe_acknowledgement(operation);
}

bool CheckedCluster::run_operation(Operation operation) {
  const auto count_successes = [this] {
    return workload.get_completed_count() - workload.get_failure_count();
  };
  const std::uint64_t success_count = count_successes();
  workload.start_operation(std::move(operation));
  simulator.run_until([this] { return workload.get_pending_count() == 0; }, kOperationTimeout);
  return count_successes() > success_count;
}

void CheckedCluster::check_final_state() {
  workload.set_enabled(false);
  if (!wait_until([this] { return workload.get_pending_count() == 0; }, kOperationTimeout)) {
    report.add_violation("liveness: an operation never completes");
  }
  wait_for_convergence();
  check_operations_succeed();
  wait_for_convergence();
  if (has_short_write_horizon(get_map())) {
    wait_for_check(check_no_garbage, "collection");
    check_operations_succeed();
    wait_for_convergence();
  }
  check_audit();
  check_status_against_disks(*this);
  workload.check_history();
  if (report.violation.empty()) durability_checker_.check_disk_copies(kSlotCount, "final state:");
}

void CheckedCluster::wait_for_convergence() { wait_for_check(check_convergence, "convergence"); }

void CheckedCluster::wait_for_check(Status (*check)(SimulatedCluster&), const char* goal) {
  const TimePoint deadline = simulator.get_time() + kConvergenceTimeout;
  while (report.violation.empty()) {
    const Status status = check(*this);
    if (status) return;
    if (simulator.get_time() >= deadline) {
      report.add_violation("liveness: no {}: {}", goal, status.error().message);
    }
    simulator.run_for(kConvergencePollInterval);
  }
}

// Reads every key before any write can hide a loss. A gateway may serve its cached copy, so the
// operator reads the key too.
void CheckedCluster::check_operations_succeed() {
  const auto require_success = [this](OperationKind kind, int key_index,
                                      Machine* gateway = nullptr) {
    Operation operation = workload.draw_operation(key_index);
    if (gateway != nullptr) operation.gateway = gateway;
    operation.kind = kind;
    if (report.violation.empty() && !run_operation(operation)) {
      report.add_violation("liveness: after convergence, {}", workload.get_last_error());
    }
  };
  for (int index = 0; index < workload.get_key_count(); ++index) {
    require_success(OperationKind::kGet, index);
    if (get_options().uses_validated_reads())
      require_success(OperationKind::kGet, index, &get_operator());
  }
  for (const OperationKind kind :
       {OperationKind::kList, OperationKind::kDelete, OperationKind::kPut, OperationKind::kPut,
        OperationKind::kHead}) {
    require_success(kind, workload.draw_key_index());
  }
}

// An audit is what finds a flipped bit, so only the second one must then pass.
void CheckedCluster::check_audit() {
  Machine& machine = get_operator();
  for (bool may_fail = damage.has_latent_damage(); report.violation.empty(); may_fail = false) {
    const auto audit = simulator.run_task(*machine.process, audit_cluster(*machine.connection));
    if (audit && audit->is_clean()) break;
    if (!audit) {
      report.add_violation("audit: {}", audit.error().message);
    } else if (may_fail) {
      report.count_event("check: audit finds a flipped bit");
      wait_for_convergence();
    } else {
      report.add_violation("audit: failed_shard_count={} damaged_piece_count={}",
                           audit->failed_shard_count, audit->damaged_piece_count);
    }
  }
}

}  // namespace dodeca
