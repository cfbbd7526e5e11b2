#pragma once

// The compact encoding of format version 2; docs/storage-format.md specifies it. A layout is one
// function template that calls either coder, so the two directions cannot disagree.
//
// Flags share bytes, each of which precedes the values that follow its first flag. Past the end of
// the input, a flag is false. So a layout can gain fields at its end, after code_continuation.

#include <boost/container/small_vector.hpp>

#include "common/serialization.h"
#include "record/format_conversion.h"

namespace dodeca::store {

// No struct in the encoding of common/serialization.h that is stored starts with this byte.
inline constexpr char kCompactMarker = 0;

class CompactEncoder {
 public:
  static constexpr bool kIsDecoder = false;

  std::string_view get_bytes() const { return {bytes_.data(), bytes_.size()}; }

  // Returns `value`.
  bool code_flag(bool value) {
    if (flag_count_ % 8 == 0) {
      flag_offset_ = bytes_.size();
      bytes_.push_back(0);
    }
    bytes_[flag_offset_] =
        static_cast<char>(bytes_[flag_offset_] | int{value} << flag_count_++ % 8);
    return value;
  }
  void code_bool(bool value) { code_flag(value); }
  // Whether further fields follow. If not, the bytes are those of a layout that ends here.
  bool code_continuation(bool value) { return value && code_flag(true); }
  // In the encoding of common/serialization.h.
  template <class T>
  void code_value(const T& value) {
    serialization::SizeCounter counter;
    serialization::write_value(counter, value);
    serialization::Writer writer{extend(counter.size)};
    serialization::write_value(writer, value);
  }
  // A flag, and the value unless it equals `expected`.
  template <class T>
  void code_unless(const T& value, const std::type_identity_t<T>& expected) {
    if (code_flag(value != expected)) code_value(value);
  }
  // The bytes of `value` as they are in memory.
  template <class T>
    requires std::has_unique_object_representations_v<T>
  void code_fixed(const T& value) {
    std::memcpy(extend(sizeof(value)), &value, sizeof(value));
  }
  // The signed difference, modulo 2^64.
  template <class T>
  void code_relative(const T& value, std::uint64_t base) {
    code_value(static_cast<std::int64_t>(std::bit_cast<std::uint64_t>(value) - base));
  }
  template <class T>
  bool code_presence(const std::optional<T>& value) {
    return code_flag(value.has_value());
  }
  // The size only.
  void code_count(const auto& list) { code_unless(list.size(), 1); }
  void code_bytes(std::string_view bytes) {
    code_value(bytes.size());
    std::ranges::copy(bytes, extend(bytes.size()));
  }
  // Text that often starts with 32 lowercase hexadecimal digits.
  void code_digest_text(const std::string& text);

 private:
  char* extend(std::size_t size) {
    bytes_.resize(bytes_.size() + size, boost::container::default_init);
    return bytes_.data() + bytes_.size() - size;
  }

  boost::container::small_vector<char, 256> bytes_;
  std::size_t flag_offset_ = 0;
  unsigned flag_count_ = 0;
};

// Its methods mirror those of CompactEncoder.
class CompactDecoder {
 public:
  static constexpr bool kIsDecoder = true;

  explicit CompactDecoder(std::string_view bytes) : reader_{bytes} {}
  // Whether the input was well-formed, and has no field that the layout lacks.
  bool is_complete() const { return reader_.is_valid && reader_.input.empty() && flags_ == 0; }

  bool code_flag(bool /*value*/) {
    if (flag_count_++ % 8 == 0 && !reader_.input.empty()) {
      flags_ = static_cast<std::uint8_t>(reader_.read_bytes(1).front());
    }
    return (std::exchange(flags_, flags_ >> 1) & 1) != 0;
  }
  bool code_continuation(bool /*value*/) { return code_flag(false); }
  void code_bool(bool& value) { value = code_flag(false); }
  template <class T>
  void code_value(T& value) {
    serialization::read_value(reader_, value);
  }
  template <class T>
  void code_unless(T& value, const std::type_identity_t<T>& expected) {
    if (code_flag(false)) {
      code_value(value);
    } else {
      value = expected;
    }
  }
  template <class T>
  void code_fixed(T& value) {
    reader_.read_bytes(sizeof(value)).copy(reinterpret_cast<char*>(&value), sizeof(value));
  }
  template <class T>
  void code_relative(T& value, std::uint64_t base) {
    std::int64_t difference = 0;
    code_value(difference);
    value = std::bit_cast<T>(base + static_cast<std::uint64_t>(difference));
  }
  template <class T>
  bool code_presence(std::optional<T>& value) {
    if (code_flag(false)) value.emplace();
    return value.has_value();
  }
  // Requires: each element has at least one byte.
  void code_count(auto& list) {
    list.resize(code_flag(false) ? reader_.read_varint(reader_.input.size()) : 1);
  }
  void code_bytes(std::string_view& bytes) { bytes = reader_.read_bytes(reader_.read_varint()); }
  void code_digest_text(std::string& text);

