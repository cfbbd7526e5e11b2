#pragma once

#include <functional>
#include <memory>

#include "runtime/synchronization.h"

namespace dodeca {

// Runs blocking calls for the coroutines of an event loop.
class Executor {
 public:
  // Runs `function` even if the caller is cancelled meanwhile, so it must own what it uses.
  template <class Function>
  Task<std::invoke_result_t<Function&>> run_function(Function function) {
    struct Operation {
      Function function;
      std::optional<std::invoke_result_t<Function&>> result;
      Notifier completed;
    };
    const auto operation = std::make_shared<Operation>(std::move(function));
    submit_job({.execute = [&state = *operation] { state.result.emplace(state.function()); },
                .complete = [operation] { operation->completed.notify_all(); }});
    co_await operation->completed.wait();
    co_return std::move(*operation->result);
  }

 protected:
  struct Job {
    std::function<void()> execute;   // May run concurrently with the event loop.
    std::function<void()> complete;  // Then runs, and is destroyed, on the event loop.
  };

  ~Executor() = default;

 private:
  virtual void submit_job(Job job) = 0;
};

}  // namespace dodeca
