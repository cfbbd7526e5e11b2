#include "object/write/two_round_write.h"

#include "object/rounds/commit_round.h"
#include "object/rounds/notice_round.h"
#include "record/index_name.h"

namespace dodeca {

Task<Result<UploadId>> TwoRoundWrite::commit_new_upload(ObjectAttributes attributes) {
  DODECA_CO_RETURN_IF_ERROR(co_await begin_under_active_placement());
  // An append-only key must not be able to guess the uploads of others from its request ids.
  connection_.get_runtime().fill_secure_random(
      {reinterpret_cast<char*>(&record_.id.random), sizeof(record_.id.random)});
  record_.key = make_upload_key(record_.key, {record_.id, record_.begin_epoch});
  DODECA_CO_RETURN_IF_ERROR(co_await commit(std::move(attributes)));
  co_return record_.key.upload_id;
}

Task<Status> TwoRoundWrite::run_attempt(const GroupRoute& route) {
  DODECA_CO_RETURN_IF_ERROR(co_await run_stage(route));
  DODECA_CO_RETURN_IF_ERROR(co_await check_cancellation(is_cancelled_));
  DODECA_CO_RETURN_IF_ERROR(
      co_await run_commit_round(connection_, route, transfer_, get_committed_record()));
  if (transfer_.has_other_versions) send_saved_notice(connection_, route, get_committed_record());
  co_return Status{};
}

}  // namespace dodeca
