#include "monitor/services/bucket_arrival_table.h"

namespace dodeca {
namespace {

// A leader does not know the arrivals that its predecessor has admitted, and the records of
// object/bucket_arrivals.h do not outlast restarts. A request may have waited this long for the
// election.
constexpr Duration kMaxAgeAtElection = 2s;

}  // namespace

Status BucketArrivalTable::admit_change(const std::string& bucket_name,
                                        const LeaderArrival& arrival, std::uint64_t leadership_id) {
  if (arrival.leadership_id != leadership_id)
    return make_error(ErrorCode::kStaleEpoch, "the arrival is by the clock of another leader");
  LeaderArrival& latest = latest_arrivals_.put_value(bucket_name);
  if (latest.leadership_id != leadership_id) latest = {leadership_id, -kMaxAgeAtElection};
  if (arrival.max_time < latest.min_time) {
    return make_error(ErrorCode::kSuperseded,
                      "the request was delayed, and a later one may have changed {} meanwhile",
                      bucket_name);
  }
  latest.min_time = std::max(latest.min_time, arrival.min_time);
  return {};
}

}  // namespace dodeca
