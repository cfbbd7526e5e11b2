#include "object/consensus/paxos_driver.h"

#include "common/rare_path.h"
#include "object/consensus/ballot_pacer.h"
#include "object/consensus/write_recovery.h"
#include "object/versioning/head_refresh.h"
#include "object/versioning/null_removal_order.h"
#include "record/upload_tombstone.h"

namespace dodeca {
namespace {

// Each function that returns Result<bool> returns whether the command is decided.
class PaxosDriver {
 public:
  PaxosDriver(Proposer& proposer, KeyCommand& command, Duration sync_duration)
      : proposer_(proposer), command_(command), pacer_(runtime_.get_time(), sync_duration) {}

  // Most commands that lose leave here, without preempting anybody.
  Task<Result<bool>> run_step() {
    const TimePoint read_time = runtime_.get_time();
    // In this order, the acceptance includes the write that is the latest record.
    DODECA_CO_RETURN_IF_ERROR(co_await proposer_.read_latest_record());
    if (!paxos_.get_own_entry()) {
      const Result<int> predecessor_count = co_await check_command();
      DODECA_CO_RETURN_IF_ERROR(predecessor_count);
      if (*predecessor_count > 0) {
        co_await back_off(pacer_.compute_max_queue_delay(*predecessor_count, runtime_.get_time()));
        co_return false;
      }
    }
    DODECA_CO_RETURN_IF_ERROR(co_await proposer_.read_acceptance());
    if (paxos_.is_own_position_decided()) {
      count_rare_path("conditional write learns its outcome without a ballot");
      co_return paxos_.resolve_own_entry();
    }
    Result<bool> is_satisfied = false;
    if (!paxos_.get_own_entry()) is_satisfied = co_await command_.is_satisfied(proposer_);
    DODECA_CO_RETURN_IF_ERROR(is_satisfied);
    const Result<Tag> ballot = co_await registers_.read_promise();
    DODECA_CO_RETURN_IF_ERROR(ballot);
    paxos_.observe_promise(*ballot);
    // A ballot without an acceptance in the read may still choose an earlier value.
    if (*is_satisfied && paxos_.has_choice()) co_return true;
    if (const std::optional<Duration> max_delay = find_max_delay(*ballot, read_time)) {
      count_rare_path("conditional write backs off");
      co_await back_off(*max_delay);
      co_return false;
    }
    DODECA_CO_RETURN_IF_ERROR(paxos_.count_ballot());
    co_return co_await run_ballot(*ballot);
  }

 private:
  // Returns nothing unless the `ballot` of another proposer seems to be running.
  std::optional<Duration> find_max_delay(const Tag& ballot, TimePoint read_time) {
    if (!command_.waits_for_running_ballot() || paxos_.has_ballot_ended(ballot) ||
        ballot == registers_.get_own_ballot())
      return std::nullopt;
    const TimePoint now = runtime_.get_time();
    // A proposer with an entry must read again before its id leaves Acceptance::recent_ids. A
    // command without a write is rare, and should not queue behind the writers of a contended key.
    const bool is_urgent = paxos_.get_own_entry() || !proposer_.record.version;
    return pacer_.compute_max_delay(std::max(ballot, paxos_.get_acceptance_tag()), now - read_time,
                                    is_urgent, now);
  }

  Task<> back_off(Duration max_delay) {
    return runtime_.sleep_for(Duration(runtime_.generate_random() % max_delay.count()));
  }

  // Returns the number of earlier writes for which the command must wait.
  Task<Result<int>> check_command() {
    // In this order, a delayed command whose precondition fails gets that answer.
    DODECA_CO_RETURN_IF_ERROR(co_await command_.check_precondition(proposer_));
    DODECA_CO_RETURN_IF_ERROR(co_await check_cancellation(proposer_.requester));
    if (proposer_.arrival_order == nullptr) co_return 0;
    const std::optional<WriteRecord>& base = paxos_.get_latest_record();
    co_return co_await proposer_.arrival_order->count_predecessors(
        command_.get_effect(), base ? base->version->tag : Tag());
  }

