#include "runtime/linux/inline_executor.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>

#include "runtime/linux/linux_directory.h"
#include "support/linux_disk_fixture.h"

namespace dodeca {
namespace {

class InlineExecutorTest : public testing::Test {
 protected:
  InlineExecutorTest() { executor_.set_max_duration(8ms); }

  Task<> call_function(std::function<void()> function) {
    co_await executor_.run_function([function] {
      function();
      return true;
    });
    ++completion_count_;
  }
  bool run_iteration() {
    on_iteration_();
    if (is_loop_running_) poller_.poll_events(1h);
    run_ready_tasks();
    return is_loop_running_;
  }

  Poller poller_;
  CallbackQueue callbacks_{poller_, create_event_descriptor()};
  std::function<void()> on_iteration_ = [] {};
  bool is_loop_running_ = true;
  int completion_count_ = 0;
  InlineExecutor executor_{callbacks_, [this] { return run_iteration(); }};
  TaskScope scope_;
};

TEST_F(InlineExecutorTest, RunsShortFunctionsOnTheThreadOfTheLoop) {
  EXPECT_TRUE(executor_.accepts_job(7ms));
  EXPECT_FALSE(executor_.accepts_job(8ms));
  std::thread::id thread;
  scope_.spawn(call_function([&] { thread = std::this_thread::get_id(); }));
  EXPECT_TRUE(executor_.run_jobs());
  run_ready_tasks();
  EXPECT_EQ(thread, std::this_thread::get_id());
  EXPECT_EQ(completion_count_, 1);
  EXPECT_FALSE(executor_.run_jobs());
}

TEST_F(InlineExecutorTest, StandbyThreadRunsTheLoopDuringEachHangingFunction) {
  for (int round = 1; round <= 2; ++round) {
    std::atomic<bool> has_iterated = false;
    on_iteration_ = [&] {
      EXPECT_TRUE(executor_.is_on_standby_thread());
      EXPECT_FALSE(executor_.accepts_job(0ms));
      has_iterated = true;
      has_iterated.notify_all();
    };
    scope_.spawn(call_function([&] { has_iterated.wait(false); }));
    executor_.run_jobs();
    run_ready_tasks();
    EXPECT_EQ(completion_count_, round);
    EXPECT_TRUE(executor_.accepts_job(0ms));
  }
}

TEST_F(InlineExecutorTest, FinishWaitsForAHangingFunctionOfACancelledCaller) {
  std::latch is_finishing(1);
  std::atomic<bool> has_returned = false;
  on_iteration_ = [&] {
    scope_.cancel_all();
    is_finishing.count_down();
    executor_.finish_jobs();
    EXPECT_TRUE(has_returned);
    is_loop_running_ = false;
  };
  scope_.spawn(call_function([&] {
    is_finishing.wait();
    has_returned = true;
  }));
  executor_.run_jobs();
  run_ready_tasks();
  EXPECT_EQ(completion_count_, 0);
}

TEST_F(InlineExecutorTest, FinishRunsAQueuedFunctionOnce) {
  int call_count = 0;
  scope_.spawn(call_function([&] { ++call_count; }));
  executor_.finish_jobs();
  EXPECT_EQ(call_count, 1);
  executor_.run_jobs();
  run_ready_tasks();
  EXPECT_EQ(call_count, 1);
  EXPECT_EQ(completion_count_, 1);
}

class InlineWriteTest : public LinuxDiskTest {
 protected:
  InlineWriteTest() {
    directory_.reset();
    directory_ = open_linux_directory(*runtime_, poller_, executor_, path_).value();
  }
  ~InlineWriteTest() override { directory_.reset(); }

  Task<> write_file(std::string name, std::size_t size) {
    const auto file = co_await directory_->open_file(std::move(name), OpenMode::kCreateNew);
    const WriteProgress progress = co_await directory_->write_files(
        {{file.value(), 0, {Buffer(std::string(size, 'a'))}, Durability::kDirect}});
    EXPECT_EQ(progress.completed_count, 1);
  }
  // Returns whether the write has run on this thread.
  bool run_write(const std::string& name, std::size_t size) {
    bool is_inline = false;
    TaskScope scope;
    for (scope.spawn(write_file(name, size)); !scope.empty(); run_ready_tasks()) {
      if (executor_.run_jobs()) {
        is_inline = true;
      } else {
        poller_.poll_events(1h);
      }
    }
    EXPECT_EQ(std::filesystem::file_size(path_ / name), size);
    return is_inline;
  }

  Poller poller_;
  CallbackQueue callbacks_{poller_, create_event_descriptor()};
  InlineExecutor executor_{callbacks_, [] { return false; }};
};

TEST_F(InlineWriteTest, OnlySmallWritesOfAFastDiskBlockTheLoop) {
  executor_.set_max_duration(1h);
  EXPECT_TRUE(run_write("small", kPageSize));
  EXPECT_FALSE(run_write("large", 1 << 20));
  executor_.set_max_duration(1ns);
  EXPECT_FALSE(run_write("slow", kPageSize));
}

}  // namespace
}  // namespace dodeca
