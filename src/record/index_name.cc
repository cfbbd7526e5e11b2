#include "record/index_name.h"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <boost/endian/conversion.hpp>

namespace dodeca {
namespace {

template <class Number>
std::string encode_number(Number number) {
  boost::endian::native_to_big_inplace(number);
  return {reinterpret_cast<const char*>(&number), sizeof(number)};
}

std::uint64_t load_number(std::string_view bytes, std::size_t index) {
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes.data()) +
                                     index * sizeof(std::uint64_t));
}

std::string encode_version_id(const VersionId& id) {
  return encode_number(~id.epoch) + encode_number(~id.counter) +
         encode_number(~id.write_id.timestamp_us) + encode_number(~id.write_id.random);
}

// Requires: `bytes` has kEncodedVersionIdSize.
VersionId decode_version_id(std::string_view bytes) {
  return {~load_number(bytes, 0),
          ~load_number(bytes, 1),
          {~load_number(bytes, 2), ~load_number(bytes, 3)}};
}

}  // namespace

ObjectKey make_upload_key(const ObjectKey& key, const UploadId& upload_id) {
  return {key.bucket, key.name, KeyKind::kUpload, upload_id};
}

ObjectKey make_part_key(const ObjectKey& upload_key, std::uint32_t part_number) {
  return {upload_key.bucket, upload_key.name, KeyKind::kPart, upload_key.upload_id, part_number};
}

Status validate_key(const ObjectKey& key) {
  const bool has_upload = key.kind == KeyKind::kUpload || key.kind == KeyKind::kPart;
  if (key.kind <= KeyKind::kRebase && key.part_number <= kMaxPartNumber &&
      (key.kind == KeyKind::kPart) == (key.part_number > 0) &&
      (has_upload || key.upload_id == UploadId{}) &&
      (key.is_register() || (key.kind == KeyKind::kVersion) != key.version_id.is_default())) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "key kind={} does not match part_number={} or its ids", to_integer(key.kind),
                    key.part_number);
}

std::string encode_upload_id(const UploadId& upload_id) {
  return encode_number(upload_id.write_id.timestamp_us) + encode_number(upload_id.write_id.random) +
         encode_number(upload_id.begin_epoch);
}

std::string format_upload_id(const UploadId& upload_id) {
  return boost::algorithm::hex_lower(encode_upload_id(upload_id));
}

std::optional<UploadId> decode_upload_id(std::string_view bytes) {
  if (bytes.size() != kEncodedUploadIdSize) return std::nullopt;
  return UploadId{{load_number(bytes, 0), load_number(bytes, 1)}, load_number(bytes, 2)};
}

std::string format_version_id(const VersionId& id) {
  if (id == kNullVersionId) return "null";
  return fmt::format("{:016x}{:016x}{:016x}{:016x}", id.write_id.random, id.write_id.timestamp_us,
                     id.counter, id.epoch);
}

std::optional<VersionId> parse_version_id(std::string_view text) {
  if (text == "null") return kNullVersionId;
  if (text.size() != 2 * kEncodedVersionIdSize ||
      text.find_first_not_of("0123456789abcdef") != std::string_view::npos) {
    return std::nullopt;
  }
  const std::string bytes = boost::algorithm::unhex(std::string(text));
  const VersionId id{
      load_number(bytes, 3), load_number(bytes, 2), {load_number(bytes, 1), load_number(bytes, 0)}};
  if (id == VersionId() || id == kNullVersionId) return std::nullopt;
  return id;
}

std::string make_index_name(const ObjectKey& key) {
  if (key.kind == KeyKind::kObject) return key.name;
  if (key.kind == KeyKind::kUpload) return key.name + '\0' + encode_upload_id(key.upload_id);
  if (key.kind == KeyKind::kVersion) return key.name + '\0' + encode_version_id(*key.version_id);
  if (key.is_register()) {
    ObjectKey packed_key = key.pack_fields();
    // No name of an object has the byte 0xff, which is invalid in UTF-8.
    if (!key.version_id.is_default())
      packed_key.name += '\xff' + encode_version_id(*key.version_id);
    return make_index_name(packed_key);
  }
  return encode_upload_id(key.upload_id) + encode_number(key.part_number) + key.name;
}

std::string_view get_object_name(KeyKind kind, std::string_view index_name) {
  if (kind == KeyKind::kUpload) {
    index_name.remove_suffix(std::min(index_name.size(), kEncodedUploadIdSize + 1));
  } else if (kind == KeyKind::kVersion) {
    index_name.remove_suffix(std::min(index_name.size(), kEncodedVersionIdSize + 1));
  }
  return index_name;
}

ObjectKey parse_index_name(BucketId bucket, KeyKind kind, std::string_view index_name) {
  ObjectKey key{bucket, std::string(get_object_name(kind, index_name)), kind};
  if (kind == KeyKind::kVersion) {
    if (index_name.size() > kEncodedVersionIdSize)
      key.version_id = decode_version_id(index_name.substr(key.name.size() + 1));
  } else if (index_name.size() > key.name.size()) {
    key.upload_id = decode_upload_id(index_name.substr(key.name.size() + 1)).value_or(UploadId{});
    key.unpack_fields();
  }
  return key;
}

}  // namespace dodeca
