#pragma once

// A **head** is a record whose only blob, the **anchor**, has a manifest of **tails**. Each tail is
// an object of kTailBucket, in the group that the manifest names; see docs/protocol/tails.md.

#include "record/write_record.h"

namespace dodeca {

// No map names it, and no client can address it. The placement hash of a key begins its name.
inline constexpr BucketId kTailBucket{0x7461'696c'7300'0000};

inline constexpr std::size_t kMaxTailCount = 256;
// The bytes of every anchor, so any owner can encode its block.
inline constexpr std::string_view kAnchorContent = "a";

// What the name of a key of kTailBucket says.
struct TailId {
  ObjectKey head_key;
  BlobId anchor;                       // Only for a tail.
  std::optional<std::uint32_t> index;  // Empty for a pin.
};

// `head_key` may be of any kind. Requires: `anchor` has a tail at `index`.
ObjectKey make_tail_key(const ObjectKey& head_key, const BlobReference& anchor, std::size_t index);
// A pin is the object that holds an anchor in the group of its head, until the head links it.
ObjectKey make_pin_key(const ObjectKey& head_key, const WriteId& unique_id);
// Returns nothing for the key of a client.
std::optional<TailId> parse_tail_key(const ObjectKey& key);
std::optional<PlacementHash> parse_tail_placement(const ObjectKey& key);
// Returns whether the only blob of `record` is an anchor: it is a head or a pin.
bool has_anchor(const WriteRecord& record);
// Returns whether `record` is a head or belongs to kTailBucket.
inline bool is_head_or_tail(const WriteRecord& record) {
  return record.has_tails() || record.key.bucket == kTailBucket;
}

}  // namespace dodeca
