#pragma once

#include "node/copies/copy_log.h"
#include "store/store.h"

namespace dodeca {

struct CopyStoreOptions {
  Directory* data_directory = nullptr;
  Directory* fast_directory = nullptr;
  std::uint64_t capacity_bytes = 0;  // The quotas of the node.
  std::uint64_t fast_capacity_bytes = 0;
  std::shared_ptr<std::uint64_t> reserved_fast_bytes;  // An output; see StoreOptions.
};

// The read copies of a node with a hard disk and flash: all of them on the hard disk, and those
// that are read on the flash too. They use only space that the pieces leave free, and give it up as
// the pieces grow.
class CopyStore {
 public:
  // `store` and the directories must outlive it.
  CopyStore(Runtime& runtime, Store& store, CopyStoreOptions options);

  Task<std::optional<StoredCopy>> read_copy(std::uint64_t key_hash, bool may_seek);
  // Replaces the copy of the key. A second home keeps it off the flash.
  void write_copy(StoredCopy stored, bool is_first_home);
  void erase_copy(std::uint64_t key_hash);

  std::uint64_t get_slow_bytes() const { return slow_log_.get_used_bytes(); }
  std::uint64_t get_fast_bytes() const { return fast_log_.get_used_bytes(); }

 private:
  Task<> adjust_capacities();

  Runtime& runtime_;
  const Store& store_;
  const CopyStoreOptions options_;
  CopyLog slow_log_;
  CopyLog fast_log_;
  TaskScope tasks_;
};

}  // namespace dodeca
