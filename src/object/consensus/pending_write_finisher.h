#pragma once

#include <set>

#include "object/read/row_fetch.h"

namespace dodeca {

// Commits the entries of failed writes once their groups are writable again. Otherwise they
// would stay invisible until the next conditional write of their key.
class PendingWriteFinisher {
 public:
  explicit PendingWriteFinisher(ReadContext& context) : context_(context) {}

  // Best effort.
  void add_key(const ObjectKey& key);

 private:
  Task<> finish_write(ObjectKey key);

  ReadContext& context_;
  std::set<ObjectKey> keys_;
  TaskScope tasks_;
};

}  // namespace dodeca
