#include <fmt/format.h>

#include "fuzz/fuzz_target.h"
#include "http/proxy_protocol.h"
#include "s3/authentication/form_policy.h"
#include "s3/policy/policy_parser.h"
#include "s3/request/xml.h"
#include "s3/transfer/aws_chunked.h"
#include "unit/s3/gateway_fixture.h"

namespace dodeca::fuzz {
namespace {

constexpr std::string_view kDeleteDocument =
    "<?xml version=\"1.0\"?><Delete xmlns=\"x\"><Quiet>true</Quiet><!-- c "
    "--><Object><Key>a&amp;&#x41;"
    "<![CDATA[b]]></Key></Object></Delete>";
constexpr std::string_view kChunkedBody =
    "5\r\nhello\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n";

class Gateway final : public s3::GatewayFixture {
 public:
  using GatewayFixture::format_request;

  Gateway() { put_object("key", "content"); }

  // Returns after the gateway has closed the connection, or has sent something.
  void send_bytes(const std::vector<std::string_view>& parts) {
    s3::TestConnection connection = open_connection();
    for (const std::string_view part : parts) {
      if (!connection.send_bytes(part)) return;
      simulator_.run_for(10ms);
    }
    connection.close_output();
    simulator_.run_for(1s);
    DODECA_CHECK(send_request({"GET", "/"}).status == 200);
  }

