#pragma once

#include <string>

#include "common/address.h"
#include "common/ids.h"

namespace dodeca {

struct RaftMember {
  MonitorId id{};
  std::string name;
  std::string rack;
  Address address;
  bool is_voter = true;  // False for a member that was added and has not caught up.

  bool operator==(const RaftMember&) const = default;
};

}  // namespace dodeca
