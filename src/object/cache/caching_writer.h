#pragma once

#include "object/read/row_fetch.h"
#include "object/write/two_round_write.h"

namespace dodeca {

// Writes an object. Then it caches its version and a single row if the cache admits them, and sends
// a copy to the key's home.
class CachingWriter final : public ObjectWriter {
 public:
  // Requires: `context` has a cache.
  CachingWriter(ReadContext& context, ObjectKey key, Requester* requester)
      : context_(context), write_(context.connection, std::move(key), requester) {}

  void select_layout(BlobLayout layout, std::uint64_t expected_size) override {
    write_.select_layout(layout, expected_size);
  }
  Task<Status> append(Buffer data) override;
  Task<Status> commit(ObjectAttributes attributes) override;
  const Version& get_version() const override { return write_.get_version(); }

 private:
  void send_copy(const WriteRecord& record, std::uint64_t key_hash);

  ReadContext& context_;
  TwoRoundWrite write_;
  BufferChain content_;  // All appended bytes, or none if nothing would keep them.
  std::uint64_t size_ = 0;
};

}  // namespace dodeca
