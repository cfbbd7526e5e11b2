#include <fmt/chrono.h>
#include <gtest/gtest.h>

#include <deque>
#include <list>

#include "gateway_fixture.h"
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

class AdmissionTest : public GatewayFixture {
 protected:
  // The fixture's server has too few connections.
  TestConnection& start_request(const Request& request) {
    TestConnection& connection = connections_.emplace_back(simulator_, client_process_, address_2_);
    EXPECT_TRUE(connection.send_bytes(format_request(request)));
    return connection;
  }

  // Signs `request`, and sends it on an open connection after `delay`, as a retransmission does.
  TestConnection& start_late_request(const Request& request, Duration delay = 300ms) {
    TestConnection& connection = start_request({"HEAD", "/bucket"});
    EXPECT_EQ(connection.read_response(false).status, 200);
    const std::string bytes = format_request(request);
    simulator_.run_for(delay);
    EXPECT_TRUE(connection.send_bytes(bytes));
    return connection;
  }

  Address address_2_{make_host(1), 9001};
  HttpServer server_2_{server_process_, *server_process_.get_network().listen(address_2_, {}),
                       service_, 1000};
  std::deque<TestConnection> connections_;
};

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

TEST_F(AdmissionTest, CopyThatWaitsForBuffersEndsWithItsClient) {
  put_object("source", std::string(4 << 20, 'a'));
  start_request({"PUT", "/bucket/upload", {{"content-length", "9000000"}}});
  simulator_.run_for(100ms);
  start_request({"PUT", "/bucket/copy", {{"x-amz-copy-source", "bucket/source"}}});
  simulator_.run_for(1500ms);
  connections_.pop_back();
  put_object("copy", "newer");
  connections_.pop_back();
  simulator_.run_for(10s);
  EXPECT_EQ(get_content("copy").substr(0, 10), "newer");
}

TEST_F(AdmissionTest, ResumedGatewayBeginsNoWriteOfAClientThatHasTimedOut) {
  put_object("source", "source");
  const Request requests[] = {{"PUT", "/bucket/a", {{"x-amz-copy-source", "bucket/source"}}},
                              {"PUT", "/bucket/a", {}, "older"},
                              {"DELETE", "/bucket/a"}};
  for (const Request& request : requests) {
    put_object("a", "newer");
    server_process_.pause();
    start_request(request);
    simulator_.run_for(3s);
    connections_.clear();
    simulator_.run_for(1s);
    server_process_.resume();
    simulator_.run_for(1s);
    EXPECT_EQ(get_content("a"), "newer");
  }
}

// After a partition, TCP delivers an old request and its FIN together.
TEST_F(AdmissionTest, NoCopyOrDeletionBeginsOnAClosedConnection) {
  put_object("source", "source");
  put_object("a", "newer");
  server_process_.pause();
  start_request({"PUT", "/bucket/a", {{"x-amz-copy-source", "bucket/source"}}}).close_output();
  start_request({"DELETE", "/bucket/a"}).close_output();
  simulator_.run_for(100ms);
  server_process_.resume();
  simulator_.run_for(1s);
  EXPECT_EQ(get_content("a"), "newer");
}

// After a retransmission timeout, the FIN follows the request by one round trip.
TEST_F(AdmissionTest, NoWriteCommitsIfItsConnectionClosesWithinOneRoundTrip) {
  constexpr Duration kRoundTripTime = 100ms;
  put_object("source", "source");
  simulator_.get_network().get_options().hang_up_delay = 2 * kRoundTripTime;
  const Request requests[] = {{"PUT", "/bucket/a", {{"x-amz-copy-source", "bucket/source"}}},
                              {"PUT", "/bucket/a", {}, "older"},
                              {"PUT", "/bucket/a?tagging=", {}, "<Tagging><TagSet/></Tagging>"},
                              {"DELETE", "/bucket/a"}};
  for (const bool is_new_connection : {true, false}) {
    SCOPED_TRACE(is_new_connection);
    const auto send_write = [&](const Request& request) -> TestConnection& {
      return is_new_connection ? start_request(request) : start_late_request(request);
    };
    for (const Request& request : requests) {
      put_object("a", "newer");
      auto& connection = send_write(request);
      simulator_.run_for(kRoundTripTime);
      connection.close_output();
      EXPECT_EQ(connection.read_response().status, 400) << request.method;
      EXPECT_EQ(get_content("a"), "newer") << request.method;
      EXPECT_EQ(send_write(request).read_response().status / 100, 2) << request.method;
    }
  }
}

