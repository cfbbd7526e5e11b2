#include "object/bucket_arrivals.h"

#include "record/group_range.h"

namespace dodeca {
namespace {

constexpr Duration kQueryTimeout = 3s;
constexpr int kMaxQueryCount = 3;
// The monitors keep the arrivals like those of the retries of one invocation, which merge.
constexpr std::uint64_t kQueryNumber = 1;
constexpr std::uint64_t kRecordNumber = 2;

Task<Status> run_query(ClusterConnection& connection, const std::string& name, std::uint64_t number,
                       AttemptQuery& query) {
  query.attempt = {compute_long_key_hash({BucketId{}, name}), number};
  connection.submit_attempt_query(query);
  return connection.wait_for_attempt_query(query,
                                           connection.get_runtime().get_time() + kQueryTimeout);
}

}  // namespace

Task<Status> record_bucket_arrival(ClusterConnection& connection, std::string name,
                                   RequestArrival arrival) {
  AttemptQuery query;
  query.arrival_time = arrival.estimated_time;
  co_return co_await run_query(connection, name, kRecordNumber, query);
}

Task<Status> check_no_later_bucket_arrival(ClusterConnection& connection, std::string name,
                                           RequestArrival arrival) {
  Runtime& runtime = connection.get_runtime();
  const TimePoint max_time = arrival.get_min_time() + kMaxPromptWriteAge;
  for (int query_count = 0; query_count < kMaxQueryCount; ++query_count) {
    const TimePoint start_time = runtime.get_time();
    if (start_time <= max_time) co_return Status{};
    AttemptQuery query;
    query.arrival_time = start_time;
    DODECA_CO_RETURN_IF_ERROR(co_await run_query(connection, name, kQueryNumber, query));
    // The answer dates the record too early, by at most the duration of the query.
    if (query.max_arrival_time <= max_time - (runtime.get_time() - start_time)) co_return Status{};
    if (query.max_arrival_time > max_time) break;
  }
  co_return make_error(ErrorCode::kSuperseded,
                       "the request was delayed, and a later one may have changed {} meanwhile",
                       name);
}

}  // namespace dodeca
