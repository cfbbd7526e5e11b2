#include "s3/reporting/access_log.h"

#include <nlohmann/json.hpp>

#include "http/dates.h"
#include "s3/authorization/principal.h"
#include "s3/request/object_metadata.h"

namespace dodeca::s3 {
namespace {

using Line = nlohmann::ordered_json;

// A client without a key must not be able to fill the log with long lines. An encoded copy source
// has up to 3 bytes for each byte of its bucket and key.
constexpr std::size_t kMaxFieldSize = 4096;

void set_text(Line& line, const char* name, std::string_view text) {
  if (!text.empty()) line[name] = text.substr(0, kMaxFieldSize);
}

Line begin_line(WallTime time) {
  std::string text = format_xml_date(time);
  text.replace(text.size() - 4, 3, fmt::format("{:03}", (time - truncate_to_seconds(time)) / 1ms));
  Line line;
  line["time"] = std::move(text);
  return line;
}

std::string finish_line(const Line& line) {
  return line.dump(-1, ' ', /*ensure_ascii=*/false, Line::error_handler_t::replace) + '\n';
}

Line describe_request(const AccessRecord& record, std::string_view operation,
                      std::string_view key) {
  Line line = begin_line(record.runtime.get_wall_time());
  line["request_id"] = record.request_id;
  line["address"] = format_address(record.exchange.get_remote_address());
  line["client"] = format_ip_address(record.origin.address);
  set_text(line, "forwarded_for", record.http.find_header("x-forwarded-for").value_or(""));
  set_text(line, "access_key", record.access_key_id);
  line["authenticated"] = record.is_authenticated;
  set_text(line, "user", record.user);
  set_text(line, "session", record.session);
  set_text(line, "method", record.http.method);
  set_text(line, "operation", operation);
  if (record.request != nullptr) set_text(line, "bucket", record.request->bucket);
  set_text(line, "key", key);
  return line;
}

}  // namespace

void AccessRecord::set_principal(const Principal& principal) {
  is_authenticated = true;
  user = principal.user;
  if (!principal.session_name.empty())
    session = fmt::format("{}/{}", principal.name, principal.session_name);
}

ChangeOrigin AccessRecord::get_change_origin() const {
  return {fmt::format("{}@{}", access_key_id, format_ip_address(origin.address))};
}

void AccessRecord::add_response(const HttpResponse& response, std::string_view error_code) const {
  if (log == nullptr) return;
  Line line =
      describe_request(*this, operation, request != nullptr ? std::string_view(request->key) : "");
  if (request != nullptr) {
    set_text(line, "copy_source", request->find_header("x-amz-copy-source").value_or(""));
    set_text(line, "prefix", request->find_parameter("prefix").value_or(""));
    set_text(line, "upload_id", request->find_parameter("uploadId").value_or(""));
  }
  set_text(line, "range", http.find_header("range").value_or(""));
  set_text(line, "etag", unquote_etag(response.find_header("ETag").value_or("")));
  line["status"] = response.status;
  set_text(line, "error", error_code);
  if (http.content_length) line["request_bytes"] = *http.content_length;
  line["response_bytes"] = http.method == "HEAD" ? 0 : response.content_length;
  line["duration_us"] = (runtime.get_time() - start_time) / 1us;
  log->append_line(finish_line(line));
}

void AccessRecord::add_deletion(std::string_view key, const S3Status& status) const {
  if (log == nullptr) return;
  Line line = describe_request(*this, "DeleteObject", key);
  line["status"] = status ? 204 : status.error().code.status;
  if (!status) line["error"] = status.error().code.name;
  log->append_line(finish_line(line));
}

std::string format_drop_line(WallTime time, std::uint64_t line_count) {
  Line line = begin_line(time);
  line["dropped_lines"] = line_count;
  return finish_line(line);
}

}  // namespace dodeca::s3
