#pragma once

#include "common/result.h"
#include "record/write_record.h"

namespace dodeca {

// A staged write that gets no entry from now on.
struct VoidWrite {
  WriteId id;
  Epoch begin_epoch = 0;
};

// The value of the acceptance register.
struct Acceptance {
  std::optional<WriteRecord> last_write;
  std::uint64_t write_count = 0;
  // Of the last writes, in their order. See mark_last_write_cancelled.
  std::vector<WriteId> recent_ids;
  // The key keeps a record until a tombstone that supersedes `last_write` is collected.
  bool has_stored_base = false;
  // Set if the last command is an abort, which follows `last_write`. Release 0.3.0 drops it.
  std::optional<UploadId> aborted_upload;
  std::vector<VoidWrite> void_writes;  // From feature version 4.
};

// Returns the position of `id` among all writes of `acceptance`, from 1, or 0 if it is not recent.
std::uint64_t find_write_number(const Acceptance& acceptance, const WriteId& id);

// Replaces the id of the last write by one that no write has, which is_write_cancelled recognizes.
void mark_last_write_cancelled(Acceptance& acceptance);
bool is_write_cancelled(const Acceptance& acceptance, const WriteId& id);

// These convert to and from the attributes of the register's tombstone.
ObjectAttributes encode_acceptance(const Acceptance& acceptance);
Result<Acceptance> decode_acceptance(ObjectAttributes attributes);

// Returns whether a checkpoint with `horizon` collects `record`, which must have a version.
bool is_due_tombstone(const WriteRecord& record, Epoch horizon);

}  // namespace dodeca
