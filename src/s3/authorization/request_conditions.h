#pragma once

#include "s3/authentication/signature.h"
#include "s3/authorization/access_request.h"
#include "s3/authorization/principal.h"
#include "s3/request/object_metadata.h"
#include "s3/request/request_origin.h"

namespace dodeca::s3 {

// The existing object of a decision.
struct ObjectFacts {
  bool is_unread = false;
  const Metadata* metadata = nullptr;  // Null if there is none, or if it is unread.
};

// What holds for all the decisions on one HTTP request.
struct RequestFacts {
  // Sets payload_hash and has_signature_version2.
  void set_authorization(const Authorization& authorization);

  const S3Request& request;
  const HttpRequest& http;  // As it was sent. It differs from request.http for a form.
  Principal principal;
  RequestOrigin origin;
  WallTime time;
  // What the signature covers, whatever the headers state. Empty for an unsigned request.
  std::string_view payload_hash;
  bool has_signature_version2 = false;
  // The tags that it sets, in the form of x-amz-tagging. Absent while they are in an unread body or
  // copy source.
  std::optional<std::string_view> tags = "";
  std::optional<std::string> body_acl;  // Stands for x-amz-acl.
  // Of a part or a completion. It has the tags, the ACL and the storage class of the request.
  ObjectFacts upload;
};

// Adds to the metadata of a new upload what it otherwise lacks for RequestFacts::upload.
void store_upload_conditions(const S3Request& request, Metadata& metadata);

// The values of the condition keys for one decision. It refers to its arguments.
class RequestConditions final : public ConditionSource {
 public:
  RequestConditions(const RequestFacts& facts, const AccessRequest& access, ObjectFacts object)
      : facts_(facts), access_(access), object_(object) {}

  std::optional<ConditionValues> find_values(const ConditionKey& key) const override;

 private:
  std::optional<std::string> find_single_value(const ConditionKey& key) const;

  const RequestFacts& facts_;
  const AccessRequest& access_;
  ObjectFacts object_;
};

}  // namespace dodeca::s3
