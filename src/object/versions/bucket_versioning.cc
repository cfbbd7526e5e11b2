#include "object/versions/bucket_versioning.h"

#include "object/list/listing.h"

namespace dodeca {

Task<Status> configure_versioning(ClusterConnection& connection,
                                  ConfigureVersioningRequest request) {
  constexpr Duration kLeaderTimeout = 5s;  // Longer than an election.
  const TimePoint deadline = connection.get_runtime().get_time() + kLeaderTimeout;
  const Result<EpochResponse> response = co_await connection.call_leader(request, deadline);
  DODECA_CO_RETURN_IF_ERROR(response);
  DODECA_CO_RETURN_IF_ERROR(co_await connection.fetch_epoch(response->epoch, deadline));
  if (!request.is_enabled && !request.default_retention) co_return Status{};
  // The owners that get the map then fence the stale gateways.
  const auto client = ObjectClient::create(connection);
  co_return co_await pass_all_fences(connection, *client, request.bucket_id);
}

}  // namespace dodeca
