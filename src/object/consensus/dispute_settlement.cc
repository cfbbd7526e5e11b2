#include "object/consensus/dispute_settlement.h"

#include "common/rare_path.h"
#include "object/consensus/ballot_pacer.h"
#include "object/consensus/write_recovery.h"
#include "record/rebase.h"

namespace dodeca {
namespace {

// Each function that returns Result<bool> returns whether the settlement has ended.
class DisputeSettlement {
 public:
  DisputeSettlement(Proposer& proposer, Tag tag) : proposer_(proposer), tag_(std::move(tag)) {}

  bool is_version_valid() const { return is_version_valid_; }

  // A ballot that the read of the promise misses is promised later, and so reads the version.
  Task<Result<bool>> run_step() {
    const TimePoint read_time = runtime_.get_time();
    DODECA_CO_RETURN_IF_ERROR(co_await proposer_.read_acceptance());
    const Result<Tag> ballot = co_await registers_.read_promise();
    DODECA_CO_RETURN_IF_ERROR(ballot);
    if (const Result<bool> is_replaced = co_await check_replacement(); is_replaced != false)
      co_return is_replaced;
    if (paxos_.get_acceptance_tag() >= *ballot && !needs_renewal())
      co_return co_await finish_value();
    const TimePoint now = runtime_.get_time();
    const std::optional<Duration> delay = pacer_.compute_max_delay(
        std::max(*ballot, paxos_.get_acceptance_tag()), now - read_time, /*is_urgent=*/false, now);
    if (delay && *ballot != registers_.get_own_ballot()) {
      co_await runtime_.sleep_for(*delay);
      co_return false;
    }
    DODECA_CO_RETURN_IF_ERROR(paxos_.count_ballot());
    co_return co_await run_ballot(*ballot);
  }

 private:
  Task<Result<bool>> check_replacement() {
    auto latest = co_await registers_.read_unsettled_record();
    DODECA_CO_RETURN_IF_ERROR(latest);
    const bool is_replaced = (*latest ? (*latest)->version->tag : Tag()) != tag_;
    paxos_.observe_latest_record(std::move(*latest));
    co_return is_replaced;
  }

  bool has_pending_rebase() const {
    return is_rebase(paxos_.get_acceptance().last_write) &&
           paxos_.find_progress() == EntryProgress::kPending;
  }

  bool needs_renewal() const {
    return has_pending_rebase() &&
           paxos_.plan_recovery(proposer_.get_group_write_horizon()) != RecoveryAction::kNone;
  }

  // Requires: the value is chosen, and the key was read afterwards.
  Task<Result<bool>> finish_value() {
    is_version_valid_ = !has_pending_rebase();
    if (is_version_valid_) co_return true;
    count_rare_path("reader commits a rebase");
    DODECA_CO_RETURN_IF_ERROR(
        co_await registers_.commit_on_read_quorum(*paxos_.get_acceptance().last_write));
    co_return true;
  }

  // It adds no write. The next step shows whether it was preempted.
  Task<Result<bool>> run_ballot(Tag previous_ballot) {
    count_rare_path("reader of a disputed version runs a ballot");
    const TimePoint start_time = runtime_.get_time();
    const Result<bool> is_promised = co_await registers_.write_promise(
        std::move(previous_ballot), pacer_.get_priority(start_time));
    if (is_promised != true) co_return is_promised;
    pacer_.record_sync_duration(runtime_.get_time() - start_time);
    DODECA_CO_RETURN_IF_ERROR(co_await proposer_.read_acceptance());
    if (needs_renewal()) {
      const Result<bool> is_recovered = co_await recover_last_write(
          proposer_, paxos_.plan_recovery(proposer_.get_group_write_horizon()));
      if (is_recovered != true) co_return is_recovered;
    }
    DODECA_CO_RETURN_IF_ERROR(co_await registers_.write_acceptance(paxos_.get_acceptance()));
    co_return false;
  }

  Proposer& proposer_;
  Tag tag_;
  Runtime& runtime_ = proposer_.connection.get_runtime();
  BallotRegisters& registers_ = proposer_.registers;
  KeyPaxos& paxos_ = proposer_.paxos;
  BallotPacer pacer_{runtime_.get_time(), Duration()};
  bool is_version_valid_ = false;
};

}  // namespace

Task<Result<bool>> settle_dispute(ReadContext& context, ObjectKey key, Tag tag) {
  count_rare_path("read settles a disputed version");
  Proposer proposer(context, BallotRegisters::Quorum::kRead);
  DODECA_CO_RETURN_IF_ERROR(co_await proposer.begin_without_write(std::move(key)));
  proposer.refresh_horizon();
  DisputeSettlement settlement(proposer, std::move(tag));
  while (true) {
    const Result<bool> has_ended = co_await settlement.run_step();
    if (proposer.refresh_horizon()) co_return false;
    DODECA_CO_RETURN_IF_ERROR(has_ended);
    if (*has_ended) co_return settlement.is_version_valid();
  }
}

}  // namespace dodeca
