#include <gtest/gtest.h>

#include <deque>
#include <list>

#include "gateway_fixture.h"
#include "runtime/work_scheduler.h"
#include "s3/transfer/admission_controller.h"
#include "s3/transfer/download_window.h"
#include "support/known_bug.h"

namespace dodeca::s3 {
namespace {

// A first-in, first-out server of a fixed capacity behind an AdmissionController.
class QueueModel {
 public:
  struct Counts {
    int success_count = 0;
    int refusal_count = 0;
    Duration max_latency{};
  };

  // Requests beyond `connection_count` wait in the client.
  explicit QueueModel(std::size_t connection_count, AdmissionController controller = {})
      : connection_count_(connection_count), controller_(controller) {}

  // The rates are per second.
  Counts run_load(Duration duration, double arrival_rate, double service_rate) {
    Counts counts;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (unsent_count_ += arrival_rate / 1000;
           unsent_count_ >= 1 && queue_.size() < connection_count_; --unsent_count_) {
        if (controller_.try_admit(now_)) {
          queue_.emplace_back(&controller_, now_);
        } else {
          ++counts.refusal_count;
        }
      }
      service_credit_ = queue_.empty() ? 0 : service_credit_ + service_rate / 1000;
      for (; service_credit_ >= 1 && !queue_.empty(); --service_credit_, queue_.pop_front()) {
        const Duration latency = now_ - queue_.front().start_time;
        controller_.record_completion(latency, now_);
        ++counts.success_count;
        counts.max_latency = std::max(counts.max_latency, latency);
      }
    }
    return counts;
  }

 private:
  struct RunningRequest {
    RunningRequest(AdmissionController* controller, TimePoint now)
        : ticket(controller), start_time(now) {}

    AdmissionController::Ticket ticket;
    TimePoint start_time;
  };

