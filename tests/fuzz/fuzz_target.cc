#include "fuzz/fuzz_target.h"

#include <fmt/format.h>

namespace dodeca::fuzz {
namespace {

constexpr std::string_view kSeparator = "<PART>";
constexpr std::size_t kMaxPartCount = 32;

}  // namespace

FuzzTargets make_all_targets() {
  FuzzTargets targets;
  for (const auto make_targets : {make_rpc_targets, make_map_targets, make_disk_targets,
                                  make_s3_targets, make_config_targets}) {
    std::ranges::copy(make_targets(), std::back_inserter(targets));
  }
  return targets;
}

std::string join_parts(const Inputs& parts) {
  return fmt::format("{}", fmt::join(parts, kSeparator));
}

std::vector<std::string_view> split_parts(std::string_view input) {
  std::vector<std::string_view> parts;
  while (true) {
    const std::size_t size = input.find(kSeparator);
    parts.push_back(input.substr(0, size));
    if (size == input.npos || parts.size() == kMaxPartCount) return parts;
    input.remove_prefix(size + kSeparator.size());
  }
}

}  // namespace dodeca::fuzz
