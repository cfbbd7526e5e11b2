#include "monitor/leader/slow_members.h"

#include "cluster/delay_meter.h"
#include "common/units.h"

namespace dodeca {
namespace {

constexpr int kMinFactorAboveMedian = 4;

struct Symptom {
  Duration MemberDelays::* delay = nullptr;
  std::string_view format;
};

constexpr std::string_view kRoundTripFormat = "round trips take {}";
// A pause also lengthens the other delays, so only a member's first symptom is named.
constexpr Symptom kSymptoms[] = {
    {&MemberDelays::pause_per_second, "does not run for {} per second"},
    {&MemberDelays::sync, "syncs take {}"},
    {&MemberDelays::round_trip, kRoundTripFormat}};

void add_delays(const LeaderContext& context, std::string_view kind, const std::string& name,
                std::map<std::string, MemberDelays>& delays_by_name) {
  const ReportHealthRequest* report =
      context.processes.find_report(fmt::format("{} {}", kind, name), context.get_time());
  delays_by_name[name] = report != nullptr ? report->delays : MemberDelays();
}

}  // namespace

SymptomMap find_slow_members(const std::map<std::string, MemberDelays>& delays_by_name) {
  SymptomMap symptoms;
  if (delays_by_name.empty()) return symptoms;
  for (const auto& [delay, format] : kSymptoms) {
    std::vector<Duration> values;
    values.reserve(delays_by_name.size());
    for (const auto& [name, delays] : delays_by_name) values.push_back(delays.*delay);
    const auto median = values.begin() + (std::ssize(values) - 1) / 2;
    std::ranges::nth_element(values, median);
    for (const auto& [name, delays] : delays_by_name) {
      const Duration value = delays.*delay;
      if (value < kSlowMemberDelays.*delay || value / kMinFactorAboveMedian < *median) continue;
      symptoms.try_emplace(name,
                           fmt::format(fmt::runtime(format), format_duration(value / 10ms * 10ms)));
    }
  }
  return symptoms;
}

SymptomMap find_slow_nodes(const LeaderContext& context) {
  std::map<std::string, MemberDelays> delays_by_name;
  for (const NodeInfo& node : context.map.nodes) {
    if (node.is_up) add_delays(context, "node", node.name, delays_by_name);
  }
  return find_slow_members(delays_by_name);
}

SymptomMap find_slow_monitors(const LeaderContext& context) {
  std::map<std::string, MemberDelays> delays_by_name;
  for (const MonitorInfo& monitor : context.map.header.monitors) {
    if (monitor.is_voter) add_delays(context, "monitor", monitor.name, delays_by_name);
  }
  return find_slow_members(delays_by_name);
}

bool can_judge_round_trips(const LeaderContext& context, Duration pause_per_second) {
  return context.get_time() >= context.election_time + DelayMeter::kMeasurementDuration &&
         pause_per_second + DelayMeter::kTimerInterval < kSlowMemberDelays.round_trip;
}

bool has_slow_link(const SymptomMap& symptoms, const std::string& name) {
  const auto entry = symptoms.find(name);
  return entry != symptoms.end() &&
         entry->second.starts_with(kRoundTripFormat.substr(0, kRoundTripFormat.find('{')));
}

std::vector<std::string> format_symptoms(const SymptomMap& symptoms) {
  std::vector<std::string> descriptions;
  for (const auto& [name, symptom] : symptoms)
    descriptions.push_back(fmt::format("{} ({})", name, symptom));
  return descriptions;
}

bool should_resign_for_slowness(const LeaderContext& context) {
  const SymptomMap symptoms = find_slow_monitors(context);
  const RaftStatus status = context.raft.get_status();
  int voter_count = 0;
  int successor_count = 0;
  for (const MonitorInfo& monitor : context.map.header.monitors) {
    if (!monitor.is_voter) continue;
    ++voter_count;
    if (symptoms.contains(monitor.name)) continue;
    if (monitor.id == status.leader) return false;
    // One that has not reported to this leader may be as slow.
    successor_count +=
        std::ranges::count(status.active_members, monitor.id) > 0 &&
        context.processes.find_report("monitor " + monitor.name, context.get_time()) != nullptr;
  }
  return successor_count > voter_count / 2;
}

}  // namespace dodeca
