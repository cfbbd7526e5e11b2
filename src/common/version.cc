#include "common/version.h"

namespace dodeca {

std::string get_release_version() { return DODECA_VERSION; }

}  // namespace dodeca
