#pragma once

#include <set>

#include "object/read/row_fetch.h"

namespace dodeca {

// Commits the proposals of failed writes once their groups are writable again. Otherwise they
// would stay invisible until the next conditional write of their key.
class ProposalFinisher {
 public:
  explicit ProposalFinisher(ReadContext& context) : context_(context) {}

  // Best effort.
  void add_key(const ObjectKey& key);

 private:
  Task<> finish_proposal(ObjectKey key);

  ReadContext& context_;
  std::set<ObjectKey> keys_;
  TaskScope tasks_;
};

}  // namespace dodeca
