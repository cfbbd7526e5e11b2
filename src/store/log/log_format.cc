#include "store/log/log_format.h"

#include "codec/checksum.h"
#include "store/log/compact_coder.h"

namespace dodeca::store {
namespace {

constexpr std::array<char, 8> kMagic = {'D', 'O', 'D', 'E', 'C', 'A', 'S', 'T'};

constexpr Epoch kPackedRetainedCopyEpoch = std::numeric_limits<Epoch>::max();

struct RawFileHeader {
  std::array<char, 8> magic = kMagic;
  std::uint32_t format_version = kFormatVersion;
  std::uint32_t checksum = 0;  // Of the header with a zero in this field.
  FileHeader content;
};
static_assert(sizeof(RawFileHeader) == kFileHeaderSize);

template <class T>
std::string_view view_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

std::vector<RowRun> find_runs(const std::vector<Block>& blocks) {
  std::vector<RowRun> runs;
  for (const Block& block : blocks) {
    if (runs.empty() || runs.back().get_end_row() != block.row ||
        runs.back().block_size != block.data.size()) {
      runs.push_back({block.row, 0, static_cast<std::uint32_t>(block.data.size())});
    }
    ++runs.back().row_count;
  }
  return runs;
}

template <class Sink>
void write_blocks(Sink& sink, const std::vector<Block>& blocks) {
  for (const Block& block : blocks) {
    sink.put_bytes(make_block_prefix(block).data(), kBlockPrefixSize);
    sink.put_buffer(block.data);
  }
}

// Requires: `record` has a WriteMutation.
template <class Coder>
void code_write_mutation(Coder& coder, auto& record) {
  static_assert(
      boost::pfr::tuple_size_v<LogRecord> == 5 && boost::pfr::tuple_size_v<WriteMutation> == 1,
      "append the new field to the layout");
  coder.code_value(record.shard.group);
  coder.code_value(record.shard.slot);
  coder.code_unless(record.generation, 0);
  coder.code_bool(record.is_relocation);
  coder.code_count(record.runs);
  for (auto& run : record.runs) {
    coder.code_unless(run.first_row, 0);
    coder.code_unless(run.row_count, 1);
    coder.code_value(run.block_size);
  }
  code_write_record(coder, std::get<WriteMutation>(record.mutation).write);
}

void reduce_to_format_3(LogRecord& record) {
  if (auto* write = std::get_if<WriteMutation>(&record.mutation)) reduce_to_format_3(write->write);
  if (auto* blocks = std::get_if<BlocksMutation>(&record.mutation)) blocks->placement_hash.reset();
}

void append_row(ExtentList& extents, const Extent& row) {
  if (!extents.empty() && extents.back().rows.get_end_row() == row.rows.first_row) {
    ++extents.back().rows.row_count;
  } else {
    extents.push_back(row);
  }
}

}  // namespace

Buffer encode_file_header(const FileHeader& header, std::uint32_t version) {
  RawFileHeader raw{.format_version = version, .content = header};
  raw.checksum = compute_crc32c(view_bytes(raw));
  return Buffer::copy_from(view_bytes(raw));
}

Result<FileHeader> decode_file_header(std::string_view bytes, std::uint32_t max_version) {
  RawFileHeader raw;
  if (bytes.size() < sizeof(raw)) {
    return make_error(ErrorCode::kCorruption, "file header is truncated: size={}", bytes.size());
  }
  std::memcpy(&raw, bytes.data(), sizeof(raw));
  const std::uint32_t checksum = std::exchange(raw.checksum, 0);
  if (raw.magic != kMagic || checksum != compute_crc32c(view_bytes(raw))) {
    return make_error(ErrorCode::kCorruption, "file header has a wrong magic number or checksum");
  }
  if (raw.format_version == 0 || raw.format_version > max_version) {
    return make_error(ErrorCode::kFailedPrecondition, "format_version={} is not the supported {}",
                      raw.format_version, max_version);
  }
  return raw.content;
}

std::uint32_t get_file_header_version(std::string_view bytes) {
  RawFileHeader raw;
  std::memcpy(&raw, bytes.data(), sizeof(raw));
  return raw.format_version;
}

// With requires_link, a rebuild by a release that does not know retained copies frees them.
BlocksMutation BlocksMutation::pack_fields() const {
  if (is_retained_copy) return {blob, kPackedRetainedCopyEpoch, true};
  return {blob, kDownloadBlobEpoch, requires_link, placement_hash};
}

void BlocksMutation::unpack_fields() {
  is_retained_copy = begin_epoch == kPackedRetainedCopyEpoch;
  const bool is_download = begin_epoch == kDownloadBlobEpoch && !requires_link;
  purpose = is_download ? BlobPurpose::kDownload : BlobPurpose::kWrite;
}

const WriteId* LogRecord::find_id() const {
  if (const auto* write = std::get_if<WriteMutation>(&mutation)) return &write->write.id;
  if (const auto* blocks = std::get_if<BlocksMutation>(&mutation)) return &blocks->blob;
  return nullptr;
}

bool LogRecord::is_retained_copy() const {
  const auto* blocks = std::get_if<BlocksMutation>(&mutation);
  return is_relocation && blocks != nullptr && blocks->is_retained_copy;
}

bool is_valid_record(const LogRecord& record) {
  return record.shard.slot < kSlotCount && (record.runs.empty() || record.find_id() != nullptr) &&
         std::ranges::all_of(
             record.runs,
             [](const RowRun& run) {
               return run.row_count > 0 && run.block_size <= kMaxBlockSize &&
                      run.get_end_row() <= get_row_count(kMaxBlobSize);
             });
}

void EncodedRecord::set_marker(std::uint64_t marker) {
  std::memcpy(bytes.front().get_mutable_data(), &marker, sizeof(marker));
}

Result<LogRecord> decode_record_metadata(std::string_view bytes) {
  if (!bytes.starts_with(kCompactMarker)) return deserialize<LogRecord>(bytes);
  CompactDecoder decoder(bytes.substr(1));
  LogRecord record;
  code_write_mutation(decoder, record);
  if (decoder.is_complete()) return record;
  return make_error(ErrorCode::kCorruption, "malformed log record of size={}", bytes.size());
}

EncodedRecord encode_record(LogRecord& record, const std::vector<Block>& blocks,
                            FeatureVersion format) {
  record.runs = find_runs(blocks);
  if (format < kFeatureVersion4) reduce_to_format_3(record);
  CompactEncoder encoder;
  if (std::holds_alternative<WriteMutation>(record.mutation)) {
    encoder.code_fixed(kCompactMarker);
    code_write_mutation(encoder, record);
  } else {
    encoder.code_value(record);
  }
  const std::string_view metadata = encoder.get_bytes();
  const RecordHeader header{0, compute_crc32c(metadata), std::uint32_t(metadata.size())};
  EncodedRecord encoded{.head_size = std::uint32_t(sizeof(header) + metadata.size())};
  serialization::write_to_chain(encoded.bytes, [&](auto& sink) {
    sink.put_bytes(&header, sizeof(header));
    sink.put_bytes(metadata.data(), metadata.size());
    write_blocks(sink, blocks);
  });
  encoded.total_size = get_total_size(encoded.bytes);
  return encoded;
}

std::vector<Extent> locate_blocks(const LogRecord& record, const RecordLocation& location) {
  std::vector<Extent> extents;
  std::uint64_t offset = location.offset + location.size;
  for (const RowRun& run : record.runs) {
    extents.push_back({run, location.segment, offset});
    offset += run.get_stored_size();
  }
  return extents;
}

DecodedExtent decode_extent(const BlobId& blob, SlotIndex slot, const Extent& extent,
                            const Buffer& bytes) {
  DecodedExtent result;
  const std::uint64_t stride = extent.rows.get_stride();
  for (std::uint64_t row = extent.rows.first_row; row < extent.rows.get_end_row(); ++row) {
    const Extent slice = extent.get_slice(row, row + 1);
    const std::uint64_t offset = slice.offset - extent.offset;
    std::optional<Block> block;
    if (offset + stride <= bytes.size()) {
      block = parse_stored_block(row, bytes.get_slice(offset, stride));
      if (!verify_block(blob, slot, *block)) block.reset();
    }
    append_row(block ? result.intact_extents : result.damaged_extents, slice);
    if (block) result.blocks.push_back(std::move(*block));
  }
  return result;
}

}  // namespace dodeca::store
