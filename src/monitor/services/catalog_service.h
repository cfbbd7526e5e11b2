#pragma once

#include "monitor/leader/history_verifier.h"
#include "monitor/services/bucket_arrival_table.h"
#include "protocol/identity_protocol.h"

namespace dodeca {

// The leader's handlers of the requests about buckets, users, access keys and settings. The caller
// has confirmed the leadership.
class CatalogService {
 public:
  CatalogService(LeaderContext& context, HistoryVerifier& verifier)
      : context_(context), verifier_(verifier) {}

  Task<Result<EpochResponse>> handle_request(CreateBucketRequest request);
  Task<Result<DeleteBucketResponse>> handle_request(DeleteBucketRequest request);
  Task<Result<EpochResponse>> handle_request(SetBucketCorsRequest request);
  Task<Result<EpochResponse>> handle_request(ChangeBucketRequest request);
  Task<Result<EpochResponse>> handle_request(RecordRestoreRequest request);
  Task<Result<LeaderTime>> handle_request(GetLeaderTimeRequest request);
  Task<Result<EpochResponse>> handle_request(ChangeIdentityRequest request);
  Task<Result<CreateKeyRequest::Response>> handle_request(CreateKeyRequest request);
  Task<Result<ChangeResponse>> handle_request(ImportKeyRequest request);
  Task<Result<ListKeysRequest::Response>> handle_request(ListKeysRequest request);
  Task<Result<ChangeResponse>> handle_request(RevokeKeyRequest request);
  Task<Result<SettingsResponse>> handle_request(GetSettingsRequest request);
  Task<Result<SettingsResponse>> handle_request(SetSettingRequest request);

 private:
  // Each applied command copies the map, and a monitor applies all committed ones in one step.
  static constexpr std::size_t kMaxRunningCommandCount = 8;

  // Waits for its turn among the requests of S3 clients. With `may_refuse`, it returns kOverloaded
  // instead of waiting for long.
  Task<Result<Epoch>> commit_catalog_command(Command command, ChangeOrigin origin,
                                             bool may_refuse = true);

  // The same for a command that `check_limits` must accept on the map that it changes.
  Task<Result<Epoch>> commit_limited_command(Command command, ChangeOrigin origin,
                                             std::function<Status()> check_limits);

  // Adds the session secret of a user's key.
  Task<Result<Epoch>> commit_key(command::CreateKey command, ChangeOrigin origin,
                                 std::uint32_t max_user_key_count = 0);

  Status admit_change(const ChangeBucketRequest::Change& change, const LeaderArrival& arrival);

  LeaderContext& context_;
  HistoryVerifier& verifier_;
  Semaphore command_permits_{kMaxRunningCommandCount};
  Semaphore limited_command_mutex_{1};
  BucketArrivalTable arrivals_;
};

}  // namespace dodeca
