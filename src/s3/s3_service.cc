#include "s3/s3_service.h"

#include <fmt/compile.h>

#include "common/log.h"
#include "s3/access_control.h"
#include "s3/cors.h"
#include "s3/request_metrics.h"
#include "s3/routes.h"

namespace dodeca::s3 {
namespace {

constexpr Duration kMinLogInterval = 1s;

}  // namespace

Task<HttpResponse> S3Service::handle_request(const HttpRequest& request, RequestBody& body) {
  // The query is left out because it can hold a signature.
  const std::string_view path = request.target.substr(0, request.target.find('?'));
  const TimePoint start_time = runtime_.get_time();
  const S3Result<S3Request> s3_request = parse_s3_request(request, domains_);
  if (!s3_request) co_return finish_response(S3Failure(s3_request.error()), path);
  HttpResponse response = finish_response(co_await run_operation(*s3_request, body), path);
  add_cors_headers(backend_, *s3_request, response);
  count_request(*s3_request, response,
                runtime_.get_time() - std::max(start_time, body.last_wait_end_time),
                traffic_meter_);
  co_return response;
}

HttpResponse S3Service::handle_error(HttpError error) {
  return finish_response(S3Failure(error), "");
}

Task<S3Result<HttpResponse>> S3Service::run_operation(const S3Request& request, RequestBody& body) {
  if (request.http.method == "OPTIONS") co_return co_await answer_preflight(backend_, request);
  S3Result<Identity> identity = co_await authenticate_request(request);
  DODECA_CO_RETURN_IF_ERROR(identity);
  DODECA_CO_RETURN_IF_ERROR(authorize_request(request, identity->scope));
  const S3Result<const Route*> route = find_route(request);
  DODECA_CO_RETURN_IF_ERROR(route);

  OperationContext context{runtime_,
                           backend_,
                           memory_budget_,
                           region_,
                           request,
                           body,
                           std::move(identity->signatures),
                           identity->scope};
  const bool has_bucket =
      (*route)->target == TargetKind::kBucket || (*route)->target == TargetKind::kObject;
  // A deletion of the bucket changes the map or is marked in it.
  const Epoch initial_epoch = backend_.get_map()->epoch;
  if (has_bucket) {
    const S3Result<BucketId> bucket_id = co_await find_bucket(backend_, request.bucket);
    DODECA_CO_RETURN_IF_ERROR(bucket_id);
    context.bucket_id = *bucket_id;
  }
  S3Result<HttpResponse> response = co_await (*route)->operation(context);
  // A successful write was saved before any deletion of its bucket.
  const bool is_read = request.http.method == "GET" || request.http.method == "HEAD";
  const MapPointer map = backend_.get_map();
  const bool may_be_deleted = map->epoch != initial_epoch || !map->header.deleting_buckets.empty();
  if (has_bucket && may_be_deleted && (is_read || !response)) {
    DODECA_CO_RETURN_IF_ERROR(co_await confirm_bucket(backend_, request.bucket, context.bucket_id));
  }
  if (response) response->reservation = std::move(context.reservation);
  co_return response;
}

Task<S3Result<S3Service::Identity>> S3Service::authenticate_request(const S3Request& request) {
  S3Result<Authorization> authorization =
      parse_authorization(request, region_, runtime_.get_wall_time());
  DODECA_CO_RETURN_IF_ERROR(authorization);
  const Result<std::shared_ptr<const AccessKey>> key = co_await find_map_entry(
      backend_, &ClusterMap::access_keys, std::string(authorization->access_key_id));
  DODECA_CO_RETURN_IF_ERROR(key);
  if (!*key) co_return make_s3_error(kInvalidAccessKeyId, "the access key id does not exist");
  S3Result<SignatureChain> signatures =
      verifier_.verify_request(request, std::move(*authorization), (*key)->secret);
  DODECA_CO_RETURN_IF_ERROR(signatures);
  co_return Identity{std::move(*signatures), (*key)->scope};
}

HttpResponse S3Service::finish_response(S3Result<HttpResponse> result, std::string_view path) {
  const std::string request_id = fmt::format(FMT_COMPILE("{:016X}"), runtime_.generate_random());
  HttpResponse response =
      result ? std::move(*result) : make_error_response(result.error(), path, request_id);
  response.add_header("x-amz-request-id", request_id);
  return response;
}

HttpResponse S3Service::make_error_response(const S3Error& error, std::string_view path,
                                            std::string_view request_id) {
  const int status = error.code.status;
  if (status >= 500 && status != kNotImplemented.status && runtime_.get_time() >= next_log_time_) {
    next_log_time_ = runtime_.get_time() + kMinLogInterval;
    log_warning("S3 request_id={} for path={} failed with {}: {}", request_id, path,
                error.code.name, error.message);
  }
  // Clients that signed for another region retry with this one.
  const bool names_region = error.code.name == kAuthorizationHeaderMalformed.name;
  XmlWriter xml("Error", XmlWriter::Namespace::kNone);
  xml.add_element("Code", error.code.name);
  xml.add_element("Message", escape_unprintable(error.message));
  if (names_region) xml.add_element("Region", region_);
  xml.add_element("Resource", escape_unprintable(path));
  xml.add_element("RequestId", request_id);
  HttpResponse response = xml.finish_response(status);
  if (names_region) response.add_header("x-amz-bucket-region", region_);
  for (const auto& [name, value] : error.headers) response.add_header(name, value);
  return response;
}

}  // namespace dodeca::s3
