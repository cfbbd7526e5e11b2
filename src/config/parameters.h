#pragma once

// One declaration of a parameter serves the flag, the key of the config file and the help text.

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "common/address.h"
#include "common/result.h"
#include "common/time.h"

namespace dodeca {

enum class ValueType {
  kFlag,  // Takes no value.
  kText,
  kName,  // Of a node, a rack or a monitor.
  kPath,
  kCount,
  kSize,
  kDuration,
  kAddress,
};

enum class Occurrence { kOptional, kRequired, kRepeated };

struct Parameter {
  std::string name;  // "data-directory" is the flag --data-directory and the key data_directory.
  ValueType type = ValueType::kText;
  std::string description;
  Occurrence occurrence = Occurrence::kOptional;
  std::string default_value;            // Empty for none.
  std::uint32_t max_count = 1'000'000;  // A kCount is in [1, max_count].
  bool is_positional = false;
  Status (*validate)(const std::string& value) = nullptr;  // A check besides that of the type.
  std::vector<std::string> required_parameters;            // Must be set if this one is.
};

Parameter make_positional_parameter(std::string name, ValueType type, std::string description,
                                    Occurrence occurrence = Occurrence::kRequired);
// See validate_peer_address.
Parameter make_peer_address_parameter(std::string name, std::string description,
                                      Occurrence occurrence);

// Returns "--name", or "NAME" for a positional parameter.
std::string get_flag_name(const Parameter& parameter);
std::string get_config_key(const Parameter& parameter);
// Returns the placeholder of a value, such as "DURATION".
std::string get_type_name(ValueType type);
// Returns the description, followed by the occurrence and the default.
std::string describe_parameter(const Parameter& parameter);

// The error describes the value. The caller adds where the value came from.
Status validate_value(const Parameter& parameter, const std::string& value);
// Accepts an address to which other processes can connect, which excludes 0.0.0.0.
Status validate_peer_address(const std::string& text);

// A Parameter::validate for the values that `parse` accepts.
template <auto parse>
Status validate_by_parsing(const std::string& text) {
  DODECA_RETURN_IF_ERROR(parse(text));
  return {};
}

// Values that have passed validate_value, by parameter name.
class Arguments {
 public:
  void set_values(const std::string& name, std::vector<std::string> values);
  // Adds the values of the parameters that have none yet.
  void merge_missing(Arguments other) { values_.merge(other.values_); }
  void set_defaults(const std::vector<Parameter>& parameters);

  // Returns whether the user gave a value. A default does not count.
  bool is_specified(const std::string& name) const { return values_.contains(name); }
  std::vector<std::string> get_list(const std::string& name) const;
  // Returns the empty string if there is neither a value nor a default.
  std::string get_text(const std::string& name) const;

  // Requires: the parameter has that type, and a value or a default.
  std::filesystem::path get_path(const std::string& name) const;  // Absolute.
  std::uint32_t get_count(const std::string& name) const;
  std::uint64_t get_size(const std::string& name) const;
  Duration get_duration(const std::string& name) const;
  Address get_address(const std::string& name) const;

 private:
  std::map<std::string, std::vector<std::string>> values_;
  std::map<std::string, std::string> defaults_;
};

}  // namespace dodeca
