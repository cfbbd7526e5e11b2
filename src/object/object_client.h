#pragma once

// Linearizable reads and writes of objects, directly on the owners of their placement groups.
//
// Besides the errors named below, every operation can return kUnavailable (no quorum of owners),
// kNoMajority, kOverloaded or kNoSpace. Epoch rejections are retried and never returned. A write
// with a Requester can also return kSuperseded or an error of its check_cancellation.

#include <memory>

#include "cluster/cluster_connection.h"
#include "object/cache/cache_policy.h"
#include "object/cache/object_cache.h"
#include "object/cache/witness_validator.h"
#include "object/read/block_reservation.h"
#include "object/requester.h"
#include "protocol/multipart_protocol.h"
#include "record/version_history.h"

namespace dodeca {

// What a condition sees of an object.
struct ConditionSubject : ObjectAttributes {
  explicit ConditionSubject(const WriteRecord& record)
      : ObjectAttributes(record.version->attributes),
        size(record.get_object_size()),
        history_id(get_history_id(*record.version)) {}

  std::uint64_t size;
  VersionId history_id;
};

// Returns whether a write may replace the latest version, `object`, which is null if the key is
// absent. The write takes effect atomically with a call that returns true. If it returns
// kConditionFailed, the last call has returned false, and it never takes effect. An empty function
// means an unconditional write.
using WriteCondition = std::function<bool(const ConditionSubject* object)>;

// `object` is null if the key is absent.
inline bool evaluate_condition(const WriteCondition& condition, const WriteRecord* object) {
  if (!condition) return true;
  if (object == nullptr) return condition(nullptr);
  const ConditionSubject subject(*object);
  return condition(&subject);
}

// Changes the latest `attributes` of a version. It may be called again, also for a version that has
// replaced the first, and is otherwise like a WriteCondition.
using AttributeUpdate = std::function<bool(ObjectAttributes& attributes)>;

inline Failure make_condition_error() {
  return make_error(ErrorCode::kConditionFailed, "the condition of the write does not hold");
}

inline Failure make_closed_upload_error() {
  return make_error(ErrorCode::kNotFound, "the upload is completed or aborted");
}

// One upload. Destroying it before commit leaves the key unchanged.
class ObjectWriter {
 public:
  virtual ~ObjectWriter() = default;

  // May precede the first append. The writer then buffers one stripe of `layout`, which it ignores
  // below feature version 4, and refuses bytes beyond `expected_size`.
  virtual void select_layout(BlobLayout layout, std::uint64_t expected_size) = 0;
  // Appends bytes to the object. Suspends while too many bytes are in flight.
  virtual Task<Status> append(Buffer data) = 0;
  // Saves the object. After an error, the write may still take effect, whole.
  virtual Task<Status> commit(ObjectAttributes attributes) = 0;
  // After a commit, the version with its date and its id.
  virtual const Version& get_version() const = 0;
  WallTime get_modification_time() const { return get_version().attributes.modification_time; }
};

// The read-ahead of a reader, and the batch that it has returned last.
inline constexpr std::uint64_t kMaxReaderBufferSize = 10 << 20;

// One version of an object, and a cursor over a range of its bytes.
class ObjectReader {
 public:
  virtual ~ObjectReader() = default;

  virtual const WriteRecord& get_record() const = 0;
  // The requested range, clipped to the object.
  virtual ByteInterval get_interval() const = 0;
  // Returns the next verified bytes of the interval, or an empty chain at its end. After an error,
  // the next call tries the same bytes again.
  virtual Task<Result<BufferChain>> read_next() = 0;
  // Replaces kMaxReaderBufferSize by `size`, which is at least kMaxBlockSize. Returns the bound
  // that holds for the next call of read_next, which is higher while earlier read-ahead remains.
  virtual std::uint64_t limit_buffered_bytes(std::uint64_t size) = 0;
  // Drops the read-ahead, and moves the cursor back by `unread_size` bytes of the last result.
  // Returns false, without an effect, if it might be unable to fetch them again.
  virtual bool discard_buffers(std::uint64_t unread_size) = 0;
};

// What a read does if it finds an object in a bucket that is marked for deletion.
enum class DeletionMarkPolicy : std::uint8_t {
  kWait,    // See wait_for_deletion_outcome.
  kIgnore,  // For the deletion itself.
};

// What a check of an upload does with a completion that may be proposed, but is not committed.
enum class PendingCompletionPolicy : std::uint8_t {
  kIgnore,
  // For a listing of parts, which must not show a part that the completion then discards.
  kFinishIfPartsDiffer,
  kFinish,  // For a written part. Finishing needs a write quorum.
};

struct ObjectClientOptions {
  DeletionMarkPolicy mark_policy = DeletionMarkPolicy::kWait;
  std::shared_ptr<ObjectCache> cache;  // May be null. Clients of one cluster can share it.
  WitnessOptions witness;
  bool uses_read_copies = false;  // Has an effect only with `cache`, whose capacity may be 0.
  // For the blocks of open_object and of its readers beyond what their caller reserves.
  BlockReserver block_reserver;
  bool publishes_revisions = true;  // See publish_revision. False only within a head's refresh.
};

// Thread-confined. It must outlive its readers and writers.
class ObjectClient {
 public:
  static std::unique_ptr<ObjectClient> create(ClusterConnection& connection,
                                              ObjectClientOptions options = {});
  virtual ~ObjectClient() = default;