TEST_F(AdmissionTest, ContinueResponseDoesNotShortenTheWaitForAClose) {
  put_object("a", "newer");
  simulator_.get_network().get_options().hang_up_delay = 200ms;
  const Request request{"PUT", "/bucket/a", {{"expect", "100-continue"}}, "older"};
  TestConnection connection = open_connection();
  simulator_.run_for(300ms);
  ASSERT_TRUE(connection.send_bytes(format_header(request)));
  ASSERT_EQ(connection.read_response(false).status, 100);
  ASSERT_TRUE(connection.send_bytes(request.body));
  simulator_.run_for(100ms);
  connection.close_output();
  EXPECT_EQ(connection.read_response().get_outcome(), "400 RequestTimeout");
  EXPECT_EQ(get_content("a"), "newer");
}

// The round trip to a proxy says nothing about that to its client.
TEST_F(AdmissionTest, OldRequestWaitsForTheCloseThatAProxyPassesOn) {
  put_object("a", "newer");
  const Request request{"PUT", "/bucket/a", {}, "older"};
  const std::string bytes = format_request(request);
  TestConnection& tcp_proxy = start_late_request(request, 3s);
  TestConnection http_proxy = open_connection();
  ASSERT_TRUE(http_proxy.send_bytes(bytes));
  simulator_.run_for(200ms);
  tcp_proxy.close_output();
  http_proxy.close_output();
  EXPECT_EQ(tcp_proxy.read_response().status, 400);
  EXPECT_EQ(http_proxy.read_response().status, 400);
  EXPECT_EQ(get_content("a"), "newer");
}

TEST_F(AdmissionTest, OldRequestWaitsForTheCloseOnAConnectionThatAProxyShares) {
  const std::string bytes = format_request({"PUT", "/bucket/a", {}, "older"});
  simulator_.run_for(3s);
  TestConnection& connection = start_request({"PUT", "/bucket/a", {}, "newer"});
  ASSERT_EQ(connection.read_response().status, 200);
  ASSERT_TRUE(connection.send_bytes(bytes));
  simulator_.run_for(200ms);
  connection.close_output();
  EXPECT_EQ(connection.read_response().status, 400);
  EXPECT_EQ(get_content("a"), "newer");
}

TEST_F(AdmissionTest, WriteOnABusyConnectionWaitsForNoCloseDespiteASlowClock) {
  simulator_.get_network().get_options().hang_up_delay = 200ms;
  const std::string bytes = format_request({"PUT", "/bucket/a", {}, "content"});
  simulator_.run_for(1min);
  TestConnection connection = open_connection();
  ASSERT_TRUE(connection.send_bytes(bytes));
  ASSERT_EQ(connection.read_response().status, 200);
  const TimePoint start_time = simulator_.get_time();
  ASSERT_TRUE(connection.send_bytes(bytes));
  EXPECT_EQ(connection.read_response().status, 200);
  EXPECT_LT(simulator_.get_time() - start_time, 100ms);
}

TEST_F(AdmissionTest, BodyThatAnOperationIgnoresDoesNotSkipTheCheckForAClose) {
  put_object("source", "source");
  simulator_.get_network().get_options().hang_up_delay = 200ms;
  const Request requests[] = {
      {"PUT",
       "/bucket/a",
       {{"x-amz-copy-source", "bucket/source"}, {"transfer-encoding", "chunked"}},
       "0\r\n\r\n"},
      {"DELETE", "/bucket/a", {{"transfer-encoding", "chunked"}}, "0\r\n\r\n"}};
  for (const Request& request : requests) {
    put_object("a", "newer");
    auto& connection = start_late_request(request);
    simulator_.run_for(100ms);
    connection.close_output();
    EXPECT_EQ(connection.read_response().status, 400) << request.method;
    EXPECT_EQ(get_content("a"), "newer") << request.method;
  }
}

