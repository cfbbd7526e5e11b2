#pragma once

#include "config/parameters.h"

namespace dodeca {

// Reads a flat TOML table whose keys are `parameters`: an integer for kCount, a string for the
// other types, and an array if the parameter is repeated. Resolves relative paths against the
// directory of the file. Returns kInvalidArgument with the file, the line and the key.
// Does not check that the required parameters are present, since flags can supply them.
Result<Arguments> load_config_file(const std::filesystem::path& path,
                                   const std::vector<Parameter>& parameters);

// Like load_config_file, for a file that must contain every required parameter.
Result<Arguments> load_complete_config_file(const std::filesystem::path& path,
                                            const std::vector<Parameter>& parameters);

}  // namespace dodeca
