#include "s3/limits/rate_limiter.h"
#include "s3/operations/form/form_upload.h"
#include "s3/operations/lifecycle/lifecycle_operations.h"
#include "s3/operations/lock/lock_headers.h"
#include "s3/operations/multipart/multipart_operations.h"
#include "s3/operations/multipart/multipart_request.h"
#include "s3/operations/object/object_operations.h"
#include "s3/operations/versioning/version_access.h"
#include "s3/request/object_metadata.h"
#include "s3/request/write_conditions.h"

namespace dodeca::s3 {
namespace {

// Writes an object or a part.
OperationTask store_payload(OperationContext& context, ObjectKey key, Metadata metadata,
                            PayloadOptions options, Boxed<ObjectLock> lock = {}) {
  const S3Request& request = context.request;
  if (!request.http.content_length && !request.http.is_chunked) {
    co_return make_s3_error(kMissingContentLength, "the Content-Length header is required");
  }
  const SizeRange sizes = context.form != nullptr ? context.form->get_size_range() : SizeRange();
  options.min_size = sizes.min_size;
  RequestBody& body =
      context.form != nullptr ? static_cast<RequestBody&>(*context.form) : context.exchange;
  S3Result<Payload> payload = Payload::create(request, body, context.signatures,
                                              std::min(sizes.max_size, kMaxObjectSize), options);
  DODECA_CO_RETURN_IF_ERROR(payload);
  context.requester.begin_upload(key);
  WriteConditions conditions(context);
  const bool is_object = key.kind == KeyKind::kObject;
  const bool is_conditional = is_object && !conditions.empty();
  if (is_conditional) DODECA_CO_RETURN_IF_ERROR(co_await conditions.check_early());
  DODECA_CO_RETURN_IF_ERROR(co_await context.quota.reserve_write(
      key, context.form != nullptr ? 0 : get_stated_body_size(request.http)));
  DODECA_CO_RETURN_IF_ERROR(
      co_await context.reserve_memory(get_upload_window_size(payload->get_max_size())));
  const StripeBuffer stripe_buffer = context.reserve_stripe(payload->get_expected_size());

  const std::unique_ptr<ObjectWriter> writer = context.get_object_client().begin_write(
      key, is_conditional ? conditions.make_condition() : nullptr, &context.requester);
  stripe_buffer.select_layout(*writer);
  if (const std::uint64_t stripe_size = stripe_buffer.get_stripe_size())
    payload->hash_in_background(context.runtime, stripe_size);
  std::uint64_t size = 0;
  while (true) {
    S3Result<Buffer> bytes = co_await payload->read_next();
    DODECA_CO_RETURN_IF_ERROR(bytes);
    if (bytes->empty()) break;
    size += bytes->size();
    if (context.pacer.is_active()) co_await context.pacer.pace_bytes(bytes->size());
    DODECA_CO_RETURN_IF_ERROR(co_await writer->append(std::move(*bytes)));
  }
  if (context.form != nullptr)
    DODECA_CO_RETURN_IF_ERROR(co_await context.form->read_trailing_parts());
  // The size may not have been stated, and other gateways may have filled the bucket meanwhile.
  DODECA_CO_RETURN_IF_ERROR(co_await context.quota.reserve_write(std::move(key), size));
  DODECA_CO_RETURN_IF_ERROR(co_await context.requester.finish_request());
  const ObjectHasher::Hashes& hashes = payload->get_hashes();
  ObjectAttributes attributes =
      make_attributes(hashes, std::move(metadata), context.runtime.get_wall_time());
  attributes.lock = std::move(lock);
  HttpResponse response;
  response.add_header("ETag", quote_etag(attributes.etag));
  if (hashes.checksum) add_checksum_headers(*hashes.checksum, response);
  const Status status = co_await writer->commit(std::move(attributes));
  if (!status) co_return conditions.convert_error(status.error());
  add_written_version_header(*writer->get_version().extension, response);
  if (is_object) add_expiration_header(context, writer->get_version().attributes, size, response);
  co_return response;
}

}  // namespace

OperationTask put_object(OperationContext& context) {
  S3Result<Metadata> metadata = parse_metadata(context.request);
  DODECA_CO_RETURN_IF_ERROR(metadata);
  DODECA_CO_RETURN_IF_ERROR(add_tags(context.request, *metadata));
  S3Result<Boxed<ObjectLock>> lock = co_await parse_lock_headers(context);
  DODECA_CO_RETURN_IF_ERROR(lock);
  co_return co_await store_payload(context, context.get_object_key(), std::move(*metadata), {},
                                   std::move(*lock));
}

OperationTask upload_part(OperationContext& context) {
  S3Result<PartTarget> target = co_await find_part_target(context);
  DODECA_CO_RETURN_IF_ERROR(target);
  auto response = co_await store_payload(context, std::move(target->key), {}, {target->algorithm});
  if (response) DODECA_CO_RETURN_IF_ERROR(co_await confirm_upload_incomplete(context));
  co_return response;
}

}  // namespace dodeca::s3
