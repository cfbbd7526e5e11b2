#include "node/index_rebuild.h"

#include "cluster/cluster_connection.h"
#include "map/availability.h"
#include "map/id_ranges.h"
#include "store/log/log_format.h"
#include "store/unreadable_index.h"

namespace dodeca {
namespace {

constexpr Duration kMapTimeout = 5s;

Status check_other_owners(const ClusterMap& map, const std::string& name, int min_synced_count) {
  // A map that does not show this node's failure may not show that of the others either.
  const std::optional<NodeId> self = find_node_by_name(map, name);
  if (!self || map.get_node(*self).is_up)
    return make_error(ErrorCode::kUnavailable, "the map does not show node={} as down", name);
  for (const GroupId group : get_group_ids(map)) {
    const int synced_count = get_synced_slots(map, group).size();
    if (synced_count >= min_synced_count ||
        std::ranges::count(map.get_group(group).slots, *self, &SlotAssignment::owner) == 0)
      continue;
    return make_error(ErrorCode::kUnavailable,
                      "group={} has only synced_owner_count={} of min_synced_count={}",
                      to_integer(group), synced_count, min_synced_count);
  }
  return {};
}

Task<Status> check_disk_and_owners(Runtime& runtime, std::vector<Directory*> directories,
                                   const NodeOptions& options, int min_synced_count) {
  for (Directory* directory : directories) {
    const auto identity =
        co_await directory->open_file(store::kIdentityFileName, OpenMode::kExisting);
    DODECA_CO_RETURN_IF_ERROR(identity);
    DODECA_CO_RETURN_IF_ERROR(co_await (*identity)->read_uncached(0, store::kFileHeaderSize));
  }
  ClusterConnection connection(
      runtime, {options.credentials, options.monitor_addresses, options.listen_address.host});
  DODECA_CO_RETURN_IF_ERROR(co_await connection.refresh_map(runtime.get_time() + kMapTimeout));
  co_return check_other_owners(*connection.get_map(), options.name, min_synced_count);
}

}  // namespace

Task<Status> request_index_rebuild(Runtime& runtime, Directory& log_directory,
                                   const NodeOptions& options) {
  DODECA_CO_RETURN_IF_ERROR(
      co_await check_disk_and_owners(runtime, {&log_directory}, options, kParitySlotCount + 1));
  // The store counts this file as a read error.
  DODECA_CO_RETURN_IF_ERROR(co_await replace_file(log_directory, kVerifyIndexFileName, {}));
  co_return co_await replace_file(log_directory, kRebuildIndexFileName, {});
}

Task<Status> confirm_redundancy(Runtime& runtime, std::vector<Directory*> directories,
                                const NodeOptions& options) {
  return check_disk_and_owners(runtime, std::move(directories), options, kWriteQuorum);
}

}  // namespace dodeca
