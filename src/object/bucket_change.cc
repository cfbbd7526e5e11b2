#include "object/bucket_change.h"

#include "bucket/cors_section.h"
#include "bucket/lifecycle.h"
#include "object/bucket_arrivals.h"
#include "object/expiry/staged_expiries.h"

namespace dodeca {
namespace {

// Longer than a leader election.
constexpr Duration kChangeTimeout = 5s;

Task<Result<LeaderArrival>> fetch_arrival(ClusterConnection& connection, RequestArrival arrival,
                                          TimePoint deadline) {
  Runtime& runtime = connection.get_runtime();
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    TimePoint send_time;
    const Result<LeaderTime> time = co_await connection.call_leader(
        GetLeaderTimeRequest{}, deadline, [&](auto&) { send_time = runtime.get_time(); });
    DODECA_CO_RETURN_IF_ERROR(time);
    // The leader has read its clock at some time during the call, so a stall dates the request too
    // early.
    const TimePoint now = runtime.get_time();
    if (is_first_attempt && now - send_time > kMaxPromptWriteAge / 2) continue;
    const Duration min_time = time->since_election - (now - arrival.estimated_time);
    co_return LeaderArrival{time->leadership_id, min_time,
                            min_time - arrival.max_read_delay + kMaxPromptWriteAge};
  }
}

template <class Request>
Task<Result<Epoch>> send_request(ClusterConnection& connection, Request request,
                                 TimePoint deadline) {
  const auto response = co_await connection.call_leader(std::move(request), deadline);
  DODECA_CO_RETURN_IF_ERROR(response);
  co_return response->epoch;
}

// The leader may take kMaxPersistenceTime beyond `deadline` for its response.
template <class Request>
Task<Result<Epoch>> send_with_arrival(ClusterConnection& connection, Request request,
                                      std::string name, bool is_deletion,
                                      const Requester* requester, TimePoint deadline) {
  while (true) {
    if (requester != nullptr) {
      const Result<LeaderArrival> arrival =
          co_await fetch_arrival(connection, requester->get_arrival(), deadline);
      DODECA_CO_RETURN_IF_ERROR(arrival);
      request.arrival = *arrival;
      // The leader knows neither the arrivals before its election nor those of a CreateBucket that
      // has found its bucket.
      if (arrival->max_time < 0s || is_deletion) {
        DODECA_CO_RETURN_IF_ERROR(
            co_await check_no_later_bucket_arrival(connection, name, requester->get_arrival()));
      }
      DODECA_CO_RETURN_IF_ERROR(
          co_await record_bucket_arrival(connection, name, requester->get_arrival()));
    }
    const Result<Epoch> epoch =
        co_await send_request(connection, request, deadline + kMaxPersistenceTime);
    if (!has_error_code(epoch, ErrorCode::kStaleEpoch)) co_return epoch;
  }
}

Task<Result<Epoch>> send_version3_request(ClusterConnection& connection,
                                          ChangeBucketRequest::Change change, TimePoint deadline) {
  if (auto* creation = std::get_if<CreateBucketRequest>(&change))
    co_return co_await send_request(connection, std::move(*creation), deadline);
  if (auto* deletion = std::get_if<DeleteBucketRequest>(&change))
    co_return co_await send_request(connection, std::move(*deletion), deadline);
  if (std::holds_alternative<SetBucketVersioning>(change)) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "versioning needs feature_version={}; run dodeca cluster upgrade",
                         kFeatureVersion4);
  }
  auto& [section, origin, is_revocation, base_revision] = std::get<SetBucketConfiguration>(change);
  Result<std::vector<CorsRule>> rules = convert_to_version3_rules(section);
  DODECA_CO_RETURN_IF_ERROR(rules);
  co_return co_await send_request(
      connection,
      SetBucketCorsRequest{section.bucket_name, section.bucket_id, std::move(*rules), origin},
      deadline);
}

}  // namespace

Task<Result<Epoch>> change_bucket(ClusterConnection& connection, ChangeBucketRequest::Change change,
                                  const Requester* requester) {
  const TimePoint deadline = connection.get_runtime().get_time() + kChangeTimeout;
  if (connection.get_map()->header.feature_version < kFeatureVersion4)
    co_return co_await send_version3_request(connection, std::move(change), deadline);
  const auto* setting = std::get_if<SetBucketConfiguration>(&change);
  const Result<Epoch> epoch = co_await send_with_arrival(
      connection, ChangeBucketRequest{change}, find_changed_name(change, *connection.get_map()),
      std::holds_alternative<DeleteBucketRequest>(change), requester, deadline);
  if (!epoch || setting == nullptr || setting->change.section_name != LifecycleSection::kName)
    co_return epoch;
  DODECA_CO_RETURN_IF_ERROR(
      co_await connection.fetch_epoch(*epoch, connection.get_runtime().get_time() + kRetryTimeout));
  DODECA_CO_RETURN_IF_ERROR(co_await end_bucket_expiries(connection, setting->change.bucket_id));
  co_return epoch;
}

Task<Result<Epoch>> change_identity(ClusterConnection& connection, ChangeIdentityRequest request,
                                    const Requester& requester) {
  std::string name = request.change.name;
  return send_with_arrival(connection, std::move(request), std::move(name), /*is_deletion=*/false,
                           &requester, connection.get_runtime().get_time() + kChangeTimeout);
}

}  // namespace dodeca
