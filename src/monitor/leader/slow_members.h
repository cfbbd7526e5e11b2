#pragma once

#include <map>

#include "monitor/leader/leader_context.h"

namespace dodeca {

// By the name of the member, for example "syncs take 3s".
using SymptomMap = std::map<std::string, std::string>;

// Returns the members with a delay that exceeds kSlowMemberDelays and is several times the median
// of all members. At least half of them are therefore free of each symptom.
SymptomMap find_slow_members(const std::map<std::string, MemberDelays>& delays_by_name);

// These compare the health reports of the nodes that are up, or of the voters.
SymptomMap find_slow_nodes(const LeaderContext& context);
SymptomMap find_slow_monitors(const LeaderContext& context);

// A node measures its round trips to the leader. Returns false if those that it reports now can
// include pauses of this leader, or of the previous one.
bool can_judge_round_trips(const LeaderContext& context, Duration pause_per_second);

// Returns whether the member `name` has long round trips, and no other symptom.
bool has_slow_link(const SymptomMap& symptoms, const std::string& name);

// Returns "NAME (SYMPTOM)" for each member.
std::vector<std::string> format_symptoms(const SymptomMap& symptoms);

// Returns whether this leader is slow, and a majority of the voters is active and not slow. They
// can then elect one of them, which has no reason to resign in turn.
bool should_resign_for_slowness(const LeaderContext& context);

}  // namespace dodeca
