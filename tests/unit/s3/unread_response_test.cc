// ffmpeg reads no response to a write. With -http_persistent, it pipelines its writes.

#include "gateway_fixture.h"

namespace dodeca::s3 {
namespace {

class UnreadResponseTest : public GatewayFixture {
 protected:
  std::string format_write(const std::string& method, const std::string& key,
                           const std::string& content, Headers headers = {}) const {
    headers.insert({{"user-agent", "Lavf/59.27.100"},
                    {"transfer-encoding", "chunked"},
                    {"x-amz-content-sha256", "UNSIGNED-PAYLOAD"}});
    const std::string chunk =
        content.empty() ? "" : fmt::format("{:x}\r\n{}\r\n", content.size(), content);
    return format_request({method, "/" + key, std::move(headers), chunk + "0\r\n\r\n"});
  }
  std::string format_upload(int index) const {
    return format_write("PUT", fmt::format("bucket/{}", index), "segment");
  }
  void expect_uploads(int upload_count) {
    simulator_.run_for(1s);
    for (int index = 0; index < upload_count; ++index)
      EXPECT_EQ(get_content(std::to_string(index)), "segment") << index;
  }
};

TEST_F(UnreadResponseTest, PipelinedWritesAreServedAfterTheClose) {
  simulator_.get_network().get_options().split_probability = 0;
  put_object("expired", "segment");
  std::string bytes = format_upload(0) + format_write("DELETE", "bucket/expired", "") +
                      format_write("PUT", "absent/key", "refused");
  for (int index = 1; index < 200; ++index) bytes += format_upload(index);
  ASSERT_TRUE(open_connection().send_bytes(bytes));
  expect_uploads(200);
  EXPECT_EQ(get_content("expired"), "404 NoSuchKey");
}

// An unread response would turn the client's close into a reset, which drops its unsent requests.
TEST_F(UnreadResponseTest, OnlyAClientThatWaitsGetsResponses) {
  TestConnection connection = open_connection();
  ASSERT_TRUE(connection.send_bytes(format_upload(0)));
  EXPECT_EQ(connection.read_response().status, 200);
  ASSERT_TRUE(connection.send_bytes(format_upload(1) + format_upload(2)));
  simulator_.run_for(10s);
  ASSERT_TRUE(connection.send_bytes(format_upload(3)));
  expect_uploads(4);
  connection.close_output();
  EXPECT_TRUE(connection.wait_for_close());
}

TEST_F(UnreadResponseTest, DrainEndsTheOutputAndServesTheRequestsThatFollow) {
  TestConnection connection = open_connection();
  ASSERT_TRUE(connection.send_bytes(format_upload(0) + format_upload(1)));
  simulator_.run_for(1s);
  server_.disable_keep_alive();
  EXPECT_TRUE(connection.wait_for_close());
  ASSERT_TRUE(connection.send_bytes(format_upload(2) + format_upload(3)));
  expect_uploads(4);
}

// The client notices a close only after a further upload, and after its unread response.
TEST_F(UnreadResponseTest, StopServesAnIdleClientUntilItCloses) {
  std::vector<TestConnection> connections;
  for (const std::string& bytes : {format_upload(0), format_upload(1) + format_upload(2)})
    ASSERT_TRUE(connections.emplace_back(open_connection()).send_bytes(bytes));
  simulator_.run_for(1s);
  server_process_.spawn(server_.stop(1h, /*has_load_balancer=*/true));
  for (int index = 3; index < 7; ++index) {
    simulator_.run_for(8s);
    ASSERT_TRUE(connections[index % 2].send_bytes(format_upload(index)));
  }
  EXPECT_EQ(connections[0].read_response().status, 200);
  EXPECT_TRUE(connections[0].wait_for_close());
  connections.pop_back();
  simulator_.run_for(1s);
  EXPECT_EQ(server_.get_connection_count(), 1);
  simulator_.run_for(kIdleTimeout);
  EXPECT_EQ(server_.get_connection_count(), 0);
  const HttpServer next_server(server_process_, *server_process_.get_network().listen(address_, {}),
                               service_, kMaxConnectionCount);
  expect_uploads(7);
}

// The client would reconnect before the next process listens.
TEST_F(UnreadResponseTest, StopWithoutALoadBalancerWaitsForNoIdleClient) {
  TestConnection connection = open_connection();
  ASSERT_TRUE(connection.send_bytes(format_upload(0)));
  server_.disable_keep_alive();
  simulator_.run_for(5s);
  server_process_.spawn(server_.stop(1h));
  simulator_.run_for(1s);
  EXPECT_EQ(server_.get_connection_count(), 0);
}

TEST_F(UnreadResponseTest, IdleTimeoutOnlyEndsTheOutput) {
  TestConnection connection = open_connection();
  ASSERT_TRUE(connection.send_bytes(format_upload(0)));
  EXPECT_EQ(connection.read_response().status, 200);
  EXPECT_TRUE(connection.wait_for_close(kIdleTimeout + 1s));
  simulator_.run_for(30min);
  ASSERT_TRUE(connection.send_bytes(format_upload(1)));
  expect_uploads(2);
  simulator_.run_for(1h);
  EXPECT_EQ(server_.get_connection_count(), 0);
}

// After its reconnection, the client would write beside its queued requests.
TEST_F(UnreadResponseTest, DrainKeepsTheOutputOpenWhileRequestsArrive) {
  TestConnection connection = open_connection();
  ASSERT_TRUE(connection.send_bytes(format_upload(0) + format_upload(1)));
  for (int index = 2; index < 10; ++index) {
    ASSERT_FALSE(connection.wait_for_close(50ms)) << index;
    server_.disable_keep_alive();
    ASSERT_TRUE(connection.send_bytes(format_upload(index)));
  }
  EXPECT_TRUE(connection.wait_for_close());
  expect_uploads(10);
}

TEST_F(UnreadResponseTest, ErrorWithinTheBodyFailsAFurtherSend) {
  for (const char* header : {"keep-alive", "close"}) {
    const std::string bytes =
        format_write("PUT", "absent/key", std::string(1000, 'a'), {{"connection", header}});
    TestConnection connection = open_connection();
    ASSERT_TRUE(connection.send_bytes(bytes.substr(0, bytes.size() - 500)));
    simulator_.run_for(100ms);
    // Through a proxy, the reset only answers a further send.
    std::ignore = connection.send_bytes(bytes.substr(bytes.size() - 500, 100));
    simulator_.run_for(100ms);
    EXPECT_FALSE(connection.send_bytes(bytes.substr(bytes.size() - 400))) << header;
  }
}

}  // namespace
}  // namespace dodeca::s3
