#pragma once

// How the operations on objects select, read and change a version.

#include "object/versioning/version_client.h"
#include "s3/operations/operations.h"

namespace dodeca::s3 {

inline constexpr S3ErrorCode kNoSuchVersion{404, "NoSuchVersion"};
inline constexpr std::string_view kVersionIdHeader = "x-amz-version-id";
inline constexpr std::string_view kSourceVersionIdHeader = "x-amz-copy-source-version-id";
inline constexpr std::string_view kDeleteMarkerHeader = "x-amz-delete-marker";
inline constexpr std::string_view kBypassHeader = "x-amz-bypass-governance-retention";

// Both are as of the local map. The first also holds for a suspended bucket.
bool is_versioned(Backend& backend, BucketId bucket);
bool is_versioning_enabled(Backend& backend, BucketId bucket);
// Returns the state that every acknowledged change has left, or nothing if the bucket has never
// had versioning.
Task<Result<std::optional<BucketVersioning>>> read_versioning(Backend& backend, BucketId bucket);

// Returns the key of the version `version_id`, which is valid, of the object `key`. The null
// version in a bucket without versioning is the object itself.
Task<S3Result<ObjectKey>> select_version(Backend& backend, ObjectKey key,
                                         std::string_view version_id);
// Converts the error of a read of `key`, which select_version may have returned. It reads the head
// again for its delete marker, and returns nothing if the key has an object by then.
Task<std::optional<S3Failure>> explain_read_error(Backend& backend, ObjectKey key, Error error);
// For a request with a version id, after its read of `key` has returned `record`, which may be
// null. Fails if versioning was enabled since select_version, and the object is not the null
// version.
S3Status check_selected_version(Backend& backend, const ObjectKey& key, const WriteRecord* record);
// Returns MethodNotAllowed for a delete marker.
S3Status check_not_delete_marker(const Version& version);

// The version that the request selects, by its own record: the head can lag behind a failed change.
// Requires: the bucket has versioning.
Task<S3Result<Version>> read_selected_version(OperationContext& context);
// Atomically changes the version that the request selects, and returns it. The request is
// authorized for each version that `update` gets.
Task<S3Result<Version>> revise_object(OperationContext& context, AttributeUpdate update,
                                      RevisionKind kind = RevisionKind::kTags);
VersionChangeOptions make_change_options(OperationContext& context);
// Converts the error of a change of the existing version `key`.
S3Failure convert_change_error(const Error& error, const ObjectKey& key);

// For a response about an existing version. It does nothing in a bucket without versioning.
void add_version_header(OperationContext& context, const Version& version, HttpResponse& response);
// For the response to a write, which names no null version.
void add_written_version_header(const VersionExtension& extension, HttpResponse& response);

}  // namespace dodeca::s3
