#pragma once

#include "s3/routing/route.h"

namespace dodeca::s3 {

std::vector<Route> make_multipart_routes();

OperationTask create_multipart_upload(OperationContext& context);
// It shares its code with PutObject, in object/write_operations.cc.
OperationTask upload_part(OperationContext& context);
OperationTask complete_multipart_upload(OperationContext& context);
OperationTask abort_multipart_upload(OperationContext& context);
OperationTask list_parts(OperationContext& context);

}  // namespace dodeca::s3
