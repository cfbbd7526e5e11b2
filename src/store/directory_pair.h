#pragma once

// Decides whether a data directory and a fast directory belong together, and pairs new ones.
// docs/storage-format.md has the cases.

#include "store/log/store_layout.h"

namespace dodeca::store {

inline constexpr const char* kIndexName = "index";

// Reads the identity of one directory, as the layout of a store that has no other. `role` names it
// in errors.
Task<Result<StoreLayout>> read_layout(Directory& directory, std::string role, ClusterId cluster_id);
// Fails if `directory` is one of a pair.
Task<Status> check_directory_is_unpaired(Directory& directory);

// Opens and closes the store that the data directory has alone, which empties its journal.
using SettleStore = std::function<Task<Status>()>;
// Returns the layout of both directories, of which `data` and `fast` are the results of
// read_layout. A refusal changes neither of them. An interrupted call can be repeated.
Task<Result<StoreLayout>> pair_directories(StoreLayout data, StoreLayout fast,
                                           SettleStore settle_store);

Status ignore_not_found(Status status);

}  // namespace dodeca::store
