#pragma once

#include "monitor/leader/leader_context.h"

namespace dodeca {

// The leader's handlers of the requests about buckets, access keys and settings. The caller has
// confirmed the leadership.
class CatalogService {
 public:
  explicit CatalogService(LeaderContext& context) : context_(context) {}

  Task<Result<EpochResponse>> handle_request(CreateBucketRequest request);
  Task<Result<DeleteBucketResponse>> handle_request(DeleteBucketRequest request);
  Task<Result<EpochResponse>> handle_request(SetBucketCorsRequest request);
  Task<Result<EpochResponse>> handle_request(ConfigureVersioningRequest request);
  Task<Result<CreateKeyRequest::Response>> handle_request(CreateKeyRequest request);
  Task<Result<ChangeResponse>> handle_request(ImportKeyRequest request);
  Task<Result<ListKeysRequest::Response>> handle_request(ListKeysRequest request);
  Task<Result<ChangeResponse>> handle_request(RevokeKeyRequest request);
  Task<Result<SettingsResponse>> handle_request(GetSettingsRequest request);
  Task<Result<SettingsResponse>> handle_request(SetSettingRequest request);

 private:
  LeaderContext& context_;
};

}  // namespace dodeca
