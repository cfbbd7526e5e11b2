#pragma once

// Errors are kNotFound, kAlreadyExists, kNoSpace, kCorruption or kIoError. A read, or the open of
// an existing file, returns kUnavailable if its failure says nothing about the stored bytes. After
// a power loss, any subset of the 4 KiB pages and of the directory changes that were not synced may
// be missing. Concurrent operations complete in any order, and a cancelled operation may still take
// effect.

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/result.h"
#include "common/time.h"
#include "runtime/index_batch.h"
#include "runtime/task.h"

namespace dodeca {

inline constexpr std::size_t kPageSize = 4096;

constexpr std::uint64_t round_up_to_page(std::uint64_t size) {
  return (size + kPageSize - 1) / kPageSize * kPageSize;
}

enum class Durability {
  kBuffered,
  kSynced,  // A write followed by sync.
  // Makes only this write durable, and bypasses the page cache if the file system can. It is
  // cheapest as an overwrite. The offset must be a multiple of kPageSize, and the data is padded
  // with zeros to one. No other write or truncation of the file may run concurrently.
  kDirect,
};

// Below this size, a copy is cheaper than the system calls of File::map_cached_range.
inline constexpr std::size_t kMinMappedSize = 32 << 10;

inline Failure make_expired_read_error() {
  return make_error(ErrorCode::kOverloaded, "the read has expired in the queue of the disk");
}

class File {
 public:
  virtual ~File() = default;

  // Returns fewer than `size` bytes only at the end of the file.
  virtual Task<Result<Buffer>> read(std::uint64_t offset, std::size_t size) = 0;
  // Like read, but returns kOverloaded instead of asking the disk after `deadline`. Reads with
  // and without a deadline have separate queues.
  virtual Task<Result<Buffer>> read_before(std::uint64_t offset, std::size_t size,
                                           TimePoint deadline) = 0;
  // Like read, but from the disk even if the page cache has the range, which it does not fill.
  virtual Task<Result<Buffer>> read_uncached(std::uint64_t offset, std::size_t size) = 0;
  // Returns a buffer that Stream::write sends from the page cache, or an empty one if the range is
  // not cached or is below kMinMappedSize. Nothing else may access its bytes. They are read when
  // they are sent, and zeros replace unreadable ones, so the receiver must verify them.
  virtual Buffer map_cached_range(std::uint64_t offset, std::size_t size) = 0;
  virtual Task<Status> write(std::uint64_t offset, BufferChain data, Durability durability) = 0;
  // Makes the completed writes and the size durable. A failed sync must not be retried.
  virtual Task<Status> sync() = 0;
  virtual Task<Status> truncate(std::uint64_t size) = 0;
  virtual Task<Result<std::uint64_t>> get_size() = 0;
  // Extends the file to at least `size` bytes that occupy space on the disk.
  virtual Task<Status> allocate_space(std::uint64_t size) = 0;
  // kNotFound if the file or its directory was removed, replaced or unmounted since the open.
  // kCorruption if another program has truncated it. Writes, syncs and truncations then fail too.
  virtual Status verify_path() = 0;
};

struct FileWrite {
  std::shared_ptr<File> file;
  std::uint64_t offset = 0;
  BufferChain data;
  Durability durability = Durability::kBuffered;
};

struct WriteProgress {
  std::size_t completed_count = 0;
  Status status;  // Of the first write that has not completed.
};

// A forward cursor over an Index. It must not be kept across a suspension or an Index::apply.
class IndexCursor {
 public:
  virtual ~IndexCursor() = default;

  // Moves to the first key that is at least `key`.
  virtual void seek(std::string_view key) = 0;
  virtual void advance() = 0;
  // False at the end and after an error; get_status distinguishes them.
  virtual bool is_valid() const = 0;
  virtual Status get_status() const = 0;
  virtual std::string_view get_key() const = 0;
  virtual std::string_view get_value() const = 0;
};

enum class IndexAccess {
  kCached,    // Fails with kUnavailable instead of waiting for the disk, or of a long computation.
  kBlocking,  // Blocks the event loop.
};

// All rows from some key up to `end_key`, which is exclusive.
struct IndexPage {
  std::map<std::string, std::string, std::less<>> rows;
  std::string end_key;
};

// Reads the rows of `cursor`, which ends at `end_key`, from `first_key` on. The page has at most
// `max_row_count` rows, and fewer if they are large.
Result<IndexPage> read_cursor_page(IndexCursor& cursor, std::string_view first_key,
                                   std::string_view end_key, std::size_t max_row_count);

// An ordered key-value table without a write-ahead log. After a crash it contains a prefix of the
// applied batches that includes every batch applied before the start of the last completed flush.
class Index {
 public:
  virtual ~Index() = default;

