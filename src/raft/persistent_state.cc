#include "raft/persistent_state.h"

#include <algorithm>
#include <iterator>

namespace dodeca::raft {

Status apply_write(PersistentState& state, Write write) {
  if (auto* replacement = std::get_if<PersistentState>(&write)) {
    state = std::move(*replacement);
    return {};
  }
  auto& update = std::get<LogUpdate>(write);
  const LogIndex first_index = state.snapshot.last.index + 1;
  if (update.first_index < first_index || update.first_index - first_index > state.entries.size()) {
    return make_error(ErrorCode::kCorruption, "log update first_index={} must be in [{}, {}]",
                      update.first_index, first_index, first_index + state.entries.size());
  }
  state.hard_state = update.hard_state;
  state.entries.resize(update.first_index - first_index);
  std::ranges::move(update.entries, std::back_inserter(state.entries));
  return {};
}

}  // namespace dodeca::raft