  std::size_t connection_count_;
  AdmissionController controller_;
  std::list<RunningRequest> queue_;
  TimePoint now_ = TimePoint() + 1h;
  double unsent_count_ = 0;
  double service_credit_ = 0;
};

TEST(AdmissionControllerTest, KeepsGoodputAndLatencyAtFiveTimesTheCapacity) {
  for (const double capacity : {100, 1000, 10'000}) {
    QueueModel model(2000);
    model.run_load(30s, 5 * capacity, capacity);
    const QueueModel::Counts counts = model.run_load(30s, 5 * capacity, capacity);
    EXPECT_GE(counts.success_count, 0.95 * 30 * capacity) << capacity;
    EXPECT_GE(counts.refusal_count, 3.9 * 30 * capacity) << capacity;
    EXPECT_LT(counts.max_latency, 1s) << capacity;

    model.run_load(6s, capacity / 2, capacity);
    EXPECT_EQ(model.run_load(1s, capacity / 2, 0).refusal_count, 0) << "the limit has ended";
  }
}

// Each of 12 threads gets 2 MB/s of a link of 200 Mbit/s.
TEST(AdmissionControllerTest, KeepsReadsBelowTheirTimeoutAtTwoRequestsPerSecond) {
  QueueModel model(40, AdmissionController::create_for_reads());
  model.run_load(40s, 30, 2);
  const QueueModel::Counts counts = model.run_load(60s, 30, 2);
  EXPECT_GE(counts.success_count, 0.95 * 60 * 2);
  EXPECT_LT(counts.max_latency, 5s);
  model.run_load(3s, 30, 1000);
  EXPECT_EQ(model.run_load(10s, 500, 1000).refusal_count, 0) << "the limit has recovered";
}

TEST(AdmissionControllerTest, LimitEndsWhileNoRequestArrives) {
  QueueModel model(2000);
  ASSERT_GT(model.run_load(30s, 500, 100).refusal_count, 0);
  model.run_load(60s, 0, 100);
  EXPECT_EQ(model.run_load(20ms, 10'000, 0).refusal_count, 0) << "a burst before any completion";
  EXPECT_GT(model.run_load(30s, 500, 100).refusal_count, 0) << "a new overload sets a new limit";
}

TEST(AdmissionControllerTest, RefusesNothingForRepeatedStallsBelowTheCapacity) {
  const struct {
    std::size_t connection_count;
    double arrival_rate;
    Duration stall_duration;
  } cases[] = {{1024, 9000, 1300ms}, {1024, 5000, 10s}, {100'000, 7000, 1300ms}};
  for (const auto& [connection_count, arrival_rate, stall_duration] : cases) {
    QueueModel model(connection_count);
    for (int stall_count = 0; stall_count < 5; ++stall_count) {
      EXPECT_EQ(model.run_load(15s, arrival_rate, 10'000).refusal_count, 0) << arrival_rate;
      EXPECT_EQ(model.run_load(stall_duration, arrival_rate, 0).refusal_count, 0) << arrival_rate;
    }
  }
}

using AdmissionTest = ManyConnectionsFixture;

TEST_F(AdmissionTest, OverloadOfReadsRefusesOnlyReadsAndBeforeAnyWork) {
  put_object("key", "content");
  int operation_count = 0;
  backend_.before_object_operation = [&] {
    ++operation_count;
    return server_process_.sleep_for(2s);
  };
  for (int index = 0; index < 400; ++index) {
    start_request({"HEAD", "/bucket/key"});
    simulator_.run_for(20ms);
  }
  EXPECT_EQ(connections_.front().read_response(false).status, 200);
  for (int index = 0; index < 40; ++index) start_request({"HEAD", "/bucket/key"});
  simulator_.run_for(10ms);

  const int admitted_count = operation_count;
  const TimePoint start_time = simulator_.get_time();
  EXPECT_EQ(get_outcome({"GET", "/bucket/key"}), "503 SlowDown");
  EXPECT_LT(simulator_.get_time() - start_time, 100ms);
  EXPECT_EQ(operation_count, admitted_count);
  EXPECT_EQ(get_outcome({"PUT", "/bucket/other", {}, "content"}), "200");
  simulator_.run_for(3s);
  EXPECT_EQ(get_content("key"), "content");
}

TEST_F(AdmissionTest, RefusalsLeaveTheEventLoopToAdmittedRequestsForABoundedTime) {
  backend_.before_object_operation = [&] { return server_process_.sleep_for(2s); };
  for (int index = 0; index < 400; ++index) {
    start_request({"HEAD", "/bucket/key"});
    simulator_.run_for(20ms);
  }
  for (int index = 0; index < 40; ++index) start_request({"HEAD", "/bucket/key"});
  std::deque<TestConnection> connections;
  while (connections.size() < 4 * S3Service::kRefusalsPerIteration)
    connections.emplace_back(simulator_, client_process_, address_2_);
  const auto count_refusals = [&] {
    return service_.get_traffic_meter().select_statistics(RequestClass::kRead).server_error_count;
  };
  // Each iteration takes 1 ns.
  const auto run_iterations_after = [&](Duration pause_duration) {
    server_process_.pause();
    simulator_.run_for(pause_duration);
    server_process_.resume();
    simulator_.run_for(1ns);
  };
  simulator_.get_network().get_options().split_probability = 0;
  simulator_.run_for(10ms);
  const std::uint64_t initial_count = count_refusals();
  server_process_.pause();
  for (TestConnection& connection : connections)
    ASSERT_TRUE(connection.send_bytes(format_request({"HEAD", "/bucket/key"})));
  run_iterations_after(10ms);
  EXPECT_EQ(count_refusals() - initial_count, S3Service::kRefusalsPerIteration);
  run_iterations_after(2s);
  EXPECT_EQ(count_refusals() - initial_count, connections.size());
}

TEST_F(AdmissionTest, ExcessUploadsAreRefusedQuicklyBeforeTheirBodyAndAdmittedOnesFinish) {
  const Request upload{
      "PUT", "/bucket/key", {{"expect", "100-continue"}}, std::string(8 << 20, 'x')};
  const auto start_upload = [&] {
    TestConnection connection = open_connection();
    EXPECT_TRUE(connection.send_bytes(format_header(upload)));
    return connection;
  };
  TestConnection admitted_connection = start_upload();
  EXPECT_EQ(admitted_connection.read_response(false).status, 100);
  EXPECT_EQ(start_upload().read_response().get_outcome(), "503 SlowDown");

  const TimePoint start_time = simulator_.get_time();
  EXPECT_EQ(start_upload().read_response().get_outcome(), "503 SlowDown");
  EXPECT_LT(simulator_.get_time() - start_time, 100ms);
  ASSERT_TRUE(admitted_connection.send_bytes(upload.body));
  EXPECT_EQ(admitted_connection.read_response().status, 200);
}

TEST_F(AdmissionTest, BodiesOfRefusedUploadsAreDiscardedAsBackgroundWork) {
  simulator_.get_network().get_options().split_probability = 0;
  while (connections_.size() < 100)
    start_request({"PUT", "/absent/key", {{"content-length", "9000000"}}});
  simulator_.run_for(1s);
  server_process_.pause();
  for (TestConnection& connection : connections_)
    ASSERT_TRUE(connection.send_bytes(std::string(32 << 10, 'a')));
  simulator_.run_for(1s);
  server_process_.resume();
  // Each iteration of the event loop takes 1 ns.
  simulator_.run_for(1ns);
  server_process_.pause();
  simulator_.run_for(10s);
  server_process_.resume();
  const TimePoint start_time = simulator_.get_time();
  simulator_.run_task(server_process_,
                      server_process_.get_scheduler().wait_for_turn(WorkClass::kMaintenance, 1));
  EXPECT_GT(simulator_.get_time() - start_time, 2ns);
  simulator_.run_for(1s);
  EXPECT_GT(server_2_.get_connection_count(), 50) << "the wait for a turn counts as no timeout";
}

// The first upload stands for those to a placement group with three hung disks.
TEST_F(AdmissionTest, StalledUploadLeavesBuffersToTheOtherUploadsOfItsClient) {
  const std::string body(4 << 20, 'a');
  backend_.before_commit = [&] { return server_process_.sleep_for(76s); };
  start_request({"PUT", "/bucket/stalled", {}, body});
  simulator_.run_for(1s);
  backend_.before_commit = nullptr;
  TestConnection connection = open_connection();
  ASSERT_TRUE(connection.send_bytes(
      format_header({"PUT", "/bucket/other", {{"expect", "100-continue"}}, body})));
  EXPECT_KNOWN_BUG("H117", connection.read_response(false).status == 100);
}

TEST_F(AdmissionTest, PausedDownloadsAreBoundedAndDelayNoOtherRequest) {
  const std::string content(4 << 20, 'a');
  put_object("small", "content");
  put_object("large", content);
  const std::size_t max_download_count = kMaxBufferedBytes * 3 / 8 / DownloadWindow::kMinSize;
  for (std::size_t index = 0; index < max_download_count; ++index) {
    start_request({"GET", "/bucket/large"});
  }
  simulator_.run_for(1s);
  EXPECT_EQ(get_content("large").substr(0, 20), "503 SlowDown");

  simulator_.run_for(MemoryPool::kWaitTimeout);
  TestConnection& waiting_download = start_request({"GET", "/bucket/large"});
  simulator_.run_for(1s);
  const TimePoint start_time = simulator_.get_time();
  EXPECT_EQ(get_content("small"), "content");
  put_object("upload", content);
  EXPECT_LT(simulator_.get_time() - start_time, 1s) << "they must not queue behind the download";
  connections_.pop_front();
  EXPECT_TRUE(waiting_download.read_response().body == content);
}

TEST_F(AdmissionTest, PlayersThatPauseAfterAFastStartReturnTheirBuffers) {
  put_object("large", std::string(24 << 20, 'a'));
  for (int index = 0; index < 3; ++index)
    start_request({"GET", "/bucket/large"}).receive_bytes(8 << 20);
  const std::size_t max_download_count = kMaxBufferedBytes * 3 / 8 / DownloadWindow::kMinSize;
  while (connections_.size() < max_download_count * 9 / 10) start_request({"GET", "/bucket/large"});
  simulator_.run_for(2 * MemoryPool::kWaitTimeout);
  EXPECT_EQ(service_.get_traffic_meter().select_statistics(RequestClass::kRead).server_error_count,
            0);
  EXPECT_TRUE(connections_.front().read_response().body == std::string(24 << 20, 'a'));
}

TEST_F(AdmissionTest, SmallCopyDoesNotWaitForLargeUploads) {
  put_object("source", "a");
  start_request({"PUT", "/bucket/upload", {{"content-length", "9000000"}}});
  simulator_.run_for(100ms);
  EXPECT_EQ(get_outcome({"PUT", "/bucket/copy", {{"x-amz-copy-source", "bucket/source"}}}), "200");
}

TEST_F(AdmissionTest, BatchesRunOnlyTheDeletionsThatTheyHaveReserved) {
  std::string body = "<Delete>";
  for (int index = 0; index < 32; ++index)
    body += fmt::format("<Object><Key>{}</Key></Object>", index);
  std::size_t deletion_count = 0;
  backend_.before_object_operation = [&] {
    ++deletion_count;
    return server_process_.sleep_for(2 * MemoryPool::kWaitTimeout);
  };
  for (int index = 0; index < 100; ++index)
    start_request({"POST", "/bucket?delete=", {}, body + "</Delete>"});
  simulator_.run_for(1s);
  EXPECT_LT(deletion_count * (32 << 10), kMaxBufferedBytes / 2);
  backend_.before_object_operation = nullptr;
  put_object("small", "content");
  // A batch without free memory runs with one worker, instead of being refused.
  for (TestConnection& connection : connections_)
    EXPECT_EQ(connection.read_response().get_outcome(), "200");
}

TEST_F(AdmissionTest, UnreadBucketListingsAreBounded) {
  for (int index = 0; index < 3000; ++index)
    ASSERT_EQ(get_outcome({"PUT", fmt::format("/{:063}", index)}), "200");
  const std::size_t size = send_request({"GET", "/"}).body.size();
  while (connections_.size() * size < kMaxBufferedBytes / 2) start_request({"GET", "/"});
  simulator_.run_for(100ms);
  EXPECT_EQ(get_outcome({"GET", "/"}), "503 SlowDown");

  simulator_.run_for(MemoryPool::kWaitTimeout);
  TestConnection& waiting_listing = start_request({"GET", "/"});
  simulator_.run_for(1s);
  while (connections_.size() > 1) connections_.pop_front();
  EXPECT_EQ(waiting_listing.read_response().body.size(), size);
}

}  // namespace
}  // namespace dodeca::s3
