#include "simulation/cluster/harness/random_run.h"

#include "common/rare_path.h"
#include "simulation/cluster/checkers/credential_checker.h"
#include "simulation/cluster/checkers/garbage_checker.h"
#include "simulation/cluster/checkers/status_checker.h"
#include "simulation/cluster/harness/fault_injector.h"
#include "simulation/cluster/harness/seed_watchdog.h"
#include "simulation/cluster/workloads/multipart_workload.h"
#include "simulation/cluster/workloads/random_operator.h"
#include "simulation/cluster/workloads/tail_workload.h"
#include "simulation/cluster/workloads/version_workload.h"

namespace dodeca {
namespace {

constexpr std::uint64_t kMinOperationCount = 1000;
constexpr Duration kFaultPhaseTimeout = 2h;
// In CPU time. A seed takes about a second, and a few minutes at most with the sanitizers.
constexpr Duration kSeedTimeout = 10min;
// Per acknowledgement. Opening a copy of every disk costs a tenth of a run.
constexpr double kDiskCopyProbability = 0.001;

LatencyDistribution draw_latency(Random& random) {
  return {.maximum = draw_choice<Duration>(random, {500us, 3ms, 15ms}),
          .long_delay_probability = draw_choice(random, {0.0, 0.0, 0.001, 0.01}),
          .max_long_delay = 150ms};
}

ClusterOptions draw_cluster_options(Random& random) {
  ClusterOptions options;
  options.rack_count = draw_choice(random, {12, 12, 12, 13});
  options.node_count = options.rack_count + draw_choice(random, {0, 1, 2, 4});
  options.monitor_count = draw_choice(random, {3, 5, 5});
  options.gateway_count = random.draw_between(2, 4);
  options.group_count = draw_choice(random, {2, 4, 4, 8});
  // Small disks have small segments, which are compacted within a run.
  options.node_capacity_bytes = draw_choice(random, {64 << 20, 1 << 30});
  options.reserve_file_bytes = 1 << 20;
  options.settings = draw_short_timer_settings(random);
  options.network = {.latency = draw_latency(random),
                     .split_probability = draw_choice(random, {0.0, 0.0, 0.05}),
                     .reset_probability = draw_choice(random, {0.0, 0.0, 0.0, 0.0002})};
  options.disk_latency = draw_latency(random);
  if (random.draw_bool(0.6)) {
    options.settings["max_write_duration"] = draw_choice(random, {"2s", "2s", "3s", "6s"});
  }
  options.cache_bytes = draw_choice(random, {0, 16 << 10, 2 << 20, 16 << 20});
  options.witness = draw_choice(
      random, {kEagerWitness, kEagerWitness, {.min_concurrency = 2}, {.min_concurrency = 100}});
  options.shares_cache = random.draw_bool(0.3);
  options.announcement_capacity = draw_choice(random, {2, 16, 1 << 16});
  // A generator of its own leaves the other draws of a seed independent of these.
  Random index_random = random;
  if (index_random.draw_bool(0.4)) {
    options.index_cache_bytes = draw_choice(index_random, {2 << 10, 16 << 10, 1 << 20});
    options.index_miss_probability = draw_choice(index_random, {0.1, 0.5, 1.0});
    options.index_filter_miss_probability = draw_choice(index_random, {0.0, 0.2});
  }
  options.copy_cache_bytes = draw_choice(index_random, {0, 64 << 10, 8 << 20, 8 << 20});
  return options;
}

WorkloadOptions draw_workload_options(Random& random) {
  WorkloadOptions options;
  options.key_count = draw_choice(random, {8, 20, 40});
  options.hot_key_count = random.draw_between(1, 4);
  options.write_probability = draw_choice(random, {0.05, 0.15, 0.3, 0.45});
  options.large_object_probability = draw_choice(random, {0.005, 0.005, 0.02});
  options.revision_probability = draw_choice(random, {0.0, 0.0, 0.2, 0.8});
  options.mean_burst_interval = draw_choice(random, {50ms, 100ms, 200ms});
  return options;
}

RunReport run_cluster(std::uint64_t seed, bool uses_versions) {
  Random random(~seed);
  ClusterOptions cluster_options = draw_cluster_options(random);
  if (seed % 4 == 0 && !uses_versions)
    cluster_options.initial_feature_version = kMinServedFeatureVersion;
  if (seed >= kFirstTailSeed) cluster_options.initial_feature_version = kLatestFeatureVersion;
  if (seed % 8 == 2) cluster_options.initial_feature_version = kFeatureVersion4;
  if (seed % 4 == 1) cluster_options.fast_capacity_bytes = kMinFastCapacity;
  WorkloadOptions workload_options = draw_workload_options(random);
  if (seed % 3 == 0) workload_options.condition_probability = seed % 2 == 0 ? 0.4 : 0.9;
  CheckedCluster cluster(seed, cluster_options, workload_options, kDiskCopyProbability);
  if (!cluster.report.violation.empty()) return cluster.report;
  if (!import_checked_key(cluster)) cluster.report.add_violation("the key import fails");
  MultipartWorkload multipart(cluster);
  std::optional<VersionWorkload> versions;
  if (uses_versions) versions.emplace(cluster).start_operations();
  FaultInjector faults(cluster);
  std::optional<TailWorkload> tails;
  if (seed >= kFirstTailSeed) tails.emplace(cluster).start_operations();
  RandomOperator random_operator(cluster);

  cluster.workload.set_enabled(true);
  multipart.set_enabled(random.draw_bool(0.5));
  faults.start_faults();
  random_operator.start_commands();
  if (!cluster.wait_until(
          [&] { return cluster.workload.get_completed_count() >= kMinOperationCount; },
          kFaultPhaseTimeout)) {
    cluster.report.add_violation("liveness: the operations do not complete");
  }
  log_info("the faults end");
  cluster.workload.set_enabled(false);
  multipart.set_enabled(false);
  if (tails) tails->stop_operations();
  faults.stop_faults();
  cluster.simulator.get_network().get_options().reset_probability = 0;
  random_operator.stop_commands();
  random_operator.resume_rebalance();
  if (versions) versions->stop_operations();
  multipart.close_uploads_and_check();
  cluster.check_final_state();
  if (versions) versions->check_histories();
  if (versions && seed % 2 == 0) {
    versions->remove_all_versions();
    cluster.check_final_state();
  }
  check_disks_lack_secret(cluster);
  if (tails) tails->check_objects();
  if (tails && seed % 2 == 0) {
    tails->delete_objects();
    cluster.check_final_state();
  }
  if (has_short_write_horizon(cluster.get_map())) multipart.check_no_parts();
  if (cluster.report.violation.empty() && random.draw_bool(0.25)) {
    check_status_under_faults(cluster, random);
    cluster.check_final_state();
  }

  RunReport& report = cluster.report;
  report.count_event("run: seeds");
  report.count_event("run: virtual seconds", cluster.simulator.get_time().time_since_epoch() / 1s);
  report.count_event("run: events", cluster.simulator.get_event_count());
  report.trace_hash = cluster.simulator.get_trace_hash();
  return report;
}

}  // namespace

RunReport run_random_seed(std::uint64_t seed, bool uses_versions) {
  const SeedWatchdog watchdog(seed, kSeedTimeout);
  RarePathCounts counts;
  rare_path_counts = &counts;
  RunReport report = run_cluster(seed, uses_versions);
  rare_path_counts = nullptr;
  for (const auto& [name, count] : counts) report.count_event(fmt::format("path: {}", name), count);
  return report;
}

}  // namespace dodeca
