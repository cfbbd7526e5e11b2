#include "config/parameters.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <charconv>

#include "common/units.h"
#include "protocol/limits.h"

namespace dodeca {
namespace {

// Keeps the sum of a clock reading and a duration far from overflow.
constexpr Duration kMaxDuration = std::chrono::days(3650);

Result<std::uint32_t> parse_count(std::string_view text, std::uint32_t max_count) {
  std::uint32_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  if (error == std::errc() && end == text.end() && count >= 1 && count <= max_count) return count;
  return make_error(ErrorCode::kInvalidArgument, "\"{}\" must be an integer in [1, {}]", text,
                    max_count);
}

Status validate_size(const std::string& text) {
  const Result<std::uint64_t> size = parse_size(text);
  DODECA_RETURN_IF_ERROR(size);
  if (*size > 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "size \"{}\" must be positive", text);
}

Status validate_duration(const std::string& text) {
  const Result<Duration> duration = parse_duration(text);
  DODECA_RETURN_IF_ERROR(duration);
  if (*duration > 0s && *duration <= kMaxDuration) return {};
  return make_error(ErrorCode::kInvalidArgument, "duration \"{}\" must be positive and at most {}",
                    text, format_duration(kMaxDuration));
}

Status validate_type(const Parameter& parameter, const std::string& value) {
  switch (parameter.type) {
    case ValueType::kFlag:
    case ValueType::kText:
      return {};
    case ValueType::kName:
      return validate_name("name", value);
    case ValueType::kPath:
      if (!value.empty() && value.find('\0') == std::string::npos) return {};
      return make_error(ErrorCode::kInvalidArgument, "a path must not be empty or contain NUL");
    case ValueType::kCount:
      DODECA_RETURN_IF_ERROR(parse_count(value, parameter.max_count));
      return {};
    case ValueType::kSize:
      return validate_size(value);
    case ValueType::kDuration:
      return validate_duration(value);
    case ValueType::kAddress:
      DODECA_RETURN_IF_ERROR(parse_address(value));
      return {};
  }
  return {};
}

}  // namespace

Parameter make_positional_parameter(std::string name, ValueType type, std::string description,
                                    Occurrence occurrence) {
  return {.name = std::move(name),
          .type = type,
          .description = std::move(description),
          .occurrence = occurrence,
          .is_positional = true};
}

Parameter make_peer_address_parameter(std::string name, std::string description,
                                      Occurrence occurrence) {
  return {.name = std::move(name),
          .type = ValueType::kAddress,
          .description = std::move(description),
          .occurrence = occurrence,
          .validate = validate_peer_address};
}

std::string get_flag_name(const Parameter& parameter) {
  return parameter.is_positional ? boost::to_upper_copy(parameter.name) : "--" + parameter.name;
}

std::string get_type_name(ValueType type) {
  constexpr std::array kNames = {"", "TEXT", "NAME", "PATH", "N", "SIZE", "DURATION", "IP:PORT"};
  return kNames.at(static_cast<std::size_t>(type));
}

std::string describe_parameter(const Parameter& parameter) {
  std::string description = parameter.description;
  if (parameter.occurrence == Occurrence::kRequired) description += " (required)";
  if (parameter.occurrence == Occurrence::kRepeated) description += " (repeatable)";
  if (!parameter.default_value.empty()) description += " (default " + parameter.default_value + ")";
  return description;
}

std::string get_config_key(const Parameter& parameter) {
  std::string key = parameter.name;
  std::ranges::replace(key, '-', '_');
  return key;
}

Status validate_value(const Parameter& parameter, const std::string& value) {
  DODECA_RETURN_IF_ERROR(validate_type(parameter, value));
  return parameter.validate != nullptr ? parameter.validate(value) : Status();
}

Status validate_peer_address(const std::string& text) {
  const Result<Address> address = parse_address(text);
  DODECA_RETURN_IF_ERROR(address);
  if (address->host != 0) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "address \"{}\" must name a host, because peers connect to it", text);
}

void Arguments::set_values(const std::string& name, std::vector<std::string> values) {
  if (!values.empty()) values_[name] = std::move(values);
}

void Arguments::set_defaults(const std::vector<Parameter>& parameters) {
  for (const Parameter& parameter : parameters) defaults_[parameter.name] = parameter.default_value;
}

std::vector<std::string> Arguments::get_list(const std::string& name) const {
  return is_specified(name) ? values_.at(name) : std::vector<std::string>();
}

std::string Arguments::get_text(const std::string& name) const {
  if (is_specified(name)) return values_.at(name).back();
  return defaults_.contains(name) ? defaults_.at(name) : "";
}

std::filesystem::path Arguments::get_path(const std::string& name) const {
  return std::filesystem::absolute(get_text(name));
}

std::uint32_t Arguments::get_count(const std::string& name) const {
  return parse_count(get_text(name), UINT32_MAX).value();
}

std::uint64_t Arguments::get_size(const std::string& name) const {
  return parse_size(get_text(name)).value();
}

Duration Arguments::get_duration(const std::string& name) const {
  return parse_duration(get_text(name)).value();
}

Address Arguments::get_address(const std::string& name) const {
  return parse_address(get_text(name)).value();
}

}  // namespace dodeca
