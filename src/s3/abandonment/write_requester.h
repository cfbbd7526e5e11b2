#pragma once

#include "s3/abandonment/attempt_tracker.h"
#include "s3/authentication/signature.h"
#include "s3/request/object_metadata.h"

namespace dodeca::s3 {

// Decides whether the client of one request has abandoned its write: by a close of the connection,
// or by a later attempt. docs/abandoned-writes.md has the rules.
class WriteRequester final : public Requester {
 public:
  // `start_time` is when the handler began. The references must outlive this.
  WriteRequester(Runtime& runtime, Backend& backend, const HttpRequest& request,
                 HttpExchange& exchange, TimePoint start_time)
      : runtime_(runtime),
        backend_(backend),
        request_(request),
        exchange_(exchange),
        start_time_(start_time) {}

  // Call for a write, after its authentication. `writes_keys` is false for a change of a bucket.
  void begin_write(const Authorization& authorization, bool writes_keys);
  // Call once the name of the bucket is resolved.
  void set_bucket(BucketId bucket) { bucket_ = bucket; }
  AttemptTracker& get_attempt_tracker() { return attempt_tracker_; }
  // Declares that the body is the content of `key`. If the request is presigned or from ffmpeg, a
  // close after the body then cancels it only if it might undo an acknowledged write.
  void begin_upload(const ObjectKey& key);

  // Fails for a write whose client has closed the connection.
  Status check_connection() const;
  // The same check after the last byte that the operation reads. The first call waits for a close
  // that may be in transit.
  Task<Status> finish_request();

  RequestArrival get_arrival() const override { return arrival_.value(); }
  Task<Status> check_cancellation() override;
  // Marks an upload whose client has closed the connection.
  void amend_attributes(ObjectAttributes& attributes) const override;

 private:
  bool closes_after_request() const;
  bool detect_close() const;
  Status check_bucket_precedes_request();
  std::optional<Duration> get_header_age() const;
  Task<Status> check_closed_upload();
  bool is_before_upload(WallTime version_date) const;
  WallTime estimate_min_send_time() const;
  WallTime convert_to_wall_time(TimePoint time) const;

  Runtime& runtime_;
  Backend& backend_;
  const HttpRequest& request_;
  HttpExchange& exchange_;
  TimePoint start_time_;
  AttemptTracker attempt_tracker_{runtime_, backend_};
  bool writes_keys_ = false;
  std::optional<BucketId> bucket_;
  std::optional<RequestArrival> arrival_;    // Set by finish_request.
  bool is_presigned_ = false;                // Also for a form. Only then are the next two set.
  std::optional<WallSeconds> signing_time_;  // Signature Version 2 has none.
  std::unique_ptr<ObjectKey> upload_key_;
  bool is_closed_on_arrival_ = false;  // Set by finish_request, only with upload_key_.
};

}  // namespace dodeca::s3
