#include "s3/routing/route_table.h"

#include "s3/operations/acl/acl_operations.h"
#include "s3/operations/bucket/bucket_operations.h"
#include "s3/operations/bucket_tagging/bucket_tagging_operations.h"
#include "s3/operations/copy/copy_operations.h"
#include "s3/operations/cors/cors_operations.h"
#include "s3/operations/lifecycle/lifecycle_operations.h"
#include "s3/operations/list/list_operations.h"
#include "s3/operations/lock/lock_operations.h"
#include "s3/operations/multipart/multipart_operations.h"
#include "s3/operations/object/object_operations.h"
#include "s3/operations/policy/policy_operations.h"
#include "s3/operations/tagging/tagging_operations.h"
#include "s3/operations/versioning/versioning_operations.h"

namespace dodeca::s3 {
namespace {

// One entry per directory of s3/operations/.
constexpr std::array kRouteFactories = {
    make_acl_routes,       make_policy_routes,     make_tagging_routes,
    make_multipart_routes, make_copy_routes,       make_object_routes,
    make_cors_routes,      make_bucket_routes,     make_bucket_tagging_routes,
    make_list_routes,      make_versioning_routes, make_lock_routes,
    make_lifecycle_routes,
};

// A route precedes those with fewer selectors. The frequent ones, for objects, come first.
auto get_sort_key(const Route& route) {
  const auto selector_count = std::ranges::count(route.selector, '&') + !route.selector.empty();
  return std::tuple(!route.has_object(), route.method == "DELETE", route.method, -selector_count);
}

std::vector<Route> make_routes() {
  std::vector<Route> routes;
  for (const auto make_feature_routes : kRouteFactories) {
    for (Route& route : make_feature_routes()) {
      const auto position = std::ranges::upper_bound(routes, get_sort_key(route), {}, get_sort_key);
      routes.insert(position, std::move(route));
    }
  }
  return routes;
}

}  // namespace

const std::vector<Route>& get_routes() {
  static const std::vector<Route> kRoutes = make_routes();
  return kRoutes;
}

}  // namespace dodeca::s3
