#pragma once

// A node has one lease, and whoever owns it may end it. Two owners therefore never share a lease.

#include "map/cluster_map.h"

namespace dodeca {

// Returns the text that begins the reason of each lease of a roll or a disk swap.
std::string format_roll_tag(std::uint32_t roll_id);

// Returns the roll tag of `reason` if it has one, and otherwise `holder`, which is empty for a
// lease that was taken by release 0.1.
std::string get_lease_owner(const std::string& holder, const std::string& reason);
inline std::string get_lease_owner(const Lease& lease) {
  return get_lease_owner(lease.holder, lease.reason);
}

// Returns the Lease::holder that a request of the ChangeOrigin::actor `actor` records.
std::string get_lease_holder(const std::string& actor);

// Returns whether `node` has a lease of a known owner other than `owner`.
bool has_foreign_lease(const NodeInfo& node, const std::string& owner);

}  // namespace dodeca
