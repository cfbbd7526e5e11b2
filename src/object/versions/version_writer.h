#pragma once

#include "object/write/quorum_write.h"

namespace dodeca {

// Writes a key of any kind. For an object, the versioning of the bucket at the time of the commit
// decides which version the write becomes.
class VersionWriter final : public ObjectWriter {
 public:
  VersionWriter(ReadContext& context, ObjectKey key, WriteCondition condition = {});

  Task<Status> append(Buffer data) override { return first_write_.append(std::move(data)); }
  Task<Status> commit(ObjectAttributes attributes) override;
  Task<Status> commit_deletion() override;
  Task<Status> commit_links(std::vector<BlobReference> blobs, ObjectAttributes attributes) override;
  WallTime get_modification_time() const override {
    return get_committed_record().version->attributes.modification_time;
  }
  VersionId get_version_id() const override {
    return dodeca::get_version_id(get_last_write().get_key());
  }
  WriteRecord get_committed_record() const { return get_last_write().get_committed_record(); }
  // Both are valid until the commit.
  const ObjectKey& get_key() const { return first_write_.get_key(); }
  WriteId get_id() const { return first_write_.get_id(); }

 private:
  // `attributes` is empty for a deletion.
  Task<Status> save_version(std::optional<ObjectAttributes> attributes);
  Task<Status> commit_write(QuorumWrite& write, const BucketVersioning& versioning,
                            std::optional<ObjectAttributes> attributes);
  WriteTarget make_unversioned_target();
  Task<Result<WriteTarget>> choose_target(const BucketVersioning& versioning);
  Task<Result<WriteTarget>> choose_unconditional_target(const GroupRoute& route,
                                                        const ObjectKey& key,
                                                        Epoch versioning_epoch);
  Task<Result<WriteTarget>> choose_conditional_target(const GroupRoute& route, const ObjectKey& key,
                                                      const BucketVersioning& versioning);
  BucketVersioning get_versioning() const;
  const QuorumWrite& get_last_write() const {
    return repeated_write_ ? *repeated_write_ : first_write_;
  }

  ReadContext& context_;
  WriteCondition condition_;
  bool requires_new_version_;
  QuorumWrite first_write_;
  // A write has one key, so another write links its blobs if the target changes after the stage.
  std::unique_ptr<QuorumWrite> repeated_write_;
  std::optional<std::vector<BlobReference>> linked_blobs_;
};

}  // namespace dodeca
