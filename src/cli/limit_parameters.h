#pragma once

#include <span>

#include "config/parameters.h"
#include "report/report.h"

namespace dodeca {

using Limits = std::map<std::string, std::uint64_t>;

// A flag that sets one of Limits, or removes it with the value "none".
struct LimitParameter {
  const char* flag_name;
  const char* limit_name;
  const char* description;
  Result<std::uint64_t> (*parse)(std::string_view text);
  std::string (*format)(std::uint64_t value);
  Status (*validate)(const std::string& text);
};

std::span<const LimitParameter> get_rate_parameters();

void append_parameters(std::span<const LimitParameter> limits, std::vector<Parameter>& parameters);
void apply_arguments(std::span<const LimitParameter> parameters, const Arguments& arguments,
                     Limits& limits);
// Returns the empty string if the limit is not set.
std::string format_limit(const LimitParameter& parameter, const Limits& limits);

}  // namespace dodeca