 private:
  serialization::Reader reader_;
  unsigned flags_ = 0;
  unsigned flag_count_ = 0;
};

template <class Coder>
void code_tag(Coder& coder, auto& tag, const WriteId& record_id) {
  static_assert(boost::pfr::tuple_size_v<Tag> == 4, "append the new field to the layouts");
  coder.code_value(tag.epoch);
  coder.code_value(tag.counter);
  coder.code_unless(tag.write_id, record_id);
  coder.code_unless(tag.revisions, {});
}

// The ETag and the modification time of a version whose record has `id`.
template <class Coder>
void code_listed_attributes(Coder& coder, auto& attributes, const WriteId& id) {
  coder.code_digest_text(attributes.etag);
  coder.code_relative(attributes.modification_time, id.timestamp_us * 1000);
}

// Must be the last field of its layout.
template <class Coder>
void code_superseded_date(Coder& coder, auto& attributes) {
  if (!coder.code_continuation(attributes.superseded_date != WallTime())) return;
  coder.code_relative(attributes.superseded_date,
                      std::bit_cast<std::uint64_t>(attributes.modification_time));
}

template <class Coder>
void code_object_key(Coder& coder, auto& key) {
  if constexpr (!Coder::kIsDecoder) {
    if (key.needs_packing()) {
      const ObjectKey packed_key = key.pack_fields();
      return code_object_key(coder, packed_key);
    }
  }
  coder.code_fixed(key.bucket);
  coder.code_value(key.name);
  coder.code_unless(key.kind, KeyKind::kObject);
  coder.code_unless(key.upload_id, {});
  coder.code_unless(key.part_number, 0);
}

// A record that has none of these fields, or only an inferred kind, has the bytes of format 3.
template <class Coder>
void code_format_4_fields(Coder& coder, auto& record) {
  auto& version = record.version;
  const WriteKind inferred_kind = version ? infer_write_kind(record) : WriteKind::kUnconditional;
  const bool has_version_fields =
      version &&
      (version->kind != inferred_kind || version->attributes.superseded_date != WallTime() ||
       !version->extension.is_default() || !version->attributes.lock.is_default());
  if constexpr (Coder::kIsDecoder) record.unpack_fields();
  if (!coder.code_continuation(has_version_fields || !record.origin.is_default() ||
                               !record.key.version_id.is_default() ||
                               (!version && !record.ticket.is_default()))) {
    return;
  }
  coder.code_unless(record.key.version_id, {});
  coder.code_unless(record.origin, {});
  if (!version) {
    if (coder.code_continuation(!record.ticket.is_default())) coder.code_value(record.ticket);
    return;
  }
  coder.code_unless(version->kind, inferred_kind);
  coder.code_unless(version->extension, {});
  coder.code_unless(version->attributes.lock, {});
  code_superseded_date(coder, version->attributes);
}

// The id comes first. The record must be the last part of its input, so that it can gain fields.
template <class Coder>
void code_write_record(Coder& coder, auto& record) {
  static_assert(
      boost::pfr::tuple_size_v<WriteRecord> == 9 && boost::pfr::tuple_size_v<ObjectKey> == 6 &&
          boost::pfr::tuple_size_v<Version> == 5 && boost::pfr::tuple_size_v<ObjectAttributes> == 6,
      "append the new field to the end of this layout");
  coder.code_fixed(record.id);
  coder.code_bool(record.is_saved);
  coder.code_bool(record.is_staged_deletion);
  coder.code_value(record.begin_epoch);
  code_object_key(coder, record.key);
  auto& blobs = record.blobs;
  if (coder.code_flag(blobs.size() == 1 && blobs[0] == BlobReference{record.id, blobs[0].size})) {
    if constexpr (Coder::kIsDecoder) blobs = {{record.id}};
    coder.code_value(blobs[0].size);
  } else {
    coder.code_unless(blobs, {});
  }
  if (coder.code_presence(record.version)) {
    auto& version = *record.version;
    code_tag(coder, version.tag, record.id);
    coder.code_bool(version.is_tombstone);
    code_listed_attributes(coder, version.attributes, record.id);
    coder.code_unless(version.attributes.metadata, {});
    coder.code_unless(version.attributes.upload_id, std::nullopt);
  }
  code_format_4_fields(coder, record);
}

std::string encode_write_record(const WriteRecord& record);
std::optional<WriteRecord> decode_write_record(std::string_view bytes);

}  // namespace dodeca::store