 private:
  void TestBody() override {}
};

std::vector<s3::Request> make_sample_requests() {
  return {
      {"GET",
       "/bucket/key?response-content-type=a",
       {{"range", "bytes=1-3"},
        {"if-match", "*"},
        {"if-modified-since", "Fri, 24 May 2013 00:00:00 GMT"}}},
      {"HEAD", "/bucket/key?partNumber=1", {{"x-amz-checksum-mode", "ENABLED"}}},
      {"GET", "/bucket?delimiter=%2F&encoding-type=url&list-type=2&max-keys=2&prefix=k"},
      {"PUT", "/bucket/a%20b", {{"x-amz-meta-name", "value"}, {"expect", "100-continue"}}, "body"},
      {"PUT", "/bucket/copy", {{"x-amz-copy-source", "/bucket/key"}}},
      {"PUT",
       "/bucket/chunked",
       {{"x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER"},
        {"content-encoding", "aws-chunked"},
        {"x-amz-decoded-content-length", "5"},
        {"x-amz-trailer", "x-amz-checksum-crc32"}},
       std::string(kChunkedBody)},
      {"PUT",
       "/bucket/key",
       {{"transfer-encoding", "chunked"}, {"x-amz-content-sha256", "UNSIGNED-PAYLOAD"}},
       "2;a=b\r\nhi\r\n0\r\n\r\n"},
      {"POST", "/bucket?delete=", {}, std::string(kDeleteDocument)},
      {"PUT",
       "/bucket?cors=",
       {},
       "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</"
       "AllowedMethod></CORSRule></CORSConfiguration>"},
      {"POST", "/bucket/key?uploads="},
      {"POST",
       "/bucket/key?uploadId=0",
       {},
       "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>e</ETag></Part></"
       "CompleteMultipartUpload>"},
      {"DELETE", "/bucket/key"}};
}

// The parts are successive writes to one connection. A mutation usually ends at the signature.
void run_http_input(std::string_view input) { Gateway().send_bytes(split_parts(input)); }

Inputs make_http_seeds() {
  const Gateway gateway;
  Inputs inputs;
  for (const s3::Request& request : make_sample_requests())
    inputs.push_back(gateway.format_request(request));
  inputs.push_back(join_parts({inputs[0], inputs[3].substr(0, 40), inputs[3].substr(40)}));
  inputs.push_back(
      fmt::format("GET "
                  "/bucket/"
                  "key?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential={}%2F20130524%2Fus-east-1%"
                  "2Fs3%2Faws4_request"
                  "&X-Amz-Date=20130524T000000Z&X-Amz-Expires=86400&X-Amz-SignedHeaders=host&X-Amz-"
                  "Signature={} HTTP/1.1\r\nHost: gateway\r\n\r\n",
                  s3::kAccessKeyId, std::string(64, 'a')));
  return inputs;
}

// The parts are the method, the target, the body, and names and values of headers. The request is
// signed afterwards, so it reaches the operations.
void run_operation_input(std::string_view input) {
  const std::vector<std::string_view> parts = split_parts(input);
  if (parts.size() < 3) return;
  s3::Request request{std::string(parts[0]), std::string(parts[1]), {}, std::string(parts[2])};
  for (std::size_t index = 4; index < parts.size(); index += 2)
    request.headers.emplace(parts[index - 1], parts[index]);
  Gateway gateway;
  gateway.send_bytes({gateway.format_request(request)});
}

Inputs make_operation_seeds() {
  Inputs inputs;
  for (const s3::Request& request : make_sample_requests()) {
    Inputs parts = {request.method, request.target, request.body};
    for (const auto& [name, value] : request.headers) parts.insert(parts.end(), {name, value});
    inputs.push_back(join_parts(parts));
  }
  return inputs;
}

// Returns the payload and the trailer, or nothing for an error.
std::optional<std::string> decode_chunks(const std::vector<std::string_view>& parts,
                                         s3::SignatureChain* signatures) {
  s3::AwsChunkedDecoder decoder(signatures, "x-amz-checksum-crc32");
  std::string output;
  for (const std::string_view part : parts) {
    for (Buffer bytes = Buffer::copy_from(part); !bytes.empty();) {
      const s3::S3Result<Buffer> payload = decoder.decode(bytes);
      if (!payload) return std::nullopt;
      output += payload->get_view();
    }
  }
  const s3::S3Result<std::string> trailer = decoder.finish();
  return trailer ? std::optional(output + *trailer) : std::nullopt;
}

// The result must not depend on how the input is split, and no mutation can forge a signature.
void run_chunked_input(std::string_view input) {
  const std::vector<std::string_view> parts = split_parts(input);
  const std::string joined = fmt::format("{}", fmt::join(parts, ""));
  DODECA_CHECK(decode_chunks(parts, nullptr) == decode_chunks({joined}, nullptr));
  s3::SignatureChain signatures(std::make_shared<s3::HmacSha256>("key"), {});
  DODECA_CHECK(!decode_chunks(parts, &signatures));
}

Inputs make_chunked_seeds() {
  return {
      join_parts({std::string(kChunkedBody.substr(0, 5)), std::string(kChunkedBody.substr(5))}),
      fmt::format(
          "1;chunk-signature={0}\r\na\r\n0;chunk-signature={0}\r\nx-amz-trailer-signature:{0}\r\n",
          std::string(64, 'a'))};
}

// Returns the fields and the file, or nothing for an error or an incomplete form.
std::optional<std::pair<s3::FormFields, std::string>> decode_form(
    const std::vector<std::string_view>& parts) {
  s3::FormDecoder decoder("b");
  std::string file;
  for (const std::string_view part : parts) {
    const s3::S3Result<Buffer> bytes = decoder.decode(part);
    if (!bytes) return std::nullopt;
    file += bytes->get_view();
  }
  if (!decoder.is_complete()) return std::nullopt;
  return std::pair(decoder.get_fields(), file);
}

// The result must not depend on how the input is split.
void run_form_input(std::string_view input) {
  const std::vector<std::string_view> parts = split_parts(input);
  const std::string joined = fmt::format("{}", fmt::join(parts, ""));
  DODECA_CHECK(decode_form(parts) == decode_form({joined}));
}

Inputs make_form_seeds() {
  return {join_parts({"--b\r\nContent-Disposition: form-data; name=\"key\"\r\n\r\na\r\n-",
                      "-b\r\nContent-Disposition: form-data; name=file; filename=\"a\"\r\n\r\nab\r",
                      "\n--b--\r\n"})};
}

void run_policy_input(std::string_view input) {
  std::ignore = s3::enforce_form_policy(input, {{"key", "a"}, {"content-type", "a,b"}},
                                        truncate_to_seconds(s3::kExampleTime));
}

Inputs make_policy_seeds() {
  return {R"({"expiration": "2013-05-25T00:00:00.0Z", "conditions": [{"key": "a"}, )"
          R"(["starts-with", "$Content-Type", ""], ["content-length-range", 1, "2"]]})"};
}

// Gives every condition key the same value.
struct RepeatedValue final : s3::ConditionSource {
  std::optional<s3::ConditionValues> find_values(const s3::ConditionKey& /*key*/) const override {
    return is_known ? std::optional(s3::ConditionValues{value}) : std::nullopt;
  }

