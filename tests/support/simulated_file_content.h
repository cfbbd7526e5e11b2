#pragma once

#include <array>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "common/buffer.h"
#include "runtime/disk.h"
#include "support/random.h"

namespace dodeca {

// The bytes of a simulated file, with the earlier states that a power loss can bring back. Pages
// are copied on write, so a copy of the object is a cheap snapshot.
class SimulatedFileContent {
 public:
  std::uint64_t get_size() const { return size_; }
  Buffer read_bytes(std::uint64_t offset, std::size_t size) const;
  void write_bytes(std::uint64_t offset, std::string_view bytes);
  void resize_content(std::uint64_t size);
  // Changes the durable state too. Requires: `offset` is below the size.
  void flip_bit(std::uint64_t offset, int bit_index);
  // Changes only the durable state. The range must not be written again.
  void flip_bit_under_cache(std::uint64_t offset) { hidden_damage_offsets_.push_back(offset); }
  // Reads of the page fail until it is written again.
  void make_page_unreadable(std::uint64_t offset) { unreadable_pages_.insert(offset / kPageSize); }
  bool is_range_readable(std::uint64_t offset, std::size_t size) const {
    const auto page = unreadable_pages_.lower_bound(offset / kPageSize);
    return page == unreadable_pages_.end() || *page * kPageSize >= offset + size;
  }
  // Returns what the medium has where the page cache has `data`.
  Buffer add_hidden_damage(std::uint64_t offset, const Buffer& data) const;

  // Identifies the changes so far. A sync covers only the changes that preceded its start.
  std::uint64_t get_version() const { return version_; }
  void complete_sync(std::uint64_t version);
  bool was_ever_synced() const { return was_ever_synced_; }
  // Like complete_sync, but only for the size and the pages of one range.
  void complete_range_sync(std::uint64_t version, std::uint64_t offset, std::uint64_t size);
  // As on Linux, the pages stay readable, but no later sync writes them unless they change again.
  void fail_sync(std::uint64_t version);
  // Reverts each unsynced page, and the size, to an earlier state with `loss_probability`.
  void lose_unsynced_changes(Random& random, double loss_probability);

  std::uint64_t unwritten_bytes = 0;  // Of buffered writes, which the next sync is charged for.

 private:
  using Page = std::array<char, kPageSize>;
  using PagePointer = std::shared_ptr<const Page>;  // Null for a page of zeros.

  template <class T>
  struct Undo {
    std::uint64_t version = 0;  // Of the change that replaced `old_value`.
    T old_value{};
    bool is_dirty = true;  // False after a failed sync.
  };

  static std::shared_ptr<Page> copy_page(const PagePointer& page);
  void replace_page(std::size_t page_index, PagePointer page);
  void set_size(std::uint64_t size);

  std::uint64_t size_ = 0;
  std::uint64_t version_ = 0;
  bool was_ever_synced_ = false;
  std::vector<PagePointer> pages_;  // The bytes from size_ on are zero.
  std::map<std::size_t, std::vector<Undo<PagePointer>>> page_undo_logs_;
  std::vector<Undo<std::uint64_t>> size_undo_log_;
  std::vector<std::uint64_t> hidden_damage_offsets_;
  std::set<std::size_t> unreadable_pages_;
};

}  // namespace dodeca
