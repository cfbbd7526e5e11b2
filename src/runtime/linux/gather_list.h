#pragma once

#include <sys/uio.h>

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <climits>

#include "common/buffer.h"

namespace dodeca {

// The unwritten bytes of a BufferChain, as the argument of vectored writes. The chain must outlive
// this object.
class GatherList {
 public:
  explicit GatherList(std::span<const Buffer> chain) {
    for (const Buffer& buffer : chain) {
      if (!buffer.empty()) vectors_.push_back({const_cast<char*>(buffer.data()), buffer.size()});
    }
  }

  bool empty() const { return first_index_ == vectors_.size(); }
  // Returns as many vectors as one system call accepts.
  std::span<iovec> get_vectors() {
    return {vectors_.data() + first_index_,
            std::min<std::size_t>(vectors_.size() - first_index_, IOV_MAX)};
  }
  void consume_bytes(std::size_t size) {
    while (size > 0) {
      iovec& vector = vectors_[first_index_];
      const std::size_t consumed_size = std::min(size, vector.iov_len);
      vector = {static_cast<char*>(vector.iov_base) + consumed_size,
                vector.iov_len - consumed_size};
      size -= consumed_size;
      if (vector.iov_len == 0) ++first_index_;
    }
  }

 private:
  boost::container::small_vector<iovec, 8> vectors_;
  std::size_t first_index_ = 0;
};

}  // namespace dodeca
