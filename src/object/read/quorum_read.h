#pragma once

#include "object/cache/cache_policy.h"
#include "object/read/row_fetch.h"

namespace dodeca {

struct ReadResult {
  WriteRecord record;
  ByteInterval interval;           // The requested range, clipped to the object.
  BufferChain first_bytes;         // A prefix of `interval`, empty only if that is or with tails.
  BlockReservation reservation;    // Covers `first_bytes`.
  std::uint64_t prefetch_end = 0;  // See BlobReader.
};

// Only the rules of docs/protocol/rebase.md need other values.
struct ResolutionOptions {
  SlotSet initial_slots;  // Are asked first.
  // Of a version that a read has returned, or Tag{} for an absent key. It needs no settlement.
  std::optional<Tag> settled_tag;
  bool ignores_disputes = false;  // Nothing may follow from the result.
};

struct ReadParameters {
  const ObjectKey& key;
  ByteRange range;
  TimePoint deadline;
  bool should_cache_rows = true;
  bool returns_tombstone = false;
  ResolutionOptions resolution;
};

// Finds the latest version of `key`, makes sure that no later read returns an older one, and
// decodes the first bytes of `range`. Returns kNotFound if the key is absent or deleted.
Task<Result<ReadResult>> read_latest_version(ReadContext& context, const ObjectKey& key,
                                             ByteRange range,
                                             CachePolicy policy = CachePolicy::kValidate);

// The same under one changed_epoch and without bytes. The result may be a tombstone.
Task<Result<std::optional<WriteRecord>>> read_highest_record(ReadContext& context,
                                                             const GroupRoute& route, ObjectKey key,
                                                             ResolutionOptions resolution = {});

// The read from the owners, under one changed_epoch, of which both consist.
Task<Result<ReadResult>> read_under_route(ReadContext& context, const GroupRoute& route,
                                          const ReadParameters& parameters);

}  // namespace dodeca
