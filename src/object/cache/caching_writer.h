#pragma once

#include "object/cache/object_cache.h"
#include "object/write/two_round_write.h"

namespace dodeca {

// Writes an object, and then caches its version and a single row if the cache admits them.
class CachingWriter final : public ObjectWriter {
 public:
  CachingWriter(ClusterConnection& connection, ObjectCache& cache, ObjectKey key,
                Requester* requester)
      : cache_(cache), write_(connection, std::move(key), requester) {}

  void select_layout(BlobLayout layout, std::uint64_t expected_size) override {
    write_.select_layout(layout, expected_size);
  }
  Task<Status> append(Buffer data) override;
  Task<Status> commit(ObjectAttributes attributes) override;
  const Version& get_version() const override { return write_.get_version(); }

 private:
  ObjectCache& cache_;
  TwoRoundWrite write_;
  BufferChain content_;  // All appended bytes, or none if the cache would refuse them.
  std::uint64_t size_ = 0;
};

}  // namespace dodeca
