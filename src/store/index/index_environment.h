#pragma once

#include <rocksdb/file_system.h>

namespace dodeca {

// Returns an environment on `target` in which a compaction gets NoSpace before it fills the file
// system. If its output fitted and its entry in the MANIFEST did not, RocksDB would keep the input
// and the output, and could neither recover nor open the index again.
std::unique_ptr<rocksdb::Env> make_index_environment(
    const std::shared_ptr<rocksdb::FileSystem>& target);

}  // namespace dodeca
