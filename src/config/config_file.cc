#include "config/config_file.h"

#include <fmt/format.h>

#include <algorithm>

#include "config/files.h"
#include "config/toml.h"

namespace dodeca {
namespace {

// Each period can nest a table, and toml++ recurses without a limit.
constexpr int kMaxPeriodCount = 4096;

Result<std::string> convert_value(const toml::node& node, const Parameter& parameter,
                                  const std::filesystem::path& directory) {
  const bool is_count = parameter.type == ValueType::kCount;
  if (is_count ? !node.is_integer() : !node.is_string()) {
    const bool has_unit =
        parameter.type == ValueType::kSize || parameter.type == ValueType::kDuration;
    return make_error(ErrorCode::kInvalidArgument, "the value must be {}{}",
                      is_count ? "an integer without quotes" : "a string in quotes",
                      has_unit ? ", with a unit" : "");
  }
  std::string value = is_count ? std::to_string(**node.as_integer()) : **node.as_string();
  DODECA_RETURN_IF_ERROR(validate_value(parameter, value));
  return parameter.type == ValueType::kPath ? (directory / value).native() : value;
}

Result<std::vector<std::string>> convert_values(const toml::node& node, const Parameter& parameter,
                                                const std::filesystem::path& directory) {
  if (parameter.type == ValueType::kFlag) {
    if (!node.is_boolean()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the value must be true or false, without quotes");
    }
    return std::vector<std::string>(**node.as_boolean() ? 1 : 0, "true");
  }
  std::vector<const toml::node*> elements;
  if (parameter.occurrence != Occurrence::kRepeated) {
    elements.push_back(&node);
  } else if (node.is_array()) {
    for (const toml::node& element : *node.as_array()) elements.push_back(&element);
  } else {
    return make_error(ErrorCode::kInvalidArgument, "the value must be an array");
  }
  std::vector<std::string> values;
  for (const toml::node* element : elements) {
    Result<std::string> value = convert_value(*element, parameter, directory);
    DODECA_RETURN_IF_ERROR(value);
    values.push_back(std::move(*value));
  }
  return values;
}

}  // namespace

Result<toml::table> parse_toml_file(const std::filesystem::path& path) {
  const Result<std::string> text = read_text_file(path);
  if (!text) return make_error(ErrorCode::kInvalidArgument, "{}", text.error().message);
  if (const auto count = std::ranges::count(*text, '.'); count > kMaxPeriodCount) {
    return make_error(ErrorCode::kInvalidArgument, "{}: period_count={} exceeds max_count={}",
                      path.native(), count, kMaxPeriodCount);
  }
  try {
    return toml::parse(*text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: invalid UTF-8 TOML at column {}: {}",
                      path.native(), error.source().begin.line, error.source().begin.column,
                      error.description());
  }
}

Result<Arguments> load_config_file(const std::filesystem::path& path,
                                   const std::vector<Parameter>& parameters) {
  const Result<toml::table> table = parse_toml_file(path);
  DODECA_RETURN_IF_ERROR(table);
  std::vector<std::string> keys(parameters.size());
  std::ranges::transform(parameters, keys.begin(), get_config_key);

  Arguments arguments;
  for (const auto& [key, node] : *table) {
    const std::string location = fmt::format("{}:{}", path.native(), key.source().begin.line);
    const auto position = std::ranges::find(keys, key.str());
    if (position == keys.end()) {
      return make_error(ErrorCode::kInvalidArgument, "{}: unknown key \"{}\"; the keys are {}",
                        location, key.str(), fmt::join(keys, ", "));
    }
    const Parameter& parameter = parameters[position - keys.begin()];
    auto values = convert_values(node, parameter, std::filesystem::absolute(path).parent_path());
    if (!values) {
      return make_error(ErrorCode::kInvalidArgument, "{}: key \"{}\": {}", location, key.str(),
                        values.error().message);
    }
    arguments.set_values(parameter.name, std::move(*values));
  }
  return arguments;
}

Result<Arguments> load_complete_config_file(const std::filesystem::path& path,
                                            const std::vector<Parameter>& parameters) {
  Result<Arguments> arguments = load_config_file(path, parameters);
  DODECA_RETURN_IF_ERROR(arguments);
  for (const Parameter& parameter : parameters) {
    if (parameter.occurrence == Occurrence::kRequired && !arguments->is_specified(parameter.name)) {
      return make_error(ErrorCode::kInvalidArgument, "{}: key \"{}\" is missing", path.native(),
                        get_config_key(parameter));
    }
  }
  return arguments;
}

}  // namespace dodeca
