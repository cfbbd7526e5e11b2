#pragma once

// What the S3 operations share. Each feature has a directory with its operations and their routes,
// and an entry in routing/route_table.cc.

#include "s3/abandonment/write_requester.h"
#include "s3/limits/buffer_share.h"
#include "s3/limits/quota_enforcer.h"
#include "s3/operations/bucket_lookup.h"
#include "s3/reporting/access_log.h"
#include "s3/request/xml.h"
#include "s3/transfer/memory_budget.h"
#include "s3/transfer/payload.h"
#include "s3/transfer/stripe_buffer.h"

namespace dodeca::s3 {

// Of one PUT, copy or part.
inline constexpr std::uint64_t kMaxObjectSize = std::uint64_t{5} << 30;
// What a GET or a copy reserves before it knows the size of the object.
inline constexpr std::uint64_t kInitialReservationSize = 128 * 1024;

// The data, its parity and a partial row.
inline std::uint64_t get_upload_window_size(std::uint64_t object_size) {
  return std::min(2 * object_size, kUploadWindowSize);
}

struct XmlBodyOptions {
  std::size_t max_size = kMaxXmlSize;
  std::size_t max_element_count = kMaxXmlElementCount;
  PayloadOptions payload;
};

class Authorizer;
class BytePacer;
class FormUpload;

// A request that has passed Authorizer::authorize_route.
struct OperationContext {
  ObjectKey get_object_key() const { return {bucket_id, request.key}; }
  ObjectClient& get_object_client() const { return backend.get_object_client(); }
  // For the event of a change of a bucket.
  ChangeOrigin get_origin() const { return record.get_change_origin(); }
  // Fails for a write whose client has timed out: it may have repeated the write and gone on.
  S3Status check_client_waits() const;
  // Precedes a change of a bucket, so that a wait for the monitors ends with a check of the client.
  // Returns kSuperseded if the request is too old by then.
  Task<Status> wait_for_leader() const;
  // Replaces `reservation`. The old one is released first, so that waiters cannot deadlock.
  Task<S3Status> reserve_memory(std::uint64_t size);
  // The step of reserve_memory after a failure of buffer_claim.try_claim_buffer.
  Task<S3Status> wait_for_buffer_share(std::size_t size);
  // Returns the memory for the stripes of an upload, after reserve_memory.
  StripeBuffer reserve_stripe(std::optional<std::uint64_t> blob_size);
  // Reads and verifies the body.
  Task<S3Result<std::string>> read_body(std::size_t max_size, PayloadOptions options = {});
  // Returns nothing if the body is empty.
  Task<S3Result<std::optional<XmlElement>>> read_xml_body(std::string_view root_name,
                                                          XmlBodyOptions options = {});

  Runtime& runtime;
  Backend& backend;
  MemoryBudget& memory_budget;
  std::string_view region;
  const S3Request& request;
  HttpExchange& exchange;
  AccessRecord& record;
  WriteRequester& requester;
  SignatureChain signatures;
  const KeyScope& key_scope;  // Of `access`.
  Authorizer& access;
  const BytePacer& pacer;   // An operation paces what it writes, and the service the response.
  QuotaReservation& quota;  // An operation reserves each object or part that it writes.
  BufferShare::Claim& buffer_claim;
  BucketId bucket_id{};  // Set if the route requires an existing bucket.
  std::optional<MemoryBudget::Reservation> reservation;
  FormUpload* form = nullptr;  // Set if `request` stands for a form upload.
};

using OperationTask = Task<S3Result<HttpResponse>>;

// Converts an error of get_record or open_object.
S3Failure convert_read_error(const Error& error, std::string_view key);
// Returns the version of the object that the request names, and authorizes the access to it.
Task<S3Result<WriteRecord>> read_record(OperationContext& context,
                                        CachePolicy policy = CachePolicy::kValidate);
// The cluster is one account, which owns every bucket and object.
inline constexpr std::string_view kOwnerId = "dodeca";
void add_owner_element(XmlWriter& xml, std::string_view name = "Owner");

}  // namespace dodeca::s3
