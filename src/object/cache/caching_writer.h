#pragma once

#include "object/cache/object_cache.h"
#include "object/versions/version_writer.h"

namespace dodeca {

// Writes an object, and then caches its version and a single row if the cache admits them.
class CachingWriter final : public ObjectWriter {
 public:
  CachingWriter(ReadContext& context, ObjectKey key)
      : cache_(*context.cache), write_(context, std::move(key)) {}

  Task<Status> append(Buffer data) override;
  Task<Status> commit(ObjectAttributes attributes) override;
  Task<Status> commit_deletion() override { return write_.commit_deletion(); }
  Task<Status> commit_links(std::vector<BlobReference> blobs,
                            ObjectAttributes attributes) override {
    return write_.commit_links(std::move(blobs), std::move(attributes));
  }
  WallTime get_modification_time() const override { return write_.get_modification_time(); }
  VersionId get_version_id() const override { return write_.get_version_id(); }

 private:
  ObjectCache& cache_;
  VersionWriter write_;
  BufferChain content_;  // All appended bytes, or none if the cache would refuse them.
  std::uint64_t size_ = 0;
};

}  // namespace dodeca
