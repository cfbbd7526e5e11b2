#pragma once

// The S3 operations. To add one, declare it here and give it a row in routes.cc.

#include "s3/access_log.h"
#include "s3/bucket_lookup.h"
#include "s3/memory_budget.h"
#include "s3/payload.h"
#include "s3/xml.h"

namespace dodeca::s3 {

// Of one PUT, copy or part.
inline constexpr std::uint64_t kMaxObjectSize = std::uint64_t{5} << 30;
// The batches that an ObjectWriter has in flight or is filling, with their parity.
inline constexpr std::uint64_t kUploadWindowSize = 8 << 20;

inline constexpr std::string_view kDeleteMarkerHeader = "x-amz-delete-marker";

struct XmlBodyOptions {
  std::size_t max_size = kMaxXmlSize;
  std::size_t max_element_count = kMaxXmlElementCount;
  PayloadOptions payload;
};

class FormUpload;

// Fails if the request is abandoned. Work that has begun is not cancelled for that, because a
// cancelled write leaves a staged record.
Status check_client_waits(const HttpExchange& exchange);

// An authenticated request.
struct OperationContext {
  ObjectKey get_object_key() const { return {bucket_id, request.key}; }
  // In the local map, which may be stale until a quorum operation has passed the fence.
  BucketVersioning get_versioning() const {
    return backend.get_map()->header.get_versioning(bucket_id);
  }
  // Returns NotImplemented, and names `feature`, in a cluster of feature version 1.
  Task<S3Status> check_feature_version(std::string_view feature) const;
  ObjectClient& get_object_client() const { return backend.get_object_client(); }
  // For the event of a change of a bucket.
  ChangeOrigin get_origin() const;
  // Replaces `reservation`. The old one is released first, so that waiters cannot deadlock.
  Task<Status> reserve_memory(std::uint64_t size);
  // Reads and verifies the body. Returns nothing if it is empty.
  Task<S3Result<std::optional<XmlElement>>> read_xml_body(std::string_view root_name,
                                                          XmlBodyOptions options = {});
  // The same for a required body, whose root has at most one of each of `child_names`.
  Task<S3Result<XmlElement>> read_configuration(
      std::string_view root_name, std::initializer_list<std::string_view> child_names);

  Runtime& runtime;
  Backend& backend;
  MemoryBudget& memory_budget;
  std::string_view region;
  const S3Request& request;
  HttpExchange& exchange;
  AccessRecord& record;
  SignatureChain signatures;
  const KeyScope& key_scope;  // It covers the request.
  BucketId bucket_id{};       // Set if the route requires an existing bucket.
  MemoryBudget::Reservation reservation;
  FormUpload* form = nullptr;  // Set if `request` stands for a form upload.
};

using OperationTask = Task<S3Result<HttpResponse>>;

// Converts an error of get_record or open_object.
S3Failure convert_read_error(const Error& error, std::string_view key);
S3Failure convert_read_error(const Error& error, const Resource& resource);
// Fails if `record`, which was read for `resource`, is a delete marker.
S3Status check_no_delete_marker(const WriteRecord& record, const Resource& resource);
// Adds nothing in a bucket without versioning.
void add_version_header(Backend& backend, const ObjectKey& key, HttpResponse& response,
                        std::string_view name = kVersionIdHeader);
// Adds nothing for a null version.
void add_new_version_header(const VersionId& id, HttpResponse& response);
// Returns the version that the request names, or else the latest one.
Task<S3Result<WriteRecord>> read_record(OperationContext& context);
// The cluster is one account, which owns every bucket and object.
void add_owner_element(XmlWriter& xml, std::string_view name = "Owner");

// bucket_operations.cc
OperationTask list_buckets(OperationContext& context);
OperationTask create_bucket(OperationContext& context);
OperationTask delete_bucket(OperationContext& context);
OperationTask head_bucket(OperationContext& context);
OperationTask get_bucket_location(OperationContext& context);

// versioning_operations.cc
OperationTask get_bucket_versioning(OperationContext& context);
OperationTask put_bucket_versioning(OperationContext& context);
// Sends `request` for the bucket of `context`.
OperationTask configure_versioning(OperationContext& context, ConfigureVersioningRequest request,
                                   int http_status = 200);

// lock_operations.cc
OperationTask get_object_lock_configuration(OperationContext& context);
OperationTask put_object_lock_configuration(OperationContext& context);
OperationTask get_object_retention(OperationContext& context);
OperationTask put_object_retention(OperationContext& context);
OperationTask get_object_legal_hold(OperationContext& context);
OperationTask put_object_legal_hold(OperationContext& context);

// lifecycle_operations.cc
OperationTask get_bucket_lifecycle(OperationContext& context);
OperationTask put_bucket_lifecycle(OperationContext& context);
OperationTask delete_bucket_lifecycle(OperationContext& context);

// cors_operations.cc
OperationTask put_bucket_cors(OperationContext& context);
OperationTask get_bucket_cors(OperationContext& context);
OperationTask delete_bucket_cors(OperationContext& context);

// list_operations.cc
OperationTask list_objects_v1(OperationContext& context);
OperationTask list_objects_v2(OperationContext& context);
OperationTask list_object_versions(OperationContext& context);
OperationTask list_multipart_uploads(OperationContext& context);

// read_operations.cc
OperationTask get_object(OperationContext& context);
OperationTask head_object(OperationContext& context);

// tagging_operations.cc
OperationTask get_object_tagging(OperationContext& context);
OperationTask put_object_tagging(OperationContext& context);
OperationTask delete_object_tagging(OperationContext& context);

// write_operations.cc
OperationTask put_object(OperationContext& context);
OperationTask upload_part(OperationContext& context);

// copy_operations.cc
OperationTask copy_object(OperationContext& context);
OperationTask upload_part_copy(OperationContext& context);

// multipart_operations.cc
OperationTask create_multipart_upload(OperationContext& context);
OperationTask complete_multipart_upload(OperationContext& context);
OperationTask abort_multipart_upload(OperationContext& context);
OperationTask list_parts(OperationContext& context);

// delete_operations.cc
OperationTask delete_object(OperationContext& context);
OperationTask delete_objects(OperationContext& context);

}  // namespace dodeca::s3
