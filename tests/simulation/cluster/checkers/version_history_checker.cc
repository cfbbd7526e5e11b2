#include "simulation/cluster/checkers/version_history_checker.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

#include "common/check.h"

namespace dodeca {
namespace {

using enum VersionAccess::Kind;
using enum VersionAccess::Mode;
using enum VersionAccess::Outcome;

struct StackEntry {
  std::uint64_t value = 0;
  bool is_delete_marker = false;
  bool is_null = false;
  bool has_hold = false;

  auto operator<=>(const StackEntry&) const = default;
};
using Stack = std::vector<StackEntry>;

bool is_write(const VersionAccess& access) { return access.kind == kPut || access.kind == kDelete; }

std::uint64_t get_head_value(const Stack& stack) {
  return stack.empty() || stack.back().is_delete_marker ? kAbsentValue : stack.back().value;
}

// Returns whether `access` can have its result on `stack`, and applies it.
bool apply_access(const VersionAccess& access, VersionAccess::Mode mode, Stack& stack) {
  if (access.kind == kReadHead) return get_head_value(stack) == access.value;
  if (is_write(access)) {
    if (access.expected_value && *access.expected_value != get_head_value(stack)) return false;
    if (mode != kEnabled) {
      const auto null_version = std::ranges::find(stack, true, &StackEntry::is_null);
      if (null_version != stack.end() && null_version->has_hold) return false;
      if (null_version != stack.end()) stack.erase(null_version);
    }
    if (access.kind == kPut || mode != kUnversioned)
      stack.push_back({access.value, access.kind == kDelete, mode != kEnabled, access.has_hold});
    return true;
  }
  const auto entry = access.value == kNullTarget
                         ? std::ranges::find(stack, true, &StackEntry::is_null)
                         : std::ranges::find(stack, access.value, &StackEntry::value);
  if (entry == stack.end()) return access.outcome == kAbsent;
  // A revision of the null version does not apply to a delete marker that has replaced it.
  if (access.kind == kSetHold && entry->is_null && entry->is_delete_marker)
    return access.outcome == kNullMarker;
  if (access.kind == kRemove && entry->has_hold) return access.outcome == kLocked;
  if (access.kind == kSetHold) entry->has_hold = access.has_hold;
  if (access.kind == kRemove) stack.erase(entry);
  return access.outcome == kSuccess;
}

class StackSearch {
 public:
  explicit StackSearch(std::span<const VersionAccess> history) : history_(history) {}

  // `applied` has a bit for each access that precedes `stack`. At most `max_failed_count` further
  // failed accesses take effect.
  bool find_order(std::uint64_t applied, const Stack& stack, int max_failed_count) {
    std::uint64_t first_end_time = kNeverCompleted;
    for (std::size_t index = 0; index < history_.size(); ++index) {
      if ((applied >> index & 1) == 0)
        first_end_time = std::min(first_end_time, history_[index].end_time);
    }
    if (first_end_time == kNeverCompleted) return true;
    if (!visited_.emplace(applied, stack).second) return false;
    // The completed accesses come first, because most failed ones have no effect.
    for (const bool is_failed : {false, true}) {
      if (is_failed && max_failed_count == 0) break;
      for (std::size_t index = 0; index < history_.size(); ++index) {
        const VersionAccess& access = history_[index];
        if ((applied >> index & 1) != 0 || access.start_time > first_end_time ||
            (access.end_time == kNeverCompleted) != is_failed) {
          continue;
        }
        for (const VersionAccess::Mode mode : {kEnabled, kSuspended, kUnversioned}) {
          if (mode != (is_write(access) ? access.mode : kEnabled) &&
              !(is_write(access) && access.mode == kUnknown))
            continue;
          Stack next = stack;
          if (apply_access(access, mode, next) &&
              find_order(applied | std::uint64_t{1} << index, next,
                         max_failed_count - (is_failed ? 1 : 0)))
            return true;
        }
      }
    }
    return false;
  }

 private:
  std::span<const VersionAccess> history_;
  std::set<std::pair<std::uint64_t, Stack>> visited_;
};

// Returns whether `other` removes the version of `write` if it takes effect after it.
bool may_remove_version(const VersionAccess& other, const VersionAccess& write) {
  if (other.kind == kRemove && other.outcome == kSuccess)
    return other.value == write.value || (other.value == kNullTarget && write.mode != kEnabled);
  return &other != &write && is_write(other) && other.mode != kEnabled && write.mode != kEnabled;
}

}  // namespace

bool is_stack_linearizable(std::span<const VersionAccess> history) {
  DODECA_CHECK(history.size() <= 64);
  // Iterative deepening: otherwise each wrong choice costs every order of the failed accesses.
  const auto failed_count = std::ranges::count(history, kNeverCompleted, &VersionAccess::end_time);
  for (int max_failed_count = 0; max_failed_count <= failed_count; ++max_failed_count) {
    if (StackSearch(history).find_order(0, {}, max_failed_count)) return true;
  }
  return false;
}

std::optional<std::string> find_listing_violation(std::span<const VersionAccess> history,
                                                  const VersionListing& listing) {
  const std::vector<std::uint64_t>& values = listing.values;
  if (std::set(values.begin(), values.end()).size() != values.size())
    return "a version is repeated";
  for (const VersionAccess& write : history) {
    if (!is_write(write) || (write.kind == kDelete && write.mode != kEnabled)) continue;
    const auto position = std::ranges::find(values, write.value);
    bool is_required = write.end_time < listing.start_time;
    for (const VersionAccess& other : history) {
      if (may_remove_version(other, write) && other.end_time > write.start_time) {
        is_required &= other.start_time > listing.end_time;
        const bool follows_write = other.value == write.value || other.start_time > write.end_time;
        if (follows_write && other.end_time < listing.start_time && position != values.end())
          return fmt::format("value={} is listed after its removal", write.value);
      }
      if (is_write(other) && other.end_time < write.start_time && position != values.end() &&
          std::ranges::find(values, other.value) < position) {
        return fmt::format("value={} is listed as later than value={}", other.value, write.value);
      }
    }
    if (is_required && position == values.end())
      return fmt::format("value={} is missing", write.value);
  }
  return std::nullopt;
}

std::string format_version_access(const VersionAccess& access) {
  constexpr std::array kKindNames = {"put",          "delete", "read head",
                                     "read version", "remove", "set hold"};
  constexpr std::array kModeNames = {"", " unversioned", " suspended", " enabled"};
  constexpr std::array kOutcomeNames = {"", " absent", " locked", " null marker"};
  return fmt::format("{} value={}{}{}{}{} in [{}, {}]", kKindNames.at(std::size_t(access.kind)),
                     static_cast<std::int64_t>(access.value),
                     kModeNames.at(std::size_t(access.mode)),
                     kOutcomeNames.at(std::size_t(access.outcome)), access.has_hold ? " hold" : "",
                     access.expected_value ? fmt::format(" if={}", *access.expected_value) : "",
                     access.start_time, static_cast<std::int64_t>(access.end_time));
}

}  // namespace dodeca
