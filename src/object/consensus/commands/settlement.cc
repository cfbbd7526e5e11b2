#include "object/consensus/commands/settlement.h"

#include "object/consensus/paxos_driver.h"

namespace dodeca {
namespace {

class SettlementCommand final : public KeyCommand {
 public:
  SettlementCommand(WriteFilter is_selected, bool waits_for_running_ballot)
      : is_selected_(std::move(is_selected)), waits_for_running_ballot_(waits_for_running_ballot) {}

  bool waits_for_running_ballot() const override { return waits_for_running_ballot_; }
  Task<Status> check_precondition(Proposer& /*proposer*/) override { co_return Status{}; }
  Task<Status> extend_value(Proposer& /*proposer*/) override { co_return Status{}; }

  Task<Result<bool>> is_satisfied(Proposer& proposer) override {
    const KeyPaxos& paxos = proposer.paxos;
    const std::optional<WriteRecord>& write = paxos.get_acceptance().last_write;
    if (!write || !is_selected_(*write)) co_return true;
    // The latest record may precede the guard of the last write.
    if (paxos.find_progress() != EntryProgress::kPending)
      DODECA_CO_RETURN_IF_ERROR(co_await proposer.read_latest_record());
    const EntryProgress progress = paxos.find_progress();
    if (progress != EntryProgress::kCovered) co_return progress != EntryProgress::kPending;
    const auto tombstone =
        co_await proposer.prepare_upload_tombstone(write->version->attributes.upload_id);
    DODECA_CO_RETURN_IF_ERROR(tombstone);
    co_return !tombstone->has_value();
  }

 private:
  WriteFilter is_selected_;
  bool waits_for_running_ballot_;
};

}  // namespace

Task<Status> settle_key(ReadContext& context, ObjectKey key, WriteFilter is_selected,
                        bool waits_for_running_ballot) {
  Proposer proposer(context);
  DODECA_CO_RETURN_IF_ERROR(co_await proposer.begin_without_write(std::move(key)));
  SettlementCommand command(std::move(is_selected), waits_for_running_ballot);
  co_return co_await run_key_command(proposer, command);
}

}  // namespace dodeca
