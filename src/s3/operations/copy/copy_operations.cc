#include "s3/operations/copy/copy_operations.h"

#include "object/tails/linked_copy.h"
#include "object/tails/reencoding.h"
#include "object/write/arrival_order.h"
#include "record/tag_revision.h"
#include "s3/abandonment/keep_alive.h"
#include "s3/authorization/authorizer.h"
#include "s3/checksum/checksum_headers.h"
#include "s3/limits/rate_limiter.h"
#include "s3/operations/lock/lock_headers.h"
#include "s3/operations/multipart/multipart_request.h"
#include "s3/operations/versioning/version_access.h"
#include "s3/request/object_metadata.h"
#include "s3/request/preconditions.h"
#include "s3/request/range_headers.h"
#include "s3/request/write_conditions.h"

namespace dodeca::s3 {
namespace {

// MD5 takes about 0.4 ms for this size, during which the other requests of the thread wait.
constexpr std::size_t kMaxHashedSizePerTurn = 256 << 10;
// Each read of a linked copy takes one more round trip, and a smaller object is copied quickly.
constexpr std::uint64_t kMinLinkedSize = 32 << 20;
// Each further attempt follows a concurrent write of the key.
constexpr int kMaxSelfCopyAttemptCount = 32;

using VersionWrite = VersionHeaderOptions::Write;

// Returns whether the directive is REPLACE.
S3Result<bool> parse_directive(const S3Request& request, std::string_view name) {
  const std::string_view value = request.find_header(name).value_or("COPY");
  if (value == "COPY" || value == "REPLACE") return value == "REPLACE";
  return make_argument_error(name, value, "must be COPY or REPLACE");
}

// Returns the metadata of the copy, without a checksum.
S3Result<Metadata> derive_copy_metadata(const S3Request& request, const Metadata& source_metadata) {
  const S3Result<bool> replaces_metadata = parse_directive(request, "x-amz-metadata-directive");
  DODECA_RETURN_IF_ERROR(replaces_metadata);
  const S3Result<bool> replaces_tags = parse_directive(request, "x-amz-tagging-directive");
  DODECA_RETURN_IF_ERROR(replaces_tags);
  S3Result<Metadata> metadata = *replaces_metadata ? parse_metadata(request) : Metadata();
  DODECA_RETURN_IF_ERROR(metadata);
  if (const auto acl = request.find_header(kAclHeader)) set_acl(*acl, *metadata);
  if (*replaces_tags) DODECA_RETURN_IF_ERROR(add_tags(request, *metadata));
  for (const auto& [name, value] : source_metadata) {
    if ((is_descriptive_header(name) && !*replaces_metadata) ||
        (name == kTaggingHeader && !*replaces_tags)) {
      metadata->emplace(name, value);
    }
  }
  return metadata;
}

// The result is null if the copy has no checksum.
S3Result<const ChecksumAlgorithm*> select_copy_checksum(const S3Request& request,
                                                        const Metadata& source_metadata) {
  if (request.find_header(kAlgorithmHeader)) return parse_algorithm_header(request);
  return find_checksum(source_metadata).value_or(Checksum()).algorithm;
}

S3Status validate_self_copy(const S3Request& request, const Resource& source) {
  if (source.path == request.path && source.parameters.empty() &&
      request.find_header("x-amz-metadata-directive") != "REPLACE" &&
      !request.find_header(kAlgorithmHeader) && !request.find_header("x-amz-storage-class")) {
    return make_s3_error(kInvalidRequest,
                         "a copy of key={} to itself requires x-amz-metadata-directive=REPLACE",
                         request.key);
  }
  return {};
}

S3Status validate_copied_size(const ObjectReader& reader) {
  const auto [begin, end] = reader.get_interval();
  if (end - begin <= kMaxObjectSize) return {};
  return make_s3_error(kInvalidRequest, "copy source size={} exceeds max_size={}", end - begin,
                       kMaxObjectSize);
}

// The source is open before this wait, so that a delayed copy cannot read a later version.
Task<S3Status> reserve_copy_buffers(OperationContext& context, ObjectReader& reader) {
  DODECA_CO_RETURN_IF_ERROR(validate_copied_size(reader));
  const auto [begin, end] = reader.get_interval();
  const std::uint64_t size =
      std::min(end - begin, kMaxReaderBufferSize) + get_upload_window_size(end - begin);
  if (auto reservation = context.buffer_claim.try_claim_buffer(size)
                             ? context.memory_budget.try_reserve(size)
                             : std::nullopt) {
    context.reservation = std::move(*reservation);
    co_return {};
  }
  reader.discard_buffers(0);
  co_return co_await context.reserve_memory(size);
}

// `writer` may be null.
Task<Status> copy_bytes(OperationContext& context, ObjectReader& reader, ObjectWriter* writer,
                        ObjectHasher& hasher) {
  for (std::size_t hashed_size = 0;;) {
    Result<BufferChain> buffers = co_await reader.read_next();
    DODECA_CO_RETURN_IF_ERROR(buffers);
    if (buffers->empty()) co_return {};
    if (context.pacer.is_active()) co_await context.pacer.pace_bytes(get_total_size(*buffers));
    for (Buffer& buffer : *buffers) {
      if (hashed_size >= kMaxHashedSizePerTurn) {
        hashed_size = 0;
        co_await context.runtime.yield_to_event_loop();
      }
      hashed_size += buffer.size();
      hasher.update(buffer.get_view());
      if (writer != nullptr) DODECA_CO_RETURN_IF_ERROR(co_await writer->append(std::move(buffer)));
    }
  }
}

Task<S3Result<std::unique_ptr<ObjectReader>>> open_copy_source(OperationContext& context,
                                                               const Resource& source) {
  const S3Request& request = context.request;
  if (request.http.content_length.value_or(0) > 0) {
    co_return make_s3_error(kInvalidRequest, "a request with x-amz-copy-source must have no body");
  }
  const S3Result<std::optional<ByteRange>> range = parse_copy_range(request);
  DODECA_CO_RETURN_IF_ERROR(range);
  const S3Result<BucketId> source_bucket = co_await find_bucket(context.backend, source.bucket);
  DODECA_CO_RETURN_IF_ERROR(source_bucket);
  S3Result<ObjectKey> key = ObjectKey{*source_bucket, source.key};
  // It is the only valid parameter.
  if (!source.parameters.empty())
    key = co_await select_version(context.backend, std::move(*key), source.parameters[0].value);
  if (!key)
    DODECA_CO_RETURN_IF_ERROR(
        co_await confirm_bucket(context.backend, source.bucket, *source_bucket));
  DODECA_CO_RETURN_IF_ERROR(key);
  DODECA_CO_RETURN_IF_ERROR(co_await context.reserve_memory(kInitialReservationSize));
  Result<std::unique_ptr<ObjectReader>> reader = co_await context.get_object_client().open_object(
      *key, range->value_or(ByteRange()), select_cache_policy(request, "x-amz-copy-source-"));
  if (!source.parameters.empty())
    DODECA_CO_RETURN_IF_ERROR(
        check_selected_version(context.backend, *key, reader ? &(*reader)->get_record() : nullptr));
  if (!reader) {
    DODECA_CO_RETURN_IF_ERROR(
        co_await confirm_bucket(context.backend, source.bucket, *source_bucket));
    if (auto failure = co_await explain_read_error(context.backend, *key, reader.error()))
      co_return std::move(*failure);
    co_return co_await open_copy_source(context, source);
  }

  DODECA_CO_RETURN_IF_ERROR(context.check_client_waits());
  const WriteRecord& record = (*reader)->get_record();
  DODECA_CO_RETURN_IF_ERROR(context.access.authorize_object(record.version->attributes));
  if (record.version->extension->is_delete_marker)
    co_return make_s3_error(kInvalidRequest, "the copy source is a delete marker");
  DODECA_CO_RETURN_IF_ERROR(validate_copy_conditions(request, record.version->attributes));
  const auto [begin, end] = (*reader)->get_interval();
  if (*range && (*range)->length != end - begin) {
    co_return add_elements(
        make_s3_error(kInvalidRange, "x-amz-copy-source-range exceeds the source's size={}",
                      record.get_object_size()),
        {{"RangeRequested", *request.find_header("x-amz-copy-source-range")},
         {"ActualObjectSize", record.get_object_size()}});
  }
  co_return std::move(*reader);
}

HttpResponse make_copy_response(const ObjectAttributes& attributes, bool is_part) {
  XmlWriter xml(is_part ? "CopyPartResult" : "CopyObjectResult");
  xml.add_element("LastModified", format_xml_date(attributes.modification_time));
  xml.add_element("ETag", quote_etag(attributes.etag));
  add_checksum_element(attributes.metadata, /*has_type=*/!is_part, xml);
  HttpResponse response = xml.finish_response();
  response.add_header("ETag", quote_etag(attributes.etag));
  return response;
}

// Returns the checksum of the source if the request names an algorithm.
Task<S3Result<std::optional<Checksum>>> compute_requested_checksum(OperationContext& context,
                                                                   ObjectReader& reader) {
  const S3Result<const ChecksumAlgorithm*> algorithm = parse_algorithm_header(context.request);
  DODECA_CO_RETURN_IF_ERROR(algorithm);
  if (*algorithm == nullptr) co_return std::nullopt;
  const auto stored = find_checksum(reader.get_record().version->attributes.metadata);
  if (stored && stored->algorithm == *algorithm) co_return stored;
  DODECA_CO_RETURN_IF_ERROR(co_await reserve_copy_buffers(context, reader));
  ObjectHasher hasher(*algorithm);
  DODECA_CO_RETURN_IF_ERROR(co_await copy_bytes(context, reader, nullptr, hasher));
  co_return hasher.finish().checksum;
}

// `checksum` is set if the request names an algorithm.
S3Status apply_self_copy(OperationContext& context, const std::optional<Checksum>& checksum,
                         ObjectAttributes& attributes) {
  DODECA_RETURN_IF_ERROR(context.access.authorize_object(attributes));
  DODECA_RETURN_IF_ERROR(validate_copy_conditions(context.request, attributes));
  S3Result<Metadata> metadata = derive_copy_metadata(context.request, attributes.metadata);
  DODECA_RETURN_IF_ERROR(metadata);
  if (const auto kept_checksum = checksum ? checksum : find_checksum(attributes.metadata))
    store_checksum(*kept_checksum, *metadata);
  metadata->insert(attributes.metadata.extract(kPartListField));
  attributes.metadata = std::move(*metadata);
  attributes.modification_time = context.runtime.get_wall_time();
  return {};
}

// A copy to the same key is a revision: a new write could undo a concurrent overwrite or delete.
OperationTask revise_metadata(OperationContext& context, ObjectReader& reader) {
  const S3Result<std::optional<Checksum>> checksum =
      co_await compute_requested_checksum(context, reader);
  DODECA_CO_RETURN_IF_ERROR(checksum);
  DODECA_CO_RETURN_IF_ERROR(context.check_client_waits());
  S3Status update_status;
  const auto update = [&](ObjectAttributes& attributes) {
    if (*checksum && attributes.etag != reader.get_record().version->attributes.etag) {
      update_status = S3Failure(Error{ErrorCode::kUnavailable,
                                      "the object was replaced during the checksum's computation"});
    } else {
      update_status = WriteConditions(context).evaluate(&attributes);
      if (update_status) update_status = apply_self_copy(context, *checksum, attributes);
    }
    return update_status.has_value();
  };
  const Result<ObjectAttributes> attributes = co_await context.get_object_client().revise_version(
      reader.get_record(), RevisionKind::kMetadata, update, &context.requester);
  if (has_error_code(attributes, ErrorCode::kNotFound))
    co_return convert_read_error(attributes.error(), context.request.key);
  DODECA_CO_RETURN_IF_ERROR(update_status);
  DODECA_CO_RETURN_IF_ERROR(attributes);
  co_return make_copy_response(*attributes, /*is_part=*/false);
}

std::optional<std::string> find_source_version_id(OperationContext& context,
                                                  const ObjectReader& reader) {
  const WriteRecord& source = reader.get_record();
  if (!is_versioned(context.backend, source.key.bucket)) return std::nullopt;
  return format_version_id(get_version_id(*source.version->extension));
}

HttpResponse add_version_headers(OperationContext& context, const ObjectReader& reader,
                                 const Version& copy, HttpResponse response) {
  add_written_version_header(*copy.extension, response);
  if (const std::optional<std::string> id = find_source_version_id(context, reader))
    response.add_header(kSourceVersionIdHeader, *id);
  return response;
}

// Adds a version with the blobs of `reader`, unless the key has another object than `head` by then.
// Returns nothing in that case. `head` is null for an absent or deleted object.
Task<S3Result<std::optional<HttpResponse>>> link_version_after_head(OperationContext& context,
                                                                    ObjectReader& reader,
                                                                    const Version* head,
                                                                    ArrivalOrder& order) {
  const S3Result<std::optional<Checksum>> checksum =
      co_await compute_requested_checksum(context, reader);
  DODECA_CO_RETURN_IF_ERROR(checksum);
  WriteRecord copy = reader.get_record();
  DODECA_CO_RETURN_IF_ERROR(
      co_await context.quota.reserve_write(context.get_object_key(), copy.get_object_size()));
  ObjectAttributes& attributes = copy.version->attributes;
  DODECA_CO_RETURN_IF_ERROR(apply_self_copy(context, *checksum, attributes));
  S3Result<Boxed<ObjectLock>> lock = co_await parse_lock_headers(context);
  DODECA_CO_RETURN_IF_ERROR(lock);
  attributes.lock = std::move(*lock);
  attributes.superseded_date = {};
  DODECA_CO_RETURN_IF_ERROR(context.check_client_waits());
  S3Status refusal;
  const auto is_allowed = [&](const ConditionSubject* object) {
    refusal = WriteConditions(context).evaluate(object);
    if (!refusal || object == nullptr || head == nullptr)
      return refusal && object == nullptr && head == nullptr;
    return object->history_id == get_history_id(*head) &&
           object->metadata == head->attributes.metadata;
  };
  const Result<Version> version = co_await context.backend.find_version_client()->link_version(
      std::move(copy), is_allowed, &order);
  if (has_error_code(version, ErrorCode::kConditionFailed)) DODECA_CO_RETURN_IF_ERROR(refusal);
  if (has_error_code(version, ErrorCode::kConditionFailed) ||
      has_error_code(version, ErrorCode::kFailedPrecondition)) {
    co_return std::nullopt;
  }
  DODECA_CO_RETURN_IF_ERROR(version);
  co_return add_version_headers(context, reader, *version,
                                make_copy_response(version->attributes, /*is_part=*/false));
}

OperationTask run_self_copy_attempts(OperationContext& context, const Resource& source,
                                     std::unique_ptr<ObjectReader> reader, ArrivalOrder& order) {
  for (int attempt_count = 0; attempt_count < kMaxSelfCopyAttemptCount; ++attempt_count) {
    std::optional<Version> head;
    if (!source.parameters.empty()) {
      Result<WriteRecord> record =
          co_await context.get_object_client().get_record(context.get_object_key());
      if (!has_error_code(record, ErrorCode::kNotFound)) DODECA_CO_RETURN_IF_ERROR(record);
      if (record) head = std::move(record->version);
    }
    if (attempt_count > 0 || !source.parameters.empty()) {
      reader.reset();
      S3Result<std::unique_ptr<ObjectReader>> opened = co_await open_copy_source(context, source);
      DODECA_CO_RETURN_IF_ERROR(opened);
      reader = std::move(*opened);
    }
    if (source.parameters.empty()) head = reader->get_record().version;
    S3Result<std::optional<HttpResponse>> response =
        co_await link_version_after_head(context, *reader, head ? &*head : nullptr, order);
    DODECA_CO_RETURN_IF_ERROR(response);
    if (*response) co_return std::move(**response);
    DODECA_CO_RETURN_IF_ERROR(co_await order.wait_for_predecessors());
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "key={} was written during each of attempt_count={} copies to itself",
                       context.request.key, kMaxSelfCopyAttemptCount);
}

// A write of the key can replace its latest or its null version. So a copy of those to the same key
// must directly follow the head that preceded the read of its source.
OperationTask copy_replaceable_version(OperationContext& context, const Resource& source,
                                       std::unique_ptr<ObjectReader> reader) {
  ArrivalOrder order = context.backend.find_version_client()->make_link_order(context.requester);
  S3Result<HttpResponse> response =
      co_await run_self_copy_attempts(context, source, std::move(reader), order);
  if (!response) order.leave_queue(/*may_take_effect=*/response.error().code.status >= 500);
  co_return response;
}

// A copy that may take long must be ordered, so that its early response can reserve a version id.
bool must_order_copy(OperationContext& context, const ObjectReader& reader) {
  return is_versioning_enabled(context.backend, context.bucket_id) &&
         (reader.get_record().get_object_size() >= kMinLinkedSize || context.pacer.is_active());
}

// Writes an object or a part. `algorithm` may be null.
OperationTask store_copy(OperationContext& context, ObjectReader& reader, ObjectKey key,
                         Metadata metadata, const ChecksumAlgorithm* algorithm) {
  DODECA_CO_RETURN_IF_ERROR(validate_copied_size(reader));
  const auto [begin, end] = reader.get_interval();
  DODECA_CO_RETURN_IF_ERROR(co_await context.quota.reserve_write(key, end - begin));
  DODECA_CO_RETURN_IF_ERROR(co_await reserve_copy_buffers(context, reader));
  const StripeBuffer stripe_buffer = context.reserve_stripe(end - begin);
  const bool is_part = key.kind == KeyKind::kPart;
  S3Result<Boxed<ObjectLock>> lock = co_await parse_lock_headers(context);
  DODECA_CO_RETURN_IF_ERROR(lock);
  WriteConditions conditions(context);
  WriteCondition condition = is_part ? nullptr : conditions.make_condition();
  const std::unique_ptr<ObjectWriter> writer = context.get_object_client().begin_write(
      std::move(key), std::move(condition), &context.requester);
  stripe_buffer.select_layout(*writer);
  ObjectHasher hasher(algorithm);
  DODECA_CO_RETURN_IF_ERROR(co_await copy_bytes(context, reader, writer.get(), hasher));
  DODECA_CO_RETURN_IF_ERROR(context.check_client_waits());
  ObjectAttributes attributes =
      make_attributes(hasher.finish(), std::move(metadata), context.runtime.get_wall_time());
  attributes.lock = std::move(*lock);
  const Status status = co_await writer->commit(attributes);
  if (!status) co_return conditions.convert_error(status.error());
  if (is_part) DODECA_CO_RETURN_IF_ERROR(co_await confirm_upload_incomplete(context));
  attributes.modification_time = writer->get_modification_time();
  co_return add_version_headers(context, reader, writer->get_version(),
                                make_copy_response(attributes, is_part));
}

// Another checksum than the source's needs the bytes. A request that names an algorithm asks for
// the checksum of the whole object, unless that is too large to be rewritten.
bool can_link_source(OperationContext& context, const WriteRecord& source,
                     const ChecksumAlgorithm* algorithm) {
  const Checksum checksum = find_checksum(source.version->attributes.metadata).value_or(Checksum());
  const std::uint64_t size = source.get_object_size();
  const bool needs_whole_checksum = checksum.get_type() == kCompositeType &&
                                    context.request.find_header(kAlgorithmHeader) &&
                                    size <= kMaxObjectSize;
  return size >= kMinLinkedSize &&
         context.backend.get_map()->header.feature_version >= kFeatureVersion4 &&
         algorithm == checksum.algorithm && !needs_whole_checksum;
}

// The copy has the ETag of its source. It has a composite checksum only together with the parts.
OperationTask link_copy(OperationContext& context, ObjectReader& reader, Metadata metadata,
                        const ChecksumAlgorithm* algorithm) {
  const WriteRecord& source = reader.get_record();
  DODECA_CO_RETURN_IF_ERROR(
      co_await context.quota.reserve_write(context.get_object_key(), source.get_object_size()));
  ObjectAttributes attributes{source.version->attributes.etag, context.runtime.get_wall_time(),
                              metadata};
  std::vector<PartRun> part_runs;
  if (const auto checksum = find_checksum(source.version->attributes.metadata)) {
    if (checksum->get_type() == kCompositeType) part_runs = list_part_runs(source);
    if (part_runs.size() > kMaxPartRunCount) part_runs.clear();
    if (checksum->get_type() != kCompositeType || !part_runs.empty())
      store_checksum(*checksum, attributes.metadata);
  }
  S3Result<Boxed<ObjectLock>> lock = co_await parse_lock_headers(context);
  DODECA_CO_RETURN_IF_ERROR(lock);
  attributes.lock = std::move(*lock);
  WriteConditions conditions(context);
  LinkedCopy copy{context.get_object_key(), std::move(attributes), conditions.make_condition(),
                  &context.requester, std::move(part_runs)};
  const Result<Version> version = co_await write_linked_copy(
      context.runtime, context.get_object_client(), source, std::move(copy));
  if (version)
    co_return add_version_headers(context, reader, *version,
                                  make_copy_response(version->attributes, /*is_part=*/false));
  if (version.error().code != ErrorCode::kFailedPrecondition)
    co_return conditions.convert_error(version.error());
  // The source has been replaced, and only its reader still keeps the bytes.
  if (!validate_copied_size(reader))
    co_return conditions.convert_error({ErrorCode::kUnavailable, version.error().message});
  co_return co_await store_copy(context, reader, context.get_object_key(), std::move(metadata),
                                algorithm);
}

}  // namespace

OperationTask copy_object(OperationContext& context) {
  const S3Request& request = context.request;
  const S3Result<Resource> source = parse_copy_source(request);
  DODECA_CO_RETURN_IF_ERROR(source);
  S3Result<std::unique_ptr<ObjectReader>> reader = co_await open_copy_source(context, *source);
  DODECA_CO_RETURN_IF_ERROR(reader);
  DODECA_CO_RETURN_IF_ERROR(validate_self_copy(request, *source));
  const Metadata& source_metadata = (*reader)->get_record().version->attributes.metadata;
  S3Result<Metadata> metadata = derive_copy_metadata(request, source_metadata);
  DODECA_CO_RETURN_IF_ERROR(metadata);
  const auto algorithm = select_copy_checksum(request, source_metadata);
  DODECA_CO_RETURN_IF_ERROR(algorithm);
  WriteConditions conditions(context);
  if (!conditions.empty()) DODECA_CO_RETURN_IF_ERROR(co_await conditions.check_early());
  const bool is_self_copy = make_head_key((*reader)->get_record().key) == context.get_object_key();
  if (is_self_copy && !is_versioned(context.backend, context.bucket_id)) {
    DODECA_CO_RETURN_IF_ERROR(co_await parse_lock_headers(context));
    // A revision directly follows its base, so the conditions apply to that.
    DODECA_CO_RETURN_IF_ERROR(conditions.evaluate(&(*reader)->get_record().version->attributes));
    co_return co_await run_with_keep_alive(context, revise_metadata(context, **reader));
  }
  VersionHeaderOptions options{.write = VersionWrite::kOrdered,
                               .source_version_id = find_source_version_id(context, **reader)};
  if (is_self_copy && (source->parameters.empty() ||
                       parse_version_id(source->parameters[0].value) == kNullVersionId)) {
    co_return co_await run_with_keep_alive(
        context, copy_replaceable_version(context, *source, std::move(*reader)), options);
  }
  if (can_link_source(context, (*reader)->get_record(), *algorithm)) {
    co_return co_await run_with_keep_alive(
        context, link_copy(context, **reader, std::move(*metadata), *algorithm), options);
  }
  if (conditions.empty() && !must_order_copy(context, **reader))
    options.write = VersionWrite::kUnordered;
  co_return co_await run_with_keep_alive(
      context,
      store_copy(context, **reader, context.get_object_key(), std::move(*metadata), *algorithm),
      options);
}

OperationTask upload_part_copy(OperationContext& context) {
  const S3Result<Resource> source = parse_copy_source(context.request);
  DODECA_CO_RETURN_IF_ERROR(source);
  S3Result<PartTarget> target = co_await find_part_target(context);
  DODECA_CO_RETURN_IF_ERROR(target);
  const S3Result<std::unique_ptr<ObjectReader>> reader =
      co_await open_copy_source(context, *source);
  DODECA_CO_RETURN_IF_ERROR(reader);
  co_return co_await run_with_keep_alive(
      context, store_copy(context, **reader, std::move(target->key), {}, target->algorithm),
      VersionHeaderOptions{.source_version_id = find_source_version_id(context, **reader)});
}

}  // namespace dodeca::s3
