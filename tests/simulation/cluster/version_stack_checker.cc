#include "simulation/cluster/version_stack_checker.h"

#include <algorithm>
#include <set>
#include <utility>

namespace dodeca {
namespace {

using Stack = std::map<VersionId, std::uint64_t>;
using IndexSet = std::set<std::size_t>;
using enum StackAccess::Kind;

// A state is the set of the pending accesses that are linearized, which determines the stack.
class StackSearch {
 public:
  explicit StackSearch(std::span<const StackAccess> history) : history_(history) {}

  void begin_access(std::size_t index) { pending_.insert(index); }

  // Returns whether a state remains.
  bool end_access(std::size_t index) {
    visited_.clear();
    for (const IndexSet& state : std::exchange(states_, {})) explore_state(state, index);
    pending_.erase(index);
    const StackAccess& access = history_[index];
    if (access.kind == kRemove) removed_ids_.insert(access.id);
    completed_stack_ = build_stack({index});
    return !states_.empty();
  }

 private:
  Stack build_stack(const IndexSet& state) const {
    Stack stack = completed_stack_;
    for (const std::size_t index : state) {
      const StackAccess& access = history_[index];
      if (access.kind == kAdd && !removed_ids_.contains(access.id)) stack[access.id] = access.value;
    }
    for (const std::size_t index : state) {
      if (history_[index].kind == kRemove) stack.erase(history_[index].id);
    }
    return stack;
  }

  static bool can_apply(const Stack& stack, const StackAccess& access, bool is_ending) {
    const std::uint64_t value = stack.empty() ? kAbsentValue : stack.rbegin()->second;
    if (access.kind == kReadLatest) return access.value == value;
    if (access.kind == kAdd) {
      return access.expected_value.value_or(value) == value &&
             (stack.empty() || access.id > stack.rbegin()->first);
    }
    // Removing a version early makes no difference until it is the latest.
    return stack.contains(access.id) && (is_ending || access.id == stack.rbegin()->first);
  }

  void explore_state(IndexSet state, std::size_t ending_index) {
    if (!visited_.insert(state).second) return;
    if (state.erase(ending_index) > 0) {
      states_.insert(std::move(state));
      return;
    }
    const Stack stack = build_stack(state);
    std::vector<std::size_t> writes;
    IndexSet with_reads = state;
    for (const std::size_t index : pending_) {
      if (state.contains(index) || !can_apply(stack, history_[index], index == ending_index))
        continue;
      if (history_[index].kind == kReadLatest) {
        with_reads.insert(index);
      } else {
        writes.push_back(index);
      }
    }
    // Postponing a read that matches never helps.
    if (with_reads != state) {
      explore_state(std::move(with_reads), ending_index);
      return;
    }
    for (const std::size_t index : writes) {
      IndexSet next_state = state;
      next_state.insert(index);
      explore_state(std::move(next_state), ending_index);
    }
  }

  std::span<const StackAccess> history_;
  Stack completed_stack_;
  std::set<VersionId> removed_ids_;
  IndexSet pending_;
  std::set<IndexSet> states_{IndexSet()};
  std::set<IndexSet> visited_;
};

}  // namespace

std::optional<std::size_t> find_invalid_stack_access(std::span<const StackAccess> history) {
  std::vector<std::tuple<std::uint64_t, bool, std::size_t>> events;
  for (std::size_t index = 0; index < history.size(); ++index) {
    const StackAccess& access = history[index];
    events.emplace_back(access.start_time, false, index);
    if (access.end_time != kNeverCompleted) events.emplace_back(access.end_time, true, index);
  }
  std::ranges::sort(events);
  StackSearch search(history);
  for (const auto& [time, is_end, index] : events) {
    if (!is_end) {
      search.begin_access(index);
    } else if (!search.end_access(index)) {
      return index;
    }
  }
  return std::nullopt;
}

}  // namespace dodeca
