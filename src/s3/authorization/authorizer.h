#pragma once

#include "s3/authorization/request_conditions.h"
#include "s3/routing/route.h"

namespace dodeca::s3 {

// Decides every access of one request, from the scope of its key, the policies and the ACLs. An
// access needs an allowance and no denial. It uses the local map, and never waits.
class Authorizer {
 public:
  Authorizer(Backend& backend, RequestFacts facts) : backend_(backend), facts_(std::move(facts)) {}

  const Principal& get_principal() const { return facts_.principal; }

  // Decides on the resources that the header names. If that depends on an existing object, it
  // succeeds, and the operation must call authorize_object before it has an effect. A null `route`
  // stands for an operation that is not implemented, whose error only a key with access gets.
  S3Status authorize_route(const Route* route);
  // For each version or revision that the operation reads, of the request's object or of its copy
  // source. It also decides the tags that a copy takes over.
  S3Status authorize_object(const ObjectAttributes& attributes);
  bool depends_on_object() const { return depends_on_object_; }
  // For a result that also reveals the tags or the lock of that version.
  S3Status authorize_attribute_read(std::string_view action_name,
                                    const ObjectAttributes& attributes) const;
  // Whether the decision on a part or a completion needs authorize_upload, before the operation.
  bool depends_on_upload() const { return depends_on_upload_; }
  S3Status authorize_upload(Metadata metadata);
  // For the tags in the body. Call it before authorize_object. `tags` must outlive that call.
  void set_request_tags(std::string_view tags) { facts_.tags = tags; }
  // For an ACL in the body, which must not evade a denial of the same one in x-amz-acl.
  S3Status set_request_acl(std::string acl);
  // Returns AccessDenied if `result` would reveal something about an object that the principal may
  // not read, or that a key does not exist which it may not list.
  S3Status authorize_result(const S3Result<HttpResponse>& result) const;

  // For a further action or resource of the operation.
  S3Status authorize(const AccessRequest& access) const { return authorize(access, {}); }

 private:
  S3Status authorize(const AccessRequest& access, ObjectFacts object) const;
  S3Status authorize_bucket_lookup(const AccessRequest& creation) const;
  bool may_access_some_key(const Action& action,
                           std::optional<std::string_view> version_id = {}) const;
  S3Status begin_write_access(const AccessRequest& access);
  S3Status begin_object_access(const AccessRequest& access);
  // Includes the actions that `access` implies. Returns a denial instead of Match::kNo.
  S3Result<Match> evaluate_all_actions(const AccessRequest& access, ObjectFacts object) const;
  S3Result<Match> evaluate_access(const AccessRequest& access, ObjectFacts object) const;
  S3Result<Match> evaluate_acls(const AccessRequest& access, ObjectFacts object) const;
  bool may_report_absence(const AccessRequest& access) const;
  S3Failure make_denial(const AccessRequest& access) const;

  Backend& backend_;
  RequestFacts facts_;
  const Route* route_ = nullptr;
  std::unique_ptr<Resource> copy_source_;
  std::optional<AccessRequest> object_access_;  // The subject of authorize_object.
  bool depends_on_object_ = false;
  bool is_object_authorized_ = false;  // Of the last call of authorize_object.
  bool is_object_denied_ = false;      // The operation runs only to report that the key is missing.
  std::string source_tags_;
  bool depends_on_upload_ = false;
  Metadata upload_metadata_;
};

// Decides an action on `resource`, an ARN. `resource_verdict` is that of the resource's own policy.
Match evaluate_principal(const Principal& principal, const PolicyRequest& request,
                         Verdict resource_verdict);

}  // namespace dodeca::s3
