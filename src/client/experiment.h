#pragma once

// Switches and counters for the measurements of journal/gateway-cache.md.

#include <atomic>
#include <cstdio>
#include <cstdlib>

namespace dodeca {

inline int get_experiment_value(const char* name, int default_value = 0) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::atoi(text);
}

// Prints its value at the exit of the process.
struct ExperimentCounter {
  ~ExperimentCounter() {
    if (value > 0) std::fprintf(stderr, "experiment %s=%ld\n", name, value.load());
  }
  void increment() { value.fetch_add(1, std::memory_order_relaxed); }

  const char* name;
  std::atomic<long> value = 0;
};

}  // namespace dodeca
