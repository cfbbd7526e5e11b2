#pragma once

#include <forward_list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/address.h"
#include "common/buffer.h"
#include "common/result.h"
#include "common/time.h"
#include "runtime/synchronization.h"

namespace dodeca {

// Why a request could not be received.
enum class HttpError {
  kMalformed,
  kHeaderTooLarge,
  kUnsupportedFeature,  // A Transfer-Encoding other than chunked.
  kTimeout,
  kIncomplete,  // The connection ended within the request.
};

template <class T>
using HttpResult = tl::expected<T, HttpError>;

struct HttpHeader {
  std::string_view name;  // Lowercase.
  std::string_view value;
};

// The header section of a request.
struct HttpRequest {
  std::optional<std::string_view> find_header(std::string_view name) const {
    for (const HttpHeader& header : headers) {
      if (header.name == name) return header.value;
    }
    return std::nullopt;
  }

  std::string_view method;
  std::string_view target;  // An absolute URI is reduced to its path and query.
  // By ascending name. The values of a repeated name are joined with commas.
  std::vector<HttpHeader> headers;
  std::optional<std::uint64_t> content_length;
  bool is_chunked = false;
  bool is_version_1_1 = false;
  bool is_keep_alive = false;
  bool expects_continue = false;

  // The storage of the views above.
  Buffer bytes;
  std::forward_list<Buffer> derived_values;
};

class ResponseStream {
 public:
  virtual ~ResponseStream() = default;

  virtual Task<Result<BufferChain>> read_next() = 0;
};

// The server adds Date, Content-Length and Connection, and omits the body after a HEAD request.
struct HttpResponse {
  explicit HttpResponse(int status_code = 200) : status(status_code) { header_lines.reserve(384); }

  // Requires: neither argument contains CR or LF.
  void add_header(std::string_view name, std::string_view value) {
    header_lines.append(name).append(": ").append(value).append("\r\n");
  }

  // `name` must have the case that add_header got.
  std::optional<std::string_view> find_header(std::string_view name) const;

  int status;
  std::string header_lines;
  std::uint64_t content_length = 0;
  Semaphore::Permit reservation;  // Released when the response has been sent.
  BufferChain body;               // Sent in one write with the header.
  // Supplies the rest of content_length. If it fails or ends early, the connection is closed.
  std::unique_ptr<ResponseStream> stream;
};

class RequestBody {
 public:
  virtual ~RequestBody() = default;

  // Returns the next bytes, or an empty buffer at the end. The first call sends 100 Continue if the
  // client waits for it.
  virtual Task<HttpResult<Buffer>> read_next() = 0;

  TimePoint last_wait_end_time = TimePoint::min();  // When read_next last waited for the client.
};

// The connection of a request, for its handler.
class HttpExchange : public RequestBody {
 public:
  virtual Address get_remote_address() const = 0;
  // Random, so that it also differs from those of other servers.
  virtual std::uint64_t get_connection_id() const = 0;
  // See the members of Stream.
  virtual std::string_view get_proxied_host() const = 0;
  virtual bool is_proxied_from_tls() const = 0;
  virtual Duration get_hang_up_age() const = 0;
  virtual bool detect_hang_up() = 0;
  // See ReadDelayTracker. Both require that the request's last byte has been read.
  virtual Duration get_input_age() const = 0;
  virtual Duration get_max_read_delay() const = 0;
  virtual bool is_first_request() const = 0;
  // When the last input was read, minus the longest silence before and within the request.
  virtual TimePoint estimate_min_send_time() const = 0;
  // Call once, after the request's last byte and before any response. If the request may have been
  // delayed, waits or probes for a close, and returns whether it came.
  // `arrival_age` is that of the header, by the client's clock. The first request of a connection
  // waits for at least `min_first_delay`.
  virtual Task<bool> wait_for_hang_up(std::optional<Duration> arrival_age,
                                      Duration min_first_delay) = 0;
  // While set, the server may cancel the handler or its response to admit another connection.
  virtual void set_replaceable(bool is_replaceable) = 0;
  // Sends the header and the body of `start` at the first call, and `padding` at each call. Of the
  // handler's response, which must begin with the same body, only the rest of the body is then
  // sent. Spaces fill a success up to `start.content_length`. An error ends before that length and
  // before its last closing tag. Fails if the client has disconnected. Requires:
  // `start.content_length` exceeds the size of that body and of all padding.
  virtual Task<Status> send_early_response(const HttpResponse& start, std::string_view padding) = 0;

  // If set, an error after send_early_response is complete, like a success.
  bool client_detects_error_documents = false;
};

// Bytes that may precede the outcome of a request. A closed socket answers them with a reset.
enum class ProbeKind : std::uint8_t {
  kNone,
  kStatusLine,  // Of "HTTP/1.1 ".
  kKeyUpdate,   // Of TLS 1.3.
};

struct ClientTraits {
  ProbeKind probe_kind = ProbeKind::kNone;
  bool ignores_short_body = false;  // It takes a FIN for the end of the body, so it needs a reset.
  // It sends its next request or closes without reading the response to a write. Only a failure of
  // the connection shows it an error.
  bool ignores_write_responses = false;
};

class HttpHandler {
 public:
  virtual ~HttpHandler() = default;

  // The handler need not read all of the body.
  virtual Task<HttpResponse> handle_request(const HttpRequest& request, HttpExchange& exchange) = 0;
  // Returns the response to a request whose header could not be received.
  virtual HttpResponse handle_error(HttpError error, HttpExchange& exchange) = 0;
  virtual ClientTraits find_client_traits(const HttpRequest& /*request*/) const { return {}; }
};

}  // namespace dodeca
