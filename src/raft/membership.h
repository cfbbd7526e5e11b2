#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "raft/raft_member.h"

namespace dodeca::raft {

inline constexpr std::size_t kMaxMemberCount = 15;

using Membership = std::vector<RaftMember>;

// Returns null if `id` is not a member.
const RaftMember* find_member(const Membership& members, MonitorId id);
bool is_voter(const Membership& members, MonitorId id);
// Requires positive and distinct ids, distinct addresses, and at least one voter.
Status validate_membership(const Membership& members);

// The highest value (a log index, a heartbeat round, or 1 for a vote) that one member has
// acknowledged, and the highest that it acknowledged while it was recovered.
struct Acknowledgement {
  void raise_to(std::uint64_t new_value, bool is_recovering);
  void lower_to(std::uint64_t new_value);

  std::uint64_t value = 0;
  std::uint64_t recovered_value = 0;
};

Acknowledgement make_acknowledgement(std::uint64_t value, bool is_recovering);

// Returns the highest value that a quorum of the voters has acknowledged, or 0. Every quorum of the
// protocol is decided here, by is_monitor_quorum.
std::uint64_t find_quorum_value(
    const Membership& members,
    const std::function<Acknowledgement(MonitorId)>& get_acknowledgement);

}  // namespace dodeca::raft