  virtual std::unique_ptr<ObjectWriter> begin_write(ObjectKey key, WriteCondition condition = {},
                                                    Requester* requester = nullptr) = 0;
  // In a versioned bucket, it writes a delete marker. `written_version` may be null.
  virtual Task<Status> delete_object(ObjectKey key, WriteCondition condition = {},
                                     Requester* requester = nullptr,
                                     Version* written_version = nullptr) = 0;

  // Returns the latest version, or kNotFound if the key is absent or deleted. For a kVersion key,
  // the result may be a delete marker, and may have the kObject key.
  virtual Task<Result<WriteRecord>> get_record(ObjectKey key,
                                               CachePolicy policy = CachePolicy::kValidate) = 0;
  // Returns the latest version, which may be a tombstone, or nothing if the key has none.
  virtual Task<Result<std::optional<Version>>> get_highest_version(ObjectKey key) = 0;
  // After false, no write that has failed before the call can still become the latest version.
  virtual Task<Result<bool>> has_staged_writes(ObjectKey key) = 0;
  // Like get_record. On success the first bytes of the range are already decoded and verified, so a
  // small object cannot fail after its response header was sent.
  virtual Task<Result<std::unique_ptr<ObjectReader>>> open_object(
      ObjectKey key, ByteRange range, CachePolicy policy = CachePolicy::kValidate) = 0;
  // Atomically updates the attributes of `base`, or of the version that has replaced it, and
  // returns them. Returns kNotFound if the key is deleted.
  virtual Task<Result<ObjectAttributes>> revise_version(WriteRecord base, RevisionKind kind,
                                                        AttributeUpdate update,
                                                        Requester* requester = nullptr) = 0;

  // The primitives of multipart uploads, which object/multipart/multipart.h combines.

  // Saves the open record of a new upload of the object `key`.
  virtual Task<Result<UploadId>> create_upload(ObjectKey key, ObjectAttributes attributes) = 0;
  // Returns the latest version of each part by ascending number. Parts may be missing unless the
  // upload is still open afterwards. Requires: `range` is within [1, kMaxPartNumber].
  virtual Task<Result<std::vector<PartVersion>>> list_parts(ObjectKey upload_key,
                                                            PartRange range) = 0;
  // Saves an object that consists of existing blobs of its placement group. Returns
  // kFailedPrecondition, and never takes effect, if one of them has been freed. It also closes
  // attributes.upload_id, if set. It never takes effect after kNotFound, if that is closed, or
  // after kAlreadyExists, if one of its `parts`, which ascend by number, has been replaced.
  virtual Task<Status> link_blobs(ObjectKey key, std::vector<BlobReference> blobs,
                                  ObjectAttributes attributes, WriteCondition condition = {},
                                  Requester* requester = nullptr,
                                  std::vector<PartVersion> parts = {},
                                  Version* written_version = nullptr) = 0;
  // Closes the open upload, so that no call of link_blobs for it succeeds.
  virtual Task<Status> decide_abort(ObjectKey upload_key, Requester* requester) = 0;
  // If a call of link_blobs for the upload has been decided, saves its object and closes it.
  virtual Task<Status> finish_completion(ObjectKey upload_key) = 0;
  // For an upload whose open record was read: returns whether such a call has taken effect, and
  // then tries to close the upload. It may also report an abort since that read.
  virtual Task<Result<bool>> is_upload_closed(
      ObjectKey upload_key, PendingCompletionPolicy policy = PendingCompletionPolicy::kIgnore) = 0;
};

}  // namespace dodeca
