#pragma once

#include "common/buffer.h"
#include "runtime/synchronization.h"
#include "s3/checksum/checksum.h"

namespace dodeca::s3 {

// Runs an ObjectHasher on another thread. MD5 is slower than all other work on an upload together.
class BackgroundHasher {
 public:
  BackgroundHasher(Runtime& runtime, ObjectHasher hasher);
  ~BackgroundHasher();

  void add_bytes(Buffer bytes);
  // Waits until the hasher holds at most `size` bytes.
  Task<> wait_for_backlog(std::uint64_t size);
  // Requires: the backlog is empty.
  ObjectHasher take_hasher();

 private:
  struct SharedState;

  Task<> hash_next_buffer(std::size_t size);

  Runtime& runtime_;
  std::shared_ptr<SharedState> state_;
  std::uint64_t backlog_size_ = 0;
  Notifier progressed_;
  TaskScope tasks_;
};

}  // namespace dodeca::s3
