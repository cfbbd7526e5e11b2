#include "cli/removal_history.h"

#include "protocol/admin_protocol.h"

namespace dodeca {

Status check_earlier_removal(AdminClient& client, std::string_view parameter,
                             const std::string& name, std::string event_code) {
  const auto response = client.call_leader(ListEventsRequest{1, name, std::move(event_code)});
  DODECA_RETURN_IF_ERROR(response);
  if (!name.empty() && !response->events.empty()) return {};
  return make_error(ErrorCode::kNotFound, "unknown {}=\"{}\"; nothing was changed", parameter,
                    name);
}

}  // namespace dodeca