TEST_F(AdmissionTest, WriteDoesNotBeginIfItsClientLeavesWhileItReadsTheKey) {
  backend_.committed_map.header.feature_version = kLatestFeatureVersion;
  const Request requests[] = {{"PUT", "/bucket/a?tagging=", {}, "<Tagging><TagSet/></Tagging>"},
                              {"DELETE", "/bucket/a?tagging="},
                              {"DELETE", "/bucket/a", {{"if-match", "*"}}},
                              {"PUT",
                               "/bucket/a",
                               {{"if-match", "*"},
                                {"x-amz-copy-source", "bucket/a"},
                                {"x-amz-metadata-directive", "REPLACE"},
                                {"x-amz-tagging-directive", "REPLACE"}}}};
  for (const Request& request : requests) {
    put_object("a", "newer", {{"x-amz-tagging", "a=b"}});
    backend_.before_object_operation = [this] { return server_process_.sleep_for(200ms); };
    auto& connection = start_request(request);
    // A copy reads its source first.
    simulator_.run_for(request.headers.contains("x-amz-copy-source") ? 300ms : 100ms);
    connection.close_output();
    EXPECT_EQ(connection.read_response().status, 400) << request.method << request.target;
    EXPECT_EQ(send_request({"HEAD", "/bucket/a"}).headers["x-amz-tagging-count"], "1");
  }
}

constexpr const char* kStrictUserAgent = "curl/7.88.1";

class LostCloseTest : public AdmissionTest, public testing::WithParamInterface<bool> {
 protected:
  LostCloseTest() { put_object("source", "source"); }

  // Returns after the request has arrived. It then waits for 5 s, in the socket or for the nodes.
  TestConnection& start_delayed_request(Request request) {
    request.headers.emplace("user-agent", kStrictUserAgent);
    backend_.before_commit = nullptr;
    put_object("a", "newer");
    if (GetParam()) {
      server_process_.pause();
      simulator_.schedule_event(5s, [this] { server_process_.resume(); });
    } else {
      backend_.before_commit = [this] { return server_process_.sleep_for(5s); };
    }
    TestConnection& connection = start_request(request);
    simulator_.run_for(100ms);
    return connection;
  }

  const std::vector<Request> requests_ = {
      {"PUT", "/bucket/a", {}, "older"},
      {"PUT", "/bucket/a", {{"x-amz-copy-source", "bucket/source"}}},
      {"DELETE", "/bucket/a"},
      {"POST",
       "/bucket?delete=",
       {},
       "<Delete><Object><Key>b</Key></Object><Object><Key>a</Key></Object></Delete>"}};
};
INSTANTIATE_TEST_SUITE_P(IsPaused, LostCloseTest, testing::Bool());

TEST_P(LostCloseTest, DelayedWriteDoesNotCommitUnlessItsClientAnswers) {
  for (const Request& request : requests_) {
    start_delayed_request(request);
    simulator_.get_network().isolate_host(client_process_.get_host());
    connections_.clear();
    simulator_.run_for(1min);
    simulator_.get_network().heal_partitions();
    EXPECT_EQ(get_content("a"), "newer") << request.method;
  }
}

// HAProxy notices its client's reset only when it forwards another byte.
TEST_P(LostCloseTest, DelayedWriteWaitsForAProxyThatClosesAfterTheSecondProbe) {
  TestConnection& proxy = start_delayed_request({"DELETE", "/bucket/a"});
  proxy.receive_bytes(2);
  simulator_.run_for(30ms);
  proxy.close_output();
  EXPECT_GE(proxy.read_response().status, 400);
  EXPECT_EQ(get_content("a"), "newer");
}

TEST_P(LostCloseTest, DelayedWriteCommitsOnceItsClientAnswers) {
  for (const Request& request : requests_) {
    TestConnection& connection = start_delayed_request(request);
    simulator_.get_network().isolate_host(client_process_.get_host());
    simulator_.run_for(15s);
    simulator_.get_network().heal_partitions();
    EXPECT_EQ(connection.read_response().status / 100, 2) << request.method;
    ASSERT_TRUE(connection.send_bytes(format_request({"GET", "/bucket/a"})));
    EXPECT_THAT(connection.read_response().body,
                testing::AnyOf("older", "source", testing::HasSubstr("NoSuchKey")));
  }
}

