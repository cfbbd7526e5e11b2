#pragma once

#include "s3/routing/route.h"

namespace dodeca::s3 {

std::vector<Route> make_tagging_routes();

OperationTask get_object_tagging(OperationContext& context);
OperationTask put_object_tagging(OperationContext& context);
OperationTask delete_object_tagging(OperationContext& context);

}  // namespace dodeca::s3
