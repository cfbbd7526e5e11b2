#include "node/disk_ownership.h"

#include "common/log.h"
#include "node/state_file.h"

namespace dodeca {
namespace {

constexpr StateFile kOwnerFile{"owner", {"DODEOWNR", 1}};

struct DiskOwner {
  std::string node_name;
};

// An unreadable file counts as a corrupt one. The monitors still refuse the disk of another node.
// `store`, which counts the read error, may be null.
Task<Result<std::optional<DiskOwner>>> load_owner(Directory& directory, Store* store) {
  auto owner = co_await load_state_file<DiskOwner>(directory, kOwnerFile, /*bypasses_cache=*/true);
  if (!has_error_code(owner, ErrorCode::kIoError)) co_return owner;
  if (store != nullptr) store->record_read_error();
  log_warning("ignoring file={}: {}", kOwnerFile.name, owner.error().message);
  co_return std::nullopt;
}

}  // namespace

bool has_stored_writes(const Store& store) {
  return std::ranges::any_of(store.list_shards(), [&](ShardId shard) {
    return store.find_shard(shard.group)->write_count > 0;
  });
}

Task<Status> check_disk_owner(Directory& directory, std::string node_name) {
  const auto owner = co_await load_owner(directory, nullptr);
  DODECA_CO_RETURN_IF_ERROR(owner);
  if (!*owner || (*owner)->node_name == node_name) co_return {};
  co_return make_error(
      ErrorCode::kFailedPrecondition,
      "the directory belongs to node={}, not to node={}; to reuse it, empty and format it",
      (*owner)->node_name, node_name);
}

Task<Status> claim_disk(Directory& directory, Store& store, std::string node_name) {
  const auto owner = co_await load_owner(directory, &store);
  DODECA_CO_RETURN_IF_ERROR(owner);
  if (*owner && (*owner)->node_name == node_name) co_return {};
  if (*owner && has_stored_writes(store)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the disk holds pieces of node={}, not of node={}; to reuse it, empty and "
                         "format it",
                         (*owner)->node_name, node_name);
  }
  // No file may be created in a directory that has been emptied.
  DODECA_CO_RETURN_IF_ERROR(store.check_disk());
  const Status status = co_await save_state_file(directory, kOwnerFile, DiskOwner{node_name});
  // A full disk must start. The next start claims it.
  co_return has_error_code(status, ErrorCode::kNoSpace) && !*owner ? Status() : status;
}

}  // namespace dodeca