TEST_P(LostCloseTest, BrowserGetsNoByteBeforeItsWriteHasCommitted) {
  TestConnection& browser =
      start_delayed_request({"PUT",
                             "/bucket/a",
                             {{"origin", "http://example.com"}, {"connection", "keep-alive"}},
                             "older"});
  browser.receive_bytes(1);
  EXPECT_EQ(get_content("a"), "older");
  EXPECT_EQ(browser.read_response().status, 200);
}

TEST_P(LostCloseTest, UnknownClientGetsNoByteBeforeItsWriteHasCommitted) {
  for (const char* user_agent :
       {"libwww-perl/6.68", "Python-urllib/2.7", "Boto/2.49.0 Python/2.7.18", kOmitted}) {
    TestConnection& connection =
        start_delayed_request({"PUT", "/bucket/a", {{"user-agent", user_agent}}, "older"});
    connection.receive_bytes(1);
    EXPECT_EQ(get_content("a"), "older") << user_agent;
    EXPECT_EQ(connection.read_response().status, 200) << user_agent;
  }
}

// The FIN is lost, so the client's socket stays silent until a byte provokes its reset.
TEST_P(LostCloseTest, DelayedWriteOfAnUnknownClientWhoseCloseIsLostHasNoEffect) {
  const auto run_deletion = [this](const char* user_agent) {
    start_delayed_request({"DELETE", "/bucket/a", {{"user-agent", user_agent}}}).receive_bytes(1);
    connections_.clear();
    simulator_.run_for(1min);
    return get_content("a");
  };
  EXPECT_EQ(run_deletion(kStrictUserAgent), "newer");
  EXPECT_KNOWN_BUG("L17", run_deletion(kOmitted) == "newer");
}

TEST_P(LostCloseTest, OnlyAKnownClientGetsKeyUpdates) {
  for (const auto& [user_agent, expected_count] :
       {std::pair("ESP32 HTTP Client/1.0", 0), {"Wget/1.21.3", 3}}) {
    const Request request{"PUT", "/bucket/a", {{"user-agent", user_agent}}, "older"};
    EXPECT_EQ(start_delayed_request(request).read_response().status, 200);
    EXPECT_EQ(simulator_.get_network().get_counters().control_message_count, expected_count);
  }
}

TEST_P(LostCloseTest, WriteOfFfmpegCommitsAlthoughItClosesAfterItsLastByte) {
  // With -user_agent, only the second header remains.
  for (const Headers& headers :
       {Headers{{"user-agent", "Lavf/59.27.100"}}, Headers{{"icy-metadata", "1"}}}) {
    put_object("b", "segment");
    start_request({"DELETE", "/bucket/b", headers});
    connections_.clear();
    simulator_.run_for(1s);
    EXPECT_EQ(get_content("b"), "404 NoSuchKey");
    start_delayed_request({"PUT", "/bucket/a", headers, "video"});
    connections_.clear();
    simulator_.run_for(6s);
    EXPECT_EQ(get_content("a"), "video");
    backend_.before_commit = nullptr;
  }
}

TEST_F(AdmissionTest, FfmpegIsAlsoKnownByTheOrderOfItsHeaders) {
  const Headers headers = {{"content-length", kOmitted},
                           {"x-amz-content-sha256", "UNSIGNED-PAYLOAD"}};
  for (const auto& [lines, is_rewritten_by_proxy] :
       {std::pair("Connection: close\r\nTransfer-Encoding: chunked\r\nAccept: */*\r\n", true),
        {"Transfer-Encoding: chunked\r\nAccept: */*\r\nConnection: close\r\n", false}}) {
    std::string bytes = format_request({"PUT", "/bucket/a", headers, "5\r\nvideo\r\n0\r\n\r\n"});
    bytes.insert(bytes.find('\n') + 1, lines);
    server_process_.pause();
    ASSERT_TRUE(open_connection().send_bytes(bytes));
    simulator_.run_for(100ms);
    server_process_.resume();
    simulator_.run_for(1s);
    if (is_rewritten_by_proxy) {
      EXPECT_KNOWN_BUG("L30", get_content("a") == "video");
    } else {
      EXPECT_EQ(get_content("a"), "video");
    }
  }
}

