#pragma once

// The S3 meaning of ObjectAttributes. Its etag is the hexadecimal MD5, without quotes. Its metadata
// holds, by lowercase header name: the content headers, x-amz-meta-*, one x-amz-checksum-*,
// x-amz-tagging, x-amz-acl, kPartListField and kUnacknowledgedField.

#include <array>

#include "record/tag_revision.h"
#include "s3/checksum/checksum.h"
#include "s3/request/s3_request.h"
#include "s3/request/xml.h"

namespace dodeca::s3 {

using Metadata = decltype(ObjectAttributes::metadata);

inline constexpr std::string_view kUserMetadataPrefix = "x-amz-meta-";
inline constexpr const char* kTaggingHeader = kTagSetField;
inline constexpr const char* kAclHeader = kAclField;
// The digests of the part lists that a repetition of the object's completion may have.
inline constexpr const char* kPartListField = "part-list";
// Present if the client had closed its connection before the upload was stored. It holds the
// earliest time at which that may have been sent, in milliseconds. Release 0.4 stores 1.
inline constexpr const char* kUnacknowledgedField = "unacknowledged";
inline constexpr std::array<std::string_view, 6> kContentHeaders = {
    "cache-control",    "content-disposition", "content-encoding",
    "content-language", "content-type",        "expires"};

// Returns whether `name` is a content header or user metadata.
bool is_descriptive_header(std::string_view name);
// The cluster is one account, so several canned ACLs mean "private".
bool is_private_acl(std::string_view acl);
// Replaces the canned ACL, which must be valid.
void set_acl(std::string_view acl, Metadata& metadata);
std::string_view get_acl(const Metadata& metadata);
// Returns the content headers, the user metadata and the ACL of `request`.
S3Result<Metadata> parse_metadata(const S3Request& request);
// Validates the x-amz-tagging header of `request` and adds it to `metadata`.
S3Status add_tags(const S3Request& request, Metadata& metadata);
// Replaces the tags by `text`, which has the form of that header.
S3Status set_tags(std::string_view text, Metadata& metadata);
// Converts a Tagging element into the form of that header.
S3Result<std::string> encode_tag_set(const XmlElement& tagging);

// By ascending name.
std::vector<QueryParameter> get_tags(const Metadata& metadata);
std::optional<Checksum> find_checksum(const Metadata& metadata);
void store_checksum(const Checksum& checksum, Metadata& metadata);
ObjectAttributes make_attributes(const ObjectHasher::Hashes& hashes, Metadata metadata,
                                 WallTime time);
void add_checksum_headers(const Checksum& checksum, HttpResponse& response);
// Adds nothing if `metadata` has no checksum.
void add_checksum_element(const Metadata& metadata, bool has_type, XmlWriter& xml);

std::string quote_etag(std::string_view etag);
// S3 also accepts an entity tag without quotes.
std::string_view unquote_etag(std::string_view text);

}  // namespace dodeca::s3
