#include "simulation/cluster/harness/random_run.h"

#include <gtest/gtest.h>

#include <atomic>
#include <csignal>
#include <mutex>
#include <thread>

#include "simulation/raft/seed_range.h"

namespace dodeca {
namespace {

// The seeds are divided among this many test cases, which ctest runs in parallel.
constexpr std::uint64_t kPartCount = 32;

thread_local std::uint64_t current_seed = 0;

// A failed DODECA_CHECK ends the process before GoogleTest can name the seed.
void print_current_seed(int signal_number) {
  fmt::print(stderr, "seed={}: signal={}\n", current_seed, signal_number);
  std::signal(signal_number, SIG_DFL);
}

std::uint64_t get_default_seed_count() {
  const bool is_sanitized = __has_feature(address_sanitizer) || __has_feature(thread_sanitizer);
  return (std::thread::hardware_concurrency() >= 8 ? 400 : 96) / (is_sanitized ? 6 : 1);
}

class RandomRunTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  static void TearDownTestSuite() {
    for (const auto& [name, count] : event_counts) fmt::print("{:>12} {}\n", count, name);
  }

  static void run_seeds(std::atomic<std::uint64_t>& next_seed, std::uint64_t end_seed,
                        bool uses_versions) {
    while ((current_seed = next_seed.fetch_add(kPartCount)) < end_seed) {
      const RunReport report = run_random_seed(current_seed, uses_versions);
      const std::scoped_lock lock(mutex);
      if (!report.violation.empty()) {
        ADD_FAILURE() << "seed=" << current_seed << ": " << report.violation;
      }
      for (const auto& [name, count] : report.event_counts) event_counts[name] += count;
    }
  }

  static void run_part(std::uint64_t default_seed_count, bool uses_versions) {
    std::signal(SIGABRT, print_current_seed);
    std::signal(SIGSEGV, print_current_seed);
    const std::uint64_t first_seed = raft::get_environment_integer("DODECA_FIRST_SEED", 0);
    const std::uint64_t seed_count =
        raft::get_environment_integer("DODECA_SEED_COUNT", default_seed_count);
    std::atomic<std::uint64_t> next_seed = first_seed + GetParam();
    // Without a second thread, the reference counts of buffers need no atomic instructions.
    std::vector<std::jthread> threads;
    while (threads.size() + 1 < raft::get_environment_integer("DODECA_THREAD_COUNT", 1)) {
      threads.emplace_back(run_seeds, std::ref(next_seed), first_seed + seed_count, uses_versions);
    }
    run_seeds(next_seed, first_seed + seed_count, uses_versions);
  }

  static inline std::mutex mutex;
  static inline std::map<std::string, std::uint64_t> event_counts;
};

TEST_P(RandomRunTest, KeepsGuarantees) { run_part(get_default_seed_count(), false); }

TEST_P(RandomRunTest, KeepsVersions) { run_part(get_default_seed_count() / 4, true); }

INSTANTIATE_TEST_SUITE_P(Seeds, RandomRunTest, testing::Range<std::uint64_t>(0, kPartCount));

// A lease that is granted during the final audit must not hide its node's pieces from the last
// check.
TEST(FailedSeedTest, LateLeaseLeavesTwelvePieces) {
  EXPECT_EQ(run_random_seed(3040426).violation, "");
}

TEST(FailedSeedTest, BootstrapOutlastsTwoConnectionResets) {
  EXPECT_EQ(run_random_seed(5023946).violation, "");
}

TEST(ReplayTest, SeedReplaysExactly) {
  const std::uint64_t first_hash = run_random_seed(1).trace_hash;
  EXPECT_NE(run_random_seed(2).trace_hash, first_hash);
  EXPECT_EQ(run_random_seed(1).trace_hash, first_hash);
}

}  // namespace
}  // namespace dodeca
