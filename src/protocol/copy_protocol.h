#pragma once

// The requests by which a gateway reads a small object from one node, its home, from
// kFeatureVersion4. No epoch fences them, because a home promises nothing: the gateway validates
// what it gets. docs/protocol/read.md has the rules.

#include "protocol/witness_protocol.h"

namespace dodeca {

inline constexpr std::uint64_t kMaxCopySize = 1 << 20;

// Belongs to one version. Each cursor states, permanently, that no higher version that can still
// take effect was announced to its monitor process before its position.
struct ReadMark {
  Epoch witness_epoch = 0;  // Under which the owners were asked.
  std::vector<FeedCursor> cursors;
};

// A version that is known to be on 8 owners. A home does not interpret it.
struct ReadCopy {
  Buffer record;  // A serialized WriteRecord.
  std::uint32_t record_checksum = 0;
  std::uint32_t content_checksum = 0;  // Continues `record_checksum`.
  BufferChain content;                 // All bytes of the object, or none.
};

struct GetCopyResponse {
  bool is_persistent = false;  // The home keeps its copies on a disk.
  bool admits_copy = false;    // It would keep a copy that adds to what it has.
  bool has_content = false;
  std::optional<Tag> tag;  // Empty without a copy.
  ReadMark mark;
  std::optional<ReadCopy> copy;
};

struct GetCopyRequest {
  static constexpr MethodId kMethod = MethodId::kGetCopy;
  static constexpr bool kIsRelayed = true;
  using Response = GetCopyResponse;

  std::uint64_t key_hash = 0;          // See compute_long_key_hash.
  std::optional<Tag> known_tag;        // The response omits a copy that is not higher.
  std::uint64_t max_content_size = 0;  // Larger content is omitted.
};

struct PutCopyResponse {
  bool is_persistent = false;
};

// Removes the copy of `invalid_tag`, stores `copy` unless the home has a higher one, and attaches
// `mark` to the copy of `tag`.
struct PutCopyRequest {
  static constexpr MethodId kMethod = MethodId::kPutCopy;
  static constexpr bool kIsRelayed = true;
  using Response = PutCopyResponse;

  std::uint64_t key_hash = 0;
  std::optional<Tag> invalid_tag;  // Of an outdated or corrupt copy.
  Tag tag;
  ReadMark mark;
  std::optional<NodeId> second_home;  // A persistent home passes the request on to it.
  std::optional<ReadCopy> copy;
  bool is_passed_on = false;
};

}  // namespace dodeca
