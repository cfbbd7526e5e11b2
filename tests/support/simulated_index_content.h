#pragma once

#include <deque>
#include <functional>
#include <map>

#include "runtime/disk.h"
#include "support/random.h"

namespace dodeca {

// The rows of a simulated Index, with an undo log of the batches that are not flushed.
class SimulatedIndexContent {
 public:
  using PageReader = std::function<Status(std::string_view key)>;

  std::optional<std::string> find_value(std::string_view key) const;
  // Use of the cursor after a change of the rows aborts. The cursor calls `read_page` at each seek,
  // and after each kPageSize bytes of rows, and ends if that fails.
  std::unique_ptr<IndexCursor> create_cursor(std::string end_key, PageReader read_page) const;
  std::uint64_t get_size_bytes() const { return size_bytes_; }
  void apply_batch(const IndexBatch& batch);
  // Returns the bytes of the updates since the last call.
  std::uint64_t take_unwritten_bytes() { return std::exchange(unwritten_bytes_, 0); }

  // Identifies the batches so far.
  std::uint64_t get_version() const { return version_; }
  void complete_flush(std::uint64_t version);
  // With `loss_probability`, reverts a suffix of the unflushed batches: all of them if it is 1.
  void lose_unflushed_batches(Random& random, double loss_probability);

 private:
  class Cursor;
  struct Undo {
    std::uint64_t version = 0;  // Of the batch.
    std::string key;
    std::optional<std::string> old_value;
  };

  // Returns the previous value.
  std::optional<std::string> apply_update(const IndexUpdate& update);

  std::map<std::string, std::string, std::less<>> rows_;
  std::deque<Undo> undo_log_;
  std::uint64_t version_ = 0;
  std::uint64_t size_bytes_ = 0;
  std::uint64_t unwritten_bytes_ = 0;
};

}  // namespace dodeca