TEST_F(AdmissionTest, FfmpegIsDistinguishedFromRubyBehindHaproxy) {
  const Headers headers = {{"content-length", kOmitted},
                           {"x-amz-content-sha256", "UNSIGNED-PAYLOAD"}};
  for (const auto& [extra_line, expected_content] :
       {std::pair("accept-encoding: gzip\r\n", "404 NoSuchKey"), {"", "video"}}) {
    std::string bytes = format_request({"PUT", "/bucket/a", headers, "5\r\nvideo\r\n0\r\n\r\n"});
    const std::string_view host_line = "host: gateway\r\n";
    bytes.erase(bytes.find(host_line), host_line.size());
    bytes.insert(bytes.find('\n') + 1,
                 fmt::format("transfer-encoding: chunked\r\nuser-agent: app\r\n{}accept: */*\r\n{}",
                             extra_line, host_line));
    backend_.before_commit = [this] { return server_process_.sleep_for(100ms); };
    ASSERT_TRUE(open_connection().send_bytes(bytes));
    simulator_.run_for(1s);
    EXPECT_EQ(get_content("a"), expected_content);
  }
}

Request add_attempt_headers(Request request, int number) {
  request.headers["amz-sdk-invocation-id"] = "id" + request.body;
  request.headers["amz-sdk-request"] =
      fmt::format("ttl=20130524T000100Z; attempt={}; max=5", number);
  return request;
}

TEST_P(LostCloseTest, DelayedWriteDoesNotCommitAfterItsRepetitionDespiteAnOpenConnection) {
  for (const Request& request : requests_) {
    TestConnection& proxy = start_delayed_request(add_attempt_headers(request, 1));
    backend_.before_commit = nullptr;
    ASSERT_EQ(send_request(add_attempt_headers(request, 2)).status / 100, 2);
    put_object("a", "newer");
    EXPECT_NE(proxy.read_response().status / 100, 2) << request.method;
    EXPECT_EQ(get_content("a"), "newer") << request.method;
  }
}

TEST_P(LostCloseTest, RepetitionOfAnotherRequestWithTheSameIdCancelsNothing) {
  ASSERT_EQ(get_outcome(add_attempt_headers({"DELETE", "/bucket/a"}, 1)), "204");
  EXPECT_EQ(backend_.attempt_query_count, 1) << "a prompt write has only the query in its probe";
  ASSERT_EQ(get_outcome(add_attempt_headers({"DELETE", "/bucket/b"}, 2)), "204");
  ASSERT_EQ(get_outcome(add_attempt_headers({"PUT", "/bucket/a"}, 2)), "200");
  const Request request = add_attempt_headers({"DELETE", "/bucket/a"}, 1);
  EXPECT_EQ(start_delayed_request(request).read_response().status, 204);
}

// Forked processes of this SDK have equal invocation ids.
Request add_cpp_sdk_headers(Request request, int number) {
  request.headers["user-agent"] = "aws-sdk-cpp/1.11.594 ua/2.1 api/S3";
  return add_attempt_headers(std::move(request), number);
}

TEST_F(AdmissionTest, WriteThatArrivesJustAfterItsRetryDoesNotCommit) {
  const Request request{"DELETE", "/bucket/a"};
  for (const bool is_cpp_sdk : {false, true}) {
    const auto add_headers = is_cpp_sdk ? add_cpp_sdk_headers : add_attempt_headers;
    const std::string first_attempt = format_request(add_headers(request, 1));
    if (is_cpp_sdk) simulator_.run_for(1s);
    ASSERT_EQ(get_outcome(add_headers(request, 2)), "204");
    put_object("a", "newer");
    EXPECT_EQ(send_raw(first_attempt).get_outcome(), "400 RequestTimeout") << is_cpp_sdk;
    EXPECT_EQ(get_content("a"), "newer") << is_cpp_sdk;
  }
}

