#include <unistd.h>

#include <CLI/CLI.hpp>
#include <list>
#include <mutex>
#include <set>
#include <thread>

#include "config/cluster_file.h"
#include "mock_node.h"
#include "runtime/linux/linux_runtime.h"

namespace dodeca::bench {
namespace {

constexpr Address kListenAddress{0x7f000001, 0};

struct FleetOptions {
  std::string cluster_file;
  int first_rack = 1;
  int rack_count = 1;
  int nodes_per_rack = 20;
  int thread_count = 1;

  int get_node_count() const { return rack_count * nodes_per_rack; }
};

// Prints "EPOCH NANOSECONDS", on the monotonic clock, whenever the lowest epoch of the nodes
// increases. Thread-safe.
class EpochPrinter {
 public:
  explicit EpochPrinter(int node_count) : epoch_by_node_(node_count) {
    epochs_.insert(epoch_by_node_.begin(), epoch_by_node_.end());
  }

  void record_epoch(int node_index, Epoch epoch) {
    const std::lock_guard lock(mutex_);
    const Epoch previous_min_epoch = *epochs_.begin();
    epochs_.erase(epochs_.find(std::exchange(epoch_by_node_[node_index], epoch)));
    epochs_.insert(epoch);
    if (*epochs_.begin() == previous_min_epoch) return;
    fmt::print("{} {}\n", *epochs_.begin(),
               std::chrono::steady_clock::now().time_since_epoch() / 1ns);
    std::fflush(stdout);
  }

 private:
  std::mutex mutex_;
  std::vector<Epoch> epoch_by_node_;
  std::multiset<Epoch> epochs_;
};

[[noreturn]] void exit_with_error(const Error& error) {
  fmt::print(stderr, "mock_nodes: {}\n", error.message);
  std::_Exit(1);
}

Task<> run_nodes(Runtime& runtime, const FleetOptions& options, const ClusterFile& cluster,
                 int thread_index, EpochPrinter& printer) {
  std::list<MockNode> nodes;
  for (int index = thread_index; index < options.get_node_count(); index += options.thread_count) {
    auto server = RpcServer::create(runtime, cluster.connection.credentials, kListenAddress);
    if (!server) exit_with_error(server.error());
    const std::string rack =
        fmt::format("r{:02}", options.first_rack + index / options.nodes_per_rack);
    nodes.emplace_back(runtime, cluster.connection, std::move(*server),
                       fmt::format("{}n{:02}", rack, 1 + index % options.nodes_per_rack), rack,
                       [&printer, index](Epoch epoch) { printer.record_epoch(index, epoch); });
  }
  Notifier never_notified;
  co_await never_notified.wait();
}

int run_command(int argument_count, char** arguments) {
  CLI::App app("Runs storage nodes without disks for bench/control_plane.py, until stdin ends");
  FleetOptions options;
  app.add_option("--cluster-file", options.cluster_file)->required();
  app.add_option("--first-rack", options.first_rack)->check(CLI::Range(1, 1000));
  app.add_option("--racks", options.rack_count)->check(CLI::Range(1, 1000));
  app.add_option("--nodes-per-rack", options.nodes_per_rack)->check(CLI::Range(1, 1000));
  app.add_option("--threads", options.thread_count)->check(CLI::Range(1, 256));
  CLI11_PARSE(app, argument_count, arguments);
  const Result<ClusterFile> cluster = load_cluster_file(options.cluster_file);
  if (!cluster) exit_with_error(cluster.error());

  EpochPrinter printer(options.get_node_count());
  for (int index = 0; index < options.thread_count; ++index) {
    std::thread([&, index] {
      const std::unique_ptr<LinuxRuntime> runtime = LinuxRuntime::create();
      runtime->run_task(run_nodes(*runtime, options, *cluster, index, printer));
    }).detach();
  }
  for (char input = 0; read(STDIN_FILENO, &input, 1) > 0;) {
  }
  std::_Exit(0);  // The threads still use the local variables.
}

}  // namespace
}  // namespace dodeca::bench

int main(int argument_count, char** arguments) {
  return dodeca::bench::run_command(argument_count, arguments);
}
