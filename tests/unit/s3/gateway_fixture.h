#pragma once

// The HTTP and S3 layers over a MemoryBackend and the simulated network, and a client for them.

#include <gmock/gmock.h>

#include <deque>

#include "http/http_server.h"
#include "memory_backend.h"
#include "s3/s3_service.h"
#include "support/simulator.h"

namespace dodeca::s3 {

// The credentials and the time of the examples in the S3 documentation.
inline constexpr const char* kAccessKeyId = "AKIAIOSFODNN7EXAMPLE";
inline constexpr const char* kSecretKey = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY";
inline constexpr WallTime kExampleTime{1369353600s};

using Headers = std::map<std::string, std::string>;

struct Request {
  std::string method;
  std::string target;  // Encoded canonically, with sorted parameters.
  // Lowercase names. They replace the defaults, and the value kOmitted removes one.
  Headers headers;
  std::string body;
  std::string secret = kSecretKey;
  std::string access_key_id = kAccessKeyId;
  std::string region = "us-east-1";
  std::string unsigned_header_name;
};

inline constexpr const char* kOmitted = "(omitted)";

struct Response {
  // Returns the text of the elements that `xpath` selects in the body.
  std::vector<std::string> select_texts(const char* xpath) const;
  // For example "200" or "404 NoSuchKey", or "closed" if no complete response arrived.
  std::string get_outcome() const;

  int status = 0;
  Headers headers;  // Lowercase names.
  std::string body;
};

class TestConnection {
 public:
  TestConnection(Simulator& simulator, SimulatedProcess& process, Address address);

  Status send_bytes(std::string_view bytes);
  Response read_response(bool has_body = true);
  // Receives at least `size` bytes, which the next read_response includes.
  void receive_bytes(std::size_t size) {
    while (input_.size() < size) ASSERT_TRUE(receive_input());
  }
  // Returns whether the server closes the connection within `timeout`, without sending a byte.
  bool wait_for_close(Duration timeout = 1s);
  void close_output() { stream_->close_output(); }
  Duration get_max_read_duration() const { return max_read_duration_; }

 private:
  bool receive_input();

  Simulator& simulator_;
  SimulatedProcess& process_;
  std::unique_ptr<Stream> stream_;
  std::string input_;
  Duration max_read_duration_{};
};

// Starts with the empty bucket "bucket".
class GatewayFixture : public testing::Test {
 protected:
  static constexpr std::size_t kMaxConnectionCount = 8;
  static constexpr std::size_t kMaxBufferedBytes = 32 << 20;

  GatewayFixture();

  TestConnection open_connection() { return {simulator_, client_process_, address_}; }
  // Returns the signed header section. The signer shares no code with the verifier.
  std::string format_header(const Request& request) const;
  std::string format_request(const Request& request) const {
    return format_header(request) + request.body;
  }
  // Returns the request line of a presigned URL without other parameters, and the Host header.
  std::string format_presigned_header(Request request) const;
  // Each uses a new connection.
  Response send_raw(std::string_view bytes);
  Response send_request(const Request& request);
  std::string get_outcome(const Request& request) { return send_request(request).get_outcome(); }

  void put_object(const std::string& key, std::string content, Headers headers = {});
  // Returns the content, or the outcome of a failure.
  std::string get_content(const std::string& key);

  Simulator simulator_{1};
  SimulatedProcess server_process_{simulator_, "gateway", make_host(1)};
  SimulatedProcess client_process_{simulator_, "client", make_host(2)};
  Address address_{make_host(1), 9000};
  MemoryBackend backend_{server_process_};
  S3Service service_{server_process_, backend_, "us-east-1", kMaxBufferedBytes};
  HttpServer server_{server_process_, *server_process_.get_network().listen(address_, {}), service_,
                     kMaxConnectionCount};
};

// Adds a second server, which admits more connections.
class ManyConnectionsFixture : public GatewayFixture {
 protected:
  TestConnection& start_request(const Request& request) {
    TestConnection& connection = connections_.emplace_back(simulator_, client_process_, address_2_);
    EXPECT_TRUE(connection.send_bytes(format_request(request)));
    return connection;
  }

  Address address_2_{make_host(1), 9001};
  HttpServer server_2_{server_process_, *server_process_.get_network().listen(address_2_, {}),
                       service_, 1000};
  std::deque<TestConnection> connections_;
};

}  // namespace dodeca::s3
