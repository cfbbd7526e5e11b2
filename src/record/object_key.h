#pragma once

#include <string>

#include "common/boxed.h"
#include "common/ids.h"

namespace dodeca {

enum class KeyKind : std::uint8_t {
  kObject,  // The current version of a name.
  kUpload,
  kPart,
  kVersion,  // One version in the history of a name.
  // The two Paxos registers that order the conditional writes of a name or of one version.
  kPromise,
  kAcceptance,
  kRebase,  // The register that is above each tag which a rebase skips. From feature version 5.
};

// Identifies a multipart upload by the write that opened it.
struct UploadId {
  WriteId write_id;
  // Of that write. Once a checkpoint has passed it, an upload without its open record is closed.
  Epoch begin_epoch = 0;

  auto operator<=>(const UploadId&) const = default;
};

// Identifies a version in a versioned bucket, and orders the history. Unlike the tag and the
// record's id, it stays the same in revisions and copies. See record/version_history.h.
struct VersionId {
  Epoch epoch = 0;
  std::uint64_t counter = 0;
  WriteId write_id;

  auto operator<=>(const VersionId&) const = default;
};

// Names the null version in a key. As a position, it is above every history.
inline constexpr VersionId kNullVersionId{UINT64_MAX, UINT64_MAX, {UINT64_MAX, UINT64_MAX}};

inline constexpr std::uint32_t kMaxPartNumber = 10'000;

// The placement group depends on the bucket and the name only, so the keys of all kinds share it.
struct ObjectKey {
  BucketId bucket{};
  std::string name;  // Arbitrary bytes, ordered as unsigned bytes.
  KeyKind kind = KeyKind::kObject;
  UploadId upload_id;             // Only for kUpload and kPart.
  std::uint32_t part_number = 0;  // In [1, kMaxPartNumber] for kPart, and otherwise zero.
  Boxed<VersionId> version_id;    // Only for kVersion, and for the registers of such a key.

  bool is_register() const { return kind >= KeyKind::kPromise && kind <= KeyKind::kRebase; }
  auto operator<=>(const ObjectKey&) const = default;

  // The conversions of common/serialization.h; see record/format_conversion.cc.
  bool needs_packing() const { return is_register(); }
  ObjectKey pack_fields() const;
  void unpack_fields();
};

}  // namespace dodeca
