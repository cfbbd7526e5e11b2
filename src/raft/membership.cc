#include "raft/membership.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "common/monitor_quorum.h"

namespace dodeca::raft {

const RaftMember* find_member(const Membership& members, MonitorId id) {
  const auto member = std::ranges::find(members, id, &RaftMember::id);
  return member == members.end() ? nullptr : &*member;
}

bool is_voter(const Membership& members, MonitorId id) {
  const RaftMember* member = find_member(members, id);
  return member != nullptr && member->is_voter;
}

Status validate_membership(const Membership& members) {
  if (members.size() > kMaxMemberCount || std::ranges::none_of(members, &RaftMember::is_voter)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "membership of size={} must have a voter and at most {} members",
                      members.size(), kMaxMemberCount);
  }
  for (const RaftMember& member : members) {
    if (member.id == MonitorId{} || std::ranges::count(members, member.id, &RaftMember::id) > 1 ||
        std::ranges::count(members, member.address, &RaftMember::address) > 1) {
      return make_error(ErrorCode::kInvalidArgument,
                        "member id={} must be positive and unique, and address={} must be unique",
                        to_integer(member.id), format_address(member.address));
    }
  }
  return {};
}

void Acknowledgement::raise_to(std::uint64_t new_value, bool is_recovering) {
  value = std::max(value, new_value);
  if (!is_recovering) recovered_value = std::max(recovered_value, new_value);
}

void Acknowledgement::lower_to(std::uint64_t new_value) {
  value = std::min(value, new_value);
  recovered_value = std::min(recovered_value, new_value);
}

Acknowledgement make_acknowledgement(std::uint64_t value, bool is_recovering) {
  Acknowledgement acknowledgement;
  acknowledgement.raise_to(value, is_recovering);
  return acknowledgement;
}

std::uint64_t find_quorum_value(
    const Membership& members,
    const std::function<Acknowledgement(MonitorId)>& get_acknowledgement) {
  boost::container::static_vector<Acknowledgement, kMaxMemberCount> voters;
  for (const RaftMember& member : members) {
    if (member.is_voter) voters.push_back(get_acknowledgement(member.id));
  }
  const auto has_quorum = [&](std::uint64_t value) {
    int recovered_count = 0;
    int reply_count = 0;
    for (const Acknowledgement& voter : voters) {
      recovered_count += voter.recovered_value >= value;
      reply_count += voter.value >= value;
    }
    return is_monitor_quorum(voters.size(), recovered_count, reply_count);
  };
  std::uint64_t highest = 0;
  for (const Acknowledgement& voter : voters) {
    for (const std::uint64_t value : {voter.value, voter.recovered_value}) {
      if (value > highest && has_quorum(value)) highest = value;
    }
  }
  return highest;
}

}  // namespace dodeca::raft
