#pragma once

// Each local cluster has one block 127.X.0.0/16. Its launcher reserves the block while it runs, and
// a per-user registry of symbolic links from X to the directory reserves it while it is stopped.

#include "local/launcher.h"

namespace dodeca {

struct AddressBlockClaim {
  std::uint32_t address_block = 0;
  LauncherConnection launcher;
};

// Chooses a free block at random, and starts the launcher of `directory` on it.
Result<AddressBlockClaim> claim_address_block(const std::filesystem::path& directory);
// Records the present path of a cluster, which may have been moved.
Status register_address_block(const std::filesystem::path& directory, std::uint32_t address_block);

}  // namespace dodeca
