#include "s3/operations/list/list_operations.h"

#include "object/versioning/version_listing.h"
#include "s3/operations/multipart/multipart_request.h"
#include "s3/operations/versioning/version_access.h"
#include "s3/request/object_metadata.h"

namespace dodeca::s3 {
namespace {

constexpr std::uint64_t kMaxEntryCount = 1000;
constexpr std::uint64_t kReservedSizePerEntry = 2048;

// One page, and the parts of the response that the listing operations share.
struct Listing {
  void add_name(std::string_view element_name, std::string_view name) {
    xml.add_element(element_name, is_url_encoded ? encode_uri_path(name) : name);
  }
  // Requires: the page is truncated.
  const std::string& get_last_name() const { return page.entries.back().name; }
  void add_attributes(const ListEntry& entry, bool has_owner);
  HttpResponse finish_response(bool has_owners);
  HttpResponse finish_with_common_prefixes();

  XmlWriter xml;
  bool is_url_encoded = false;
  ListPage page;
};

void Listing::add_attributes(const ListEntry& entry, bool has_owner) {
  xml.add_element("LastModified", format_xml_date(entry.modification_time));
  const bool has_content = !entry.extension->is_delete_marker;
  if (has_content) xml.add_element("ETag", quote_etag(entry.etag));
  if (has_content) xml.add_element("Size", std::to_string(entry.size));
  if (has_owner) add_owner_element(xml);
  if (has_content) xml.add_element("StorageClass", "STANDARD");
}

HttpResponse Listing::finish_response(bool has_owners) {
  for (const ListEntry& entry : page.entries) {
    if (entry.is_common_prefix) continue;
    xml.open_element("Contents");
    add_name("Key", entry.name);
    add_attributes(entry, has_owners);
    xml.close_element();
  }
  return finish_with_common_prefixes();
}

HttpResponse Listing::finish_with_common_prefixes() {
  for (const ListEntry& entry : page.entries) {
    if (!entry.is_common_prefix) continue;
    xml.open_element("CommonPrefixes");
    add_name("Prefix", entry.name);
    xml.close_element();
  }
  return xml.finish_response();
}

S3Result<ListQuery> parse_list_query(const OperationContext& context, std::string_view start_after,
                                     KeyKind kind) {
  const S3Request& request = context.request;
  for (const auto& [name, value] : request.parameters) {
    if (!count_code_points(value)) {
      return make_argument_error(name, value, "must be UTF-8");
    }
    // In the index name of an upload or a version, NUL separates the key from the id.
    if (kind != KeyKind::kObject && value.find('\0') != value.npos) {
      return make_argument_error(name, value, "must not contain NUL");
    }
  }
  const std::string_view encoding = request.find_parameter("encoding-type").value_or("url");
  if (encoding != "url") {
    return make_argument_error("encoding-type", encoding, "must be url");
  }
  const S3Result<std::uint64_t> count = parse_count_parameter(
      request, kind == KeyKind::kUpload ? "max-uploads" : "max-keys", kMaxEntryCount);
  DODECA_RETURN_IF_ERROR(count);
  return ListQuery{.bucket = context.bucket_id,
                   .prefix = std::string(request.find_parameter("prefix").value_or("")),
                   .delimiter = std::string(request.find_parameter("delimiter").value_or("")),
                   .start_after = std::string(start_after),
                   .max_entry_count = std::min(*count, kMaxEntryCount),
                   .kind = kind};
}

Task<S3Result<Listing>> begin_listing(OperationContext& context, std::string_view root_name,
                                      std::string_view start_after, KeyKind kind = KeyKind::kObject,
                                      ListFunction list = {}) {
  const S3Result<ListQuery> query = parse_list_query(context, start_after, kind);
  DODECA_CO_RETURN_IF_ERROR(query);
  Listing listing{XmlWriter(root_name),
                  context.request.find_parameter("encoding-type").has_value()};
  if (query->max_entry_count > 0) {
    DODECA_CO_RETURN_IF_ERROR(
        co_await context.reserve_memory(query->max_entry_count * kReservedSizePerEntry));
    Result<ListPage> page = co_await (list ? list(*query) : context.backend.list_objects(*query));
    DODECA_CO_RETURN_IF_ERROR(page);
    DODECA_CHECK(!page->is_truncated || !page->entries.empty());
    listing.page = std::move(*page);
  } else {
    DODECA_CO_RETURN_IF_ERROR(co_await pass_deletion_fence(context.backend, context.bucket_id));
  }
  listing.xml.add_element(kind == KeyKind::kUpload ? "Bucket" : "Name", context.request.bucket);
  listing.add_name("Prefix", query->prefix);
  if (!query->delimiter.empty()) listing.add_name("Delimiter", query->delimiter);
  listing.xml.add_element(kind == KeyKind::kUpload ? "MaxUploads" : "MaxKeys",
                          std::to_string(query->max_entry_count));
  if (listing.is_url_encoded) listing.xml.add_element("EncodingType", "url");
  listing.xml.add_element("IsTruncated", listing.page.is_truncated ? "true" : "false");
  co_return listing;
}

Task<Result<VersionPage>> read_version_page(Backend& backend, ListQuery query,
                                            std::optional<VersionId> start_after_id) {
  if (!is_versioned(backend, query.bucket)) {
    query.kind = KeyKind::kObject;
    const Result<ListPage> page = co_await backend.list_objects(query);
    DODECA_CO_RETURN_IF_ERROR(page);
    VersionPage versions{.is_truncated = page->is_truncated};
    for (const ListEntry& entry : page->entries) versions.entries.push_back({entry, true});
    // The listing has passed the fence of every change of the versioning.
    if (!is_versioned(backend, query.bucket)) co_return versions;
  }
  co_return co_await list_versions(
      *backend.find_version_client(),
      [&](ListQuery part) { return backend.list_objects(std::move(part)); },
      {query.bucket, query.prefix, query.delimiter, query.start_after, start_after_id,
       query.max_entry_count});
}

// Stores the page in `versions`, and returns its entries as those of a listing of objects.
Task<Result<ListPage>> fill_version_page(Backend& backend, ListQuery query,
                                         std::optional<VersionId> start_after_id,
                                         VersionPage& versions) {
  Result<VersionPage> page = co_await read_version_page(backend, std::move(query), start_after_id);
  DODECA_CO_RETURN_IF_ERROR(page);
  versions = std::move(*page);
  co_return ListPage{{versions.entries.begin(), versions.entries.end()}, versions.is_truncated};
}

// Returns the index name after which a listing of uploads starts.
S3Result<std::string> parse_upload_markers(std::string_view key_marker,
                                           std::string_view id_marker) {
  if (key_marker.empty()) return "";
  constexpr UploadId kHighestUploadId{{UINT64_MAX, UINT64_MAX}, UINT64_MAX};
  const std::optional<UploadId> id =
      id_marker.empty() ? kHighestUploadId : parse_upload_id(id_marker);
  if (!id) return make_argument_error("upload-id-marker", id_marker, "is not valid");
  return make_index_name(make_upload_key({.name = std::string(key_marker)}, *id));
}

}  // namespace

OperationTask list_objects_v1(OperationContext& context) {
  const std::string_view marker = context.request.find_parameter("marker").value_or("");
  S3Result<Listing> listing = co_await begin_listing(context, "ListBucketResult", marker);
  DODECA_CO_RETURN_IF_ERROR(listing);
  listing->add_name("Marker", marker);
  if (listing->page.is_truncated) listing->add_name("NextMarker", listing->get_last_name());
  co_return listing->finish_response(/*has_owners=*/true);
}

// A continuation token is the base64 of the last name of its page.
OperationTask list_objects_v2(OperationContext& context) {
  const S3Request& request = context.request;
  if (const auto type = request.find_parameter("list-type"); type != "2") {
    co_return make_argument_error("list-type", *type, "must be 2");
  }
  const std::optional<std::string_view> token = request.find_parameter("continuation-token");
  const std::optional<std::string_view> start_after = request.find_parameter("start-after");
  const std::optional<std::string> last_name = decode_base64(token.value_or(""));
  if (!last_name) {
    co_return make_argument_error("continuation-token", *token, "is not valid");
  }
  S3Result<Listing> listing = co_await begin_listing(
      context, "ListBucketResult", last_name->empty() ? start_after.value_or("") : *last_name);
  DODECA_CO_RETURN_IF_ERROR(listing);
  listing->xml.add_element("KeyCount", std::to_string(listing->page.entries.size()));
  if (start_after) listing->add_name("StartAfter", *start_after);
  if (token) listing->xml.add_element("ContinuationToken", *token);
  if (listing->page.is_truncated) {
    listing->xml.add_element("NextContinuationToken", encode_base64(listing->get_last_name()));
  }
  const bool has_owners =
      is_equal_ignoring_case(request.find_parameter("fetch-owner").value_or(""), "true");
  co_return listing->finish_response(has_owners);
}

OperationTask list_object_versions(OperationContext& context) {
  const S3Request& request = context.request;
  const std::string_view marker = request.find_parameter("key-marker").value_or("");
  const std::string_view version_marker = request.find_parameter("version-id-marker").value_or("");
  if (!version_marker.empty()) DODECA_CO_RETURN_IF_ERROR(validate_version_id(version_marker));
  if (marker.empty() && !version_marker.empty())
    co_return make_argument_error("version-id-marker", version_marker, "requires a key-marker");
  VersionPage versions;
  const auto list = [&](ListQuery query) {
    return fill_version_page(context.backend, std::move(query), parse_version_id(version_marker),
                             versions);
  };
  S3Result<Listing> listing =
      co_await begin_listing(context, "ListVersionsResult", marker, KeyKind::kVersion, list);
  DODECA_CO_RETURN_IF_ERROR(listing);
  XmlWriter& xml = listing->xml;
  listing->add_name("KeyMarker", marker);
  xml.add_element("VersionIdMarker", version_marker);
  if (versions.is_truncated) {
    const VersionEntry& last = versions.entries.back();
    listing->add_name("NextKeyMarker", last.name);
    // Unlike "null", a position remains valid if the client deletes that version.
    if (!last.is_common_prefix)
      xml.add_element("NextVersionIdMarker",
                      format_version_id(last.history_id.value_or(kNullVersionId)));
  }
  for (const VersionEntry& entry : versions.entries) {
    if (entry.is_common_prefix) continue;
    xml.open_element(entry.extension->is_delete_marker ? "DeleteMarker" : "Version");
    listing->add_name("Key", entry.name);
    xml.add_element("VersionId", format_version_id(get_version_id(*entry.extension)));
    xml.add_element("IsLatest", entry.is_latest ? "true" : "false");
    listing->add_attributes(entry, /*has_owner=*/true);
    xml.close_element();
  }
  co_return listing->finish_with_common_prefixes();
}

OperationTask list_multipart_uploads(OperationContext& context) {
  const S3Request& request = context.request;
  const std::string_view key_marker = request.find_parameter("key-marker").value_or("");
  const std::string_view id_marker = request.find_parameter("upload-id-marker").value_or("");
  const S3Result<std::string> start_after = parse_upload_markers(key_marker, id_marker);
  DODECA_CO_RETURN_IF_ERROR(start_after);
  S3Result<Listing> listing =
      co_await begin_listing(context, "ListMultipartUploadsResult", *start_after, KeyKind::kUpload);
  DODECA_CO_RETURN_IF_ERROR(listing);
  XmlWriter& xml = listing->xml;
  listing->add_name("KeyMarker", key_marker);
  xml.add_element("UploadIdMarker", id_marker);
  std::string last_name;
  std::string last_id;
  for (const ListEntry& entry : listing->page.entries) {
    last_name = entry.name;
    last_id.clear();
    if (entry.is_common_prefix) continue;
    const ObjectKey key = parse_index_name(context.bucket_id, KeyKind::kUpload, entry.name);
    last_name = key.name;
    last_id = format_upload_id(key.upload_id);
    xml.open_element("Upload");
    listing->add_name("Key", last_name);
    xml.add_element("UploadId", last_id);
    add_owner_element(xml, "Initiator");
    add_owner_element(xml);
    xml.add_element("StorageClass", "STANDARD");
    xml.add_element("Initiated", format_xml_date(entry.modification_time));
    xml.close_element();
  }
  if (listing->page.is_truncated) {
    listing->add_name("NextKeyMarker", last_name);
    xml.add_element("NextUploadIdMarker", last_id);
  }
  co_return listing->finish_with_common_prefixes();
}

}  // namespace dodeca::s3
