#pragma once

#include <optional>
#include <vector>

#include "record/version.h"

namespace dodeca {

// Consecutive bytes of an object that an object of kTailBucket holds; see record/tail_key.h.
struct TailReference {
  PlacementHash placement_hash{};
  std::uint64_t size = 0;  // Positive.

  bool operator==(const TailReference&) const = default;
};

struct PartRun {
  std::uint64_t part_size = 0;
  std::uint32_t part_count = 0;

  bool operator==(const PartRun&) const = default;
};

struct TailManifest {
  std::vector<TailReference> tails;
  std::vector<PartRun> part_runs;  // The non-empty parts of a re-encoded multipart object.
  bool has_long_runs = false;      // A re-encoding would gain nothing.

  bool operator==(const TailManifest&) const = default;
};

// The immutable bytes of one upload.
struct BlobReference {
  BlobId id;
  std::uint64_t size = 0;  // Positive.
  BlobLayout layout = BlobLayout::kReedSolomon8Plus4;
  // If it has tails, they hold the object's bytes, and the blob is only their anchor.
  Boxed<TailManifest> manifest;

  bool operator==(const BlobReference&) const = default;
};

// What is known about a write only advances through these states.
enum class WriteState : std::uint8_t {
  kStaged,     // Links its blobs, and is invisible to reads.
  kCommitted,  // Has a version: this is a version record.
  kSaved,      // Known to be durable on a write quorum, so lower versions of the key are garbage.
};

// One write of one key. The object is the concatenation of `blobs`.
struct WriteRecord {
  WriteId id;
  Epoch begin_epoch = 0;
  ObjectKey key;
  std::vector<BlobReference> blobs;
  std::optional<Version> version;
  bool is_saved = false;  // Requires `version`.
  // Set in the stage step of a deletion, which may use the space that is reserved for tombstones.
  bool is_staged_deletion = false;
  Boxed<WriteId> origin;  // Of the blobs that a revision or completion links; see link_origin.h.
  // Only in a stage, from kFeatureVersion5: a version id with which an unconditional write of the
  // key may commit. See docs/protocol/rebase.md.
  Boxed<VersionId> ticket;

  WriteState get_state() const {
    if (!version) return WriteState::kStaged;
    return is_saved ? WriteState::kSaved : WriteState::kCommitted;
  }
  bool has_tails() const { return !blobs.empty() && !blobs.front().manifest->tails.empty(); }
  std::uint64_t get_object_size() const {
    std::uint64_t size = 0;
    if (has_tails()) {
      for (const TailReference& tail : blobs.front().manifest->tails) size += tail.size;
      return size;
    }
    for (const BlobReference& blob : blobs) size += blob.size;
    return size;
  }
  bool operator==(const WriteRecord&) const = default;

  // The conversion of common/serialization.h; see record/format_conversion.cc.
  void unpack_fields();
  bool omits_last_field() const { return ticket.is_default(); }
};

}  // namespace dodeca
