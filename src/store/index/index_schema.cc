#include "store/index/index_schema.h"

#include "record/index_name.h"
#include "store/log/compact_coder.h"

namespace dodeca::store {
namespace {

constexpr std::size_t kNumberSize = sizeof(std::uint64_t);

void append_number(std::string& key, std::uint64_t number) {
  boost::endian::native_to_big_inplace(number);
  key.append(reinterpret_cast<const char*>(&number), kNumberSize);
}

std::uint64_t parse_number(std::string_view key, std::size_t offset) {
  if (offset > key.size() || key.size() - offset < kNumberSize) return 0;
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(key.data() + offset));
}

KeyPrefix get_key_prefix(KeyKind kind) {
  if (kind == KeyKind::kObject) return KeyPrefix::kObjectKey;
  if (kind == KeyKind::kVersion) return KeyPrefix::kVersionKey;
  return kind == KeyKind::kPart ? KeyPrefix::kPartKey : KeyPrefix::kUploadKey;
}

std::string make_named_key(BucketId bucket, KeyKind kind, std::string_view name, GroupId group) {
  std::string result;
  result.reserve(name.size() + 3 + 2 * kNumberSize);
  result.append(NumericKey(get_key_prefix(kind), to_integer(bucket)));
  // A zero byte is escaped as 00 ff, so the terminator 00 00 sorts a name before its extensions.
  for (std::size_t zero = name.find('\0'); zero != std::string_view::npos; zero = name.find('\0')) {
    result.append(name.substr(0, zero + 1)).push_back('\xff');
    name.remove_prefix(zero + 1);
  }
  result.append(name);
  result.append(2, '\0');
  append_number(result, to_integer(group));
  return result;
}

template <class Vector>
std::size_t get_spilled_size(const Vector& vector) {
  return vector.capacity() > Vector::static_capacity ? vector.capacity() * sizeof(vector[0]) : 0;
}

}  // namespace

void WriteEntry::set_record(const WriteRecord& record) {
  encoded_record = encode_write_record(record);
  begin_epoch = record.begin_epoch;
  state = record.get_state();
  is_tombstone = record.version && record.version->is_tombstone;
}

std::size_t IdEntry::get_heap_size() const {
  return (write ? write->encoded_record.capacity() : 0) + get_spilled_size(blob.extents) +
         get_spilled_size(blob.links);
}

bool ObjectKeyEntry::is_hidden(std::string_view key) const {
  if (!is_highest_tombstone) return false;
  if (is_lowest_saved && versions.size() == 1) return true;
  return key.starts_with(to_integer(KeyPrefix::kUploadKey)) &&
         parse_index_name({}, KeyKind::kUpload, parse_object_key_name(key)).is_register();
}

std::size_t ObjectKeyEntry::get_heap_size() const {
  return get_spilled_size(versions) + get_spilled_size(highest_attributes);
}

std::string get_next_key(std::string_view key) { return std::string(key) + '\0'; }

KeyRange make_table_range(KeyPrefix prefix) {
  return {NumericKey(prefix), std::string(1, static_cast<char>(to_integer(prefix) + 1))};
}

KeyRange make_id_range(KeyPrefix prefix, GroupId group, const WriteId& first_id) {
  return {make_id_key(prefix, group, first_id), NumericKey(prefix, to_integer(group) + 1ULL)};
}

NumericKey make_garbage_key(KeyPrefix prefix, GroupId group, Epoch epoch, const WriteId& id) {
  return NumericKey(prefix, to_integer(group), epoch, id.timestamp_us, id.random);
}

NumericKey make_part_write_key(GroupId group, const UploadId& upload, const WriteId& id) {
  return NumericKey(KeyPrefix::kPartWrite, to_integer(group), upload.write_id.timestamp_us,
                    upload.write_id.random, upload.begin_epoch, id.timestamp_us, id.random);
}

NumericKey make_closed_upload_key(GroupId group, const UploadId& upload) {
  return NumericKey(KeyPrefix::kClosedUpload, to_integer(group), upload.begin_epoch,
                    upload.write_id.timestamp_us, upload.write_id.random);
}

NumericKey make_summary_key(GroupId group, const SummaryRange& range) {
  return NumericKey(KeyPrefix::kSummary, to_integer(group), range.level, range.prefix);
}

std::string make_object_key(const ObjectKey& key, GroupId group) {
  if (key.kind == KeyKind::kObject) return make_named_key(key.bucket, key.kind, key.name, group);
  return make_named_key(key.bucket, key.kind, make_index_name(key), group);
}

KeyRange make_object_key_range(BucketId bucket, KeyKind kind, std::string_view first_index_name) {
  const KeyPrefix prefix = get_key_prefix(kind);
  KeyRange range = make_table_range(prefix);
  range.first = make_named_key(bucket, kind, first_index_name, GroupId{0});
  if (to_integer(bucket) < UINT64_MAX) range.end = NumericKey(prefix, to_integer(bucket) + 1);
  return range;
}

std::string toggle_hidden_key(std::string_view key) {
  std::string result(key);
  result.front() ^= 'a' - 'A';
  return result;
}

std::string parse_object_key_name(std::string_view key) {
  constexpr std::size_t kPrefixSize = 1 + kNumberSize;
  constexpr std::size_t kSuffixSize = 2 + kNumberSize;
  if (key.size() < kPrefixSize + kSuffixSize) return {};
  std::string name(key.substr(kPrefixSize, key.size() - kPrefixSize - kSuffixSize));
  for (std::size_t zero = name.find('\0'); zero != std::string::npos;
       zero = name.find('\0', zero + 1)) {
    name.erase(zero + 1, 1);
  }
  return name;
}

GroupId parse_leading_group(std::string_view key) { return GroupId(parse_number(key, 1)); }

std::uint64_t parse_trailing_number(std::string_view key) {
  return parse_number(key, key.size() - kNumberSize);
}

WriteId parse_trailing_id(std::string_view key) {
  return {parse_number(key, key.size() - 2 * kNumberSize), parse_trailing_number(key)};
}

Epoch parse_garbage_epoch(std::string_view key) { return parse_number(key, 1 + kNumberSize); }

UploadId parse_closed_upload(std::string_view key) {
  return {parse_trailing_id(key), parse_garbage_epoch(key)};
}

}  // namespace dodeca::store
