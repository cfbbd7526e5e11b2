#pragma once

#include "s3/routing/route.h"

namespace dodeca::s3 {

// Returns the routes of all features. The first one that matches a request applies.
const std::vector<Route>& get_routes();

}  // namespace dodeca::s3
