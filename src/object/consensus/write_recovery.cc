#include "object/consensus/write_recovery.h"

#include "cluster/owner_round.h"
#include "common/rare_path.h"
#include "object/consensus/commands/rebase.h"
#include "object/consensus/version_derivation.h"
#include "object/rounds/stage_round.h"
#include "object/rounds/write_back_round.h"
#include "record/rebase.h"
#include "record/tag_revision.h"

namespace dodeca {
namespace {

constexpr Duration kReconciliationPollInterval = 250ms;

// Returns whether all owners lack `write` and every higher version.
Task<Result<bool>> check_absence_on_all_owners(ClusterConnection& connection,
                                               const GroupRoute& route, const WriteRecord& write) {
  bool is_found = false;
  const auto send = [&](HolderIndex slot) {
    return connection.get_rpc_client().prepare_call(
        route.holders[slot].address, GetTagRequest{route.make_header(slot), write.key},
        kReadRequestTimeout);
  };
  const auto handle = [&](HolderIndex, const GetTagResponse& response) {
    is_found |= response.is_synced && response.highest_tag >= write.version->tag;
    return response.is_synced ? ReplyOutcome::kAccepted : ReplyOutcome::kRetry;
  };
  const TimePoint deadline = connection.get_runtime().get_time() + kRetryTimeout;
  const Status status = co_await run_owner_round(
      connection, route, {.quorum_size = kSlotCount, .retry_deadline = deadline}, send, handle);
  if (has_error_code(status, ErrorCode::kStaleEpoch)) co_return Failure(status.error());
  if (is_found) co_return false;
  if (!status) co_return make_interruption_error(status.error().message);
  co_return true;
}

Task<Result<bool>> drop_absent_write(Proposer& proposer) {
  const Result<bool> is_absent =
      co_await proposer.registers.run_round([&](const GroupRoute& route, bool) {
        return check_absence_on_all_owners(proposer.connection, route,
                                           *proposer.paxos.get_acceptance().last_write);
      });
  // Reconciliation spreads the version that an owner has.
  if (is_absent == false)
    co_await proposer.connection.get_runtime().sleep_for(kReconciliationPollInterval);
  if (is_absent != true) co_return is_absent;
  count_rare_path("conditional write is void after a checkpoint");
  proposer.paxos.drop_last_write();
  co_return true;
}

// Makes a staged copy of `write` the last write, as revision `counter` of `tag`.
Task<Status> stage_copy(Proposer& proposer, WriteRecord write, Tag tag, std::uint64_t counter) {
  KeyPaxos& paxos = proposer.paxos;
  // A copy that repeats a re-encoding differs from the object in its blobs, and yet is not void.
  const bool repeats_reencoding =
      write.version->kind == WriteKind::kReencoding && write.version->tag == tag;
  const Result<WriteId> id = co_await proposer.draw_copy_id();
  DODECA_CO_RETURN_IF_ERROR(id);
  WriteRecord copy =
      make_write_copy(std::move(write), *id, proposer.record.begin_epoch, std::move(tag), counter);
  if (repeats_reencoding) copy.version->kind = WriteKind::kReencoding;
  DODECA_CO_RETURN_IF_ERROR(
      co_await proposer.registers.run_round([&](const GroupRoute& route, bool) {
        return stage_record(proposer.connection, route, copy);
      }));
  if (paxos.find_object() == nullptr) {
    Tag base = paxos.is_latest_record_collected() ? Tag{paxos.get_horizon()}
                                                  : paxos.get_latest_record()->version->tag;
    DODECA_CO_RETURN_IF_ERROR(co_await proposer.write_guard(std::move(base)));
  }
  paxos.replace_last_write(std::move(copy));
  co_return Status{};
}

// The copy has the same content and precedes every successor, so both may be committed.
Task<Result<bool>> renew_write(Proposer& proposer) {
  count_rare_path("conditional write renews another");
  const WriteRecord& write = *proposer.paxos.get_acceptance().last_write;
  const Tag& tag = write.version->tag;
  const Status status = co_await (
      is_rebase(write) ? renew_rebase(proposer)
                       : stage_copy(proposer, write, tag, get_last_revision_counter(tag)));
  if (has_error_code(status, ErrorCode::kAlreadyExists)) co_return false;
  if (!has_error_code(status, ErrorCode::kFailedPrecondition))
    co_return status.map([] { return true; });
  // The next ballot shows whether a later write has freed the pieces.
  proposer.paxos.record_lost_write(write.id);
  co_return false;
}

Task<Result<bool>> cancel_write(Proposer& proposer) {
  count_rare_path("conditional write cancels one without pieces");
  const std::optional<Tag> tag = proposer.paxos.cancel_last_write();
  if (!tag) co_return true;
  const Status status = co_await stage_copy(proposer, proposer.repeat_latest_record(), *tag,
                                            get_last_revision_counter(*tag) + 1);
  if (!has_error_code(status, ErrorCode::kFailedPrecondition))
    co_return status.map([] { return true; });
  co_return make_interruption_error("the object is lost; delete or overwrite it");
}

}  // namespace

Task<Result<bool>> recover_last_write(Proposer& proposer, RecoveryAction action) {
  DODECA_CHECK(action != RecoveryAction::kNone);
  if (action == RecoveryAction::kConfirmAbsence) return drop_absent_write(proposer);
  return action == RecoveryAction::kRenew ? renew_write(proposer) : cancel_write(proposer);
}

Task<Result<bool>> commit_last_write(Proposer& proposer,
                                     std::optional<WriteRecord> upload_tombstone) {
  count_rare_path("conditional write completes another");
  ClusterConnection& connection = proposer.connection;
  const WriteRecord& write = *proposer.paxos.get_acceptance().last_write;
  const Status status = co_await proposer.registers.run_round([&](const GroupRoute& route, bool) {
    return complete_record(connection, route, write, upload_tombstone);
  });
  if (status) co_return true;
  if (status.error().code == ErrorCode::kFailedPrecondition) {
    proposer.paxos.record_incomplete_write(write.id);
    co_return false;
  }
  if (status.error().code == ErrorCode::kUnavailable) {
    // The owners may have a later write horizon than this gateway.
    std::ignore =
        co_await connection.refresh_map(connection.get_runtime().get_time() + kRetryTimeout);
    if (write.begin_epoch < proposer.get_group_write_horizon()) co_return false;
  }
  co_return Failure(status.error());
}

}  // namespace dodeca