  Task<Result<bool>> run_ballot(Tag previous_ballot) {
    const TimePoint promise_time = runtime_.get_time();
    const Result<bool> is_promised = co_await registers_.write_promise(
        std::move(previous_ballot), pacer_.get_priority(promise_time));
    if (is_promised != true) co_return is_promised;
    pacer_.record_sync_duration(runtime_.get_time() - promise_time);
    if (!paxos_.get_own_entry()) command_.start_ballot_reads(proposer_);
    DODECA_CO_RETURN_IF_ERROR(co_await proposer_.read_acceptance());
    DODECA_CO_RETURN_IF_ERROR(co_await proposer_.read_latest_record());
    DODECA_CO_RETURN_IF_ERROR(co_await proposer_.read_last_version());
    const EntryProgress progress = paxos_.find_progress();
    if (const RecoveryAction action = paxos_.plan_recovery(proposer_.get_group_write_horizon());
        action != RecoveryAction::kNone) {
      const Result<bool> is_recovered = co_await recover_last_write(proposer_, action);
      if (is_recovered != true) co_return is_recovered;
    }
    // Otherwise a second command on that upload would not learn of this one.
    auto tombstone =
        co_await proposer_.prepare_upload_tombstone(paxos_.find_upload_to_close(progress));
    DODECA_CO_RETURN_IF_ERROR(tombstone);
    if (*tombstone && paxos_.get_acceptance().aborted_upload) mark_as_abort(**tombstone);
    const bool is_pending = progress == EntryProgress::kPending;
    if (!is_pending && !*tombstone && paxos_.may_extend_value())
      co_return co_await propose_extended_value();
    co_return co_await propose_present_value(is_pending, std::move(*tombstone));
  }

  Task<Result<bool>> propose_extended_value() {
    Status status = paxos_.check_write_not_void(proposer_.record.id);
    const bool is_void = !status;
    if (status && proposer_.arrival_order != nullptr && !command_.refreshes_head()) {
      const Result<bool> is_head_current =
          co_await order_with_other_instances(proposer_, command_.requires_latest_version());
      DODECA_CO_RETURN_IF_ERROR(is_head_current);
      if (!*is_head_current) co_return co_await finish_version_change();
    }
    if (status) {
      const Result<int> predecessor_count = co_await check_command();
      if (predecessor_count.value_or(0) > 0)
        co_return co_await propose_present_value(/*is_pending=*/false, std::nullopt);
      if (!predecessor_count) status = Failure(predecessor_count.error());
    }
    if (status) status = co_await command_.extend_value(proposer_);
    if (status) co_return co_await registers_.write_acceptance(paxos_.get_acceptance());
    // This ends the ballot, for which other proposers may be waiting.
    if (is_void || is_rejection(status.error()))
      std::ignore = co_await registers_.write_acceptance(paxos_.get_acceptance());
    co_return Failure(status.error());
  }

  Task<Result<bool>> finish_version_change() {
    count_rare_path("conditional write finishes the change of a version");
    const Result<bool> is_decided =
        co_await propose_present_value(/*is_pending=*/false, std::nullopt);
    if (is_decided != false) co_return is_decided;
    DODECA_CO_RETURN_IF_ERROR(co_await refresh_head(proposer_.connection, proposer_.record.key));
    co_return false;
  }

  // The value may be on few owners, so nothing follows from it until it is chosen.
  Task<Result<bool>> propose_present_value(bool is_pending,
                                           std::optional<WriteRecord> upload_tombstone) {
    const Result<bool> is_chosen = co_await registers_.write_acceptance(paxos_.get_acceptance());
    if (is_chosen != true) co_return is_chosen;
    paxos_.record_choice();
    const std::optional<WriteRecord>& write = paxos_.get_acceptance().last_write;
    // The caller commits the own write.
    const bool is_own_write =
        write && write->id == proposer_.record.id && !paxos_.get_acceptance().aborted_upload;
    if (write && is_pending && !is_own_write) {
      const Result<bool> is_committed =
          co_await commit_last_write(proposer_, std::move(upload_tombstone));
      if (is_committed != true) co_return is_committed;
    } else if (upload_tombstone && !is_own_write) {
      DODECA_CO_RETURN_IF_ERROR(co_await registers_.commit_record(std::move(*upload_tombstone)));
    }
    paxos_.record_settlement();
    co_return paxos_.get_own_entry() ? paxos_.resolve_own_entry() : false;
  }

  Proposer& proposer_;
  KeyCommand& command_;
  Runtime& runtime_ = proposer_.connection.get_runtime();
  BallotRegisters& registers_ = proposer_.registers;
  KeyPaxos& paxos_ = proposer_.paxos;
  BallotPacer pacer_;
};

}  // namespace

Task<Status> run_key_command(Proposer& proposer, KeyCommand& command, Duration sync_duration) {
  PaxosDriver driver(proposer, command, sync_duration);
  proposer.refresh_horizon();
  while (true) {
    const Result<bool> is_decided = co_await driver.run_step();
    if (!is_decided && is_rejection(is_decided.error())) co_return Failure(is_decided.error());
    if (proposer.refresh_horizon()) continue;
    DODECA_CO_RETURN_IF_ERROR(is_decided);
    if (*is_decided) co_return Status{};
  }
}

}  // namespace dodeca
