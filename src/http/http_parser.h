#pragma once

#include "http/http_message.h"

namespace dodeca {

// Also bounds a chunk header and a trailer section.
inline constexpr std::size_t kMaxHeaderSize = 16 * 1024;

// Parses the requests of one connection, without I/O.
class HttpParser {
 public:
  HttpParser();
  ~HttpParser();

  // Requires: the last parse call asked for more input.
  void append_input(Buffer bytes);
  bool has_input() const { return !input_.empty(); }

  // Starts the next request. Returns nothing if it needs more input.
  HttpResult<std::optional<HttpRequest>> parse_header();
  // Returns the next bytes of the body. They are empty if the body is complete or if it needs more
  // input.
  HttpResult<Buffer> parse_body();
  bool is_body_complete() const;
  // Discards the received bytes of the body, and releases the receive buffer. Returns false if it
  // has dropped other input too, so that no further request may be parsed.
  bool shrink_input();

 private:
  class BeastParser;

  void consume_input(std::size_t size);
  void detach_input();

  Buffer input_;
  std::size_t scanned_size_ = 0;  // No header terminator starts in this prefix of input_.
  bool is_body_malformed_ = false;
  std::unique_ptr<BeastParser> parser_;
};

std::string_view get_reason_phrase(int status);

}  // namespace dodeca
