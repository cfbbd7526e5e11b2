#include "gateway_fixture.h"
#include "http/proxy_protocol.h"

namespace dodeca::s3 {
namespace {

// Returns the client, "none" or "error". It fails the test if the parser asks for a byte too many.
std::string read_header(std::string_view bytes) {
  for (std::size_t size = 0; size <= bytes.size();) {
    const Result<ProxyHeader> header = parse_proxy_header(bytes.substr(0, size));
    if (!header) return "error";
    if (header->missing_size == 0) {
      EXPECT_EQ(size, bytes.size());
      if (!header->client) return "none";
      return format_ip_address(*header->client) + (header->is_from_tls ? " tls" : "");
    }
    size += header->missing_size;
  }
  return "incomplete";
}

std::string make_version2_header(std::string_view hex) {
  return decode_hex(fmt::format("0d0a0d0a000d0a515549540a{}", hex)).value();
}

TEST(ProxyProtocolTest, ReadsExactlyTheHeader) {
  const std::pair<std::string, const char*> cases[] = {
      {"PROXY TCP4 192.0.2.1 10.0.0.2 5000 443\r\n", "192.0.2.1"},
      {"PROXY TCP4 192.0.2.1 10.0.0.2 50000 443\r\n", "192.0.2.1"},
      {"PROXY TCP6 2001:db8::1 ::1 5000 443\r\n", "2001:db8::1"},
      {"PROXY UNKNOWN\r\n", "none"},
      {"PROXY TCP4 host 10.0.0.2 5000 443\r\n", "error"},
      {"PROXY " + std::string(200, 'a'), "error"},
      {"GET / HTTP/1.1\r\n\r\n", "error"},
      {make_version2_header("2111000cc00002010a000002138801bb"), "192.0.2.1"},
      {make_version2_header("2111000fc00002010a000002138801bb040000"), "192.0.2.1"},
      {make_version2_header("2121002420010db8" + std::string(23, '0') + "1" + std::string(40, '0')),
       "2001:db8::1"},
      {make_version2_header("21110018c00002010a000002138801bb040001202000050100000000"),
       "192.0.2.1 tls"},
      {make_version2_header("21110014c00002010a000002138801bb2000050000000000"), "192.0.2.1"},
      {make_version2_header("21110010c00002010a000002138801bb20000501"), "192.0.2.1"},
      {make_version2_header("20000000"), "none"},
      {make_version2_header("21210004c0000201"), "error"},
      {make_version2_header("31110000"), "error"}};
  for (const auto& [bytes, expected_result] : cases)
    EXPECT_EQ(read_header(bytes), expected_result) << escape_unprintable(bytes);
}

using ProxyListenerTest = GatewayFixture;

TEST_F(ProxyListenerTest, SilentConnectionsMakeWayOnlyAtTheLimit) {
  const Address address{make_host(1), 9001};
  const HttpServer server(
      server_process_,
      create_proxy_listener(server_process_, *server_process_.get_network().listen(address, {}),
                            {{make_ip_address({make_host(2)}), 32}}),
      service_, 1000);
  // A simulated read cannot be limited to the header, so the request follows it later.
  const auto request_listing = [&](TestConnection& connection) {
    EXPECT_TRUE(connection.send_bytes("PROXY UNKNOWN\r\n"));
    simulator_.run_for(1s);
    EXPECT_TRUE(connection.send_bytes(format_request({"GET", "/bucket"})));
    return connection.read_response().status;
  };
  TestConnection slow_connection(simulator_, client_process_, address);
  simulator_.run_for(5s);
  EXPECT_EQ(request_listing(slow_connection), 200);

  const TimePoint start_time = simulator_.get_time();
  std::deque<TestConnection> connections;
  while (connections.size() < 300) connections.emplace_back(simulator_, client_process_, address);
  EXPECT_EQ(request_listing(connections.back()), 200);
  EXPECT_LT(simulator_.get_time() - start_time, 3s);
}

using ForwardedForTest = GatewayFixture;

TEST_F(ForwardedForTest, OnlyTheEntriesOfTrustedProxiesCount) {
  ASSERT_EQ(get_outcome({"PUT", "/bucket?policy=", {}, R"({"Statement": {
      "Effect": "Allow", "Principal": "*", "Action": "s3:ListBucket", "Resource": "*", "Condition": {
        "IpAddress": {"aws:SourceIp": ["192.0.2.0/24", "2001:db8::/32", "172.16.0.0/12"]},
        "Bool": {"aws:SecureTransport": true}}}})"}),
            "204");
  const auto is_allowed = [&](const char* addresses, const char* scheme = "https") {
    const Headers headers = {
        {"authorization", kOmitted}, {"x-forwarded-for", addresses}, {"x-forwarded-proto", scheme}};
    return send_request({"GET", "/bucket", headers}).status == 200;
  };
  service_.set_origin_options({.is_encrypted = true});
  EXPECT_FALSE(is_allowed("192.0.2.1"));
  service_.set_origin_options(
      {true, {{make_ip_address({make_host(2)}), 32}, *parse_ip_network("172.16.0.0/12")}});
  for (const char* addresses :
       {"192.0.2.1", "8.8.8.8, 192.0.2.1:5000", "[2001:db8::1]:5000,172.16.0.1"})
    EXPECT_TRUE(is_allowed(addresses)) << addresses;
  for (const char* addresses : {"", "192.0.2.1, 8.8.8.8", "192.0.2.1, unknown, 172.16.0.1"})
    EXPECT_FALSE(is_allowed(addresses)) << addresses;
  EXPECT_FALSE(is_allowed("192.0.2.1", "https, http"));
}

}  // namespace
}  // namespace dodeca::s3
