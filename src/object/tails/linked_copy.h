#pragma once

#include "object/object_client.h"

namespace dodeca {

struct LinkedCopy {
  ObjectKey key;
  ObjectAttributes attributes;
  WriteCondition condition;
  Requester* requester = nullptr;
  std::vector<PartRun> part_runs;  // Empty if the copy has one part.
};

// Saves a copy of `source`, which a read has returned, without moving its bytes. It is a head,
// whose tails link the blobs where they are. Returns kFailedPrecondition, and never takes effect,
// if those have been freed or their groups accept no write. Requires: feature version 4, and
// `source` is not empty.
Task<Result<Version>> write_linked_copy(Runtime& runtime, ObjectClient& client,
                                        const WriteRecord& source, LinkedCopy copy);

}  // namespace dodeca
