#include "s3/routing/router.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "s3/routing/features.h"
#include "s3/routing/route_table.h"

namespace dodeca::s3 {
namespace {

bool matches_path(const Route& route, const S3Request& request) {
  return request.bucket.empty() == (route.resource == ResourceKind::kService) &&
         (request.bucket.empty() || request.key.empty() != route.has_object());
}

bool matches_selector(std::string_view selector, const S3Request& request) {
  while (!selector.empty()) {
    const std::string_view name = take_token(selector, '&');
    if (!(name.starts_with(kAmzPrefix) ? request.find_header(name) : request.find_parameter(name)))
      return false;
  }
  return true;
}

bool is_header_allowed(const Route& route, std::string_view name, std::string_view value) {
  if (!name.starts_with(kAmzPrefix) && !name.starts_with("if-") && name != "content-range")
    return true;
  if (name == "x-amz-date" || name == "x-amz-content-sha256") return true;
  bool is_value_restricted = false;
  for (std::string_view pattern : route.headers) {
    if (take_token(pattern, '=') != name) continue;
    if (pattern.empty() || is_equal_ignoring_case(pattern, value)) return true;
    is_value_restricted = true;
  }
  return !is_value_restricted && !is_feature_header(route.method, name, value);
}

bool is_parameter_allowed(const Route& route, const QueryParameter& parameter) {
  const std::string& name = parameter.name;
  const auto is_listed = [&](const Route& other) {
    return std::ranges::count(other.parameters, name) > 0;
  };
  if (name == route.selector || is_listed(route)) return true;
  const bool reads_object = route.has_object() && is_read_method(route.method);
  if (is_feature_parameter(name)) return false;
  return reads_object || !has_subresource_form(parameter) ||
         std::ranges::any_of(get_routes(), is_listed);
}

S3Status validate_features(const Route& route, const S3Request& request) {
  // A header value may be a secret, such as a customer encryption key, so messages omit it.
  const auto make_header_error = [](std::string_view name) {
    return add_elements(
        make_s3_error(kNotImplemented,
                      "header={} or its value is not implemented for this operation", name),
        {{"Header", name}});
  };
  for (const auto& [name, value] : request.http.headers) {
    if (!is_header_allowed(route, name, value)) return make_header_error(name);
  }
  for (const auto& [name, value] : request.query_headers) {
    if (!is_header_allowed(route, name, value)) return make_header_error(name);
  }
  for (const QueryParameter& parameter : request.parameters) {
    const auto& [name, value] = parameter;
    if (!is_parameter_allowed(route, parameter)) {
      return make_s3_error(kNotImplemented, "parameter={} is not implemented for method={}", name,
                           route.method);
    }
    if (name == "versionId") DODECA_RETURN_IF_ERROR(validate_version_id(value));
  }
  return {};
}

S3Failure make_method_error(const std::vector<Route>& routes, const S3Request& request) {
  std::set<std::string_view> methods;
  for (const Route& route : routes) {
    if (matches_path(route, request)) methods.insert(route.method);
  }
  S3Failure failure =
      add_elements(make_s3_error(kMethodNotAllowed, "method={} is not allowed for path={}",
                                 request.http.method, request.path),
                   {{"Method", request.http.method},
                    {"ResourceType", request.bucket.empty() ? "SERVICE"
                                     : request.key.empty()  ? "BUCKET"
                                                            : "OBJECT"}});
  failure.value().headers = {{"Allow", fmt::to_string(fmt::join(methods, ", "))}};
  return failure;
}

}  // namespace

S3Result<const Route*> find_route(const S3Request& request) {
  const std::vector<Route>& routes = get_routes();
  const std::string_view method = request.http.method;
  for (const Route& route : routes) {
    if (route.method == method && matches_path(route, request) &&
        matches_selector(route.selector, request)) {
      DODECA_RETURN_IF_ERROR(validate_features(route, request));
      return &route;
    }
  }
  if (request.bucket.empty() || std::ranges::count(routes, method, &Route::method) == 0) {
    return make_method_error(routes, request);
  }
  return make_s3_error(kNotImplemented, "this {} operation on path={} is not implemented", method,
                       request.path);
}

}  // namespace dodeca::s3