TEST_F(AdmissionTest, NoStageDurationLetsAWriteCommitAfterTheResponseToItsRetry) {
  for (const auto add_headers : {add_attempt_headers, add_cpp_sdk_headers}) {
    for (Duration duration = 10ms; duration < 300ms; duration += 5ms) {
      const std::string key = std::to_string(server_process_.generate_random());
      const Request request{"DELETE", "/bucket/" + key};
      backend_.before_commit = [&] { return server_process_.sleep_for(duration); };
      TestConnection proxy = open_connection();
      ASSERT_TRUE(proxy.send_bytes(format_request(add_headers(request, 1))));
      simulator_.run_for(5ms);
      backend_.before_commit = nullptr;
      ASSERT_EQ(get_outcome(add_headers(request, 2)), "204");
      put_object(key, "newer");
      proxy.read_response();
      EXPECT_EQ(get_content(key), "newer") << duration / 1ms;
    }
  }
}

TEST_F(AdmissionTest, AttemptFailsIfTheMonitorsDoNotAnswerItsQuery) {
  put_object("a", "newer");
  backend_.monitor_status = make_error(ErrorCode::kNoMajority, "no monitor majority");
  for (const int number : {1, 2}) {
    EXPECT_EQ(send_request(add_attempt_headers({"DELETE", "/bucket/a"}, number)).status, 503);
    EXPECT_EQ(get_content("a"), "newer") << number;
  }
}

TEST_P(LostCloseTest, RetryDoesNotCancelALaterWriteOfAForkedProcess) {
  for (const Request& request : requests_) {
    backend_.before_commit = nullptr;
    ASSERT_EQ(send_request(add_cpp_sdk_headers(request, 3)).status / 100, 2);
    for (const int number : {1, 2}) {
      TestConnection& connection = start_delayed_request(add_cpp_sdk_headers(request, number));
      EXPECT_EQ(connection.read_response().status / 100, 2) << request.method << number;
    }
  }
}

TEST_P(LostCloseTest, RetryDoesNotCancelAConcurrentWriteWithOtherParameters) {
  Request copy = add_cpp_sdk_headers(requests_[1], 2);
  copy.headers["x-amz-copy-source"] = "bucket/other";
  Request deletion = add_cpp_sdk_headers(requests_[3], 2);
  deletion.body = "<Delete><Object><Key>other</Key></Object></Delete>";
  put_object("other", "other");
  for (const auto& [request, retry] : {std::pair(requests_[1], copy), {requests_[3], deletion}}) {
    TestConnection& connection = start_delayed_request(add_cpp_sdk_headers(request, 1));
    backend_.before_commit = nullptr;
    ASSERT_EQ(get_outcome(retry), "200");
    EXPECT_EQ(connection.read_response().status, 200) << request.method;
  }
}

TEST_P(LostCloseTest, RetryDoesNotCancelAnIdenticalConcurrentWriteOfAForkedProcess) {
  const Request request{"DELETE", "/bucket/a"};
  TestConnection& connection = start_delayed_request(add_cpp_sdk_headers(request, 1));
  backend_.before_commit = nullptr;
  ASSERT_EQ(get_outcome(add_cpp_sdk_headers(request, 2)), "204");
  const std::string outcome = connection.read_response().get_outcome();
  ASSERT_THAT(outcome, testing::AnyOf("204", "400 RequestTimeout"));
  EXPECT_KNOWN_BUG("G19", outcome == "204");
  EXPECT_EQ(get_outcome(add_cpp_sdk_headers(request, 2)), "204") << "its own retry succeeds";
}

TEST_F(AdmissionTest, LastAttemptThatArrivesAfterItsClientHasTimedOutHasNoEffect) {
  const std::string last_attempt = format_request(
      add_attempt_headers({"DELETE", "/bucket/a", {{"user-agent", kStrictUserAgent}}}, 5));
  simulator_.run_for(1min);
  put_object("a", "newer");
  send_raw(last_attempt);  // A proxy keeps its connection open, and acknowledges the probes.
  EXPECT_KNOWN_BUG("L17", get_content("a") == "newer");
}

TEST_F(AdmissionTest, WriteThatArrivesAfterItsRetryHasNoEffectWithOutdatedMonitors) {
  backend_.records_retries = false;
  const Request request{"DELETE", "/bucket/a"};
  const std::string first_attempt = format_request(add_attempt_headers(request, 1));
  ASSERT_EQ(get_outcome(add_attempt_headers(request, 2)), "204");
  put_object("a", "newer");
  send_raw(first_attempt);  // A proxy keeps its connection open.
  EXPECT_KNOWN_BUG("L17", get_content("a") == "newer");
}

