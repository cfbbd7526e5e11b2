#pragma once

// A read error of the index can be transient, and can strike many nodes at once. A rebuild resets
// the checkpoint marks, which only another owner can restore, so the store does not decide on one.

#include "runtime/disk.h"

namespace dodeca {

inline constexpr std::string_view kUnreadableIndexPrefix = "the index is unreadable: ";
// While this file exists, a start reads every file of the index.
inline constexpr const char* kVerifyIndexFileName = "verify-index";
// If this file exists, the next start rebuilds the index.
inline constexpr const char* kRebuildIndexFileName = "rebuild-index";

// For the errors of Store::open and Store::wait_for_failure.
inline bool is_index_unreadable(const Error& error) {
  return error.message.starts_with(kUnreadableIndexPrefix);
}

}  // namespace dodeca
