#include "http/dates.h"

#include <fmt/compile.h>

#include <array>
#include <ctime>

#include "http/text.h"

namespace dodeca {
namespace {

// gmtime_r and timegm take a process-wide lock, so the conversions use <chrono>.
struct CivilTime {
  explicit CivilTime(WallSeconds time) {
    const auto midnight = std::chrono::floor<std::chrono::days>(time);
    const std::chrono::year_month_day date(midnight);
    const std::chrono::hh_mm_ss clock(time - midnight);
    year = static_cast<int>(date.year());
    month = static_cast<unsigned>(date.month());
    day = static_cast<unsigned>(date.day());
    weekday = std::chrono::weekday(midnight).c_encoding();
    hour = clock.hours().count();
    minute = clock.minutes().count();
    second = clock.seconds().count();
  }

  int year;
  unsigned month, day, weekday, hour, minute, second;
};

std::optional<WallSeconds> make_time(int year, unsigned month, unsigned day, unsigned hour,
                                     unsigned minute, unsigned second) {
  const auto date = std::chrono::year(year) / std::chrono::month(month) / std::chrono::day(day);
  if (!date.ok() || hour > 23 || minute > 59 || second > 60) return std::nullopt;
  return std::chrono::sys_days(date) + hour * 1h + minute * 1min + second * 1s;
}

}  // namespace

std::string format_http_date(WallSeconds time) {
  static constexpr std::array kWeekdays = {"Sun", "Mon", "Tue", "Wed", "Thu", "Fri", "Sat"};
  static constexpr std::array kMonths = {"Jan", "Feb", "Mar", "Apr", "May", "Jun",
                                         "Jul", "Aug", "Sep", "Oct", "Nov", "Dec"};
  const CivilTime civil(time);
  return fmt::format(FMT_COMPILE("{}, {:02} {} {} {:02}:{:02}:{:02} GMT"), kWeekdays[civil.weekday],
                     civil.day, kMonths[civil.month - 1], civil.year, civil.hour, civil.minute,
                     civil.second);
}

std::optional<WallSeconds> parse_http_date(std::string_view text) {
  const std::string terminated_text(text);
  for (const char* format : {"%a, %d %b %Y %T GMT", "%a, %d %b %Y %T UTC", "%a, %d %b %Y %T %z",
                             "%a, %d-%b-%y %T GMT", "%a %b %d %T %Y"}) {
    std::tm fields{};
    const char* end = strptime(terminated_text.c_str(), format, &fields);
    if (end == nullptr || *end != '\0') continue;
    const std::optional<WallSeconds> local_time =
        make_time(fields.tm_year + 1900, fields.tm_mon + 1, fields.tm_mday, fields.tm_hour,
                  fields.tm_min, fields.tm_sec);
    if (local_time) return *local_time - std::chrono::seconds(fields.tm_gmtoff);
  }
  return std::nullopt;
}

std::string format_amz_date(WallSeconds time) {
  const CivilTime civil(time);
  return fmt::format("{:04}{:02}{:02}T{:02}{:02}{:02}Z", civil.year, civil.month, civil.day,
                     civil.hour, civil.minute, civil.second);
}

std::optional<WallSeconds> parse_amz_date(std::string_view text) {
  if (text.size() != 16 || text[8] != 'T' || text[15] != 'Z') return std::nullopt;
  const std::optional<std::uint64_t> date = parse_unsigned(text.substr(0, 8));
  const std::optional<std::uint64_t> clock = parse_unsigned(text.substr(9, 6));
  if (!date || !clock) return std::nullopt;
  return make_time(*date / 10000, *date / 100 % 100, *date % 100, *clock / 10000,
                   *clock / 100 % 100, *clock % 100);
}

std::string format_xml_date(WallSeconds time) {
  const CivilTime civil(time);
  return fmt::format(FMT_COMPILE("{}-{:02}-{:02}T{:02}:{:02}:{:02}.000Z"), civil.year, civil.month,
                     civil.day, civil.hour, civil.minute, civil.second);
}

std::optional<WallSeconds> parse_xml_date(std::string_view text) {
  if (!text.ends_with('Z')) return std::nullopt;
  text.remove_suffix(1);
  std::string compact_text(take_token(text, '.'));
  if (compact_text.size() != 19 || text.find_first_not_of("0123456789") != text.npos)
    return std::nullopt;
  std::erase_if(compact_text, [](char character) { return character == '-' || character == ':'; });
  return parse_amz_date(compact_text + 'Z');
}

std::optional<WallSeconds> parse_iso_date(std::string_view text) {
  constexpr std::size_t kOffsetSize = 6;
  if (text.ends_with('Z') || text.size() < kOffsetSize) return parse_xml_date(text);
  const std::string_view offset = text.substr(text.size() - kOffsetSize);
  text.remove_suffix(kOffsetSize);
  const std::optional<WallSeconds> local_time = parse_xml_date(std::string(text) + 'Z');
  const std::optional<WallSeconds> offset_time =
      parse_xml_date(fmt::format("1970-01-01T{}:00Z", offset.substr(1)));
  if (!local_time || !offset_time || (offset[0] != '+' && offset[0] != '-')) return std::nullopt;
  return *local_time + (offset[0] == '+' ? -1 : 1) * offset_time->time_since_epoch();
}

}  // namespace dodeca
