#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/serialization.h"

namespace dodeca::fuzz {

using Inputs = std::vector<std::string>;

struct FuzzTarget {
  const char* name;
  Inputs (*make_seeds)();
  // Must accept any input. A finding is a crash, a sanitizer report or a failed DODECA_CHECK.
  void (*run_input)(std::string_view input);
};

using FuzzTargets = std::vector<FuzzTarget>;

FuzzTargets make_rpc_targets();
FuzzTargets make_disk_targets();
FuzzTargets make_map_targets();
FuzzTargets make_s3_targets();
FuzzTargets make_config_targets();
FuzzTargets make_all_targets();

// An input is a list of parts with a separator, which survives insertions better than a length.
std::string join_parts(const Inputs& parts);
// Returns at least one part.
std::vector<std::string_view> split_parts(std::string_view input);

// A part that is a struct omits its leading length, for the same reason.
template <class T>
std::string encode_part(const T& value) {
  return deserialize<std::string>(serialize(value)).value();
}
inline std::string add_length(std::string_view part) { return serialize(std::string(part)); }
template <class T>
Result<T> decode_part(std::string_view part) {
  return deserialize<T>(add_length(part));
}

}  // namespace dodeca::fuzz
