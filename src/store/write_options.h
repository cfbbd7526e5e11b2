#pragma once

#include <cstdint>

namespace dodeca {

// Selects the queue of a mutation, and its share of the disk.
enum class WriteUrgency : std::uint8_t {
  kClient,
  // Its queue is shorter, and its blocks may use a part of the reserve, so that a full node can
  // still repair. Later mutations can overtake put_blocks.
  kBackground,
};

// When a mutation is synced. Only kImmediate is valid with WriteUrgency::kBackground.
enum class SyncPolicy : std::uint8_t {
  kImmediate,
  // Nobody waits for it. It shares the sync of a later mutation if one arrives within 20 ms.
  kDeferred,
  // For put_blocks only. Unless the queue is long, the call returns 0 once the blocks are queued.
  // They become durable and visible with a later mutation, with further blocks that fill a large
  // batch, or after 400 ms. A crash or a failed write drops them silently.
  kStreamed,
};

// What refuses a mutation with kNoSpace. Only kQuota is valid for a mutation with blocks.
enum class SpaceLimit : std::uint8_t {
  // Client data is refused before the disk is full. Records without blocks may use the reserve, so
  // that a full node can still delete.
  kQuota,
  // It is admitted as if the store had a write of the key, because other owners have one.
  kReplacement,
  // Only a full file system, for the records without which the node could not serve or free space.
  kFileSystem,
  // It may take the last bytes of the file system, for the few records that precede a collection.
  kNone,
};

struct WriteOptions {
  WriteUrgency urgency = WriteUrgency::kClient;
  SyncPolicy sync = SyncPolicy::kImmediate;
  SpaceLimit space_limit = SpaceLimit::kQuota;

  constexpr bool is_background() const { return urgency == WriteUrgency::kBackground; }
};

constexpr WriteOptions make_background_write(SpaceLimit space_limit = SpaceLimit::kQuota) {
  return {.urgency = WriteUrgency::kBackground, .space_limit = space_limit};
}

}  // namespace dodeca
