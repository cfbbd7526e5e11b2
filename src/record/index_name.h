#pragma once

// Each kind of key has its own ordered index, in which a key is identified by its index name:
//
//   object:  name
//   upload:  name, a zero byte, upload id
//   part:    upload id, part number, name
//   version: name, a zero byte, version id with inverted bits
//
// Numbers are big-endian, so the uploads of a name and the parts of an upload are adjacent and
// ascending, and the versions of a name descending. Registers share the index of the uploads.
// The name in those of a version ends with its id.

#include "common/result.h"
#include "record/write_record.h"

namespace dodeca {

inline constexpr std::size_t kEncodedUploadIdSize = 24;
inline constexpr std::size_t kEncodedVersionIdSize = 32;

ObjectKey make_upload_key(const ObjectKey& key, const UploadId& upload_id);
ObjectKey make_part_key(const ObjectKey& upload_key, std::uint32_t part_number);
// Returns kInvalidArgument unless the ids and the part number fit the kind.
Status validate_key(const ObjectKey& key);

std::string encode_upload_id(const UploadId& upload_id);
// Returns the id as S3 clients see it.
std::string format_upload_id(const UploadId& upload_id);
std::optional<UploadId> decode_upload_id(std::string_view bytes);

// Returns the id as S3 clients see it: "null", or 64 hexadecimal digits.
std::string format_version_id(const VersionId& id);
std::optional<VersionId> parse_version_id(std::string_view text);

std::string make_index_name(const ObjectKey& key);
// Returns the object's name within the index name of an object, an upload or a version.
std::string_view get_object_name(KeyKind kind, std::string_view index_name);
// The inverse of make_index_name. Requires: `kind` is kObject, kUpload or kVersion.
ObjectKey parse_index_name(BucketId bucket, KeyKind kind, std::string_view index_name);

}  // namespace dodeca
