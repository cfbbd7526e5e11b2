#include "record/index_name.h"

#include <boost/algorithm/hex.hpp>
#include <boost/endian/conversion.hpp>

namespace dodeca {
namespace {

template <class Number>
std::string encode_number(Number number) {
  boost::endian::native_to_big_inplace(number);
  return {reinterpret_cast<const char*>(&number), sizeof(number)};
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
  if (key.kind <= KeyKind::kAcceptance && key.part_number <= kMaxPartNumber &&
      (key.kind == KeyKind::kPart) == (key.part_number > 0) &&
      (has_upload || key.upload_id == UploadId{}) &&
      (key.kind == KeyKind::kVersion || key.version_id.is_default())) {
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
  const auto load_number = [&](std::size_t index) {
    return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(bytes.data()) +
                                       index * sizeof(std::uint64_t));
  };
  return UploadId{{load_number(0), load_number(1)}, load_number(2)};
}

std::string make_index_name(const ObjectKey& key) {
  if (key.kind == KeyKind::kObject) return key.name;
  if (key.kind == KeyKind::kUpload) return key.name + '\0' + encode_upload_id(key.upload_id);
  if (key.is_register()) return make_index_name(key.pack_fields());
  if (key.kind == KeyKind::kVersion) {
    const VersionId& id = *key.version_id;
    return key.name + '\0' + encode_number(~id.epoch) + encode_number(~id.counter) +
           encode_number(~id.write_id.timestamp_us) + encode_number(~id.write_id.random);
  }
  return encode_upload_id(key.upload_id) + encode_number(key.part_number) + key.name;
}

std::string_view get_object_name(KeyKind kind, std::string_view index_name) {
  if (kind == KeyKind::kUpload) {
    index_name.remove_suffix(std::min(index_name.size(), kEncodedUploadIdSize + 1));
  }
  return index_name;
}

ObjectKey parse_index_name(BucketId bucket, KeyKind kind, std::string_view index_name) {
  ObjectKey key{bucket, std::string(get_object_name(kind, index_name)), kind};
  if (index_name.size() > key.name.size()) {
    key.upload_id = decode_upload_id(index_name.substr(key.name.size() + 1)).value_or(UploadId{});
    key.unpack_fields();
  }
  return key;
}

}  // namespace dodeca
