#include "node/copies/copy_log.h"

#include <charconv>
#include <cstring>

#include "common/log.h"

namespace dodeca {
namespace {

constexpr int kOffsetBitCount = 36;
constexpr std::uint64_t kMinSegmentSize = 256 << 10;
constexpr std::uint64_t kMaxSegmentSize = 1ULL << kOffsetBitCount;
constexpr std::uint64_t kSegmentsPerCapacity = 16;
constexpr std::uint64_t kMaxEntrySize = 2 * kMaxCopySize;
constexpr std::uint64_t kMaxQueuedBytes = 16 << 20;
constexpr std::uint64_t kChangeOverheadBytes = 1 << 10;
constexpr std::uint64_t kSyncIntervalBytes = 2 << 20;
constexpr Duration kErrorDelay = 10s;

std::uint32_t get_fingerprint(std::uint64_t key_hash) { return key_hash; }

}  // namespace

CopyLog::CopyLog(Runtime& runtime, CopyLogOptions options)
    : runtime_(runtime), options_(std::move(options)) {
  tasks_.spawn(run_writer());
}

Task<std::optional<CopyLog::Hit>> CopyLog::read_copy(std::uint64_t key_hash, TimePoint deadline) {
  if (!index_ || segments_.empty()) co_return std::nullopt;
  const Bucket bucket = co_await read_bucket(key_hash, deadline);
  const auto entry = std::ranges::find(bucket, get_fingerprint(key_hash), &IndexEntry::fingerprint);
  if (entry == bucket.end() || entry->size == 0 || entry->size > kMaxEntrySize) {
    co_return std::nullopt;
  }
  const auto segment = segments_.find(entry->position >> kOffsetBitCount);
  if (segment == segments_.end()) co_return std::nullopt;
  const bool is_old = std::distance(segments_.begin(), segment) < std::ssize(segments_) / 4;
  const std::shared_ptr<File> file = segment->second.file;
  std::optional<store::DiskTimeBudget::ClientRead> client_read;
  if (options_.time_budget != nullptr) client_read.emplace(*options_.time_budget);
  const Result<Buffer> bytes =
      co_await file->read_before(entry->position % kMaxSegmentSize, entry->size, deadline);
  if (!bytes) co_return std::nullopt;
  Result<StoredCopy> stored = deserialize<StoredCopy>(*bytes);
  if (!stored || stored->key_hash != key_hash) co_return std::nullopt;
  co_return Hit{std::move(*stored), is_old && !has_free_space()};
}

std::uint64_t CopyLog::get_bucket_offset(std::uint64_t key_hash) const {
  const std::uint64_t bucket_count =
      std::max<std::uint64_t>(options_.index_size / sizeof(Bucket), 1);
  // The keys of a node share the high bits of their hashes, and those that select their homes.
  return mix_bits(~key_hash) % bucket_count * sizeof(Bucket);
}

Task<CopyLog::Bucket> CopyLog::read_bucket(std::uint64_t key_hash, TimePoint deadline) {
  Bucket bucket;
  const Result<Buffer> bytes =
      co_await index_->read_before(get_bucket_offset(key_hash), sizeof(bucket), deadline);
  if (bytes && !bytes->empty()) std::memcpy(bucket.data(), bytes->data(), bytes->size());
  co_return bucket;
}

void CopyLog::append_copy(StoredCopy stored) {
  Change change{stored.key_hash};
  // Unlike a chain, this keeps no receive buffer allocated.
  change.bytes = {Buffer(serialize(stored))};
  enqueue_change(std::move(change));
}

void CopyLog::erase_copy(std::uint64_t key_hash) {
  if (!segments_.empty() || !changes_.empty()) enqueue_change({key_hash});
}

void CopyLog::enqueue_change(Change change) {
  if (queued_bytes_ >= kMaxQueuedBytes) return;
  queued_bytes_ += kChangeOverheadBytes + get_total_size(change.bytes);
  changes_.push_back(std::move(change));
  changed_.notify_all();
}

void CopyLog::set_capacity(std::uint64_t capacity_bytes) {
  capacity_bytes_ = capacity_bytes;
  if (used_bytes_ > capacity_bytes || !changes_.empty()) changed_.notify_all();
}

Task<> CopyLog::run_writer() {
  co_await open_files();
  for (TimePoint retry_time;;) {
    co_await evict_segments();
    if (changes_.empty() || !capacity_bytes_) {
      co_await changed_.wait();
      continue;
    }
    Change change = std::move(changes_.front());
    changes_.pop_front();
    queued_bytes_ -= kChangeOverheadBytes + get_total_size(change.bytes);
    if (runtime_.get_time() < retry_time) continue;
    if (const Status status = co_await apply_change(std::move(change)); !status) {
      log_warning("cannot store a read copy: {}", status.error().message);
      retry_time = runtime_.get_time() + kErrorDelay;
    }
  }
}

std::string CopyLog::format_segment_name(std::uint64_t number) const {
  return fmt::format("{}-{:08}", options_.name, number);
}

Task<> CopyLog::open_files() {
  const auto names = co_await options_.directory->list_names();
  for (const std::string& name : names.value_or(std::vector<std::string>())) {
    if (!name.starts_with(options_.name + '-')) continue;
    std::uint64_t number = 0;
    std::from_chars(name.data() + options_.name.size() + 1, name.data() + name.size(), number);
    if (name != format_segment_name(number)) continue;
    next_segment_number_ = std::max(next_segment_number_, number + 1);
    const auto file = co_await options_.directory->open_file(name, OpenMode::kExisting);
    const Result<std::uint64_t> size = file ? co_await (*file)->get_size() : Failure(file.error());
    if (!size) {
      std::ignore = co_await options_.directory->remove_file(name);
      continue;
    }
    segments_[number] = {*file, *size};
    used_bytes_ += *size;
  }
  if (segments_.empty()) co_return;
  index_ =
      (co_await options_.index_directory->open_file(options_.name + "-index", OpenMode::kExisting))
          .value_or(nullptr);
}

Task<> CopyLog::evict_segments() {
  while (!segments_.empty() && used_bytes_ > capacity_bytes_.value_or(UINT64_MAX)) {
    const auto oldest = segments_.extract(segments_.begin());
    used_bytes_ -= oldest.mapped().size;
    // The next start finds a file that has remained.
    std::ignore = co_await options_.directory->remove_file(format_segment_name(oldest.key()));
  }
}

Task<Status> CopyLog::apply_change(Change change) {
  IndexEntry entry;
  if (!change.bytes.empty() && *capacity_bytes_ >= kMinSegmentSize) {
    const Result<IndexEntry> appended = co_await append_bytes(std::move(change.bytes));
    DODECA_CO_RETURN_IF_ERROR(appended);
    entry = *appended;
    entry.fingerprint = get_fingerprint(change.key_hash);
  }
  if (!index_) co_return Status{};
  const Bucket bucket = co_await read_bucket(change.key_hash, kNoDeadline);
  auto slot = std::ranges::find(bucket, get_fingerprint(change.key_hash), &IndexEntry::fingerprint);
  if (slot == bucket.end()) {
    if (entry.size == 0) co_return Status{};
    slot = std::ranges::min_element(bucket, {}, [this](const IndexEntry& other) {
      return std::pair(other.size > 0 && segments_.contains(other.position >> kOffsetBitCount),
                       other.position);
    });
  }
  co_return co_await index_->write(
      get_bucket_offset(change.key_hash) + (slot - bucket.begin()) * sizeof(entry),
      {Buffer::copy_from({reinterpret_cast<const char*>(&entry), sizeof(entry)})},
      Durability::kBuffered);
}

Task<Result<CopyLog::IndexEntry>> CopyLog::append_bytes(BufferChain bytes) {
  if (!index_) {
    const std::string name = options_.name + "-index";
    std::ignore = co_await options_.index_directory->remove_file(name);
    const auto file = co_await options_.index_directory->open_file(name, OpenMode::kCreateNew);
    DODECA_CO_RETURN_IF_ERROR(file);
    index_ = *file;
  }
  const std::uint64_t segment_size =
      std::clamp(*capacity_bytes_ / kSegmentsPerCapacity, kMinSegmentSize, kMaxSegmentSize);
  if (segments_.empty() || segments_.rbegin()->second.size >= segment_size) {
    const std::uint64_t number = next_segment_number_++;
    const auto file =
        co_await options_.directory->open_file(format_segment_name(number), OpenMode::kCreateNew);
    DODECA_CO_RETURN_IF_ERROR(file);
    segments_[number] = {*file};
  }
  auto& [number, segment] = *segments_.rbegin();
  const auto size = static_cast<std::uint32_t>(get_total_size(bytes));
  const std::uint64_t offset = std::exchange(segment.size, segment.size + size);
  used_bytes_ += size;
  unsynced_bytes_ += size;
  DODECA_CO_RETURN_IF_ERROR(
      co_await segment.file->write(offset, std::move(bytes), Durability::kBuffered));
  if (options_.time_budget != nullptr &&
      (unsynced_bytes_ >= kSyncIntervalBytes || segment.size >= segment_size)) {
    DODECA_CO_RETURN_IF_ERROR(co_await sync_segment(*segment.file));
  }
  co_return IndexEntry{.size = size, .position = number << kOffsetBitCount | offset};
}

// Otherwise the kernel would write many seconds of copies at once, and delay the reads of clients.
Task<Status> CopyLog::sync_segment(File& file) {
  unsynced_bytes_ = 0;
  const auto turn = co_await options_.time_budget->acquire_turn(WorkClass::kRepair);
  co_return co_await file.sync();
}

}  // namespace dodeca
