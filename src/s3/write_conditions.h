#pragma once

#include "http/dates.h"
#include "s3/operations.h"

namespace dodeca::s3 {

struct RequestedConditions {
  std::optional<std::string_view> if_match;
  std::optional<std::string_view> if_none_match;
  // Only a deletion has these two.
  std::optional<std::uint64_t> size;
  std::optional<WallSeconds> modification_time;

  bool operator==(const RequestedConditions&) const = default;
};

// What a write requires of the object that it replaces: the requested conditions, and absence if
// the access key is append-only and the write adds no version.
class WriteConditions {
 public:
  // For the request's object and headers. The references must outlive the object.
  explicit WriteConditions(OperationContext& context);
  WriteConditions(OperationContext& context, const Resource& object, RequestedConditions requested);

  // An object from this upload with this ETag satisfies them, so that a completion can be repeated.
  void exempt_upload(UploadId upload_id, std::string etag) {
    own_upload_.emplace(upload_id, std::move(etag));
  }
  // Limits that exemption to an object of these blobs, because other parts can have the same MD5.
  void set_exempt_blobs(std::vector<BlobReference> blobs) { own_blobs_ = std::move(blobs); }
  bool empty() const { return requested_ == RequestedConditions() && !requires_absence_; }
  // If set, the write must fail in case that versioning has been suspended.
  bool requires_new_version() const {
    return context_.key_scope.is_append_only && !requires_absence_;
  }
  // Begins the write of an object under these conditions, or that of a part without them.
  std::unique_ptr<ObjectWriter> begin_write(ObjectKey key);
  // Fails if they do not hold now, which saves the transfer. Requires: they are not empty.
  Task<S3Status> check_early();
  // Returns the condition for the object client, which refers to this object.
  WriteCondition make_condition();
  // Converts the error of a write that had that condition.
  S3Failure convert_error(const Error& error) const;
  // `record` is null if the key is absent.
  S3Status evaluate(const WriteRecord* record) const;

 private:
  OperationContext& context_;
  const Resource& object_;
  RequestedConditions requested_;
  bool requires_absence_;
  std::optional<std::pair<UploadId, std::string>> own_upload_;
  std::optional<std::vector<BlobReference>> own_blobs_;
  S3Status last_result_;
};

}  // namespace dodeca::s3
