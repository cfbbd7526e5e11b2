#pragma once

#include <string_view>

namespace dodeca {

// Writes `line`, which ends with a newline, to standard error. If the reader of a pipe or a socket
// stalls, lines are kept in a bounded buffer until it resumes, so that no event loop
// stalls with it. Returns false if that buffer is full and `line` is dropped. Thread-safe.
bool write_log_line(std::string_view line);

}  // namespace dodeca
