#include "object/write/staged_write.h"

#include "map/availability.h"
#include "object/rounds/notice_round.h"
#include "object/rounds/stage_round.h"
#include "object/rounds/write_id.h"
#include "object/versioning/head_refresh.h"
#include "object/versioning/version_label.h"
#include "object/write/write_preparation.h"
#include "record/staged_expiry.h"
#include "record/version_date.h"
#include "record/withdrawal.h"

namespace dodeca {
namespace {

constexpr Duration kProbeTimeout = 3s;

}  // namespace

StagedWrite::StagedWrite(ClusterConnection& connection, ObjectKey key, QueueEntry entry,
                         Requester* requester, ArrivalOrder* shared_order)
    : connection_(connection),
      record_{.id = draw_write_id(connection.get_runtime()), .key = std::move(key)},
      dating_(/*follows_base=*/!entry.has_own_tag),
      requester_(requester),
      own_order_(connection, requester, entry),
      arrival_order_(shared_order != nullptr ? *shared_order : own_order_) {}

Task<Status> StagedWrite::append(Buffer data) {
  if (record_.begin_epoch == 0) {
    DODECA_CO_RETURN_IF_ERROR(co_await begin_under_active_placement());
  }
  co_return co_await upload_.append(std::move(data));
}

Task<Status> StagedWrite::commit(ObjectAttributes attributes) {
  return save_version({.attributes = std::move(attributes)});
}

Task<Status> StagedWrite::commit_tombstone() { return save_version({.is_tombstone = true}); }

Task<Status> StagedWrite::commit_expiry(ExpiryCheck check) {
  expiry_check_ = std::move(check);
  mark_as_expiry(record_, connection_.get_map()->header.feature_version);
  return commit_tombstone();
}

WriteRecord StagedWrite::get_committed_record() const {
  WriteRecord record = record_;
  record.version = version_;
  record.is_staged_deletion = false;
  record.ticket = {};
  if (connection_.get_map()->header.feature_version < kFeatureVersion4)
    pack_superseded_date(record.version->attributes);
  return record;
}

Task<Status> StagedWrite::begin_under_active_placement() {
  DODECA_CO_RETURN_IF_ERROR(co_await refresh_map_and_clock(connection_, record_.key));
  if (record_.begin_epoch == 0) correct_id_timestamp(record_.id, connection_.get_clock());
  record_.begin_epoch = connection_.get_map()->epoch;
  co_return Status{};
}

// No owner knows a write whose bytes are all buffered, so an early horizon need not fail it.
bool StagedWrite::should_renew_begin_epoch() const {
  if (upload_.get_size() == 0 || upload_.has_streamed_batches()) return false;
  const MapPointer map = connection_.get_map();
  const GroupId group = get_group_of_key(*map, record_.key);
  return record_.begin_epoch >= map->header.write_horizon &&
         (record_.begin_epoch < get_write_horizon(*map, group) ||
          !get_slots_on_full_disks(*map, group).empty());
}

Task<Status> StagedWrite::save_version(Version version) {
  // A write is committed at most once.
  DODECA_CHECK(std::exchange(phase_, Phase::kStaging) == Phase::kUploading);
  request_time_ = connection_.get_runtime().get_time();
  transfer_.arrival_time =
      requester_ != nullptr ? requester_->get_arrival().estimated_time : request_time_;
  if (record_.begin_epoch == 0 || should_renew_begin_epoch()) {
    DODECA_CO_RETURN_IF_ERROR(co_await begin_under_active_placement());
  }
  if (upload_.end_blob()) co_await upload_.wait_for_last_batch();
  DODECA_CO_RETURN_IF_ERROR(upload_.get_status());
  version_ = std::move(version);
  assign_request_date();
  record_.is_staged_deletion |=
      version_.is_tombstone && !may_add_version(*connection_.get_map(), record_.key);
  transfer_.last_batch = upload_.take_last_batch();
  if (upload_.has_streamed_batches()) {
    transfer_.lane = WriteLane::kStreamed;
  } else if (record_.blobs.empty()) {
    transfer_.missing_piece_policy = MissingPiecePolicy::kResend;
  }
  if (upload_.get_size() > 0) record_.blobs = {upload_.get_blob()};
  int attempt_count = 0;
  const auto attempt = [&](const GroupRoute& route) {
    transfer_.is_repeated = ++attempt_count > 1;
    return run_attempt(route);
  };
  Status status;
  // Neither the owners' queues nor the repair of linked blobs has a timeout while it advances.
  do {
    const TimePoint deadline = connection_.get_runtime().get_time() + kRetryTimeout;
    status = co_await retry_while_fenced(connection_, record_.key, deadline, attempt);
  } while (!status && !transfer_.has_lost_blob() &&
           (transfer_.take_repair_progress() ||
            (transfer_.is_fenced && transfer_.requests.take_wait_flag() &&
             has_reachable_write_quorum(connection_, record_.key,
                                        SlotSet::make_full() - transfer_.unsynced_slots))));
  if (status && phase_ != Phase::kOverwritten) phase_ = Phase::kSaved;
  if (!status) own_order_.leave_queue(has_tag() && may_take_effect(status.error()));
  if (!status && phase_ != Phase::kCommitting) withdraw_ticket();
  if (is_saved() && connection_.get_map()->find_versioning(record_.key.bucket) != nullptr)
    co_return co_await finish_versioned_write(connection_, get_committed_record(),
                                              transfer_.highest_tag);
  // A failed batch explains why the owners lack pieces.
  co_return status || upload_.get_status() ? status : upload_.get_status();
}

Task<Result<Duration>> StagedWrite::run_stage(const GroupRoute& route) {
  staged_slots_ = {};
  const TimePoint start_time = connection_.get_runtime().get_time();
  ClockSamples samples(start_time);
  const auto observe_response = [&](SlotIndex slot, const PutWriteResponse& response) {
    if (response.wall_time) samples.add_time(slot, *response.wall_time);
    observe_stage_response(route, slot, response);
  };
  PutWriteRequest request{.record = record_};
  if (!has_tag() && counts_as_arrival_) request.request_age = start_time - *transfer_.arrival_time;
  arrival_order_.prepare_stage(route, dating_.compute_proposal(route, Tag(), version_),
                               *transfer_.arrival_time, request);
  // An owner keeps the record of the first stage that it gets.
  if (!transfer_.is_repeated && needs_stored_ticket()) {
    const Ticket& ticket = request.queue_entry->ticket;
    request.record.ticket = record_.ticket = VersionId{ticket.epoch, ticket.counter, ticket.id};
  }
  DODECA_CO_RETURN_IF_ERROR(co_await run_stage_round(connection_, route, transfer_,
                                                     std::move(request), observe_response));
  const Duration duration = connection_.get_runtime().get_time() - start_time;
  if (has_tag()) co_return duration;
  // The local clock may have stopped since the last samples, as in a suspended virtual machine.
  connection_.get_clock().add_samples(samples);
  assign_request_date();
  DODECA_CO_RETURN_IF_ERROR(co_await probe_result_);
  if (expiry_check_) DODECA_CO_RETURN_IF_ERROR(co_await expiry_check_());
  if (requester_ != nullptr) requester_->amend_attributes(version_.attributes);
  dating_.assign_tag(route, record_, transfer_.highest_tag, version_);
  phase_ = Phase::kTagged;
  if (arrival_order_.fix_ticket(version_.tag))
    DODECA_CO_RETURN_IF_ERROR(co_await arrival_order_.run_query());
  co_return duration;
}

// Each stored ticket would cost a later write a rebase. As for an overwritten write, the withdrawal
// must have its pieces, and be below a version.
void StagedWrite::withdraw_ticket() {
  if (record_.ticket.is_default() || transfer_.highest_tag == Tag() ||
      (!has_tag() && staged_slots_.size() < kWriteQuorum)) {
    return;
  }
  send_record(connection_, make_route(connection_, record_.key), make_withdrawal(record_));
}

void StagedWrite::assign_request_date() {
  version_.attributes.modification_time = connection_.get_clock().convert_time(request_time_);
}

// An earlier announcement could pass a gateway's cursor before the owners show the staged write.
void StagedWrite::observe_stage_response(const GroupRoute& route, SlotIndex slot,
                                         const PutWriteResponse& response) {
  arrival_order_.add_stage_response(slot, response);
  if (has_tag()) return;
  dating_.add_response(response);
  if (!is_write_accepted(response) || !(route.counted_slots - staged_slots_).contains(slot)) return;
  staged_slots_.insert(slot);
  if (staged_slots_.size() == kAnnouncementQuorum) scope_.spawn(run_probe(probe_result_ = {}));
}

Task<> StagedWrite::run_probe(Future<Status> result) {
  const TimePoint deadline = connection_.get_runtime().get_time() + kProbeTimeout;
  result.set_value(co_await connection_.probe_majority(deadline, compute_key_hash(record_.key)));
}

}  // namespace dodeca
