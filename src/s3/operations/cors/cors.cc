#include "s3/operations/cors/cors.h"

#include <fmt/format.h>

#include <algorithm>

namespace dodeca::s3 {
namespace {

constexpr std::string_view kVary =
    "Origin, Access-Control-Request-Headers, Access-Control-Request-Method";

// Each is compared with every pattern of the bucket, for a client that needs no access key.
constexpr std::ptrdiff_t kMaxHeaderNameCount = 128;

struct CorsQuery {
  std::string_view origin;
  std::string_view method;
  std::string_view header_names;  // Separated by commas.
};

// `pattern` has at most one '*', which matches any text. Case is ignored.
bool matches_pattern(std::string_view pattern, std::string_view text) {
  const std::size_t wildcard_index = pattern.find('*');
  if (wildcard_index == pattern.npos) return is_equal_ignoring_case(pattern, text);
  const std::string_view prefix = pattern.substr(0, wildcard_index);
  const std::string_view suffix = pattern.substr(wildcard_index + 1);
  return text.size() >= prefix.size() + suffix.size() &&
         is_equal_ignoring_case(prefix, text.substr(0, prefix.size())) &&
         is_equal_ignoring_case(suffix, text.substr(text.size() - suffix.size()));
}

bool matches_any_pattern(const std::vector<std::string>& patterns, std::string_view text) {
  return std::ranges::any_of(
      patterns, [&](const std::string& pattern) { return matches_pattern(pattern, text); });
}

bool matches_rule(const CorsRule& rule, CorsQuery query) {
  if (std::ranges::count(rule.methods, query.method) == 0 ||
      !matches_any_pattern(rule.origins, query.origin)) {
    return false;
  }
  while (!query.header_names.empty()) {
    const std::string_view name = trim_whitespace(take_token(query.header_names, ','));
    if (!name.empty() && !matches_any_pattern(rule.request_headers, name)) return false;
  }
  return true;
}

void add_rule_headers(const CorsRule& rule, const CorsQuery& query, HttpResponse& response) {
  const bool allows_any_origin = std::ranges::count(rule.origins, "*") > 0;
  response.add_header("Access-Control-Allow-Origin", allows_any_origin ? "*" : query.origin);
  if (!allows_any_origin) response.add_header("Access-Control-Allow-Credentials", "true");
  response.add_header("Access-Control-Allow-Methods",
                      fmt::to_string(fmt::join(rule.methods, ", ")));
  if (!query.header_names.empty()) {
    response.add_header("Access-Control-Allow-Headers", query.header_names);
  }
  if (!rule.exposed_headers.empty()) {
    response.add_header("Access-Control-Expose-Headers",
                        fmt::to_string(fmt::join(rule.exposed_headers, ", ")));
  }
  if (rule.max_age_s) {
    response.add_header("Access-Control-Max-Age", std::to_string(*rule.max_age_s));
  }
}

// Adds the headers of the first rule that matches, and returns whether there is one.
bool apply_rules(Backend& backend, const std::string& bucket_name, const CorsQuery& query,
                 HttpResponse& response) {
  const auto rules = backend.find_section<CorsSection>(bucket_name).value_or(nullptr);
  if (!rules) return false;
  for (const CorsRule& rule : *rules) {
    if (!matches_rule(rule, query)) continue;
    add_rule_headers(rule, query, response);
    return true;
  }
  return false;
}

}  // namespace

Task<S3Result<HttpResponse>> answer_preflight(Backend& backend, const S3Request& request) {
  const auto get_header = [&](std::string_view name) {
    return request.http.find_header(name).value_or("");
  };
  const CorsQuery query{get_header("origin"), get_header("access-control-request-method"),
                        get_header("access-control-request-headers")};
  if (query.origin.empty() || query.method.empty()) {
    co_return make_s3_error(
        kBadRequest, "OPTIONS requires the headers Origin and Access-Control-Request-Method");
  }
  if (const auto count = std::ranges::count(query.header_names, ',') + 1;
      count > kMaxHeaderNameCount) {
    co_return make_s3_error(kBadRequest,
                            "Access-Control-Request-Headers has name_count={}, above max_count={}",
                            count, kMaxHeaderNameCount);
  }
  HttpResponse response;
  response.add_header("Vary", kVary);
  if (apply_rules(backend, request.bucket, query, response)) co_return response;
  DODECA_CO_RETURN_IF_ERROR(co_await backend.refresh_map());
  if (apply_rules(backend, request.bucket, query, response)) co_return response;
  co_return add_elements(
      make_s3_error(kAccessForbidden,
                    "no CORS rule of bucket={} allows origin={}, method={} and headers={}",
                    request.bucket, query.origin, query.method, query.header_names),
      {{"Method", query.method}, {"ResourceType", request.key.empty() ? "BUCKET" : "OBJECT"}});
}

void add_cors_headers(Backend& backend, const S3Request& request, HttpResponse& response) {
  const std::optional<std::string_view> origin = request.http.find_header("origin");
  if (!origin || request.http.method == "OPTIONS") return;
  response.add_header("Vary", kVary);
  apply_rules(backend, request.bucket, {*origin, request.http.method}, response);
}

}  // namespace dodeca::s3
