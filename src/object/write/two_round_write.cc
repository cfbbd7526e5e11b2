#include "object/write/two_round_write.h"

#include "common/rare_path.h"
#include "object/cache/commit_validation.h"
#include "object/read/quorum_read.h"
#include "object/rounds/commit_round.h"
#include "object/rounds/notice_round.h"
#include "object/rounds/stage_round.h"
#include "object/rounds/write_back_round.h"
#include "object/versioning/version_label.h"
#include "record/acceptance.h"
#include "record/index_name.h"
#include "record/register_key.h"
#include "record/version_date.h"
#include "record/withdrawal.h"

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
  if (phase_ == Phase::kCommitting) {
    DODECA_CO_RETURN_IF_ERROR(co_await check_repeated_commit(route));
  } else {
    // Versioning can be enabled during these steps.
    do {
      if (lacks_stored_ticket()) DODECA_CO_RETURN_IF_ERROR(co_await store_ticket(route));
      if (requester_ != nullptr)
        DODECA_CO_RETURN_IF_ERROR(co_await requester_->check_cancellation());
      if (!arrival_order_.may_commit()) {
        const Result<ArrivalOrder::Position> position =
            co_await arrival_order_.find_position(/*is_cancellable=*/true);
        DODECA_CO_RETURN_IF_ERROR(position);
        if (*position == ArrivalOrder::Position::kOverwritten)
          co_return co_await finish_as_overwritten(route);
      }
    } while (lacks_stored_ticket());
    if (requester_ != nullptr) DODECA_CO_RETURN_IF_ERROR(requester_->check_label());
    label_version(*connection_.get_map(), record_.key, version_);
  }
  phase_ = Phase::kCommitting;
  CommitValidation validation(connection_, version_.tag);
  bool is_disputed = false;
  const auto observe_response = [&](SlotIndex slot, const PutWriteResponse& response) {
    validation.add_response(slot, response);
    is_disputed |= response.is_disputed;
  };
  DODECA_CO_RETURN_IF_ERROR(co_await run_commit_round(
      connection_, route, transfer_, get_committed_record(), std::cref(observe_response)));
  if (is_disputed) DODECA_CO_RETURN_IF_ERROR(co_await settle_disputed_commit(route));
  read_mark_ = validation.take_mark(route);
  if (transfer_.has_other_versions) {
    WriteRecord record = get_committed_record();
    if (!needs_head_refresh(*connection_.get_map(), record, transfer_.highest_tag))
      send_saved_notice(connection_, route, std::move(record));
  }
  if (ticket_record_) send_record(connection_, route, make_withdrawal(*ticket_record_));
  co_return Status{};
}

bool TwoRoundWrite::needs_stored_ticket() const {
  const ClusterMap& map = *connection_.get_map();
  const BucketVersioning* versioning = map.find_versioning(record_.key.bucket);
  return versioning != nullptr && versioning->is_enabled && record_.key.kind == KeyKind::kObject &&
         map.header.feature_version >= kFeatureVersion5;
}

bool TwoRoundWrite::lacks_stored_ticket() const {
  return needs_stored_ticket() && *record_.ticket != get_history_id(version_.tag, {}) &&
         !is_ticket_record_stored_;
}

Task<Status> TwoRoundWrite::store_ticket(const GroupRoute& route) {
  count_rare_path("write stores its raised ticket");
  if (!ticket_record_) {
    ticket_record_ = std::make_unique<WriteRecord>(
        WriteRecord{.id = {record_.id.timestamp_us, connection_.get_runtime().generate_random()},
                    .begin_epoch = record_.begin_epoch,
                    .key = record_.key,
                    .ticket = get_history_id(version_.tag, {})});
  }
  RecordTransfer transfer(connection_, /*may_be_stored=*/true);
  DODECA_CO_RETURN_IF_ERROR(co_await arrival_order_.run_in_queue(
      run_stage_round(connection_, route, transfer, {.record = *ticket_record_})));
  is_ticket_record_stored_ = true;
  // An ordered write that has listed the tickets meanwhile has entered the queue before this query.
  co_return co_await arrival_order_.run_query();
}

// An owner that has restarted would accept a commit that the others refuse as overtaken.
Task<Status> TwoRoundWrite::check_repeated_commit(const GroupRoute& route) {
  if (transfer_.highest_tag >= version_.tag || arrival_order_.may_commit()) co_return Status{};
  const Result<ArrivalOrder::Position> position =
      co_await arrival_order_.find_position(/*is_cancellable=*/false);
  // kSuperseded would promise that the write has no effect.
  if (has_error_code(position, ErrorCode::kSuperseded))
    co_return make_error(ErrorCode::kUnavailable, "{}", position.error().message);
  if (position != ArrivalOrder::Position::kOverwritten)
    co_return position.map([](ArrivalOrder::Position) {});
  // As after the stage, a commit below the key's version undoes nothing.
  ReadContext context{connection_};
  const auto latest = co_await read_highest_record(context, route, record_.key);
  DODECA_CO_RETURN_IF_ERROR(latest);
  if (*latest && (*latest)->version->tag >= version_.tag) co_return Status{};
  co_return make_error(ErrorCode::kUnavailable, "a later write has overtaken the repeated commit");
}

Task<Status> TwoRoundWrite::settle_disputed_commit(const GroupRoute& route) {
  count_rare_path("commit is disputed");
  ReadContext context{connection_};
  const auto latest = co_await read_highest_record(context, route, record_.key);
  DODECA_CO_RETURN_IF_ERROR(latest);
  if (*latest && (*latest)->id == record_.id) co_return Status{};
  co_return make_error(ErrorCode::kUnavailable, "a later write has overtaken the commit");
}

// The response promises that the older versions never return, so the later one must be saved first.
Task<Status> TwoRoundWrite::finish_as_overwritten(const GroupRoute& route) {
  count_rare_path("delayed write counts as overwritten");
  arrival_order_.leave_queue(/*may_take_effect=*/false);
  ReadContext context{connection_};
  auto latest = co_await read_highest_record(context, route, record_.key);
  DODECA_CO_RETURN_IF_ERROR(latest);
  // A rebase is above the ticket too, and overwrites nothing.
  if (record_.key.kind == KeyKind::kObject &&
      connection_.get_map()->header.feature_version >= kFeatureVersion5) {
    const auto rebase = co_await read_highest_record(
        context, route, make_register_key(record_.key, Register::kRebase));
    DODECA_CO_RETURN_IF_ERROR(rebase);
    if (*rebase && (*rebase)->version->tag > version_.tag) {
      co_return make_error(ErrorCode::kSuperseded, "a later write has overtaken the request");
    }
  }
  if (WallTime& time = version_.attributes.modification_time; *latest)
    time = limit_overwritten_date(time, (*latest)->version->attributes);
  // Otherwise a checkpoint has passed the tombstone, or the upload of the part is closed.
  const Epoch horizon = connection_.get_map()->get_group(route.group).checkpoint.horizon;
  if (*latest && !is_due_tombstone(**latest, horizon)) {
    if (!(*latest)->is_saved) {
      DODECA_CO_RETURN_IF_ERROR(co_await save_read_record(connection_, route, std::move(**latest)));
    }
    send_record(connection_, route, make_withdrawal(record_));
  }
  phase_ = Phase::kOverwritten;
  co_return Status{};
}

}  // namespace dodeca
