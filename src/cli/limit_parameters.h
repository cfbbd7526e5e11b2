#pragma once

#include <span>

#include "config/parameters.h"
#include "map/identity_change.h"
#include "record/bucket_usage.h"
#include "report/report.h"

namespace dodeca {

// A flag that sets one of Limits, or removes it with the value "none".
struct LimitParameter {
  const char* flag_name;
  const char* limit_name;
  const char* description;
  Result<std::uint64_t> (*parse)(std::string_view text);
  std::string (*format)(std::uint64_t value);
  Status (*validate)(const std::string& text);
};

std::span<const LimitParameter> get_bucket_limits();
std::span<const LimitParameter> get_user_limits();

void append_parameters(std::span<const LimitParameter> limits, std::vector<Parameter>& parameters);
void apply_arguments(std::span<const LimitParameter> parameters, const Arguments& arguments,
                     Limits& limits);
// Appends the columns SIZE and OBJECTS and one per parameter, and sets the same in `json`. `usage`
// is null if it is unknown.
void describe_usage(const BucketUsage* usage, std::span<const LimitParameter> parameters,
                    const Limits& limits, std::vector<std::string>& row, Json& json);

}  // namespace dodeca