  std::string value;
  bool is_known = true;
};

// A decision that needs no value must hold for any value.
void run_access_policy_input(std::string_view input) {
  const std::vector<std::string_view> parts = split_parts(input);
  for (const auto kind :
       {s3::PolicyKind::kBucket, s3::PolicyKind::kIdentity, s3::PolicyKind::kTrust}) {
    const Result<s3::Policy> policy = s3::parse_policy(parts.front(), kind);
    if (!policy) continue;
    RepeatedValue source;
    source.value = parts.back().substr(0, s3::kMaxKeySize);
    const s3::Verdict verdict = s3::evaluate_policy(
        *policy, {"user/a", "s3:GetObject", "arn:aws:s3:::bucket/" + source.value, source});
    source.is_known = false;
    const s3::Verdict early = s3::evaluate_policy(
        *policy,
        {"user/a", "s3:GetObject", "arn:aws:s3:::bucket/", source, /*is_resource_prefix=*/true});
    // With all values, only the limit of match steps leaves a result unknown.
    const auto is_consistent = [&](s3::Match first, s3::Match second) {
      return first == second || first == s3::Match::kUnknown ||
             (verdict.is_exhausted && second == s3::Match::kUnknown);
    };
    DODECA_CHECK(is_consistent(early.allowance, verdict.allowance));
    DODECA_CHECK(is_consistent(early.denial, verdict.denial));
  }
}

Inputs make_access_policy_seeds() {
  return {
      join_parts(
          {R"({"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": "*", )"
           R"("Action": ["s3:Get*"], "Resource": "arn:aws:s3:::b*/${aws:username}/?", )"
           R"("Condition": {"ForAnyValue:StringLikeIfExists": {"s3:prefix": "a*"}}}]})",
           "a/b"}),
      join_parts({R"({"Statement": {"Effect": "Deny", "NotAction": "s3:Put*", "Resource": "*", )"
                  R"("Condition": {"NotIpAddress": {"aws:SourceIp": ["10.0.0.0/8", "::1"]}, )"
                  R"("DateLessThan": {"aws:CurrentTime": "2030-01-01T00:00:00Z"}}}})",
                  "11.0.0.1"}),
      R"({"Statement": {"Effect": "Allow", "Action": "*", "Principal": {"AWS": "arn:aws:iam:::user/a"}}})"};
}

void run_proxy_input(std::string_view input) {
  for (std::size_t size = 0; size <= input.size();) {
    const Result<ProxyHeader> header = parse_proxy_header(input.substr(0, size));
    if (!header || header->missing_size == 0) break;
    size += header->missing_size;
  }
}

Inputs make_proxy_seeds() {
  return {"PROXY TCP6 2001:db8::1 ::1 5000 443\r\n",
          decode_hex("0d0a0d0a000d0a515549540a2111000cc00002010a000002138801bb").value()};
}

void run_xml_input(std::string_view input) { std::ignore = s3::parse_xml(input, "Delete"); }

Inputs make_xml_seeds() { return {std::string(kDeleteDocument)}; }

}  // namespace

FuzzTargets make_s3_targets() {
  return {{"access_policy", make_access_policy_seeds, run_access_policy_input},
          {"http_and_signature", make_http_seeds, run_http_input},
          {"proxy_header", make_proxy_seeds, run_proxy_input},
          {"s3_operations", make_operation_seeds, run_operation_input},
          {"aws_chunked", make_chunked_seeds, run_chunked_input},
          {"form", make_form_seeds, run_form_input},
          {"form_policy", make_policy_seeds, run_policy_input},
          {"xml", make_xml_seeds, run_xml_input}};
}

}  // namespace dodeca::fuzz
