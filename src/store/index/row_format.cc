#include "store/index/row_format.h"

#include "store/index/index_access.h"
#include "store/index/version_keys.h"
#include "store/log/compact_coder.h"

namespace dodeca::store {
namespace {

// The fields of ObjectKeyEntry that format version 1 stores.
struct ObjectKeyRowV1 {
  decltype(ObjectKeyEntry::versions) versions;
  bool is_lowest_saved = false;
  std::uint64_t staged_write_count = 0;
};

// `bytes` start with `omitted_bytes`, which are not stored.
template <class Coder>
void code_byte_string(Coder& coder, auto& bytes, std::string_view omitted_bytes = {}) {
  std::string_view rest;
  if constexpr (!Coder::kIsDecoder) {
    rest = std::string_view(bytes.data(), bytes.size()).substr(omitted_bytes.size());
  }
  coder.code_bytes(rest);
  if constexpr (Coder::kIsDecoder) {
    bytes.resize(omitted_bytes.size() + rest.size());
    std::ranges::copy(rest, std::ranges::copy(omitted_bytes, bytes.data()).out);
  }
}

template <class Coder>
void code_write_entry(Coder& coder, auto& write, const WriteId& id) {
  static_assert(boost::pfr::tuple_size_v<WriteEntry> == 7, "append the new field to the layout");
  code_byte_string(coder, write.encoded_record, {reinterpret_cast<const char*>(&id), sizeof(id)});
  coder.code_value(write.begin_epoch);
  coder.code_unless(write.state, WriteState::kCommitted);
  coder.code_bool(write.is_tombstone);
  coder.code_unless(write.incomplete_blob_count, 0);
  coder.code_unless(write.garbage_epoch, std::nullopt);
  coder.code_value(write.location.segment);
  coder.code_value(write.location.offset);
  coder.code_value(write.location.size);
}

template <class Coder>
void code_extent(Coder& coder, auto& extent, const RecordLocation& base) {
  RowIndex first_row = (extent.needs_packing() ? extent.pack_fields() : extent).rows.first_row;
  coder.code_unless(first_row, 0);
  coder.code_unless(extent.rows.row_count, 1);
  coder.code_value(extent.rows.block_size);
  coder.code_unless(extent.segment, base.segment);
  coder.code_relative(extent.offset, extent.segment == base.segment ? base.offset : 0);
  if constexpr (Coder::kIsDecoder) {
    extent.rows.first_row = first_row;
    extent.unpack_fields();
  }
}

template <class Coder>
void code_id_entry(Coder& coder, auto& entry, const WriteId& id) {
  static_assert(boost::pfr::tuple_size_v<BlobEntry> == 7, "append the new field to the layout");
  if (coder.code_presence(entry.write)) code_write_entry(coder, *entry.write, id);
  const RecordLocation base = entry.write ? entry.write->location : RecordLocation();
  auto& blob = entry.blob;
  coder.code_unless(blob.begin_epoch, entry.write ? entry.write->begin_epoch : 0);
  coder.code_bool(blob.was_released);
  coder.code_bool(blob.has_discarded_rows);
  coder.code_count(blob.extents);
  for (auto& extent : blob.extents) code_extent(coder, extent, base);
  coder.code_count(blob.links);
  for (auto& link : blob.links) {
    coder.code_unless(link.write, id);
    coder.code_value(link.row_count);
  }
  if (!coder.code_continuation(blob.placement_hash || blob.link_row_count > 0)) return;
  coder.code_value(blob.placement_hash);
  if (coder.code_continuation(blob.link_row_count > 0)) coder.code_value(blob.link_row_count);
}

template <class Coder>
void code_key_entry(Coder& coder, auto& entry) {
  static_assert(boost::pfr::tuple_size_v<ObjectKeyEntry> == 6,
                "append the new field to the layout");
  coder.code_bool(entry.is_lowest_saved);
  coder.code_bool(entry.is_highest_tombstone);
  coder.code_unless(entry.staged_write_count, 0);
  coder.code_count(entry.versions);
  for (auto& version : entry.versions) {
    coder.code_fixed(version.id);
    code_tag(coder, version.tag, version.id);
  }
  code_byte_string(coder, entry.highest_attributes);
  if (coder.code_continuation(entry.has_history)) coder.code_bool(entry.has_history);
}

template <class Layout>
void add_compact_row(IndexBatch& batch, std::string_view key, const Layout& layout) {
  CompactEncoder encoder;
  encoder.code_fixed(kCompactMarker);
  layout(encoder);
  batch.add_update({key, encoder.get_bytes()});
}

template <class Layout>
bool decode_compact_row(std::string_view bytes, const Layout& layout) {
  CompactDecoder decoder(bytes.substr(1));
  layout(decoder);
  return decoder.is_complete();
}

template <class Value>
bool decode_plain_row(std::string_view bytes, Value& value) {
  return deserialize<Value>(bytes).map([&](Value row) { value = std::move(row); }).has_value();
}

}  // namespace

void add_row(IndexBatch& batch, std::string_view key, const IdEntry& entry) {
  add_compact_row(batch, key,
                  [&](auto& coder) { code_id_entry(coder, entry, parse_trailing_id(key)); });
}

void add_row(IndexBatch& batch, std::string_view key, const ObjectKeyEntry& entry) {
  add_compact_row(batch, key, [&](auto& coder) { code_key_entry(coder, entry); });
}

void add_row(IndexBatch& batch, std::string_view key, const SummaryEntry& entry) {
  add_encoded_value(batch, key, entry);
}

bool decode_row(std::string_view key, std::string_view bytes, IdEntry& entry) {
  if (bytes.starts_with(kCompactMarker)) {
    return decode_compact_row(
        bytes, [&](auto& coder) { code_id_entry(coder, entry, parse_trailing_id(key)); });
  }
  if (!decode_plain_row(bytes, entry)) return false;
  if (!entry.write) return true;
  WriteRecord record;
  if (!decode_plain_row(entry.write->encoded_record, record)) return false;
  entry.write->encoded_record = encode_write_record(record);
  return true;
}

bool decode_row(std::string_view /*key*/, std::string_view bytes, ObjectKeyEntry& entry) {
  if (bytes.starts_with(kCompactMarker)) {
    return decode_compact_row(bytes, [&](auto& coder) { code_key_entry(coder, entry); });
  }
  ObjectKeyRowV1 row;
  if (!decode_plain_row(bytes, row)) return false;
  entry = {std::move(row.versions), row.is_lowest_saved, row.staged_write_count};
  return true;
}

bool decode_row(std::string_view /*key*/, std::string_view bytes, SummaryEntry& entry) {
  return decode_plain_row(bytes, entry);
}

void set_highest_version(ObjectKeyEntry& entry, const WriteRecord& record) {
  CompactEncoder encoder;
  encoder.code_value(record.get_object_size());
  code_listed_attributes(encoder, record.version->attributes, record.id);
  if (encoder.code_continuation(!record.version->extension.is_default()))
    encoder.code_value(record.version->extension);
  entry.highest_attributes.assign(encoder.get_bytes().begin(), encoder.get_bytes().end());
  entry.is_highest_tombstone = is_listed_as_tombstone(entry, *record.version);
}

std::optional<VersionSummary> find_highest_summary(std::string_view key,
                                                   const ObjectKeyEntry& entry) {
  if (entry.highest_attributes.empty() || entry.versions.empty()) return std::nullopt;
  VersionSummary summary{.index_name = parse_object_key_name(key),
                         .tag = entry.versions.back().tag,
                         .is_saved = entry.is_lowest_saved && entry.versions.size() == 1,
                         .is_tombstone = entry.is_highest_tombstone};
  CompactDecoder decoder({entry.highest_attributes.data(), entry.highest_attributes.size()});
  decoder.code_value(summary.size);
  code_listed_attributes(decoder, summary, entry.versions.back().id);
  if (decoder.code_continuation(false)) decoder.code_value(summary.extension);
  if (!decoder.is_complete()) return std::nullopt;
  return summary;
}

}  // namespace dodeca::store
