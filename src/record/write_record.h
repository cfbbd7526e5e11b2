#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/time.h"

namespace dodeca {

enum class KeyKind : std::uint8_t { kObject, kUpload, kPart };

// Identifies a multipart upload by the write that opened it.
struct UploadId {
  WriteId write_id;
  // Of that write. Once a checkpoint has passed it, an upload without its open record is closed.
  Epoch begin_epoch = 0;

  auto operator<=>(const UploadId&) const = default;
};

inline constexpr std::uint32_t kMaxPartNumber = 10'000;

// An object, a multipart upload or a part. The placement group depends on the bucket and the name
// only, so an object shares it with its uploads and their parts.
struct ObjectKey {
  BucketId bucket{};
  std::string name;  // Arbitrary bytes, ordered as unsigned bytes.
  KeyKind kind = KeyKind::kObject;
  UploadId upload_id;             // Zero for an object.
  std::uint32_t part_number = 0;  // In [1, kMaxPartNumber] for a part, and otherwise zero.

  auto operator<=>(const ObjectKey&) const = default;
};

enum class BlobLayout : std::uint8_t { kReedSolomon8Plus4 };

// The immutable bytes of one upload.
struct BlobReference {
  BlobId id;
  std::uint64_t size = 0;  // Positive.
  BlobLayout codec = BlobLayout::kReedSolomon8Plus4;

  bool operator==(const BlobReference&) const = default;
};

// A write that changes only the attributes of a version. The value is its index in Tag::revisions,
// so a metadata revision supersedes the concurrent tag revisions of its base.
enum class RevisionKind : std::uint8_t { kMetadata, kTags };
inline constexpr std::size_t kRevisionKindCount = 2;

struct Revision {
  std::uint64_t counter = 0;
  WriteId write_id;

  auto operator<=>(const Revision&) const = default;
};

// Orders the versions of one key. The revisions of a version follow it, and precede every version
// that supersedes it.
struct Tag {
  Epoch epoch = 0;
  std::uint64_t counter = 0;
  WriteId write_id;  // Of the write that chose the content.
  std::vector<Revision> revisions;

  WriteId get_record_id() const { return revisions.empty() ? write_id : revisions.back().write_id; }
  auto operator<=>(const Tag&) const = default;
};

// Chosen by the S3 layer, and opaque to the layers below it.
struct ObjectAttributes {
  std::string etag;
  WallTime modification_time;
  std::map<std::string, std::string> metadata;
  std::optional<UploadId> upload_id;  // Set by the completion of a multipart upload.

  bool operator==(const ObjectAttributes&) const = default;
};

struct Version {
  Tag tag;
  bool is_tombstone = false;
  ObjectAttributes attributes;

  bool operator==(const Version&) const = default;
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

  WriteState get_state() const {
    if (!version) return WriteState::kStaged;
    return is_saved ? WriteState::kSaved : WriteState::kCommitted;
  }
  std::uint64_t get_object_size() const {
    std::uint64_t size = 0;
    for (const BlobReference& blob : blobs) size += blob.size;
    return size;
  }
  bool operator==(const WriteRecord&) const = default;
};

// One slot of one placement group: the unit that a node stores.
struct ShardId {
  GroupId group{};
  SlotIndex slot = 0;

  auto operator<=>(const ShardId&) const = default;
};

}  // namespace dodeca
