#pragma once

// Shows the other commands on this machine that a roll is running, so that they leave its leases
// alone. It is an abstract Unix socket, which the kernel closes however the process ends.

#include "config/files.h"

namespace dodeca {

// The roll counts as running while the returned descriptor is open.
Result<FileDescriptor> announce_running_roll(const std::string& roll_tag);
Result<bool> is_roll_running(const std::string& roll_tag);

}  // namespace dodeca
