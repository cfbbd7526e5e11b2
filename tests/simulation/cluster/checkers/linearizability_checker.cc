#include "simulation/cluster/checkers/linearizability_checker.h"

#include <algorithm>
#include <array>
#include <bit>
#include <map>
#include <utility>
#include <vector>

#include "common/check.h"

namespace dodeca {
namespace {

struct Event {
  std::uint64_t time = 0;
  bool is_end = false;
  std::size_t access_index = 0;

  auto operator<=>(const Event&) const = default;
};

// A failed PUT that no read observed is omitted. One that was observed ends with its first read.
std::vector<Event> list_events(std::span<const KeyAccess> history) {
  std::map<std::uint64_t, std::uint64_t> first_read_ends;
  for (const KeyAccess& access : history) {
    if (access.is_write) continue;
    std::uint64_t& end_time = first_read_ends.emplace(access.value, access.end_time).first->second;
    end_time = std::min(end_time, access.end_time);
  }
  std::vector<Event> events;
  for (std::size_t index = 0; index < history.size(); ++index) {
    const KeyAccess& access = history[index];
    std::uint64_t end_time = access.end_time;
    if (end_time == kNeverCompleted && access.value != kAbsentValue) {
      if (!first_read_ends.contains(access.value)) continue;
      end_time = std::max(first_read_ends.at(access.value), access.start_time);
    }
    events.push_back({access.start_time, false, index});
    if (end_time != kNeverCompleted) events.push_back({end_time, true, index});
  }
  std::ranges::sort(events);
  return events;
}

// Keeps every state that the key can have, and linearizes an access no earlier than necessary.
// Failed deletions are interchangeable, so a state only counts how many it has used.
class StateSearch {
 public:
  void begin_access(const KeyAccess& access) {
    if (access.end_time == kNeverCompleted && access.value == kAbsentValue) {
      ++failed_deletion_count_;
      return;
    }
    const auto entry = std::ranges::find(pending_, nullptr);
    DODECA_CHECK(entry != pending_.end());
    *entry = &access;
  }

  // Returns whether a state remains.
  bool end_access(const KeyAccess& access) {
    const auto entry = std::ranges::find(pending_, &access);
    ending_bit_ = 1ULL << (entry - pending_.begin());
    visited_.clear();
    for (const auto& [state, used_count] : std::exchange(states_, {})) {
      explore_state(state, used_count);
    }
    *entry = nullptr;
    return !states_.empty();
  }

 private:
  struct State {
    std::uint64_t value = kAbsentValue;
    std::uint64_t linearized_bits = 0;  // By index in `pending_`.

    auto operator<=>(const State&) const = default;
  };
  // The fewest failed deletions with which each state is reached.
  using StateSet = std::map<State, int>;

  static bool insert_state(StateSet& states, State state, int used_count) {
    const auto [entry, is_new] = states.emplace(state, used_count);
    if (!is_new && entry->second <= used_count) return false;
    entry->second = used_count;
    return true;
  }

  void explore_state(State state, int used_count) {
    std::uint64_t write_bits = 0;
    for (std::size_t index = 0; index < pending_.size(); ++index) {
      if (pending_[index] == nullptr) continue;
      if (pending_[index]->is_write) {
        if (pending_[index]->expected_value.value_or(state.value) == state.value)
          write_bits |= 1ULL << index;
      } else if (pending_[index]->value == state.value) {
        state.linearized_bits |= 1ULL << index;  // Postponing a read that matches never helps.
      }
    }
    if (!insert_state(visited_, state, used_count)) return;
    if ((state.linearized_bits & ending_bit_) != 0) {
      insert_state(states_, {state.value, state.linearized_bits & ~ending_bit_}, used_count);
      return;
    }
    for (write_bits &= ~state.linearized_bits; write_bits != 0; write_bits &= write_bits - 1) {
      const int index = std::countr_zero(write_bits);
      explore_state({pending_[index]->value, state.linearized_bits | 1ULL << index}, used_count);
    }
    if (used_count < failed_deletion_count_ && state.value != kAbsentValue) {
      explore_state({kAbsentValue, state.linearized_bits}, used_count + 1);
    }
  }

  std::array<const KeyAccess*, 64> pending_{};
  int failed_deletion_count_ = 0;
  std::uint64_t ending_bit_ = 0;
  StateSet states_{{State{}, 0}};
  StateSet visited_;
};

}  // namespace

std::optional<std::size_t> find_nonlinearizable_access(std::span<const KeyAccess> history) {
  StateSearch search;
  for (const Event& event : list_events(history)) {
    const KeyAccess& access = history[event.access_index];
    if (!event.is_end) {
      search.begin_access(access);
    } else if (!search.end_access(access)) {
      return event.access_index;
    }
  }
  return std::nullopt;
}

}  // namespace dodeca
