#pragma once

#include <functional>

#include "store/log/segment_files.h"

namespace dodeca::store {

// A fixed, pre-written ring that holds a durable copy of the segment bytes that are not yet synced.
// Overwriting it changes no file system metadata, so it costs much less than a sync of a segment.
// docs/storage-format.md specifies the file.
class WriteJournal {
 public:
  static constexpr const char* kFileName = "log.journal";

  struct EntryHeader {
    std::uint64_t marker = 0;    // See compute_entry_marker.
    std::uint32_t checksum = 0;  // Of the following fields and the content.
    std::uint32_t size = 0;      // Of the content, which follows the header.
    SegmentId segment{};
    std::uint64_t offset = 0;  // In the segment.
  };

  // Is awaited before `open` extends a segment beyond a range that neither it nor the journal has.
  // Afterwards, its size no longer shows that it was truncated.
  using GapHandler = std::function<Task<Status>(SegmentId)>;

  WriteJournal(Directory& directory, SegmentFiles& files) : directory_(directory), files_(files) {}

  // Copies the entries of the previous process into their segments, syncs those, and empties the
  // ring. If the file system has no room for `size` bytes, the journal accepts no entry.
  Task<Status> open(Runtime& runtime, std::uint64_t size, GapHandler handle_gap);
  // Spares the next start a scan of the ring. Requires: every entry was released.
  Task<Status> close();

  // Returns whether another program has removed, replaced or truncated the file. The next start
  // would then miss its entries, and the ring accepts no further one.
  bool detect_file_loss();
  bool has_unreleased_entries() const { return tail_ < head_; }
  // Whether a batch of `size` bytes should go to the ring, and fits now.
  bool accepts_batch(std::uint64_t size) const;
  // Returns the write of the next entry. Requires: accepts_batch.
  FileWrite prepare_entry(SegmentId segment, std::uint64_t offset, const BufferChain& bytes) const;
  // Call when the write of `entry` has succeeded.
  void commit_entry(const FileWrite& entry);
  // Identifies the end of the committed entries.
  std::uint64_t get_position() const { return head_; }
  // Frees the entries before `position`, whose segments must have been synced.
  void release_entries(std::uint64_t position) { tail_ = std::max(tail_, position); }
  // Whether the segments should be synced to make room.
  bool needs_release() const;

  // The nonce is random and changes at each start. Neither an entry of an earlier process nor an
  // object's bytes can therefore pass for an entry.
  static std::uint64_t compute_entry_marker(std::uint64_t nonce, std::uint64_t file_offset) {
    return mix_bits(mix_bits(nonce) + file_offset);
  }
  static Buffer encode_header_page(const DiskIdentity& identity, std::uint64_t nonce);
  static BufferChain encode_entry(std::uint64_t marker, SegmentId segment, std::uint64_t offset,
                                  const BufferChain& bytes);

 private:
  Task<Status> restore_entries(const GapHandler& handle_gap);
  Task<Status> prepare_file(std::uint64_t size);
  // Returns the position of the next entry. An entry does not wrap around.
  std::uint64_t find_entry_position(std::uint64_t entry_size) const;

  Directory& directory_;
  SegmentFiles& files_;
  std::shared_ptr<File> file_;
  bool is_file_lost_ = false;
  std::uint64_t nonce_ = 0;
  std::uint64_t capacity_ = 0;  // Without the header page; 0 if there is no usable file.
  // Positions count bytes, and grow across laps.
  std::uint64_t head_ = 0;
  std::uint64_t tail_ = 0;
};

}  // namespace dodeca::store
