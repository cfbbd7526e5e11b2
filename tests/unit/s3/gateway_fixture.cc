#include "gateway_fixture.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <boost/algorithm/string.hpp>
#include <pugixml.hpp>

namespace dodeca::s3 {
namespace {

std::string compute_sha256_hex(std::string_view bytes) {
  std::string hash(32, '\0');
  EVP_Digest(bytes.data(), bytes.size(), reinterpret_cast<unsigned char*>(hash.data()), nullptr,
             EVP_sha256(), nullptr);
  return encode_hex(hash);
}

std::string compute_hmac(std::string_view key, std::string_view message) {
  std::string hash(32, '\0');
  HMAC(EVP_sha256(), key.data(), key.size(), reinterpret_cast<const unsigned char*>(message.data()),
       message.size(), reinterpret_cast<unsigned char*>(hash.data()), nullptr);
  return hash;
}

std::string format_authorization(const Request& request, Headers headers,
                                 const std::string& timestamp) {
  std::vector<std::string> names;
  std::string header_lines;
  for (const auto& [name, value] : headers) {
    if (name == request.unsigned_header_name) continue;
    names.push_back(name);
    header_lines += fmt::format("{}:{}\n", name, value);
  }
  const std::string signed_headers = boost::join(names, ";");
  std::string_view query = request.target;
  const std::string_view path = take_token(query, '?');
  const std::string canonical_request =
      fmt::format("{}\n{}\n{}\n{}\n{}\n{}", request.method, path, query, header_lines,
                  signed_headers, headers["x-amz-content-sha256"]);
  const std::vector<std::string> scope_parts = {timestamp.substr(0, 8), request.region, "s3",
                                                "aws4_request"};
  std::string key = "AWS4" + request.secret;
  for (const std::string& part : scope_parts) key = compute_hmac(key, part);
  const std::string scope = boost::join(scope_parts, "/");
  const std::string text = fmt::format("AWS4-HMAC-SHA256\n{}\n{}\n{}", timestamp, scope,
                                       compute_sha256_hex(canonical_request));
  return fmt::format("AWS4-HMAC-SHA256 Credential={}/{}, SignedHeaders={}, Signature={}",
                     request.access_key_id, scope, signed_headers,
                     encode_hex(compute_hmac(key, text)));
}

}  // namespace

std::vector<std::string> Response::select_texts(const char* xpath) const {
  pugi::xml_document document;
  EXPECT_TRUE(document.load_string(body.c_str(), pugi::parse_default | pugi::parse_ws_pcdata))
      << body;
  std::vector<std::string> texts;
  for (const pugi::xpath_node& node : document.select_nodes(xpath)) {
    texts.emplace_back(node.node().text().get());
  }
  return texts;
}

std::string Response::get_outcome() const {
  if (status == 0) return "closed";
  if (status < 400 || body.empty()) return std::to_string(status);
  return fmt::format("{} {}", status, select_texts("/Error/Code").at(0));
}

TestConnection::TestConnection(Simulator& simulator, SimulatedProcess& process, Address address)
    : simulator_(simulator),
      process_(process),
      stream_(
          simulator.run_task(process, process.get_network().connect(address, 0, {}, kNoDeadline))
              .value()) {}

Status TestConnection::send_bytes(std::string_view bytes) {
  return simulator_.run_task(process_, stream_->write({Buffer::copy_from(bytes)}, kNoDeadline));
}

bool TestConnection::receive_input() {
  const TimePoint start_time = process_.get_time();
  const Result<Buffer> bytes = simulator_.run_task(process_, stream_->read(kNoDeadline));
  if (bytes) input_ += bytes->get_view();
  max_read_duration_ = std::max(max_read_duration_, process_.get_time() - start_time);
  return bytes && !bytes->empty();
}

Response TestConnection::read_response(bool has_body) {
  while (input_.find("\r\n\r\n") == std::string::npos) {
    if (!receive_input()) return {};
  }
  const std::size_t header_size = input_.find("\r\n\r\n") + 4;
  std::string_view lines = std::string_view(input_).substr(0, header_size - 2);
  EXPECT_THAT(std::string(lines), testing::StartsWith("HTTP/1.1 "));
  Response response{std::stoi(std::string(take_token(lines, '\n').substr(9)))};
  while (!lines.empty()) {
    std::string_view line = take_token(lines, '\n');
    const std::string name = convert_to_lowercase(take_token(line, ':'));
    EXPECT_TRUE(response.headers.emplace(name, trim_whitespace(line)).second) << name;
  }
  const bool has_length = has_body && response.headers.contains("content-length");
  const std::size_t body_size = has_length ? std::stoull(response.headers["content-length"]) : 0;
  while (input_.size() < header_size + body_size) {
    if (!receive_input()) return {.headers = response.headers, .body = input_.substr(header_size)};
  }
  response.body = input_.substr(header_size, body_size);
  input_.erase(0, header_size + body_size);
  return response;
}

bool TestConnection::wait_for_close(Duration timeout) {
  const Result<Buffer> bytes =
      simulator_.run_task(process_, stream_->read(process_.get_time() + timeout));
  return input_.empty() && (bytes ? bytes->empty() : bytes.error().code != ErrorCode::kTimeout);
}

GatewayFixture::GatewayFixture() {
  server_process_.shift_wall_clock(kExampleTime - server_process_.get_wall_time());
  simulator_.get_network().get_options().split_probability = 0.5;
  backend_.committed_map.access_keys[kAccessKeyId].secret = kSecretKey;
  EXPECT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  EXPECT_EQ(get_outcome({"HEAD", "/bucket"}), "200");
}

std::string GatewayFixture::format_header(const Request& request) const {
  Headers headers = request.headers;
  headers.emplace("host", "gateway");
  headers.emplace("x-amz-content-sha256", compute_sha256_hex(request.body));
  const std::string now = format_amz_date(truncate_to_seconds(server_process_.get_wall_time()));
  const std::string timestamp = headers.emplace("x-amz-date", now).first->second;
  if (!headers.contains("transfer-encoding")) {
    headers.emplace("content-length", std::to_string(request.body.size()));
  }
  std::erase_if(headers, [](const auto& header) { return header.second == kOmitted; });
  if (!request.headers.contains("authorization"))
    headers.emplace("authorization", format_authorization(request, headers, timestamp));
  std::string text = fmt::format("{} {} HTTP/1.1\r\n", request.method, request.target);
  for (const auto& [name, value] : headers) text += fmt::format("{}: {}\r\n", name, value);
  return text + "\r\n";
}

std::string GatewayFixture::format_presigned_header(Request request) const {
  const std::string now = format_amz_date(truncate_to_seconds(server_process_.get_wall_time()));
  request.target += fmt::format(
      "?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential={}%2F{}%2F{}%2Fs3%2Faws4_request"
      "&X-Amz-Date={}&X-Amz-Expires=3600&X-Amz-SignedHeaders=host",
      request.access_key_id, now.substr(0, 8), request.region, now);
  request.unsigned_header_name = "x-amz-content-sha256";
  const std::string authorization = format_authorization(
      request, {{"host", "gateway"}, {"x-amz-content-sha256", "UNSIGNED-PAYLOAD"}}, now);
  return fmt::format("{} {}&X-Amz-Signature={} HTTP/1.1\r\nhost: gateway\r\n", request.method,
                     request.target, authorization.substr(authorization.rfind('=') + 1));
}

Response GatewayFixture::send_raw(std::string_view bytes) {
  TestConnection connection = open_connection();
  EXPECT_TRUE(connection.send_bytes(bytes));
  return connection.read_response(!bytes.starts_with("HEAD"));
}

Response GatewayFixture::send_request(const Request& request) {
  return send_raw(format_request(request));
}

void GatewayFixture::put_object(const std::string& key, std::string content, Headers headers) {
  const Response response = send_request(
      {"PUT", "/bucket/" + encode_uri_path(key), std::move(headers), std::move(content)});
  EXPECT_EQ(response.status, 200) << response.body;
}

std::string GatewayFixture::get_content(const std::string& key) {
  const Response response = send_request({"GET", "/bucket/" + encode_uri_path(key)});
  return response.status == 200 ? response.body : response.get_outcome();
}

}  // namespace dodeca::s3
