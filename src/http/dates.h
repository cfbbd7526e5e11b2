#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/time.h"

namespace dodeca {

// Unlike WallTime, it represents every four-digit year.
using WallSeconds = std::chrono::sys_seconds;

inline WallSeconds truncate_to_seconds(WallTime time) {
  return std::chrono::floor<std::chrono::seconds>(time);
}

// "Fri, 24 May 2013 00:00:00 GMT". The parser also accepts the two obsolete formats of HTTP, and
// "UTC" or a numeric offset as the zone.
std::string format_http_date(WallSeconds time);
std::optional<WallSeconds> parse_http_date(std::string_view text);

// "20130524T000000Z"
std::string format_amz_date(WallSeconds time);
std::optional<WallSeconds> parse_amz_date(std::string_view text);

// "2013-05-24T00:00:00.000Z". It has whole seconds, because clients compare it with Last-Modified.
std::string format_xml_date(WallSeconds time);
inline std::string format_xml_date(WallTime time) {
  return format_xml_date(truncate_to_seconds(time));
}
// Accepts any number of fractional digits, and ignores them.
std::optional<WallSeconds> parse_xml_date(std::string_view text);
// Like parse_xml_date, but the zone may also be an offset such as "+02:00".
std::optional<WallSeconds> parse_iso_date(std::string_view text);

}  // namespace dodeca
