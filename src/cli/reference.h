#pragma once

// The documents that are generated from the command table and the setting definitions.

#include "command/command.h"

namespace dodeca {

std::string format_man_page(const Commands& commands);
std::string format_markdown_reference(const Commands& commands);
std::string format_bash_completion(const Commands& commands);

}  // namespace dodeca
