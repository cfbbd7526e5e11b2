#include "store/log/write_journal.h"

#include "codec/checksum.h"
#include "common/log.h"
#include "common/rare_path.h"
#include "store/log/segment_scanner.h"

namespace dodeca::store {
namespace {

using EntryHeader = WriteJournal::EntryHeader;

// A larger batch costs less with a sync of its segment than with a second copy.
constexpr std::uint64_t kMaxBatchSize = 256 << 10;
// Fewer bytes would not amortize a sync of their segment.
constexpr std::uint64_t kMinReleasedSize = 128 << 10;
// Bounds the memory of a recovery if the file has a wrong size.
constexpr std::uint64_t kMaxFileSize = 64 << 20;
constexpr std::size_t kHeaderCopyOffset = kPageSize / 2;
constexpr std::uint64_t kEmptyNonce = 0;

// The content of the entries, by segment and offset.
using SegmentEntries = std::map<std::uint64_t, Buffer>;
using JournalEntries = std::map<SegmentId, SegmentEntries>;

std::uint32_t compute_entry_checksum(const EntryHeader& header, std::span<const Buffer> bytes) {
  const std::string_view fields(reinterpret_cast<const char*>(&header), sizeof(header));
  std::uint32_t checksum = compute_crc32c(fields.substr(offsetof(EntryHeader, size)));
  for (const Buffer& buffer : bytes) checksum = compute_crc32c(buffer.get_view(), checksum);
  return checksum;
}

Result<std::uint64_t> decode_nonce(std::string_view page, const DiskIdentity& identity) {
  for (const std::size_t offset : {std::size_t{0}, kHeaderCopyOffset}) {
    const Result<FileHeader> header =
        decode_file_header(page.substr(std::min(offset, page.size())));
    if (has_error_code(header, ErrorCode::kFailedPrecondition)) {
      return make_error(header.error().code, "file={}: {}", WriteJournal::kFileName,
                        header.error().message);
    }
    if (header && header->identity.disk_id == identity.disk_id) return to_integer(header->segment);
  }
  return kEmptyNonce;
}

// Entries of earlier laps are included. They repeat bytes that their segments already have.
JournalEntries decode_entries(const Buffer& content, std::uint64_t nonce) {
  JournalEntries entries;
  EntryHeader header;
  for (std::size_t offset = kPageSize; offset + sizeof(header) <= content.size();
       offset += kPageSize) {
    std::memcpy(&header, content.data() + offset, sizeof(header));
    if (header.marker != WriteJournal::compute_entry_marker(nonce, offset) ||
        header.size > content.size() - offset - sizeof(header)) {
      continue;
    }
    Buffer bytes = content.get_slice(offset + sizeof(header), header.size);
    if (header.checksum != compute_entry_checksum(header, {&bytes, 1})) continue;
    entries[header.segment][header.offset] = std::move(bytes);
  }
  return entries;
}

Task<Status> restore_range(SegmentScanner& scanner, std::uint64_t offset, BufferChain bytes) {
  const Status status = co_await scanner.overwrite_range(offset, bytes);
  if (!has_error_code(status, ErrorCode::kNoSpace)) co_return status;
  // A full copy-on-write file system refuses even the bytes that the file has.
  co_return co_await verify_durable_range(scanner.get_file(), offset, join_buffers(bytes));
}

// Writes also the bytes that are present: a failed sync leaves its pages readable but clean.
Task<Status> restore_segment(SegmentFiles& files, SegmentId segment, const SegmentEntries& entries,
                             std::uint64_t journal_size,
                             const WriteJournal::GapHandler& handle_gap) {
  // The scanner refuses the segment of another disk before anything is written to it.
  auto scanner = co_await SegmentScanner::open(files, segment, 0, kRecoveryScanOptions);
  if (has_error_code(scanner, ErrorCode::kNotFound)) co_return Status();
  if (!scanner) co_return co_await files.confirm_skip(scanner.error());
  // At most `journal_size` bytes were not synced, so a larger gap is damage to the segment.
  const auto end = entries.upper_bound(scanner->get_file_size() + journal_size);
  std::uint64_t file_size = scanner->get_file_size();
  for (auto entry = entries.begin(); entry != end;) {
    const std::uint64_t first_offset = entry->first;
    if (first_offset > file_size) DODECA_CO_RETURN_IF_ERROR(co_await handle_gap(segment));
    std::uint64_t end_offset = first_offset;
    BufferChain bytes;
    for (; entry != end && entry->first == end_offset; ++entry) {
      bytes.push_back(entry->second);
      end_offset += entry->second.size();
    }
    if (end_offset > file_size) count_rare_path("the journal extends a segment");
    file_size = std::max(file_size, end_offset);
    DODECA_CO_RETURN_IF_ERROR(co_await restore_range(*scanner, first_offset, std::move(bytes)));
  }
  // Such a page may have held blocks that the index already has.
  if (scanner->has_unreadable_pages()) DODECA_CO_RETURN_IF_ERROR(co_await handle_gap(segment));
  co_return co_await scanner->get_file().sync();
}

}  // namespace

Buffer WriteJournal::encode_header_page(const DiskIdentity& identity, std::uint64_t nonce) {
  const Buffer header = encode_file_header({identity, SegmentId{nonce}});
  std::string page(kPageSize, '\0');
  page.replace(0, header.size(), header.get_view());
  page.replace(kHeaderCopyOffset, header.size(), header.get_view());
  return Buffer(std::move(page));
}

BufferChain WriteJournal::encode_entry(std::uint64_t marker, SegmentId segment,
                                       std::uint64_t offset, const BufferChain& bytes) {
  EntryHeader header{marker, 0, static_cast<std::uint32_t>(get_total_size(bytes)), segment, offset};
  header.checksum = compute_entry_checksum(header, bytes);
  BufferChain entry;
  entry.reserve(1 + bytes.size());
  entry.push_back(Buffer::copy_from({reinterpret_cast<const char*>(&header), sizeof(header)}));
  entry.insert(entry.end(), bytes.begin(), bytes.end());
  return entry;
}

Task<Status> WriteJournal::open(Runtime& runtime, std::uint64_t size, GapHandler handle_gap) {
  auto file = co_await directory_.open_file(kFileName, OpenMode::kExisting);
  if (!has_error_code(file, ErrorCode::kNotFound)) {
    DODECA_CO_RETURN_IF_ERROR(file);
    file_ = std::move(*file);
    DODECA_CO_RETURN_IF_ERROR(co_await restore_entries(handle_gap));
  }
  runtime.fill_secure_random({reinterpret_cast<char*>(&nonce_), sizeof(nonce_)});
  nonce_ |= 1;  // Not kEmptyNonce.
  const Status status = co_await prepare_file(size);
  if (status) capacity_ = size - kPageSize;
  if (!has_error_code(status, ErrorCode::kNoSpace)) co_return status;
  log_warning("small writes are slower until the next start: {}", status.error().message);
  if (std::exchange(file_, nullptr) == nullptr) co_return Status();
  co_return co_await directory_.remove_file(kFileName);
}

Task<Status> WriteJournal::close() {
  if (std::exchange(capacity_, 0) == 0 || is_file_lost_) co_return Status();
  const Status status = co_await file_->write(
      0, {encode_header_page(files_.get_identity(), kEmptyNonce)}, Durability::kDirect);
  co_return has_error_code(status, ErrorCode::kNoSpace) || detect_file_loss() ? Status() : status;
}

bool WriteJournal::detect_file_loss() {
  if (is_file_lost_ || !file_) return is_file_lost_;
  const Status status = file_->verify_path();
  is_file_lost_ = has_error_code(status, ErrorCode::kNotFound) ||
                  has_error_code(status, ErrorCode::kCorruption);
  if (is_file_lost_)
    log_warning("small writes are slower until the next start: {}", status.error().message);
  return is_file_lost_;
}

bool WriteJournal::accepts_batch(std::uint64_t size) const {
  const std::uint64_t entry_size = round_up_to_page(sizeof(EntryHeader) + size);
  return !is_file_lost_ && size <= kMaxBatchSize && entry_size <= capacity_ / 2 &&
         find_entry_position(entry_size) + entry_size <= tail_ + capacity_;
}

bool WriteJournal::needs_release() const {
  // The nodes of one disk fill their rings at the same rate, and must not sync at the same time. So
  // each release draws a new threshold, between 1/8 and 1/2 of the ring.
  const std::uint64_t threshold =
      capacity_ / 8 + mix_bits(nonce_ + tail_) % (capacity_ / 8 * 3 + 1);
  return head_ - tail_ > std::min(std::max(threshold, kMinReleasedSize), capacity_ / 2);
}

FileWrite WriteJournal::prepare_entry(SegmentId segment, std::uint64_t offset,
                                      const BufferChain& bytes) const {
  const std::uint64_t entry_size = round_up_to_page(sizeof(EntryHeader) + get_total_size(bytes));
  const std::uint64_t file_offset = kPageSize + find_entry_position(entry_size) % capacity_;
  return {file_, file_offset,
          encode_entry(compute_entry_marker(nonce_, file_offset), segment, offset, bytes),
          Durability::kDirect};
}

void WriteJournal::commit_entry(const FileWrite& entry) {
  const std::uint64_t entry_size = round_up_to_page(get_total_size(entry.data));
  head_ = find_entry_position(entry_size) + entry_size;
}

Task<Status> WriteJournal::restore_entries(const GapHandler& handle_gap) {
  const Result<Buffer> page = co_await file_->read(0, kPageSize);
  if (!page) co_return co_await files_.confirm_skip(page.error());
  const Result<std::uint64_t> nonce = decode_nonce(page->get_view(), files_.get_identity());
  DODECA_CO_RETURN_IF_ERROR(nonce);
  if (*nonce == kEmptyNonce) co_return Status();
  const Result<std::uint64_t> size = co_await file_->get_size();
  DODECA_CO_RETURN_IF_ERROR(size);
  const Result<Buffer> content = co_await file_->read(0, std::min(*size, kMaxFileSize));
  if (!content) co_return co_await files_.confirm_skip(content.error());
  const JournalEntries entries = decode_entries(*content, *nonce);
  for (const auto& [segment, segment_entries] : entries) {
    DODECA_CO_RETURN_IF_ERROR(
        co_await restore_segment(files_, segment, segment_entries, content->size(), handle_gap));
  }
  co_return Status();
}

Task<Status> WriteJournal::prepare_file(std::uint64_t size) {
  if (!file_) {
    auto file = co_await files_.create_file(kFileName);
    DODECA_CO_RETURN_IF_ERROR(file);
    file_ = std::move(*file);
  }
  const Result<std::uint64_t> present_size = co_await file_->get_size();
  DODECA_CO_RETURN_IF_ERROR(present_size);
  BufferChain content{encode_header_page(files_.get_identity(), nonce_)};
  if (*present_size > size) DODECA_CO_RETURN_IF_ERROR(co_await file_->truncate(size));
  if (*present_size < size) content.emplace_back(std::string(size - kPageSize, '\0'));
  co_return co_await file_->write(0, std::move(content), Durability::kDirect);
}

std::uint64_t WriteJournal::find_entry_position(std::uint64_t entry_size) const {
  const std::uint64_t lap_remainder = capacity_ - head_ % capacity_;
  return entry_size <= lap_remainder ? head_ : head_ + lap_remainder;
}

}  // namespace dodeca::store
