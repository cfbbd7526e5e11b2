#include <boost/algorithm/string/replace.hpp>

#include "gateway_fixture.h"
#include "s3/operations/operations.h"

namespace dodeca::s3 {
namespace {

using HttpTest = GatewayFixture;

TEST_F(HttpTest, ServesPipelinedRequestsThatArriveByteByByte) {
  const Headers chunked = {{"transfer-encoding", "chunked"},
                           {"x-amz-content-sha256", "UNSIGNED-PAYLOAD"}};
  const std::string bytes =
      format_request({"PUT", "/bucket/a", chunked,
                      "3;name=value\r\nabc\r\n2\r\nde\r\n0\r\nTrailer-Name: value\r\n\r\n"}) +
      "\r\n" + format_request({"HEAD", "/bucket/missing"}) + format_request({"GET", "/bucket/a"});
  for (const std::size_t step : {std::size_t{1}, bytes.size()}) {
    TestConnection connection = open_connection();
    for (std::size_t offset = 0; offset < bytes.size(); offset += step) {
      ASSERT_TRUE(connection.send_bytes(bytes.substr(offset, step)));
      simulator_.run_for(1ms);
    }
    EXPECT_EQ(connection.read_response().status, 200);
    EXPECT_EQ(connection.read_response(/*has_body=*/false).status, 404);
    EXPECT_EQ(connection.read_response().body, "abcde");
  }
}

TEST_F(HttpTest, RejectsMalformedRequestsAndCloses) {
  const std::string start = "PUT /bucket/a HTTP/1.1\r\nHost: h\r\n";
  const std::pair<std::string, const char*> cases[] = {
      {"not http\r\n\r\n", "400 BadRequest"},
      {"GET / HTTP/2.0\r\n\r\n", "400 BadRequest"},
      {start + "Name : value\r\n\r\n", "400 BadRequest"},
      {start + "Name: a\r\n b\r\n\r\n", "400 BadRequest"},
      {start + "Name: a\nOther: b\r\n\r\n", "400 BadRequest"},
      {start + "Name: a\rb\r\n\r\n", "400 BadRequest"},
      {start + "Content-Length: -1\r\n\r\n", "400 BadRequest"},
      {start + "Content-Length: 99999999999999999999\r\n\r\n", "400 BadRequest"},
      {start + "Content-Length: 1\r\nContent-Length: 2\r\n\r\n", "400 BadRequest"},
      {start + "Content-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n", "400 BadRequest"},
      {start + "Transfer-Encoding: gzip, chunked\r\n\r\n", "501 NotImplemented"},
      {start + "Name: " + std::string(kMaxHeaderSize, 'a'), "400 RequestHeaderSectionTooLarge"},
      {start, "400 RequestTimeout"},
      {format_request({"PUT", "/bucket/a", {{"transfer-encoding", "chunked"}}, "zz\r\n\r\n"}),
       "400 BadRequest"},
      {format_request({"PUT",
                       "/bucket/a",
                       {{"transfer-encoding", "chunked"}},
                       "1;" + std::string(2 * kMaxHeaderSize, 'a')}),
       "400 RequestHeaderSectionTooLarge"},
  };
  for (const auto& [bytes, expected_outcome] : cases) {
    TestConnection connection = open_connection();
    ASSERT_TRUE(connection.send_bytes(bytes));
    EXPECT_EQ(connection.read_response().get_outcome(), expected_outcome) << bytes.substr(0, 99);
    EXPECT_TRUE(connection.wait_for_close());
  }
}

TEST_F(HttpTest, MutatedRequestsNeverStoreOtherBytes) {
  put_object("a", "content");
  const Request request{
      "PUT",
      "/bucket/a?x-id=PutObject",
      {{"transfer-encoding", "chunked"},
       {"x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER"},
       {"x-amz-trailer", "x-amz-checksum-crc32"}},
      "c\r\n7\r\ncontent\r\n\r\n24\r\n0\r\nx-amz-checksum-crc32:/sUwqQ==\r\n\r\n\r\n0\r\n\r\n"};
  ASSERT_EQ(send_raw(format_request(request)).get_outcome(), "200");
  Random random(7);
  int commit_count = 0;
  for (int iteration = 0; iteration < 3000; ++iteration) {
    // With an old date, the gateway would wait for the close, and no request would commit.
    const std::string original = format_request(request);
    std::string bytes = original;
    for (int count = random.draw_between(1, 3); count > 0; --count) {
      const std::string replacement = random.draw_bool(0.5)
                                          ? random.draw_bytes(random.draw_below(3))
                                          : original.substr(random.draw_below(original.size()), 4);
      bytes.replace(random.draw_below(bytes.size()), random.draw_below(3), replacement);
    }
    TestConnection connection = open_connection();
    ASSERT_TRUE(connection.send_bytes(bytes));
    simulator_.run_for(100ms);  // No write commits on a closed connection.
    connection.close_output();
    const Response response = connection.read_response();
    ASSERT_THAT(response.get_outcome(), testing::MatchesRegex("200|4.. .*|501 .*")) << bytes;
    ASSERT_EQ(get_content("a"), "content") << bytes;
    commit_count += response.status == 200 ? 1 : 0;
  }
  EXPECT_GT(commit_count, 50);
}

TEST_F(HttpTest, SendsContinueForEmptyAndNonEmptyBodies) {
  TestConnection connection = open_connection();
  for (int index = 0; index < 100; ++index) {
    const Request request{
        "PUT", "/bucket/a", {{"expect", "100-continue"}}, index % 2 == 0 ? "" : "content"};
    ASSERT_TRUE(connection.send_bytes(format_header(request)));
    ASSERT_EQ(connection.read_response().status, 100);
    ASSERT_TRUE(connection.send_bytes(request.body));
    ASSERT_EQ(connection.read_response().status, 200);
  }
}

TEST_F(HttpTest, RejectionReplacesContinueAndCloses) {
  TestConnection connection = open_connection();
  ASSERT_TRUE(connection.send_bytes(
      format_header({"PUT", "/bucket/a", {{"expect", "100-continue"}}, "content", "wrong"})));
  Response response = connection.read_response();
  EXPECT_EQ(response.get_outcome(), "403 SignatureDoesNotMatch");
  EXPECT_EQ(response.headers["connection"], "close");
  EXPECT_TRUE(connection.wait_for_close());
}

TEST_F(HttpTest, RejectedBodyIsNeverParsedAsARequest) {
  put_object("a", "content");
  const std::string deletion = format_request({"DELETE", "/bucket/a"});
  TestConnection connection = open_connection();
  ASSERT_TRUE(connection.send_bytes(format_request({"PUT", "/missing/a", {}, deletion}) +
                                    format_request({"GET", "/bucket/a"})));
  EXPECT_EQ(connection.read_response().get_outcome(), "404 NoSuchBucket");
  EXPECT_EQ(connection.read_response().body, "content");

  ASSERT_TRUE(connection.send_bytes(
      format_request({"PUT", "/missing/a", {}, deletion + std::string(2 << 20, '\n')})));
  EXPECT_EQ(connection.read_response().get_outcome(), "404 NoSuchBucket");
  EXPECT_TRUE(connection.wait_for_close());
  EXPECT_EQ(get_content("a"), "content");
}

TEST_F(HttpTest, ActiveConnectionAtTheLimitEndsOnlyAfterAResponse) {
  simulator_.run_for(1s);
  std::vector<TestConnection> connections;
  while (connections.size() <= kMaxConnectionCount) connections.push_back(open_connection());
  simulator_.run_for(50ms);
  for (TestConnection& connection : connections)
    ASSERT_TRUE(connection.send_bytes(format_request({"GET", "/bucket"})));
  EXPECT_EQ(connections.front().read_response().headers["connection"], "close");
  for (std::size_t index = 1; index < connections.size(); ++index)
    EXPECT_EQ(connections[index].read_response().status, 200);
}

TEST_F(HttpTest, ClosesIdleConnections) {
  TestConnection connection = open_connection();
  EXPECT_FALSE(connection.wait_for_close(kIdleTimeout - 1s));
  EXPECT_TRUE(connection.wait_for_close(2s));
}

TEST_F(HttpTest, RequiresAMinimumBodyRate) {
  const std::pair<std::size_t, const char*> cases[] = {{kMinBytesPerSecond * 2, "200"},
                                                       {1, "400 RequestTimeout"}};
  for (const auto& [bytes_per_second, expected_outcome] : cases) {
    const Request request{"PUT", "/bucket/a", {}, std::string(bytes_per_second * 64, 'a')};
    TestConnection connection = open_connection();
    ASSERT_TRUE(connection.send_bytes(format_header(request)));
    for (int second = 0; second < 64; ++second) {
      simulator_.run_for(1s);
      ASSERT_TRUE(connection.send_bytes(std::string(bytes_per_second, 'a')));
    }
    EXPECT_EQ(connection.read_response().get_outcome(), expected_outcome);
  }
}

TEST_F(HttpTest, NewConnectionReplacesTheOldestIdleOneAtTheLimit) {
  TestConnection busy_connection = open_connection();
  const Request request{"PUT", "/bucket/a", {}, "content"};
  ASSERT_TRUE(busy_connection.send_bytes(format_header(request)));
  std::vector<TestConnection> idle_connections;
  while (idle_connections.size() + 1 < kMaxConnectionCount) {
    simulator_.run_for(10ms);
    idle_connections.push_back(open_connection());
  }
  EXPECT_EQ(get_outcome({"HEAD", "/bucket"}), "200");
  EXPECT_TRUE(idle_connections[0].wait_for_close());
  EXPECT_FALSE(idle_connections[1].wait_for_close());
  ASSERT_TRUE(busy_connection.send_bytes(request.body));
  EXPECT_EQ(busy_connection.read_response().status, 200);
}

TEST_F(HttpTest, StopFinishesRunningRequestsUntilItsTimeout) {
  const Request request{"PUT", "/bucket/a", {}, "content"};
  TestConnection idle_connection = open_connection();
  TestConnection busy_connection = open_connection();
  TestConnection stalled_connection = open_connection();
  ASSERT_TRUE(busy_connection.send_bytes(format_header(request)));
  ASSERT_TRUE(stalled_connection.send_bytes(format_header(request)));
  simulator_.run_for(10ms);
  server_process_.spawn(server_.stop(10s));
  EXPECT_TRUE(idle_connection.wait_for_close());
  ASSERT_TRUE(busy_connection.send_bytes(request.body));
  EXPECT_EQ(busy_connection.read_response().status, 200);
  EXPECT_TRUE(busy_connection.wait_for_close());
  EXPECT_FALSE(stalled_connection.wait_for_close(9s));
  EXPECT_TRUE(stalled_connection.wait_for_close(2s));
}

TEST_F(HttpTest, StopServesTheRequestThatAnEarlierHeaderHasInvited) {
  put_object("a", std::string(4 << 20, 'a'));
  TestConnection connection = open_connection();
  TestConnection paused_connection = open_connection();
  for (TestConnection* each : {&connection, &paused_connection})
    ASSERT_TRUE(each->send_bytes(format_request({"GET", "/bucket/a"})));
  simulator_.run_for(1s);
  server_process_.spawn(server_.stop(1h));
  simulator_.run_for(50s);
  EXPECT_FALSE(connection.read_response().headers.contains("connection"));
  ASSERT_TRUE(connection.send_bytes(format_request({"PUT", "/bucket/b"})));
  EXPECT_EQ(connection.read_response().headers["connection"], "close");
  simulator_.run_for(11s);
  EXPECT_EQ(server_.get_connection_count(), 1);
  // The paused download has the deadline that it has without a stop.
  simulator_.run_for(3min);
  EXPECT_EQ(server_.get_connection_count(), 0);
}

// A proxy accepts a download in steps of over 1 MiB, however steadily its client reads.
TEST_F(HttpTest, StopWaitsForASlowDownload) {
  constexpr std::size_t kStepSize = 2 << 20;
  const std::string content(8 << 20, 'a');
  put_object("a", content);
  TestConnection connection = open_connection();
  ASSERT_TRUE(connection.send_bytes(format_request({"GET", "/bucket/a"})));
  simulator_.run_for(1s);
  server_process_.spawn(server_.stop(1h));
  for (std::size_t size = kStepSize; size < content.size(); size += kStepSize) {
    ASSERT_NO_FATAL_FAILURE(connection.receive_bytes(size));
    simulator_.run_for(2min);
  }
  EXPECT_TRUE(connection.read_response().body == content);
}

TEST_F(HttpTest, DownloadFollowsTheClientAndClosesOnFailure) {
  put_object("a", std::string(4 << 20, 'a'));
  TestConnection connection = open_connection();
  ASSERT_TRUE(connection.send_bytes(format_request({"GET", "/bucket/a"})));
  simulator_.run_for(1s);
  EXPECT_LT(backend_.read_size, 1 << 20);
  backend_.object_status = make_error(ErrorCode::kUnavailable, "injected");
  EXPECT_EQ(connection.read_response().get_outcome(), "closed");
  EXPECT_NEAR(connection.get_max_read_duration() / 1ms, 60'000, 1000);
}

TEST_F(HttpTest, DownloadOutlastsAnOutageOfUnderAMinute) {
  const std::string content(4 << 20, 'a');
  put_object("a", content);
  TestConnection connection = open_connection();
  ASSERT_TRUE(connection.send_bytes(format_request({"GET", "/bucket/a"})));
  simulator_.run_for(1s);
  backend_.object_status = make_error(ErrorCode::kUnavailable, "injected");
  simulator_.schedule_event(59s, [this] { backend_.object_status = {}; });
  EXPECT_TRUE(connection.read_response().body == content);
  EXPECT_GT(connection.get_max_read_duration(), 58s);
}

// Linux reopens the window of a receive buffer of 32 MiB only when 2 MiB of it are free.
TEST_F(HttpTest, SlowDownloadOutlastsTheClosedWindowOfALargeReceiveBuffer) {
  constexpr std::size_t kWindowUpdateSize = 2 << 20;
  const std::string content(16 << 20, 'a');
  put_object("a", content);
  TestConnection connection = open_connection();
  ASSERT_TRUE(connection.send_bytes(format_request({"GET", "/bucket/a"})));
  for (std::size_t size = 4 * kWindowUpdateSize; size < content.size(); size += kWindowUpdateSize) {
    ASSERT_NO_FATAL_FAILURE(connection.receive_bytes(size));
    simulator_.run_for(kWindowUpdateSize / kMinBytesPerSecond * 1s);
  }
  EXPECT_TRUE(connection.read_response().body == content);
}

TEST_F(HttpTest, StalledDownloadIsClosedAfterTheTimeForTheBytesThatItMayHaveBuffered) {
  put_object("a", std::string(32 << 20, 'a'));
  const std::pair<std::size_t, Duration> cases[] = {{1, 4min}, {24 << 20, 37min}};
  for (const auto& [received_size, timeout] : cases) {
    TestConnection connection = open_connection();
    ASSERT_TRUE(connection.send_bytes(format_request({"GET", "/bucket/a"})));
    connection.receive_bytes(received_size);
    simulator_.run_for(timeout);
    EXPECT_EQ(server_.get_connection_count(), 0) << received_size;
  }
}

// Linux resets a closed socket whose peer's window stays closed for about 4 minutes.
TEST_F(HttpTest, ConnectionStaysOpenWhileTheEndOfADownloadIsUnsent) {
  simulator_.get_network().get_options().reports_unread_bytes_as_unsent = true;
  const std::string content(4 << 20, 'a');
  put_object("a", content);
  for (const char* header : {"keep-alive", "close"}) {
    {
      TestConnection connection = open_connection();
      ASSERT_TRUE(
          connection.send_bytes(format_request({"GET", "/bucket/a", {{"connection", header}}})));
      connection.receive_bytes(content.size() - (200 << 10));
      simulator_.run_for(10min);
      EXPECT_EQ(server_.get_connection_count(), 1) << header;
      EXPECT_TRUE(connection.read_response().body == content);
    }
    simulator_.run_for(1s);
    EXPECT_EQ(server_.get_connection_count(), 0) << header;
  }
}

TEST_F(HttpTest, AuthorityOfAnAbsoluteTargetReplacesTheHostHeader) {
  put_object("a", "content");
  std::string bytes = format_request({"GET", "/bucket/a"});
  boost::replace_first(bytes, "GET /", "GET http://gateway/");
  boost::replace_first(bytes, "host: gateway", "host: proxy");
  EXPECT_EQ(send_raw(bytes).body, "content");
  bytes = boost::replace_first_copy(format_request({"GET", "/?prefix=b"}), "/?", "HTTP://gateway?");
  EXPECT_THAT(send_raw(bytes).select_texts("//Name"), testing::ElementsAre("bucket"));
}

TEST_F(HttpTest, MethodNotAllowedListsTheAllowedMethods) {
  EXPECT_EQ(send_request({"PATCH", "/bucket/a"}).headers["allow"], "DELETE, GET, HEAD, POST, PUT");
  EXPECT_EQ(send_request({"PUT", "/"}).headers["allow"], "GET");
}

TEST_F(HttpTest, StoresAnEmptyChunkedBodyThatArrivesByteByByte) {
  TestConnection connection = open_connection();
  ASSERT_TRUE(connection.send_bytes(
      format_header({"PUT", "/bucket/a", {{"transfer-encoding", "chunked"}}})));
  for (const char byte : std::string_view("0\r\n\r\n")) {
    simulator_.run_for(10ms);
    ASSERT_TRUE(connection.send_bytes({&byte, 1}));
  }
  EXPECT_EQ(connection.read_response().status, 200);
}

// Returns the body, or nothing if it is malformed or incomplete.
std::optional<std::string> parse_chunked_body(std::string_view bytes, std::size_t segment_size) {
  HttpParser parser;
  parser.append_input(Buffer::copy_from("PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"));
  DODECA_CHECK(parser.parse_header().value().has_value());
  std::string body;
  for (std::size_t offset = 0; offset < bytes.size(); offset += segment_size) {
    parser.append_input(Buffer::copy_from(bytes.substr(offset, segment_size)));
    while (true) {
      const HttpResult<Buffer> part = parser.parse_body();
      if (!part) return std::nullopt;
      if (part->empty()) break;
      body += part->get_view();
    }
    if (parser.is_body_complete()) return body;
  }
  return std::nullopt;
}

TEST(HttpParserTest, SegmentationChangesNoShortChunkedBody) {
  constexpr std::array kTokens = {"0", "1", "\r", "\n", "\r\n", ";a", "a:", " "};
  int complete_count = 0;
  for (const char* prefix : {"", "0", "1\r\na\r\n0"}) {
    for (std::size_t number = 0; number < 1 << 15; ++number) {
      std::string bytes = prefix;
      for (int shift = 0; shift < 15; shift += 3) bytes += kTokens[(number >> shift) % 8];
      const std::optional<std::string> body = parse_chunked_body(bytes, bytes.size());
      complete_count += body.has_value();
      ASSERT_EQ(parse_chunked_body(bytes, 1), body) << escape_unprintable(bytes);
    }
  }
  EXPECT_GT(complete_count, 0);
}

TEST(HttpParserTest, RequestAndPartialHeaderDoNotRetainTheReceiveBuffer) {
  std::string bytes = "GET / HTTP/1.1\r\n\r\nGET /";
  const std::shared_ptr<char> allocation(bytes.data(), [](char*) {});
  HttpParser parser;
  parser.append_input({allocation, bytes.size()});
  const std::optional<HttpRequest> request = parser.parse_header().value();
  EXPECT_EQ(parser.parse_header().value(), std::nullopt);
  EXPECT_EQ(allocation.use_count(), 1);
}

TEST_F(HttpTest, ClientWithoutAKeyCannotQueueMoreThanOneHeaderSection) {
  simulator_.get_network().get_options().split_probability = 0;
  std::string bytes;
  while (bytes.size() < 2 * kMaxHeaderSize) bytes += "GET / HTTP/1.1\r\nHost: gateway\r\n\r\n";
  Response response = send_raw(bytes);
  EXPECT_EQ(response.get_outcome(), "403 AccessDenied");
  EXPECT_EQ(response.headers["connection"], "close");
}

TEST_F(HttpTest, ErrorDocumentsRepeatBoundedInput) {
  const std::string text(1 << 20, '"');
  const std::string upload_id =
      send_request({"POST", "/bucket/a?uploads="}).select_texts("//UploadId").at(0);
  const Response completion =
      send_request({"POST",
                    "/bucket/a?uploadId=" + upload_id,
                    {},
                    "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + text +
                        "</ETag></Part></CompleteMultipartUpload>"});
  EXPECT_EQ(completion.get_outcome(), "400 InvalidPart");
  EXPECT_LT(completion.body.size(), 64 << 10);
  const Response deletion = send_request(
      {"POST",
       "/bucket?delete=",
       {},
       "<Delete><Object><Key>a</Key><VersionId>" + text + "</VersionId></Object></Delete>"});
  EXPECT_THAT(deletion.select_texts("//Error/Code"), testing::ElementsAre("InvalidArgument"));
  EXPECT_LT(deletion.body.size(), 64 << 10);
}

TEST_F(HttpTest, DrainingServerClosesConnectionsThatOpenLater) {
  server_.disable_keep_alive();
  EXPECT_EQ(send_request({"HEAD", "/bucket"}).headers["connection"], "close");
}

Task<> wait_for_majority(Runtime& runtime) { co_await runtime.sleep_for(1min); }

TEST_F(HttpTest, WaitingWritesDelayNoRead) {
  put_object("a", "content");
  backend_.before_append = [this] { return wait_for_majority(server_process_); };
  const Request write{"PUT", "/bucket/b", {}, std::string(1 << 20, 'b')};
  std::vector<TestConnection> connections;
  while (connections.size() + 1 < kMaxConnectionCount) {
    connections.push_back(open_connection());
    ASSERT_TRUE(connections.back().send_bytes(format_header(write) + "b"));
  }
  simulator_.run_for(100ms);
  const TimePoint start_time = simulator_.get_time();
  EXPECT_EQ(get_content("a"), "content");
  EXPECT_EQ(get_outcome({"GET", "/bucket"}), "200");
  EXPECT_LT(simulator_.get_time() - start_time, 500ms);
}

}  // namespace
}  // namespace dodeca::s3
