#pragma once

#include "runtime/disk.h"

namespace dodeca {

// Renames a file that can be neither used nor proven obsolete to "doubtful-N-`name`", with the
// lowest unused N, and logs `reason`. Only an operator deletes such a file.
Task<Status> quarantine_file(Directory& directory, std::string name, std::string reason);

}  // namespace dodeca
