#include "object/multipart/later_part_check.h"

#include "cluster/clock_round.h"
#include "object/multipart/part_listing.h"
#include "record/index_name.h"

namespace dodeca {

Task<Status> check_no_later_part(Proposer& proposer, UploadId upload_id) {
  if (proposer.requester == nullptr) co_return Status{};
  ClusterConnection& connection = proposer.connection;
  const TimePoint max_time = proposer.requester->get_arrival().get_min_time() + kMaxPromptWriteAge;
  if (connection.get_runtime().get_time() <= max_time) co_return Status{};
  const Result<std::vector<PartVersion>> parts = co_await read_part_versions(
      proposer.context, make_upload_key(proposer.record.key, upload_id), {});
  DODECA_CO_RETURN_IF_ERROR(parts);
  const WallTime max_date = co_await read_earliest_date(connection, proposer.record.key, max_time);
  for (const PartVersion& part : *parts) {
    if (part.attributes.modification_time <= max_date) continue;
    co_return make_error(ErrorCode::kSuperseded,
                         "the request was delayed, and part_number={} was uploaded meanwhile",
                         part.number);
  }
  co_return Status{};
}

}  // namespace dodeca
