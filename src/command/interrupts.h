#pragma once

#include "common/result.h"

namespace dodeca {

// From now on, SIGINT, SIGTERM and SIGHUP are counted and do not end this process, so that a
// command can finish or undo its present step. SIGHUP counts only as the first signal.
void defer_interrupts();
// Returns an error that names the last signal if there were more than `tolerated_count`.
Status check_interrupts(int tolerated_count = 0);

}  // namespace dodeca
