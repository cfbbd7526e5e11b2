#include "http/http_parser.h"

#include <algorithm>
#include <array>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/status.hpp>
#include <stdexcept>

#include "common/log.h"
#include "http/text.h"

// CMakeLists.txt selects these handlers for this file.
namespace boost {

void assertion_failed(const char* expression, const char* /*function*/, const char* file,
                      long line) {
  throw std::logic_error(fmt::format("{}:{}: assertion failed: {}", file, line, expression));
}

void assertion_failed_msg(const char* expression, const char* /*message*/, const char* function,
                          const char* file, long line) {
  assertion_failed(expression, function, file, line);
}

}  // namespace boost

namespace dodeca {
namespace {

namespace http = boost::beast::http;
using boost::beast::error_code;
using BeastView = boost::beast::string_view;

constexpr std::size_t kEmptyChunkedBodySize = 5;

// The authority of a target in absolute form replaces the Host header (RFC 9112, section 3.2.2).
void convert_to_origin_form(HttpRequest& request) {
  std::string_view text = request.target;
  const std::string scheme = convert_to_lowercase(take_token(text, ':'));
  if ((scheme != "http" && scheme != "https") || !consume_prefix(text, "//")) return;
  const std::string_view authority = text.substr(0, text.find_first_of("/?"));
  text.remove_prefix(authority.size());
  consume_prefix(text, "/");
  request.target = request.derived_values.emplace_front("/" + std::string(text)).get_view();
  std::erase_if(request.headers, [](const HttpHeader& header) { return header.name == "host"; });
  request.headers.push_back({"host", authority});
}

void sort_and_join_headers(HttpRequest& request) {
  std::vector<HttpHeader>& headers = request.headers;
  // The names lie in one buffer, so their addresses give the order of arrival.
  std::ranges::sort(headers, {}, [](const HttpHeader& header) {
    return std::pair(header.name, header.name.begin());
  });
  auto output = headers.begin();
  for (auto next = headers.begin(); next != headers.end(); ++output) {
    *output = *next++;
    if (next == headers.end() || next->name != output->name) continue;
    std::string value(output->value);
    for (; next != headers.end() && next->name == output->name; ++next) {
      value.append(",").append(next->value);
    }
    output->value = request.derived_values.emplace_front(std::move(value)).get_view();
  }
  headers.erase(output, headers.end());
}

}  // namespace

// Records views of the input instead of copying it.
class HttpParser::BeastParser final : public http::basic_parser<true> {
 public:
  BeastParser() {
    header_limit(kMaxHeaderSize);
    body_limit(UINT64_MAX);
  }

  // `bytes` is a whole header section.
  HttpResult<HttpRequest> parse_header(Buffer bytes) {
    request_.bytes = std::move(bytes);
    request_.headers.reserve(16);
    error_code error;
    parse_bytes(request_.bytes, error);
    if (error) return tl::unexpected(HttpError::kMalformed);
    if (!request_.target.starts_with('/')) convert_to_origin_form(request_);
    sort_and_join_headers(request_);

    const auto encoding = request_.find_header("transfer-encoding");
    if (encoding && !is_equal_ignoring_case(*encoding, "chunked")) {
      return tl::unexpected(HttpError::kUnsupportedFeature);
    }
    if (content_length()) request_.content_length = *content_length();
    request_.is_chunked = chunked();
    request_.is_keep_alive = request_.is_version_1_1 && keep_alive();
    request_.expects_continue =
        request_.is_version_1_1 &&
        is_equal_ignoring_case(request_.find_header("expect").value_or(""), "100-continue");
    return std::move(request_);
  }

  // Returns the size that it has consumed.
  std::size_t parse_bytes(const Buffer& bytes, error_code& error) {
    // Beast 1.81 asserts if a last chunk that is also the first one arrives in two parts.
    if (is_header_done() && chunked() && !has_begun_body_ && bytes.size() < kEmptyChunkedBodySize) {
      error = http::error::need_more;
      return 0;
    }
    has_begun_body_ = is_header_done();
    try {
      return put(boost::asio::const_buffer(bytes.data(), bytes.size()), error);
    } catch (const std::logic_error& failure) {
      log_warning("the HTTP parser rejects a request: {}", failure.what());
      error = http::error::bad_value;
      return 0;
    }
  }
  std::string_view take_body_bytes() { return std::exchange(body_bytes_, {}); }

 private:
  void on_request_impl(http::verb /*verb*/, BeastView method, BeastView target, int version,
                       error_code& /*error*/) override {
    request_.method = method;
    request_.target = target;
    request_.is_version_1_1 = version == 11;
  }

