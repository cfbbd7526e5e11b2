#pragma once

#include <liburing.h>

#include <deque>

#include "runtime/linux/gather_list.h"
#include "runtime/linux/poller.h"

namespace dodeca {

// Runs a chain of linked writes and one fdatasync on io_uring. One chain runs at a time.
class UringWriter {
 public:
  struct Write {
    int descriptor = -1;
    std::uint64_t offset = 0;
    BufferChain data;
  };

  explicit UringWriter(Poller& poller) {
    DODECA_CHECK(io_uring_queue_init(8, &ring_, 0) == 0);
    event_.emplace(poller, FileDescriptor(dup(ring_.ring_fd)));
  }
  ~UringWriter() {
    io_uring_cqe* completion = nullptr;
    if (is_running_) io_uring_wait_cqe(&ring_, &completion);
    io_uring_queue_exit(&ring_);
  }

  bool is_running() const { return is_running_; }
  // Returns the index and the result of the operation that has ended the chain.
  Task<std::pair<std::size_t, int>> run_chain(std::vector<Write> writes, int sync_descriptor) {
    writes_ = std::move(writes);
    gather_lists_.clear();
    for (const Write& write : writes_) {
      const std::span<iovec> vectors = gather_lists_.emplace_back(write.data).get_vectors();
      io_uring_sqe* entry = io_uring_get_sqe(&ring_);
      io_uring_prep_writev(entry, write.descriptor, vectors.data(), vectors.size(), write.offset);
      entry->flags = IOSQE_IO_LINK | IOSQE_CQE_SKIP_SUCCESS;
      entry->user_data = gather_lists_.size() - 1;
    }
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_fsync(entry, sync_descriptor, IORING_FSYNC_DATASYNC);
    entry->user_data = writes_.size();
    DODECA_CHECK(io_uring_submit(&ring_) > 0);
    is_running_ = true;
    io_uring_cqe* completion = nullptr;
    while (io_uring_peek_cqe(&ring_, &completion) != 0) co_await event_->input.became_ready.wait();
    const std::pair<std::size_t, int> result(completion->user_data, completion->res);
    io_uring_cqe_seen(&ring_, completion);
    is_running_ = false;
    co_return result;
  }

 private:
  io_uring ring_{};
  std::optional<PolledDescriptor> event_;
  bool is_running_ = false;
  std::vector<Write> writes_;
  std::deque<GatherList> gather_lists_;
};

}  // namespace dodeca
