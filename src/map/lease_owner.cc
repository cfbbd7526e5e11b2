#include "map/lease_owner.h"

#include <fmt/format.h>

namespace dodeca {
namespace {

constexpr std::string_view kRollTagPrefix = "roll ";
constexpr std::size_t kRollTagSize = kRollTagPrefix.size() + 8;
constexpr std::size_t kMaxHolderSize = 255;

}  // namespace

std::string format_roll_tag(std::uint32_t roll_id) {
  return fmt::format("{}{:08x}", kRollTagPrefix, roll_id);
}

std::string get_lease_owner(const std::string& holder, const std::string& reason) {
  const std::string tag = reason.substr(0, reason.find(':'));
  const bool is_roll = tag.size() == kRollTagSize && tag.starts_with(kRollTagPrefix) &&
                       tag.find_first_not_of("0123456789abcdef", kRollTagPrefix.size()) == tag.npos;
  return is_roll ? tag : get_lease_holder(holder);
}

std::string get_lease_holder(const std::string& actor) { return actor.substr(0, kMaxHolderSize); }

bool has_foreign_lease(const NodeInfo& node, const std::string& owner) {
  if (!node.lease) return false;
  const std::string actual_owner = get_lease_owner(*node.lease);
  return !actual_owner.empty() && actual_owner != owner;
}

}  // namespace dodeca