  void on_field_impl(http::field /*field*/, BeastView name, BeastView value,
                     error_code& error) override {
    if (is_header_done()) return;  // An HTTP trailer. Those of S3 are part of the body.
    const std::string_view bytes = request_.bytes.get_view();
    // Beast passes a value with obsolete line folding in a temporary buffer.
    if (!value.empty() &&
        (std::less()(value.data(), bytes.begin()) || std::greater()(value.data(), bytes.end()))) {
      error = http::error::bad_obs_fold;
      return;
    }
    char* const mutable_name = request_.bytes.get_mutable_data() + (name.data() - bytes.data());
    convert_to_lowercase_in_place({mutable_name, name.size()});
    request_.headers.push_back({name, value.empty() ? BeastView("") : value});
  }

  std::size_t on_body_impl(BeastView bytes, error_code& /*error*/) override {
    body_bytes_ = bytes;
    return bytes.size();
  }
  std::size_t on_chunk_body_impl(std::uint64_t /*remaining_size*/, BeastView bytes,
                                 error_code& error) override {
    return on_body_impl(bytes, error);
  }

  void on_response_impl(int, BeastView, int, error_code&) override {}
  void on_header_impl(error_code&) override {}
  void on_body_init_impl(const boost::optional<std::uint64_t>&, error_code&) override {}
  void on_chunk_header_impl(std::uint64_t, BeastView, error_code&) override {}
  void on_finish_impl(error_code&) override {}

  HttpRequest request_;
  std::string_view body_bytes_;
  bool has_begun_body_ = false;
};

HttpParser::HttpParser() = default;
HttpParser::~HttpParser() = default;

void HttpParser::append_input(Buffer bytes) {
  input_ = input_.empty() ? std::move(bytes) : join_buffers(std::array{input_, std::move(bytes)});
}

void HttpParser::consume_input(std::size_t size) {
  // An empty slice would keep the allocation alive on an idle connection.
  input_ = size == input_.size() ? Buffer() : input_.get_suffix(size);
  scanned_size_ = 0;
}

// A slice keeps the whole allocation of its read alive.
void HttpParser::detach_input() {
  if (!input_.empty()) input_ = Buffer::copy_from(input_.get_view().substr(0, kMaxHeaderSize));
}

bool HttpParser::shrink_input() {
  HttpResult<Buffer> bytes = parse_body();
  while (bytes && !bytes->empty()) bytes = parse_body();
  const bool is_intact = bytes && input_.size() <= kMaxHeaderSize;
  detach_input();
  return is_intact;
}

HttpResult<std::optional<HttpRequest>> HttpParser::parse_header() {
  constexpr std::string_view kTerminator = "\r\n\r\n";
  while (input_.get_view().starts_with("\r\n")) consume_input(2);
  const std::string_view text = input_.get_view().substr(0, kMaxHeaderSize);
  const std::size_t terminator_offset = text.find(kTerminator, scanned_size_);
  if (terminator_offset == text.npos) {
    if (text.size() == kMaxHeaderSize) return tl::unexpected(HttpError::kHeaderTooLarge);
    scanned_size_ = text.size() - std::min(text.size(), kTerminator.size());
    detach_input();
    return std::nullopt;
  }
  Buffer bytes = Buffer::copy_from(text.substr(0, terminator_offset + kTerminator.size()));
  consume_input(bytes.size());
  parser_ = std::make_unique<BeastParser>();
  return parser_->parse_header(std::move(bytes));
}

HttpResult<Buffer> HttpParser::parse_body() {
  // Beast's parser must not be called again after an error.
  if (is_body_malformed_) return tl::unexpected(HttpError::kMalformed);
  Buffer body;
  while (body.empty() && !input_.empty() && !parser_->is_done()) {
    error_code error;
    const std::size_t size = parser_->parse_bytes(input_, error);
    is_body_malformed_ = error && error != http::error::need_more;
    if (is_body_malformed_) return tl::unexpected(HttpError::kMalformed);
    if (const std::string_view bytes = parser_->take_body_bytes(); !bytes.empty()) {
      body = input_.get_slice(bytes.data() - input_.data(), bytes.size());
    }
    consume_input(size);
    if (!error) continue;
    if (input_.size() > kMaxHeaderSize) return tl::unexpected(HttpError::kHeaderTooLarge);
    detach_input();
    break;
  }
  return body;
}

bool HttpParser::is_body_complete() const { return parser_->is_done(); }

std::string_view get_reason_phrase(int status) {
  return http::obsolete_reason(http::int_to_status(status));
}

}  // namespace dodeca
