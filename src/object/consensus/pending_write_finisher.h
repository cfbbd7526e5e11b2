#pragma once

#include <set>

#include "object/read/row_fetch.h"

namespace dodeca {

// Commits the entries of failed writes once their groups are writable again. Otherwise they
// would stay invisible until the next conditional write of their key. It also frees the bytes of
// rejected writes.
class PendingWriteFinisher {
 public:
  explicit PendingWriteFinisher(ReadContext& context) : context_(context) {}

  // Both are best effort.
  void add_key(const ObjectKey& key);
  void add_rejected_write(const WriteRecord& stage);

 private:
  Task<> finish_write(ObjectKey key);
  Task<> withdraw_write(WriteRecord stage);

  ReadContext& context_;
  std::set<ObjectKey> keys_;
  std::size_t withdrawal_count_ = 0;  // Running.
  TaskScope tasks_;
};

}  // namespace dodeca
