#pragma once

#include <string>
#include <vector>

#include "common/result.h"

namespace dodeca {

// Returns the numbers of the CPUs on which the calling thread may run, in ascending order.
std::vector<int> list_allowed_cpus();
// Returns how many of a machine's `cpu_count` CPUs a gateway uses, if storage nodes share them.
constexpr std::size_t get_gateway_cpu_count(std::size_t cpu_count) { return cpu_count * 3 / 8; }
// Accepts CPU numbers and ranges, such as "0-11,14".
Status validate_cpu_list(const std::string& text);
// Restricts the calling thread, and the threads that it starts later, to the CPUs in `text`.
Status restrict_to_cpus(const std::string& text);

}  // namespace dodeca
