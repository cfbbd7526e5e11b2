#pragma once

// The operations of versioned buckets that ObjectClient lacks. It reads a version by its kVersion
// key, and its writes add versions. The errors are those of ObjectClient.

#include "object/consensus/pending_write_finisher.h"
#include "object/expiry/expiry_check.h"
#include "object/object_client.h"
#include "protocol/bucket_protocol.h"
#include "record/version_history.h"

namespace dodeca {

class ArrivalOrder;

struct VersionChangeOptions {
  bool bypasses_governance = false;
  Requester* requester = nullptr;
  // For the removal of several versions of a name. The caller then calls refresh_head once.
  bool defers_refresh = false;
  ExpiryCheck expiry_check;  // Set for a removal by a lifecycle rule.
};

// Thread-confined. Only set_versioning may be called for a bucket that has never had versioning.
class VersionClient {
 public:
  VersionClient(ClusterConnection& connection, ObjectClient& objects)
      : context_{connection}, objects_(objects) {}

  // After a success, every write that begins follows the new state.
  Task<Status> set_versioning(SetBucketVersioning change, const Requester* requester = nullptr);

  // Removes the version `key` for good if `condition`, which may be empty, holds for it, and
  // returns it. Returns nothing if it does not exist, and kPermissionDenied if it is locked.
  Task<Result<std::optional<Version>>> remove_version(ObjectKey key, WriteCondition condition = {},
                                                      VersionChangeOptions options = {});
  // Changes the metadata or the lock of the version `key`, and returns the result. A kObject key
  // selects the version that is the latest when the change takes effect. Returns kNotFound if there
  // is none, and kPermissionDenied if its retention would be weakened. If `key` names the null
  // version and that is a delete marker, it returns the unchanged marker.
  Task<Result<Version>> revise_version(ObjectKey key, AttributeUpdate update,
                                       VersionChangeOptions options = {});
  // Adds a version with the content and the metadata of `source`, whose blobs it links, or a delete
  // marker if that is one or has no version. Returns kConditionFailed unless `condition` holds for
  // the present object and versioning is enabled.
  Task<Status> restore_version(WriteRecord source, WriteCondition condition);
  // Adds a version with the blobs and the attributes of `source`, a version of the same name, and
  // returns it. Returns kFailedPrecondition if those blobs have been freed.
  Task<Result<Version>> link_version(WriteRecord source, WriteCondition condition,
                                     ArrivalOrder* order = nullptr);
  // For all calls of link_version of one request. After a failure, the caller leaves the queue.
  ArrivalOrder make_link_order(Requester& requester) const;
  // Returns the version `key`, which may be a delete marker, or kNotFound.
  Task<Result<WriteRecord>> read_version(ObjectKey key);
  // Whoever reports that a version is absent calls this first, because its removal may have failed
  // before it has changed the head.
  Task<Status> refresh_head(ObjectKey key);

  ObjectClient& get_object_client() const { return objects_; }

 private:
  // These two leave `order` to their caller. The first returns kNotFound for an absent version,
  // with `stages_if_absent` only after a stage.
  Task<Result<Version>> write_removal(ObjectKey key, WriteCondition condition,
                                      VersionChangeOptions options, ArrivalOrder& order,
                                      bool stages_if_absent);
  Task<Result<Version>> write_revision(ObjectKey key, AttributeUpdate update,
                                       VersionChangeOptions options, ArrivalOrder& order);

  ReadContext context_;
  ObjectClient& objects_;
  PendingWriteFinisher finisher_{context_};
};

}  // namespace dodeca
