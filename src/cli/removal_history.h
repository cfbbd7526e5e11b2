#pragma once

#include "command/admin_client.h"

namespace dodeca {

// The monitors accept the removal of a name that does not exist, so that a request can be repeated.
// This tells a repetition from a mistyped `name`: it returns kNotFound unless the event history has
// `event_code` for it. `parameter` names it in the error.
Status check_earlier_removal(AdminClient& client, std::string_view parameter,
                             const std::string& name, std::string event_code);

}  // namespace dodeca
