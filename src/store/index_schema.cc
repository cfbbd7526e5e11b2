#include "store/index_schema.h"

#include <boost/endian/conversion.hpp>

#include "common/index_name.h"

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
  return kind == KeyKind::kUpload ? KeyPrefix::kUploadKey : KeyPrefix::kPartKey;
}

std::string make_named_key(BucketId bucket, KeyKind kind, std::string_view name, GroupId group) {
  std::string result = make_key(get_key_prefix(kind), {to_integer(bucket)});
  result.reserve(result.size() + name.size() + 2 + kNumberSize);
  // A zero byte is escaped as 00 ff, so the terminator 00 00 sorts a name before its extensions.
  for (const char byte : name) {
    result.push_back(byte);
    if (byte == '\0') result.push_back('\xff');
  }
  result.append(2, '\0');
  append_number(result, to_integer(group));
  return result;
}

}  // namespace

std::string make_key(KeyPrefix prefix, std::initializer_list<std::uint64_t> numbers) {
  std::string key(1, to_integer(prefix));
  key.reserve(1 + numbers.size() * kNumberSize);
  for (const std::uint64_t number : numbers) append_number(key, number);
  return key;
}

KeyRange make_table_range(KeyPrefix prefix) {
  return {make_key(prefix), std::string(1, static_cast<char>(to_integer(prefix) + 1))};
}

std::string make_id_key(KeyPrefix prefix, GroupId group, const WriteId& id) {
  return make_key(prefix, {to_integer(group), id.timestamp_us, id.random});
}

KeyRange make_id_range(KeyPrefix prefix, GroupId group, const WriteId& first_id) {
  return {make_id_key(prefix, group, first_id), make_key(prefix, {to_integer(group) + 1ULL})};
}

std::string make_garbage_key(KeyPrefix prefix, GroupId group, Epoch epoch, const WriteId& id) {
  return make_key(prefix, {to_integer(group), epoch, id.timestamp_us, id.random});
}

std::string make_part_write_key(GroupId group, const UploadId& upload, const WriteId& id) {
  return make_key(KeyPrefix::kPartWrite,
                  {to_integer(group), upload.write_id.timestamp_us, upload.write_id.random,
                   upload.begin_epoch, id.timestamp_us, id.random});
}

std::string make_summary_key(GroupId group, const SummaryRange& range) {
  return make_key(KeyPrefix::kSummary, {to_integer(group), range.level, range.prefix});
}

std::string make_object_key(const ObjectKey& key, GroupId group) {
  if (key.kind == KeyKind::kObject) return make_named_key(key.bucket, key.kind, key.name, group);
  return make_named_key(key.bucket, key.kind, make_index_name(key), group);
}

KeyRange make_object_key_range(BucketId bucket, KeyKind kind, std::string_view first_index_name) {
  const KeyPrefix prefix = get_key_prefix(kind);
  return {make_named_key(bucket, kind, first_index_name, GroupId{0}),
          to_integer(bucket) == UINT64_MAX ? make_table_range(prefix).end
                                           : make_key(prefix, {to_integer(bucket) + 1})};
}

GroupId parse_leading_group(std::string_view key) { return GroupId(parse_number(key, 1)); }

std::uint64_t parse_trailing_number(std::string_view key) {
  return parse_number(key, key.size() - kNumberSize);
}

WriteId parse_trailing_id(std::string_view key) {
  return {parse_number(key, key.size() - 2 * kNumberSize), parse_trailing_number(key)};
}

}  // namespace dodeca::store
