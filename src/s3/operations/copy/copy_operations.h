#pragma once

#include "s3/routing/route.h"

namespace dodeca::s3 {

std::vector<Route> make_copy_routes();

OperationTask copy_object(OperationContext& context);
OperationTask upload_part_copy(OperationContext& context);

}  // namespace dodeca::s3
