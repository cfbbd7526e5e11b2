#pragma once

#include "s3/routing/route.h"

namespace dodeca::s3 {

std::vector<Route> make_list_routes();

OperationTask list_multipart_uploads(OperationContext& context);
OperationTask list_object_versions(OperationContext& context);
OperationTask list_objects_v2(OperationContext& context);
OperationTask list_objects_v1(OperationContext& context);

}  // namespace dodeca::s3
