#include "config/cpu_affinity.h"

#include <sched.h>

#include <charconv>
#include <system_error>

namespace dodeca {
namespace {

Result<cpu_set_t> parse_cpu_list(const std::string& text) {
  cpu_set_t cpus{};
  const char* const end = text.data() + text.size();
  for (const char* position = text.data();;) {
    unsigned first_cpu = 0;
    auto parsed = std::from_chars(position, end, first_cpu);
    unsigned last_cpu = first_cpu;
    if (parsed.ec == std::errc() && parsed.ptr != end && *parsed.ptr == '-') {
      parsed = std::from_chars(parsed.ptr + 1, end, last_cpu);
    }
    if (parsed.ec != std::errc() || first_cpu > last_cpu || last_cpu >= CPU_SETSIZE ||
        (parsed.ptr != end && *parsed.ptr != ',')) {
      return make_error(ErrorCode::kInvalidArgument,
                        "\"{}\" must list CPU numbers below {}, such as 0-11,14", text,
                        CPU_SETSIZE);
    }
    for (unsigned cpu = first_cpu; cpu <= last_cpu; ++cpu) CPU_SET(cpu, &cpus);
    if (parsed.ptr == end) return cpus;
    position = parsed.ptr + 1;
  }
}

}  // namespace

std::vector<int> list_allowed_cpus() {
  cpu_set_t cpus{};
  sched_getaffinity(0, sizeof(cpus), &cpus);
  std::vector<int> numbers;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &cpus)) numbers.push_back(cpu);
  }
  return numbers;
}

Status validate_cpu_list(const std::string& text) {
  DODECA_RETURN_IF_ERROR(parse_cpu_list(text));
  return {};
}

Status restrict_to_cpus(const std::string& text) {
  const Result<cpu_set_t> cpus = parse_cpu_list(text);
  DODECA_RETURN_IF_ERROR(cpus);
  if (sched_setaffinity(0, sizeof(*cpus), &*cpus) == 0) return {};
  return make_error(ErrorCode::kInvalidArgument, "cannot run on cpus={}: {}", text,
                    std::system_category().message(errno));
}

}  // namespace dodeca