  // With kCached, an empty value may be reported as kUnavailable.
  virtual Result<std::optional<std::string>> get(std::string_view key, IndexAccess access) = 0;
  // The cursor returns only keys below `end_key`. It is invalid until the first seek.
  virtual std::unique_ptr<IndexCursor> create_cursor(std::string end_key, IndexAccess access) = 0;
  // The next two read on another thread. They see every batch that was applied before they are
  // awaited, and any part of the later ones.
  virtual Task<Result<std::vector<std::optional<std::string>>>> read_values(
      std::vector<std::string> keys) = 0;
  virtual Task<Result<IndexPage>> read_page(std::string first_key, std::string end_key,
                                            std::size_t max_row_count) = 0;
  // Bounds the memory for the blocks of the index's files, their filters included.
  virtual void set_cache_size(std::size_t byte_count) = 0;

  // Applies the updates atomically. While is_busy, it blocks the event loop.
  virtual Status apply(IndexBatch batch) = 0;
  // Whether the last batch is still being stored.
  virtual bool is_busy() const = 0;
  // Completes when the batch that makes the index busy is stored or has failed.
  virtual Task<> wait_for_batch() = 0;
  // After kNoSpace from apply or flush, apply may fail until a flush succeeds.
  virtual Task<Status> flush() = 0;
  virtual std::uint64_t get_disk_bytes() = 0;
};

class CallbackQueue;
// Opens or creates an index in the subdirectory `path`. It blocks, and may run on any thread.
// `completions` outlives the index.
using IndexOpener = Result<std::unique_ptr<Index>> (*)(const std::string& path,
                                                       CallbackQueue& completions);

enum class OpenMode { kExisting, kCreateNew, kReadOnly };

// A flat directory, locked exclusively by this process. It must outlive its files and indexes.
class Directory {
 public:
  virtual ~Directory() = default;

  // A new file is accessible to its owner only. It is durable after File::sync and Directory::sync:
  // on a file system without a journal, the latter does not write its inode.
  virtual Task<Result<std::shared_ptr<File>>> open_file(std::string name, OpenMode mode) = 0;
  // Runs the writes in order until one fails, at the cost of one asynchronous operation. A write to
  // a removed file may fail. Requires: the files were opened through this directory.
  virtual Task<WriteProgress> write_files(std::vector<FileWrite> writes) = 0;
  // Returns the names of the files and indexes in ascending order.
  virtual Task<Result<std::vector<std::string>>> list_names() = 0;
  // Open File objects stay readable.
  virtual Task<Status> remove_file(std::string name) = 0;
  // Replaces `new_name` atomically.
  virtual Task<Status> rename_file(std::string old_name, std::string new_name) = 0;
  virtual Task<Status> sync() = 0;
  virtual Task<Result<std::uint64_t>> get_free_bytes() = 0;

  // Creates the index if it does not exist. A simulated directory ignores `opener`.
  virtual Task<Result<std::unique_ptr<Index>>> open_index(std::string name, IndexOpener opener) = 0;
  virtual Task<Status> remove_index(std::string name) = 0;
};

Task<Result<Buffer>> read_whole_file(Directory& directory, std::string name,
                                     bool bypasses_cache = false);
// Makes the bytes of `file` from `first_offset` on durable, whichever process wrote them. A failed
// sync leaves its pages readable but clean, so they are written again before the sync. If a full
// copy-on-write file system refuses that, they are synced and verified instead.
Task<Status> rewrite_file_tail(File& file, std::uint64_t first_offset);
// For a range whose write has failed with kNoSpace: returns that error unless the disk, and not
// only the page cache, has `expected` at `offset`.
Task<Status> verify_durable_range(File& file, std::uint64_t offset, Buffer expected);
// Replaces the content of `name` atomically and durably, by way of the file "`name`.tmp".
Task<Status> replace_file(Directory& directory, std::string name, BufferChain content);
Task<Status> check_directory_is_empty(Directory& directory, std::string ignored_name = "");
// Like replace_file, but fails, and changes nothing, unless `directory` is empty.
Task<Status> create_first_file(Directory& directory, std::string name, BufferChain content);

}  // namespace dodeca
