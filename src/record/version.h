#pragma once

#include <map>
#include <optional>
#include <string>

#include "common/time.h"
#include "record/object_key.h"
#include "record/tag.h"

namespace dodeca {

// How a version got its tag. Its base is the version from whose tag that was derived.
enum class WriteKind : std::uint8_t {
  kUnconditional,     // Has no base. Also every version of a key that is not an object.
  kConditional,       // Directly follows the base against which its condition was checked.
  kMetadataRevision,  // Has the content of its base.
  kTagRevision,       // Has the content and the metadata of its base.
  kCopy,              // Repeats a version under a higher tag.
  kGuard,             // The tombstone that is the base of a conditional write of an absent key.
  kWithdrawal,        // The tombstone with the lowest tag, which releases the links of a stage.
  kReencoding,        // Has the content and the attributes of its base, in other blobs.
  kRebase,            // Repeats its base above the tags of stalled writes. From feature version 5.
};

enum class RetentionMode : std::uint8_t { kNone, kGovernance, kCompliance };

struct Retention {
  RetentionMode mode = RetentionMode::kNone;
  WallTime retain_until;

  bool operator==(const Retention&) const = default;
};

// What keeps a version from being deleted.
struct ObjectLock {
  Retention retention;
  std::optional<bool> has_legal_hold;  // Empty if no client has set or released one.

  bool operator==(const ObjectLock&) const = default;
};

// Apart from the dates and the lock, these are chosen by the S3 layer and opaque to those below it.
struct ObjectAttributes {
  std::string etag;
  WallTime modification_time;
  std::map<std::string, std::string> metadata;
  std::optional<UploadId> upload_id;  // Set by the completion of a multipart upload.
  // The latest date of a version that this one replaces; see version_date.h. Clients never see it.
  WallTime superseded_date;
  Boxed<ObjectLock> lock;

  bool operator==(const ObjectAttributes&) const = default;
};

enum class EncryptionMode : std::uint8_t { kNone, kClusterKey, kCustomerKey };

struct Encryption {
  EncryptionMode mode = EncryptionMode::kNone;
  std::uint64_t key_id = 0;         // For kClusterKey: the key that wraps the data key.
  std::string wrapped_data_key;     // The key of the blobs.
  std::string customer_key_digest;  // For kCustomerKey: verifies the key of a request.

  bool operator==(const Encryption&) const = default;
};

enum class ReplicationState : std::uint8_t { kNone, kPending, kCompleted, kFailed, kReplica };

// What a version has only with a feature of its bucket. See record/version_history.h.
struct VersionExtension {
  // The position in the history of the name, and unless is_null_version, the version's id.
  std::optional<VersionId> history_id;
  bool is_null_version = false;
  bool is_delete_marker = false;  // Unlike a tombstone, no checkpoint collects it.
  bool is_link = false;  // A head that repeats a version, or is a tombstone if none is left.
  Encryption encryption;
  ReplicationState replication_state = ReplicationState::kNone;

  bool operator==(const VersionExtension&) const = default;
};

struct Version {
  Tag tag;
  bool is_tombstone = false;
  ObjectAttributes attributes;
  WriteKind kind = WriteKind::kUnconditional;
  Boxed<VersionExtension> extension;

  bool operator==(const Version&) const = default;
};

}  // namespace dodeca
