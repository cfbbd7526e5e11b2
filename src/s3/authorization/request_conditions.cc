#include "s3/authorization/request_conditions.h"

#include <boost/algorithm/string/case_conv.hpp>

#include "http/dates.h"

namespace dodeca::s3 {
namespace {

// The metadata has no private ACL, and no storage class.
constexpr auto kUploadHeaders =
    std::to_array<std::string_view>({kAclHeader, "x-amz-storage-class"});

std::string get_upload_field(std::string_view header_name) {
  return fmt::format("requested-{}", header_name);
}

// As in AWS, the name of a tag in a condition key matches in either case.
ConditionValues select_tags(const std::vector<QueryParameter>& tags, const ConditionKey& key) {
  ConditionValues values;
  for (const auto& [name, value] : tags) {
    if (key.id == ConditionKeyId::kRequestTagKeys) {
      values.push_back(name);
    } else if (is_equal_ignoring_case(name, key.name)) {
      values.push_back(value);
    }
  }
  return values;
}

// The operations accept some values in either case, which must not evade a denial.
std::optional<std::string> normalize_header(std::string_view name,
                                            std::optional<std::string_view> value) {
  if (!value) return std::nullopt;
  if (name == kAclHeader) return convert_to_lowercase(*value);
  if (name == "x-amz-storage-class") return boost::to_upper_copy(std::string(*value));
  return std::string(*value);
}

// Another encoding of the same source must not evade a denial either.
std::optional<std::string> find_copy_source(const S3Request& request) {
  const S3Result<Resource> source = parse_copy_source(request);
  if (!source) return std::nullopt;
  return source->path.substr(1);
}

std::string_view get_principal_type(const Principal& principal) {
  if (principal.is_anonymous()) return "Anonymous";
  if (principal.is_root()) return "Account";
  return get_user_name(principal.name).empty() ? "AssumedRole" : "User";
}

// A form has its signature in query_headers.
std::string_view get_authentication_type(const S3Request& request) {
  if (request.http.find_header("authorization")) return "REST-HEADER";
  return request.is_presigned() ? "REST-QUERY-STRING" : "POST";
}

bool is_tag_of_request(const ConditionKey& key) {
  return key.id == ConditionKeyId::kRequestTag || key.id == ConditionKeyId::kRequestTagKeys;
}

bool is_key_of_upload(const ConditionKey& key) {
  return is_tag_of_request(key) ||
         (key.id == ConditionKeyId::kHeader && std::ranges::count(kUploadHeaders, key.name) > 0);
}

ConditionValues find_upload_values(const Metadata& metadata, const ConditionKey& key) {
  if (is_tag_of_request(key)) return select_tags(get_tags(metadata), key);
  auto field = metadata.find(get_upload_field(key.name));
  // An upload of release 0.4.0 has only a public ACL.
  if (field == metadata.end()) field = metadata.find(key.name);
  return field == metadata.end() ? ConditionValues() : ConditionValues{field->second};
}

// Whether the value of `key` can differ between the requests that a preliminary one stands for.
bool depends_on_request(const ConditionKey& key, const Action& action) {
  using enum ConditionKeyId;
  if (key.id == kListingParameter || key.id == kVersionId) return true;
  if (action.name != kPutObjectAction.name) return key.id == kHeader && key.name == "if-match";
  return key.id == kCopySource || is_tag_of_request(key) ||
         (key.id == kHeader && key.name != "referer" && key.name != "user-agent");
}

}  // namespace

void store_upload_conditions(const S3Request& request, Metadata& metadata) {
  for (const std::string_view name : kUploadHeaders) {
    if (std::optional<std::string> value = normalize_header(name, request.find_header(name)))
      metadata[get_upload_field(name)] = std::move(*value);
  }
}

// A form and a URL of version 2 state no payload hash.
void RequestFacts::set_authorization(const Authorization& authorization) {
  if (principal.is_anonymous()) return;
  payload_hash = authorization.payload_hash.empty() ? kUnsignedPayload : authorization.payload_hash;
  has_signature_version2 = authorization.scope.empty();
}

std::optional<ConditionValues> RequestConditions::find_values(const ConditionKey& key) const {
  if (access_.is_preliminary && depends_on_request(key, access_.action)) return std::nullopt;
  if (key.id == ConditionKeyId::kExistingTag) {
    if (object_.is_unread) return std::nullopt;
    return object_.metadata == nullptr ? ConditionValues()
                                       : select_tags(get_tags(*object_.metadata), key);
  }
  if (facts_.upload.is_unread && is_key_of_upload(key)) return std::nullopt;
  if (facts_.upload.metadata != nullptr && is_key_of_upload(key))
    return find_upload_values(*facts_.upload.metadata, key);
  if (is_tag_of_request(key)) {
    if (!facts_.tags) return std::nullopt;
    return select_tags(parse_query(*facts_.tags).value_or(std::vector<QueryParameter>()), key);
  }
  std::optional<std::string> value = find_single_value(key);
  return value ? ConditionValues{std::move(*value)} : ConditionValues();
}

std::optional<std::string> RequestConditions::find_single_value(const ConditionKey& key) const {
  using enum ConditionKeyId;
  using Value = std::optional<std::string>;
  const S3Request& request = facts_.request;
  const Principal& principal = facts_.principal;
  const auto select_if_signed = [&](std::string_view text) {
    return principal.is_anonymous() || text.empty() ? Value() : Value(text);
  };
  switch (key.id) {
    case kAuthType:
      return select_if_signed(get_authentication_type(request));
    case kCopySource:
      return find_copy_source(request);
    case kCurrentTime:
      return std::to_string(truncate_to_seconds(facts_.time).time_since_epoch().count());
    case kHeader:
      if (facts_.body_acl && key.name == kAclHeader) return facts_.body_acl;
      if (access_.entry_etag && key.name == "if-match") return Value(access_.entry_etag);
      if (!facts_.payload_hash.empty() && key.name == "x-amz-content-sha256")
        return Value(facts_.payload_hash);
      return normalize_header(key.name, key.name.starts_with(kAmzPrefix)
                                            ? request.find_header(key.name)
                                            : facts_.http.find_header(key.name));
    case kListingParameter:
      if (!access_.is_listing) return std::nullopt;
      return Value(key.name == "prefix" ? access_.key : request.find_parameter(key.name));
    case kPrincipalAccount:
      return std::string(principal.is_anonymous() ? "anonymous" : kAccountId);
    case kPrincipalArn:
      return select_if_signed(make_iam_arn(principal.name));
    case kPrincipalType:
      return std::string(get_principal_type(principal));
    case kSecureTransport:
      return facts_.origin.is_encrypted ? "true" : "false";
    case kSignatureVersion:
      return select_if_signed(facts_.has_signature_version2 ? "AWS" : kSignatureAlgorithm);
    case kSourceIp:
      return format_ip_address(facts_.origin.address);
    case kStsParameter:
      return request.bucket.empty() ? Value(request.find_parameter(key.name)) : std::nullopt;
    case kUserName:
      return select_if_signed(get_user_name(principal.name));
    case kVersionId:
      return Value(access_.version_id);
    default:
      return std::nullopt;
  }
}

}  // namespace dodeca::s3
