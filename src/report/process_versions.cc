#include "report/process_versions.h"

#include "common/units.h"
#include "common/version.h"
#include "report/report.h"

namespace dodeca {

std::string format_versions(const ClusterStatus& status) {
  std::map<std::string, std::vector<std::string>> counts_by_version;
  const auto add_role = [&](const auto& processes, std::string_view noun) {
    std::map<std::string, std::uint64_t> counts;
    for (const auto& process : processes) ++counts[process.version];
    counts.erase("");
    for (const auto& [version, count] : counts) {
      counts_by_version[version].push_back(format_count(count, noun));
    }
  };
  add_role(status.monitors, "monitor");
  add_role(status.nodes, "node");
  add_role(status.gateways, "gateway");
  std::string text;
  for (const auto& [version, counts] : counts_by_version) {
    text += fmt::format("{}{} ({})", text.empty() ? "" : ", ", version, fmt::join(counts, ", "));
  }
  return text.empty() ? "unknown" : text;
}

std::string format_feature_version(FeatureVersion version) {
  if (version >= kLatestFeatureVersion) return fmt::format("version {}", version);
  return fmt::format("version {} of {}; when every process runs {}, run: dodeca cluster upgrade",
                     version, kLatestFeatureVersion, get_release_version());
}

}  // namespace dodeca
