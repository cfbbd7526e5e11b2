#pragma once

#include <iosfwd>

#include "command/command.h"

namespace dodeca {

// Runs the command that `words`, the arguments after the program name, select. With --json, one
// JSON document goes to `output`, also after an error.
ExitStatus run_command_line(const Commands& commands, std::vector<std::string> words,
                            std::ostream& output, std::ostream& error_output);

}  // namespace dodeca
