#include "raft/storage.h"

#include <cstring>

#include "codec/checksum.h"
#include "common/log.h"
#include "common/serialization.h"

namespace dodeca::raft {
namespace {

constexpr std::array<char, 8> kMagic = {'D', 'O', 'D', 'E', 'R', 'A', 'F', 'T'};
constexpr std::uint32_t kFormatVersion = 1;

struct FileHeader {
  std::array<char, 8> magic{};
  std::uint32_t format_version = 0;
  std::uint32_t salt = 0;  // The seed of every checksum in the file.
};

struct RecordHeader {
  std::uint64_t offset = 0;
  std::uint64_t payload_size = 0;
  std::uint32_t payload_checksum = 0;
  std::uint32_t header_checksum = 0;  // Covers the fields above.
};

template <class Header>
std::string_view get_header_bytes(const Header& header) {
  static_assert(std::has_unique_object_representations_v<Header>);
  return {reinterpret_cast<const char*>(&header), sizeof(header)};
}

template <class Header>
std::optional<Header> read_header(std::string_view content, std::size_t offset) {
  if (content.size() - offset < sizeof(Header)) return std::nullopt;
  Header header;
  std::memcpy(&header, content.data() + offset, sizeof(header));
  return header;
}

std::uint32_t compute_header_checksum(const RecordHeader& header, std::uint32_t salt) {
  return compute_crc32c(get_header_bytes(header).substr(0, offsetof(RecordHeader, header_checksum)),
                        salt);
}

BufferChain encode_record(const Write& write, std::uint64_t offset, std::uint32_t salt) {
  Buffer payload(serialize(write));
  RecordHeader header{offset, payload.size(), compute_crc32c(payload.get_view(), salt)};
  header.header_checksum = compute_header_checksum(header, salt);
  return {Buffer::copy_from(get_header_bytes(header)), std::move(payload)};
}

std::optional<RecordHeader> read_record_header(std::string_view content, std::size_t offset,
                                               std::uint32_t salt) {
  const auto header = read_header<RecordHeader>(content, offset);
  const bool is_valid = header && header->offset == offset &&
                        header->header_checksum == compute_header_checksum(*header, salt);
  return is_valid ? header : std::nullopt;
}

std::optional<std::string_view> read_record(std::string_view content, std::size_t offset,
                                            std::uint32_t salt) {
  const std::optional<RecordHeader> header = read_record_header(content, offset, salt);
  if (!header) return std::nullopt;
  const std::string_view payload = content.substr(offset + sizeof(*header), header->payload_size);
  const bool is_valid = payload.size() == header->payload_size &&
                        compute_crc32c(payload, salt) == header->payload_checksum;
  return is_valid ? std::optional(payload) : std::nullopt;
}

// The first record is written atomically, and no record is started before the previous one is
// durable. An invalid record is therefore torn only if it is not the first and none follows it.
bool is_torn_tail(std::string_view content, std::size_t offset, std::uint32_t salt) {
  if (offset == sizeof(FileHeader)) return false;
  while (++offset < content.size()) {
    if (read_record_header(content, offset, salt)) return false;
  }
  return true;
}

Result<FileHeader> read_file_header(std::string_view content) {
  const auto header = read_header<FileHeader>(content, 0);
  if (!header || header->magic != kMagic) {
    return make_error(ErrorCode::kCorruption, "file={} of size={} has no valid header",
                      kStorageFileName, content.size());
  }
  if (header->format_version != kFormatVersion) {
    return make_error(ErrorCode::kFailedPrecondition, "file={} has format_version={}, expected {}",
                      kStorageFileName, header->format_version, kFormatVersion);
  }
  return *header;
}

Result<PersistentState> decode_file(std::string_view content) {
  const Result<FileHeader> header = read_file_header(content);
  DODECA_RETURN_IF_ERROR(header);
  PersistentState state;
  std::size_t offset = sizeof(FileHeader);
  while (const auto payload = read_record(content, offset, header->salt)) {
    Result<Write> write = deserialize<Write>(*payload);
    DODECA_RETURN_IF_ERROR(write);
    DODECA_RETURN_IF_ERROR(apply_write(state, std::move(*write)));
    offset += sizeof(RecordHeader) + payload->size();
  }
  if (!is_torn_tail(content, offset, header->salt)) {
    return make_error(ErrorCode::kCorruption, "file={} has a corrupt record at offset={}",
                      kStorageFileName, offset);
  }
  if (offset < content.size()) {
    log_warning("discarding a torn record: file={} offset={} size={}", kStorageFileName, offset,
                content.size() - offset);
  }
  return state;
}

}  // namespace

Task<Result<PersistentState>> read_persistent_state(Directory& directory) {
  const Result<Buffer> content = co_await read_whole_file(directory, kStorageFileName);
  if (has_error_code(content, ErrorCode::kNotFound)) co_return PersistentState{};
  DODECA_CO_RETURN_IF_ERROR(content);
  co_return decode_file(content->get_view());
}

Task<Result<PersistentState>> Storage::load_state() {
  Result<PersistentState> state = co_await read_persistent_state(directory_);
  DODECA_CO_RETURN_IF_ERROR(state);
  // The rewrite removes a torn tail, and syncs records that a killed process left in the cache.
  DODECA_CO_RETURN_IF_ERROR(co_await replace_state(*state));
  co_return state;
}

Task<Status> Storage::store_write(Write write) {
  if (std::holds_alternative<PersistentState>(write)) {
    co_return co_await replace_state(std::move(write));
  }
  BufferChain record = encode_record(write, file_size_, salt_);
  const std::uint64_t offset = std::exchange(file_size_, file_size_ + get_total_size(record));
  co_return co_await file_->write(offset, std::move(record), Durability::kSynced);
}

Task<Status> Storage::replace_state(Write write) {
  // After a power loss, the file can end in blocks of an earlier one, whose records must not pass.
  const FileHeader header{kMagic, kFormatVersion, ++salt_};
  BufferChain content = encode_record(write, sizeof(header), salt_);
  content.insert(content.begin(), Buffer::copy_from(get_header_bytes(header)));
  file_size_ = get_total_size(content);
  DODECA_CO_RETURN_IF_ERROR(
      co_await replace_file(directory_, kStorageFileName, std::move(content)));
  auto file = co_await directory_.open_file(kStorageFileName, OpenMode::kExisting);
  DODECA_CO_RETURN_IF_ERROR(file);
  file_ = std::move(*file);
  co_return {};
}

}  // namespace dodeca::raft
