#pragma once

#include "common/serialization.h"
#include "rpc/frame_stream.h"

namespace dodeca {

// Collects the frames of one write. Small payloads are serialized into a shared allocation.
class FrameOutput {
 public:
  FrameOutput() = default;
  FrameOutput(const FrameOutput&) = delete;

  // Appends `header` with the payload size of `size`. The caller must write the payload to the
  // result before it calls another method.
  serialization::Writer& begin_frame(FrameHeader header, const serialization::SizeCounter& size);
  bool empty() const { return first_header_ == nullptr; }
  // Requires: the output is not empty.
  void set_first_method(MethodId method);
  // Leaves the output empty and without an allocation.
  BufferChain take_bytes();

 private:
  void flush_writer();

  BufferChain chain_;
  serialization::Writer writer_;
  std::size_t allocation_size_ = 0;  // Of the last one.
  char* first_header_ = nullptr;
};

}  // namespace dodeca
