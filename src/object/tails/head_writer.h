#pragma once

#include "object/object_client.h"

namespace dodeca {

// The steps that precede the write of a head, in their order. The pin keeps the tails meanwhile.
class HeadWriter {
 public:
  // The references must outlive the writer.
  HeadWriter(Runtime& runtime, ObjectClient& client, ObjectKey head_key, TailManifest manifest);

  Task<Status> create_pin();
  // The caller writes this object, with the size that the manifest states.
  ObjectKey get_tail_key(std::size_t index) const;
  // A pin expires after max_write_duration.
  Task<Status> renew_pin();
  // The only blob of the head, whose write fails with kFailedPrecondition if the pin has expired.
  const BlobReference& get_anchor() const { return anchor_; }
  // May follow any step. The owners release the tails unless a head links the anchor.
  Task<> delete_pin();

 private:
  Runtime& runtime_;
  ObjectClient& client_;
  ObjectKey head_key_;
  ObjectKey pin_key_;
  BlobReference anchor_;
};

}  // namespace dodeca