TEST_F(AdmissionTest, WriteOfTheCppSdkThatArrivesAfterARetryWithItsDateHasNoEffect) {
  const Request request{"DELETE", "/bucket/a"};
  const std::string first_attempt = format_request(add_cpp_sdk_headers(request, 1));
  ASSERT_EQ(send_raw(format_request(add_cpp_sdk_headers(request, 2))).status, 204);
  put_object("a", "newer");
  send_raw(first_attempt);  // A proxy keeps its connection open.
  EXPECT_KNOWN_BUG("L17", get_content("a") == "newer");
}

TEST_F(AdmissionTest, DelayedWriteWaitsForItsCloseAlthoughTheClientsClockIsAhead) {
  const auto make_request = [&](const char* method) {
    const WallSeconds date = truncate_to_seconds(server_process_.get_wall_time() + 10s);
    return Request{method,
                   "/bucket/a",
                   {{"x-amz-date", fmt::format("{:%Y%m%dT%H%M%SZ}",
                                               fmt::gmtime(date.time_since_epoch().count()))}}};
  };
  for (const std::string previous_method : {"", "HEAD", "PUT"}) {
    SCOPED_TRACE(previous_method);
    if (previous_method.empty()) {
      put_object("a", "newer");
      server_process_.pause();
    }
    TestConnection connection = open_connection();
    if (!previous_method.empty()) {
      ASSERT_TRUE(connection.send_bytes(format_request(make_request(previous_method.c_str()))));
      ASSERT_NE(connection.read_response(false).status, 403);
      put_object("a", "newer");
      server_process_.pause();
    }
    ASSERT_TRUE(connection.send_bytes(format_request(make_request("DELETE"))));
    simulator_.run_for(5s);
    server_process_.resume();
    simulator_.run_for(200ms);
    connection.close_output();
    EXPECT_EQ(connection.read_response().get_outcome(), "400 RequestTimeout");
    EXPECT_EQ(get_content("a"), "newer");
  }
}

TEST_F(AdmissionTest, WriteWithMoreChecksThanProbesSucceeds) {
  std::string objects;
  for (int index = 0; index < 1000; ++index) objects += "<Object><Key>a</Key></Object>";
  backend_.before_commit = [this] { return server_process_.sleep_for(2s); };
  std::string bytes = format_request({"POST",
                                      "/bucket?delete=",
                                      {{"user-agent", kStrictUserAgent}},
                                      "<Delete>" + objects + "</Delete>"});
  bytes.replace(bytes.find("HTTP/1.1"), 8, "HTTP/1.0");  // Its probes have only the status line.
  EXPECT_THAT(send_raw(bytes).select_texts("//Deleted/Key"), testing::SizeIs(1000));
}

TEST_F(AdmissionTest, BatchDeletionDoesNotRepeatItsProbesOnASlowLink) {
  std::string objects;
  for (int index = 0; index < 1000; ++index) objects += "<Object><Key>a</Key></Object>";
  backend_.before_commit = [this] { return server_process_.sleep_for(2ms); };
  simulator_.get_network().get_options().latency = {400ms, 400ms};
  TestConnection& connection = start_late_request({"POST",
                                                   "/bucket?delete=",
                                                   {{"user-agent", kStrictUserAgent}},
                                                   "<Delete>" + objects + "</Delete>"},
                                                  3s);
  const TimePoint start_time = simulator_.get_time();
  EXPECT_THAT(connection.read_response().select_texts("//Deleted/Key"), testing::SizeIs(1000));
  EXPECT_LT((simulator_.get_time() - start_time) / 1ms, 4000);
}

TEST_F(AdmissionTest, CopyThatArrivesLongAfterItsRepetitionHasNoEffect) {
  put_object("source", "first");
  const std::string copy =
      format_request({"PUT", "/bucket/a", {{"x-amz-copy-source", "bucket/source"}}});
  ASSERT_EQ(send_raw(copy).status, 200);
  put_object("source", "second");
  simulator_.run_for(1min);
  send_raw(copy);  // A proxy keeps its connection open.
  EXPECT_KNOWN_BUG("L17", get_content("a") == "first");
}

}  // namespace
}  // namespace dodeca::s3
