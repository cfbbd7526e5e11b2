#pragma once

#include "s3/routing/route.h"

namespace dodeca::s3 {

inline constexpr Action kDeleteObjectAction{"s3:DeleteObject", AccessLevel::kModify};

std::vector<Route> make_object_routes();

OperationTask get_object(OperationContext& context);
OperationTask head_object(OperationContext& context);
OperationTask get_object_attributes(OperationContext& context);
OperationTask put_object(OperationContext& context);
OperationTask delete_object(OperationContext& context);
OperationTask delete_objects(OperationContext& context);

}  // namespace dodeca::s3
