#include <boost/algorithm/string/replace.hpp>

#include "gateway_fixture.h"
#include "s3/operations.h"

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
  const std::string original = format_request(
      {"PUT",
       "/bucket/a?x-id=PutObject",
       {{"transfer-encoding", "chunked"},
        {"x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER"},
        {"x-amz-trailer", "x-amz-checksum-crc32"}},
       "c\r\n7\r\ncontent\r\n\r\n24\r\n0\r\nx-amz-checksum-crc32:/sUwqQ==\r\n\r\n\r\n0\r\n\r\n"});
  ASSERT_EQ(send_raw(original).get_outcome(), "200");
  Random random(7);
  for (int iteration = 0; iteration < 3000; ++iteration) {
    std::string bytes = original;
    for (int count = random.draw_between(1, 3); count > 0; --count) {
      const std::string replacement = random.draw_bool(0.5)
                                          ? random.draw_bytes(random.draw_below(3))
                                          : original.substr(random.draw_below(original.size()), 4);
      bytes.replace(random.draw_below(bytes.size()), random.draw_below(3), replacement);
    }
    TestConnection connection = open_connection();
    ASSERT_TRUE(connection.send_bytes(bytes));
    connection.close_output();
    const Response response = connection.read_response();
    ASSERT_THAT(response.get_outcome(), testing::MatchesRegex("200|4.. .*|501 .*")) << bytes;
    ASSERT_EQ(get_content("a"), "content") << bytes;
  }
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

TEST_F(HttpTest, DownloadFollowsTheClientAndClosesOnFailure) {
  put_object("a", std::string(4 << 20, 'a'));
  TestConnection connection = open_connection();
  ASSERT_TRUE(connection.send_bytes(format_request({"GET", "/bucket/a"})));
  simulator_.run_for(1s);
  EXPECT_LT(backend_.read_size, 1 << 20);
  backend_.object_status = make_error(ErrorCode::kUnavailable, "injected");
  EXPECT_EQ(connection.read_response().get_outcome(), "closed");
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

}  // namespace
}  // namespace dodeca::s3
