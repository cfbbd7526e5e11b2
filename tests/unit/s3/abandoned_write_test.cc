#include <fmt/chrono.h>
#include <openssl/hmac.h>

#include "gateway_fixture.h"
#include "http/text.h"

namespace dodeca::s3 {
namespace {

class AbandonmentTest : public ManyConnectionsFixture {
 protected:
  // Signs `request`, and sends it on an open connection after `delay`, as a retransmission does.
  TestConnection& start_late_request(const Request& request, Duration delay = 300ms) {
    TestConnection& connection = start_request({"HEAD", "/bucket"});
    EXPECT_EQ(connection.read_response(false).status, 200);
    const std::string bytes = format_request(request);
    simulator_.run_for(delay);
    EXPECT_TRUE(connection.send_bytes(bytes));
    return connection;
  }
};

TEST_F(AbandonmentTest, CopyThatWaitsForBuffersEndsWithItsClient) {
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

TEST_F(AbandonmentTest, ResumedGatewayBeginsNoWriteOfAClientThatHasTimedOut) {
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
TEST_F(AbandonmentTest, NoCopyOrDeletionBeginsOnAClosedConnection) {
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
TEST_F(AbandonmentTest, NoWriteCommitsIfItsConnectionClosesWithinOneRoundTrip) {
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

TEST_F(AbandonmentTest, ContinueResponseDoesNotShortenTheWaitForAClose) {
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
TEST_F(AbandonmentTest, OldRequestWaitsForTheCloseThatAProxyPassesOn) {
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

TEST_F(AbandonmentTest, OldRequestWaitsForTheCloseOnAConnectionThatAProxyShares) {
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

TEST_F(AbandonmentTest, WriteOnABusyConnectionWaitsForNoCloseDespiteASlowClock) {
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

TEST_F(AbandonmentTest, CorrectionOfTheGatewaysClockDelaysAtMostOneWrite) {
  const std::string bytes = format_request({"PUT", "/bucket/a", {}, "content"});
  TestConnection connection = open_connection();
  TimePoint start_time;
  for (const Duration change : {-5s, 5s, 0s}) {
    server_process_.shift_wall_clock(change);
    start_time = simulator_.get_time();
    ASSERT_TRUE(connection.send_bytes(bytes));
    ASSERT_EQ(connection.read_response().status, 200);
  }
  EXPECT_LT(simulator_.get_time() - start_time, 100ms);
}

TEST_F(AbandonmentTest, BodyThatAnOperationIgnoresDoesNotSkipTheCheckForAClose) {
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

TEST_F(AbandonmentTest, WriteDoesNotBeginIfItsClientLeavesWhileItReadsTheKey) {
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

// The request of each kind writes the key "a".
class LostCloseTest : public AbandonmentTest {
 protected:
  LostCloseTest() { put_object("source", "source"); }

  // A partition holds the request for 3 s, during which "a" is written.
  TestConnection& start_held_request(Request request) {
    request.headers.emplace("user-agent", kStrictUserAgent);
    TestConnection& connection = start_request({"HEAD", "/bucket"});
    EXPECT_EQ(connection.read_response(false).status, 200);
    const std::string bytes = format_request(request);
    simulator_.run_for(3s);
    put_object("a", "newer");
    EXPECT_TRUE(connection.send_bytes(bytes));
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

TEST_F(LostCloseTest, HeldWriteDoesNotCommitUnlessItsClientAnswers) {
  for (const Request& request : requests_) {
    start_held_request(request);
    simulator_.get_network().isolate_host(client_process_.get_host());
    connections_.clear();
    simulator_.run_for(1min);
    simulator_.get_network().heal_partitions();
    EXPECT_EQ(get_content("a"), "newer") << request.method;
  }
}

// HAProxy notices its client's reset only when it forwards another byte.
TEST_F(LostCloseTest, HeldWriteWaitsForAProxyThatClosesAfterTheSecondProbe) {
  TestConnection& proxy = start_held_request({"DELETE", "/bucket/a"});
  proxy.receive_bytes(2);
  simulator_.run_for(30ms);
  proxy.close_output();
  EXPECT_GE(proxy.read_response().status, 400);
  EXPECT_EQ(get_content("a"), "newer");
}

TEST_F(LostCloseTest, HeldWriteCommitsOnceItsClientAnswers) {
  for (const Request& request : requests_) {
    TestConnection& connection = start_held_request(request);
    simulator_.get_network().isolate_host(client_process_.get_host());
    simulator_.run_for(15s);
    simulator_.get_network().heal_partitions();
    EXPECT_EQ(connection.read_response().status / 100, 2) << request.method;
    ASSERT_TRUE(connection.send_bytes(format_request({"GET", "/bucket/a"})));
    EXPECT_THAT(connection.read_response().body,
                testing::AnyOf("older", "source", testing::HasSubstr("NoSuchKey")));
  }
}

TEST_F(LostCloseTest, BrowserGetsNoByteBeforeItsWriteHasCommitted) {
  TestConnection& browser =
      start_held_request({"PUT",
                          "/bucket/a",
                          {{"origin", "http://example.com"}, {"connection", "keep-alive"}},
                          "older"});
  browser.receive_bytes(1);
  EXPECT_EQ(get_content("a"), "older");
  EXPECT_EQ(browser.read_response().status, 200);
}

TEST_F(LostCloseTest, UnknownClientGetsNoByteBeforeItsWriteHasCommitted) {
  for (const char* user_agent :
       {"libwww-perl/6.68", "Python-urllib/2.7", "Boto/2.49.0 Python/2.7.18", kOmitted}) {
    TestConnection& connection =
        start_held_request({"PUT", "/bucket/a", {{"user-agent", user_agent}}, "older"});
    connection.receive_bytes(1);
    EXPECT_EQ(get_content("a"), "older") << user_agent;
    EXPECT_EQ(connection.read_response().status, 200) << user_agent;
  }
}

TEST_F(LostCloseTest, OnlyAKnownClientGetsKeyUpdates) {
  for (const auto& [user_agent, expected_count] :
       {std::pair("ESP32 HTTP Client/1.0", 0), {"Wget/1.21.3", 3}}) {
    const Request request{"PUT", "/bucket/a", {{"user-agent", user_agent}}, "older"};
    EXPECT_EQ(start_held_request(request).read_response().status, 200);
    EXPECT_EQ(simulator_.get_network().get_counters().control_message_count, expected_count);
  }
}

TEST_F(LostCloseTest, WriteOfFfmpegCommitsAlthoughItClosesAfterItsLastByte) {
  // With -user_agent, only the second header remains.
  for (const Headers& headers :
       {Headers{{"user-agent", "Lavf/59.27.100"}}, Headers{{"icy-metadata", "1"}}}) {
    put_object("b", "segment");
    start_request({"DELETE", "/bucket/b", headers});
    connections_.clear();
    simulator_.run_for(1s);
    EXPECT_EQ(get_content("b"), "404 NoSuchKey");
    start_held_request({"PUT", "/bucket/a", headers, "video"});
    connections_.clear();
    simulator_.run_for(6s);
    EXPECT_EQ(get_content("a"), "video");
  }
}

// The parameter selects whether a request waits in the socket of a paused gateway, or for the
// nodes.
class StalledGatewayTest : public LostCloseTest, public testing::WithParamInterface<bool> {
 protected:
  // Returns 1 s after the request has arrived, which then waits for another 4 s.
  TestConnection& start_delayed_request(const Request& request) {
    if (GetParam()) {
      server_process_.pause();
      simulator_.schedule_event(5s, [this] { server_process_.resume(); });
    } else {
      backend_.before_commit = [this] { return server_process_.sleep_for(5s); };
    }
    TestConnection& connection = start_request(request);
    simulator_.run_for(1s);
    backend_.before_commit = nullptr;
    return connection;
  }
};
INSTANTIATE_TEST_SUITE_P(IsPaused, StalledGatewayTest, testing::Bool());

// The object layer orders the write by that time.
TEST_P(StalledGatewayTest, EveryWriteStatesWhenItsLastByteArrived) {
  const std::string upload_target =
      "uploadId=" + send_request({"POST", "/bucket/a?uploads="}).select_texts("//UploadId").at(0);
  const std::string part_target = "/bucket/a?partNumber=1&" + upload_target;
  const std::string etag = send_request({"PUT", part_target, {}, "source"}).headers.at("etag");
  std::vector<Request> requests = {
      {"PUT", part_target, {}, "source"},
      {"PUT", part_target, {{"x-amz-copy-source", "bucket/source"}}},
      {"POST",
       "/bucket/a?" + upload_target,
       {},
       "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag +
           "</ETag></Part></CompleteMultipartUpload>"},
      {"PUT", "/bucket/a?tagging=", {}, "<Tagging><TagSet/></Tagging>"},
      {"DELETE", "/bucket/a?tagging="},
      {"PUT",
       "/bucket/a",
       {{"x-amz-copy-source", "bucket/a"}, {"x-amz-metadata-directive", "REPLACE"}}},
      {"PUT", "/bucket/a", {{"if-match", "*"}}}};
  requests.insert(requests.end(), requests_.begin(), requests_.end());
  for (const Request& request : requests) {
    SCOPED_TRACE(request.method + request.target);
    TestConnection& connection = start_delayed_request(request);
    const TimePoint send_time = server_process_.get_time() - 1s;
    EXPECT_EQ(connection.read_response().status / 100, 2);
    EXPECT_GE(backend_.last_arrival.estimated_time, send_time);
    EXPECT_LT(backend_.last_arrival.estimated_time, send_time + 50ms);
    EXPECT_GE(backend_.last_arrival.max_time, backend_.last_arrival.estimated_time);
    EXPECT_LT(backend_.last_arrival.max_time, send_time + 300ms);
  }
}

class ClosedUploadTest : public AbandonmentTest {
 protected:
  // Returns an upload of "a" to a URL that is signed now. It lacks the end of its header.
  std::string presign_upload() { return format_presigned_header({"PUT", "/bucket/a"}); }
  std::string presign_upload_v2() {
    const auto expiry_time = (server_process_.get_wall_time() + 1h).time_since_epoch() / 1s;
    const std::string text = fmt::format("PUT\n\n\n{}\n/bucket/a", expiry_time);
    const std::string_view secret = kSecretKey;
    std::array<unsigned char, 20> hash{};
    HMAC(EVP_sha1(), secret.data(), static_cast<int>(secret.size()),
         reinterpret_cast<const unsigned char*>(text.data()), text.size(), hash.data(), nullptr);
    return fmt::format(
        "PUT /bucket/a?AWSAccessKeyId={}&Expires={}&Signature={} HTTP/1.1\r\nhost: gateway\r\n",
        kAccessKeyId, expiry_time,
        encode_uri_component(encode_base64(std::string(hash.begin(), hash.end()))));
  }
  // The gateway finds the request and its close together. Returns the content afterwards.
  std::string upload_and_close(const std::string& header, std::string_view body) {
    std::optional<TestConnection> connection(open_connection());
    server_process_.pause();
    EXPECT_TRUE(connection->send_bytes(
        fmt::format("{}content-length: {}\r\n\r\n{}", header, body.size(), body)));
    connection.reset();
    simulator_.run_for(2s);
    server_process_.resume();
    simulator_.run_for(2s);
    return get_content("a");
  }
  // Closes `close_delay` after the last byte of an upload whose stage takes 50 ms. Returns the
  // content afterwards.
  std::string upload_and_close_after(Duration close_delay, const std::string& header,
                                     std::string_view body) {
    simulator_.run_for(2s);
    backend_.before_commit = [this] { return server_process_.sleep_for(50ms); };
    {
      TestConnection connection = open_connection();
      EXPECT_TRUE(connection.send_bytes(
          fmt::format("{}content-length: {}\r\n\r\n{}", header, body.size(), body)));
      simulator_.run_for(close_delay);
    }
    simulator_.run_for(1s);
    backend_.before_commit = nullptr;
    return get_content("a");
  }
  std::string presign_upload_with_skew(Duration skew) {
    server_process_.shift_wall_clock(skew);
    std::string header = presign_upload();
    server_process_.shift_wall_clock(-skew);
    return header;
  }
};

TEST_F(ClosedUploadTest, IsStoredAlsoOverAnOlderVersionAndThroughAReusedUrl) {
  EXPECT_EQ(upload_and_close(presign_upload(), "first"), "first");
  put_object("a", "older");
  const std::string header = presign_upload();
  for (const char* body : {"second", "third", ""}) EXPECT_EQ(upload_and_close(header, body), body);
  EXPECT_FALSE(send_request({"HEAD", "/bucket/a"}).headers.contains("unacknowledged"));
}

TEST_F(ClosedUploadTest, DoesNotUndoAWriteFromAfterItsSignature) {
  const std::string header = presign_upload();
  simulator_.run_for(2s);
  put_object("a", "newer");
  EXPECT_EQ(upload_and_close(header, "older"), "newer");
  ASSERT_EQ(get_outcome({"DELETE", "/bucket/a"}), "204");
  EXPECT_EQ(upload_and_close(header, "older"), "404 NoSuchKey");
  EXPECT_EQ(send_raw(header + "content-length: 4\r\n\r\nopen").status, 200);
  EXPECT_EQ(upload_and_close(header, "older"), "open") << "the same URL has acknowledged a write";
}

TEST_F(ClosedUploadTest, WithASignatureFromTheFutureDoesNotUndoARecentAcknowledgedWrite) {
  const std::string header = presign_upload_with_skew(30s);
  EXPECT_EQ(upload_and_close(header, "first"), "first");
  put_object("a", "newer");
  simulator_.run_for(2s);
  EXPECT_EQ(upload_and_close(header, "older"), "newer");
}

// The signature's date has passed when the gateway reads the request.
TEST_F(ClosedUploadTest, DoesNotUndoAWriteFromAfterItWasSentWhateverItsSignature) {
  const std::string header = presign_upload_with_skew(5s);
  std::optional<TestConnection> connection(open_connection());
  simulator_.run_for(2s);
  put_object("a", "newer");
  simulator_.run_for(10s);
  ASSERT_TRUE(connection->send_bytes(header + "content-length: 5\r\n\r\nolder"));
  connection.reset();
  simulator_.run_for(2s);
  EXPECT_EQ(get_content("a"), "newer");
}

TEST_F(ClosedUploadTest, ThatWasHeldUndoesNoLaterWriteWhoeverSentEither) {
  const std::string header = presign_upload();
  for (const std::string agent : {"", "user-agent: Lavf/59.27.100\r\n"}) {
    for (const bool is_later_write_closed : {false, true}) {
      std::optional<TestConnection> connection(open_connection());
      simulator_.run_for(2s);
      if (is_later_write_closed) {
        ASSERT_EQ(upload_and_close(presign_upload(), "newer"), "newer");
      } else {
        put_object("a", "newer");
      }
      simulator_.run_for(2s);
      ASSERT_TRUE(connection->send_bytes(header + agent + "content-length: 5\r\n\r\nolder"));
      connection.reset();
      simulator_.run_for(2s);
      EXPECT_EQ(get_content("a"), "newer") << agent << is_later_write_closed;
    }
  }
}

// The limit in docs/guarantees.md: a signer with a correct clock and a prompt client send the same
// bytes.
TEST_F(ClosedUploadTest, ThatIsHeldBeyondTheSkewOfItsSignerCountsAsNew) {
  const std::string header = presign_upload_with_skew(5s);
  simulator_.run_for(2s);
  put_object("a", "newer");
  simulator_.run_for(10s);
  EXPECT_EQ(upload_and_close(header, "older"), "older");
}

TEST_F(ClosedUploadTest, IsStoredThroughAReusedUrlIfItsCloseFollowsAfterADelay) {
  const std::string header = presign_upload();
  for (const Duration close_delay : {4ms, 0ms, 1ms, 2ms, 0ms, 30ms, 30ms, 200ms, 30ms}) {
    const std::string body = std::to_string(server_process_.generate_random());
    EXPECT_EQ(upload_and_close_after(close_delay, header, body), body) << close_delay / 1ms;
  }
}

TEST_F(ClosedUploadTest, WithAPromptCloseReplacesOneWithALateClose) {
  const std::string header = presign_upload();
  ASSERT_EQ(upload_and_close_after(30ms, header, "first"), "first");
  EXPECT_EQ(upload_and_close_after(0ms, header, "second"), "second");
}

// The limit in docs/guarantees.md: a client that reads the response closes at the same time.
TEST_F(ClosedUploadTest, ThatClosesAfterItsResponseCountsAsAcknowledged) {
  const std::string header = presign_upload();
  ASSERT_EQ(upload_and_close_after(200ms, header, "first"), "first");
  EXPECT_EQ(upload_and_close_after(0ms, header, "second"), "first");
}

TEST_F(ClosedUploadTest, WithALateCloseDoesNotUndoAWriteFromAfterItsArrival) {
  backend_.before_commit = [this] { return server_process_.sleep_for(200ms); };
  std::optional<TestConnection> connection(open_connection());
  ASSERT_TRUE(connection->send_bytes(presign_upload() + "content-length: 5\r\n\r\nolder"));
  simulator_.run_for(50ms);
  connection.reset();
  backend_.before_commit = nullptr;
  put_object("a", "newer");
  simulator_.run_for(1s);
  EXPECT_EQ(get_content("a"), "newer");
}

TEST_F(ClosedUploadTest, WithSignatureVersion2DoesNotUndoARecentAcknowledgedWrite) {
  const std::string header = presign_upload_v2();
  for (const char* body : {"first", "second"}) EXPECT_EQ(upload_and_close(header, body), body);
  put_object("a", "newer");
  simulator_.run_for(14min);
  EXPECT_EQ(upload_and_close(header, "older"), "newer");
  simulator_.run_for(2min);
  EXPECT_EQ(upload_and_close(header, "video"), "video");
}

TEST_F(ClosedUploadTest, WithAChunkedBodyIsStoredOnlyAfterItsLastChunk) {
  const std::string request = presign_upload() + "transfer-encoding: chunked\r\n\r\n5\r\nvideo\r\n";
  for (const auto& [end, expected_content] :
       {std::pair("", "404 NoSuchKey"), {"0\r\n\r\n", "video"}}) {
    backend_.before_commit = [this] { return server_process_.sleep_for(100ms); };
    ASSERT_TRUE(open_connection().send_bytes(request + end));
    simulator_.run_for(1s);
    EXPECT_EQ(get_content("a"), expected_content);
  }
}

TEST_F(ClosedUploadTest, IsNotStoredIfItsBodyIsIncomplete) {
  ASSERT_TRUE(open_connection().send_bytes(presign_upload() + "content-length: 6\r\n\r\nvideo"));
  simulator_.run_for(2s);
  EXPECT_EQ(get_content("a"), "404 NoSuchKey");
}

Request add_attempt_headers(Request request, int number) {
  request.headers["amz-sdk-invocation-id"] = "id" + request.body;
  request.headers["amz-sdk-request"] =
      fmt::format("ttl=20130524T000100Z; attempt={}; max=5", number);
  return request;
}

TEST_F(LostCloseTest, WriteThatArrivesJustAfterItsRetryDoesNotCommit) {
  for (const Request& request : requests_) {
    for (const Duration retry_delay : {0s, 1s}) {
      const std::string first_attempt = format_request(add_attempt_headers(request, 1));
      simulator_.run_for(retry_delay);
      ASSERT_EQ(send_request(add_attempt_headers(request, 2)).status / 100, 2);
      put_object("a", "newer");
      // A proxy keeps its connection open.
      EXPECT_THAT(send_raw(first_attempt).body, testing::HasSubstr("ServiceUnavailable"));
      EXPECT_EQ(get_content("a"), "newer") << request.method;
    }
  }
}

TEST_F(LostCloseTest, RepetitionOfAnotherRequestWithTheSameIdCancelsNothing) {
  const std::string first_attempt = format_request(add_attempt_headers({"DELETE", "/bucket/a"}, 1));
  ASSERT_EQ(send_raw(first_attempt).status, 204);
  EXPECT_EQ(backend_.attempt_query_count, 1) << "a prompt write has only the query in its probe";
  ASSERT_EQ(get_outcome(add_attempt_headers({"DELETE", "/bucket/b"}, 2)), "204");
  ASSERT_EQ(get_outcome(add_attempt_headers({"PUT", "/bucket/a"}, 2)), "200");
  EXPECT_EQ(send_raw(first_attempt).status, 204);
}

TEST_F(AbandonmentTest, BucketDeletionDoesNotOutlastItsRetry) {
  const Request request{"DELETE", "/bucket"};
  backend_.before_monitor_request = [this] { return server_process_.sleep_for(1500ms); };
  TestConnection& proxy = start_request(add_attempt_headers(request, 1));
  simulator_.run_for(1s);
  backend_.before_monitor_request = nullptr;
  put_object("a", "content");
  ASSERT_EQ(get_outcome(add_attempt_headers(request, 2)), "409 BucketNotEmpty");
  ASSERT_EQ(get_outcome({"DELETE", "/bucket/a"}), "204");
  EXPECT_EQ(proxy.read_response().status, 503);
  EXPECT_EQ(get_outcome({"HEAD", "/bucket"}), "200");
}

class DelayedBucketWriteTest : public AbandonmentTest {
 protected:
  static Request make_cors_request() {
    return {"PUT",
            "/bucket?cors=",
            {},
            "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin>"
            "<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"};
  }
  void SetUp() override { backend_.committed_map.header.feature_version = kLatestFeatureVersion; }

  const std::vector<Request> requests_ = {
      {"PUT", "/new"},
      make_cors_request(),
      {"DELETE", "/bucket?cors="},
      {"PUT",
       "/bucket?tagging=",
       {},
       "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>"},
      {"DELETE", "/bucket?tagging="},
      {"DELETE", "/bucket"}};
};

TEST_F(DelayedBucketWriteTest, IsRefusedAfterAPauseAndSucceedsIfItIsRepeated) {
  for (const Request& request : requests_) {
    SCOPED_TRACE(request.method + request.target);
    const ClusterMap initial_map = backend_.committed_map;
    server_process_.pause();
    TestConnection& connection = start_request(request);
    simulator_.run_for(2100ms);
    server_process_.resume();
    EXPECT_EQ(connection.read_response().get_outcome(), "503 ServiceUnavailable");
    EXPECT_TRUE(backend_.committed_map == initial_map);
    EXPECT_EQ(send_request(request).status / 100, 2);
  }
}

TEST_F(DelayedBucketWriteTest, IsRefusedAfterALongWaitForTheLeader) {
  const ClusterMap initial_map = backend_.committed_map;
  backend_.before_monitor_request = [this] { return server_process_.sleep_for(3s); };
  for (const Request& request : requests_) {
    EXPECT_EQ(get_outcome(request), "503 ServiceUnavailable") << request.method << request.target;
  }
  EXPECT_TRUE(backend_.committed_map == initial_map);
}

// A whole DeleteBucket then takes over 2 s.
TEST_F(DelayedBucketWriteTest, SucceedsWithSlowMonitors) {
  backend_.before_monitor_request = [this] { return server_process_.sleep_for(1500ms); };
  for (const Request& request : requests_) {
    EXPECT_EQ(send_request(request).status / 100, 2) << request.method << request.target;
  }
}

TEST_F(AbandonmentTest, NoStageDurationLetsAWriteCommitAfterTheResponseToItsRetry) {
  for (Duration duration = 10ms; duration < 300ms; duration += 5ms) {
    const std::string key = std::to_string(server_process_.generate_random());
    const Request request{"DELETE", "/bucket/" + key};
    backend_.before_commit = [&] { return server_process_.sleep_for(duration); };
    TestConnection proxy = open_connection();
    ASSERT_TRUE(proxy.send_bytes(format_request(add_attempt_headers(request, 1))));
    simulator_.run_for(5ms);
    backend_.before_commit = nullptr;
    ASSERT_EQ(get_outcome(add_attempt_headers(request, 2)), "204");
    put_object(key, "newer");
    proxy.read_response();
    EXPECT_EQ(get_content(key), "newer") << duration / 1ms;
  }
}

TEST_F(AbandonmentTest, AttemptFailsIfTheMonitorsDoNotAnswerItsQuery) {
  put_object("a", "newer");
  backend_.monitor_status = make_error(ErrorCode::kNoMajority, "no monitor majority");
  for (const int number : {1, 2}) {
    EXPECT_EQ(send_request(add_attempt_headers({"DELETE", "/bucket/a"}, number)).status, 503);
    EXPECT_EQ(get_content("a"), "newer") << number;
  }
}

// Forked processes of the AWS SDK for C++ have equal invocation ids.
TEST_F(LostCloseTest, RetryDoesNotCancelALaterWriteOfAForkedProcess) {
  for (const Request& request : requests_) {
    ASSERT_EQ(send_request(add_attempt_headers(request, 3)).status / 100, 2);
    for (const int number : {1, 2}) {
      simulator_.run_for(1s);
      EXPECT_EQ(send_request(add_attempt_headers(request, number)).status / 100, 2)
          << request.method << number;
    }
  }
}

TEST_F(LostCloseTest, RetryDoesNotCancelAConcurrentWriteWithOtherParameters) {
  Request copy = add_attempt_headers(requests_[1], 2);
  copy.headers["x-amz-copy-source"] = "bucket/other";
  Request deletion = add_attempt_headers(requests_[3], 2);
  deletion.body = "<Delete><Object><Key>other</Key></Object></Delete>";
  put_object("other", "other");
  for (const auto& [request, retry] : {std::pair(requests_[1], copy), {requests_[3], deletion}}) {
    const std::string first_attempt = format_request(add_attempt_headers(request, 1));
    ASSERT_EQ(get_outcome(retry), "200");
    EXPECT_EQ(send_raw(first_attempt).status, 200) << request.method;
  }
}

TEST_P(StalledGatewayTest, RetryDoesNotCancelAnIdenticalConcurrentWriteOfAForkedProcess) {
  for (const Request& request : requests_) {
    TestConnection& connection = start_delayed_request(add_attempt_headers(request, 1));
    ASSERT_EQ(send_request(add_attempt_headers(request, 2)).status / 100, 2);
    EXPECT_EQ(connection.read_response().status / 100, 2) << request.method;
  }
}

// The limit in docs/s3-api.md: a waiting client with a slow clock sends the same bytes.
TEST_F(LostCloseTest, RequestThatIsHeldBeforeTheGatewayWithoutACloseOrARetryCountsAsNew) {
  for (const Request& request : requests_) {
    EXPECT_EQ(start_held_request(add_attempt_headers(request, 5)).read_response().status / 100, 2);
    EXPECT_NE(get_content("a"), "newer") << request.method;
  }
  const std::string etag = send_request({"PUT", "/bucket/a", {}, "older"}).headers.at("etag");
  EXPECT_EQ(
      start_held_request({"DELETE", "/bucket/a", {{"if-match", etag}}}).read_response().status,
      412);
  EXPECT_EQ(get_content("a"), "newer");
}

TEST_F(AbandonmentTest, DelayedWriteWaitsForItsCloseAlthoughTheClientsClockIsAhead) {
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

TEST_F(AbandonmentTest, BatchDeletionDoesNotRepeatItsProbesOnASlowLink) {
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

}  // namespace
}  // namespace dodeca::s3
