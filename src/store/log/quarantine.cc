#include "store/log/quarantine.h"

#include <algorithm>

#include "common/log.h"

namespace dodeca {

Task<Status> quarantine_file(Directory& directory, std::string name, std::string reason) {
  const auto names = co_await directory.list_names();
  DODECA_CO_RETURN_IF_ERROR(names);
  std::string new_name;
  for (int number = 1; new_name.empty() || std::ranges::binary_search(*names, new_name); ++number) {
    new_name = fmt::format("doubtful-{}-{}", number, name);
  }
  DODECA_CO_RETURN_IF_ERROR(co_await directory.rename_file(name, new_name));
  log_warning("renamed file={} to {}: {}", name, new_name, reason);
  co_return co_await directory.sync();
}

}  // namespace dodeca
