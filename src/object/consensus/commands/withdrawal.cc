#include "object/consensus/commands/withdrawal.h"

#include "common/rare_path.h"
#include "object/consensus/paxos_driver.h"
#include "object/consensus/version_derivation.h"
#include "object/rounds/write_back_round.h"
#include "record/withdrawal.h"

namespace dodeca {
namespace {

// Lists a staged write in the value, so that its writer appends no entry for it.
class VoidCommand final : public KeyCommand {
 public:
  VoidCommand(VoidWrite write, bool precedes_withdrawal)
      : write_(write), precedes_withdrawal_(precedes_withdrawal) {}

  Task<Status> check_precondition(Proposer& /*proposer*/) override { co_return Status{}; }

  Task<Status> extend_value(Proposer& proposer) override {
    // The withdrawal needs a version above it. In the key of the null version, a guard would also
    // supersede the next conditional write of the name.
    if (precedes_withdrawal_ && proposer.paxos.is_latest_record_collected() &&
        proposer.record.key.kind != KeyKind::kVersion) {
      DODECA_CO_RETURN_IF_ERROR(co_await proposer.write_guard(get_absent_base(proposer.paxos)));
    }
    co_return proposer.paxos.add_void_write(write_);
  }

 private:
  VoidWrite write_;
  bool precedes_withdrawal_;
};

// Returns whether a higher head may have left `stage` as a version. Requires: `proposer` has the
// chosen value.
bool may_be_noncurrent_version(const Proposer& proposer, const WriteRecord& stage) {
  if (stage.key.kind != KeyKind::kObject ||
      proposer.connection.get_map()->find_versioning(stage.key.bucket) == nullptr) {
    return false;
  }
  const Acceptance& acceptance = proposer.paxos.get_acceptance();
  const bool lists_all_writes = acceptance.recent_ids.size() == acceptance.write_count &&
                                stage.begin_epoch >= proposer.paxos.get_horizon();
  return !lists_all_writes || find_write_number(acceptance, stage.id) > 0 ||
         is_write_cancelled(acceptance, stage.id);
}

Task<Status> withdraw_below_latest_record(Proposer& proposer, WriteRecord stage) {
  const std::optional<WriteRecord>& latest = proposer.paxos.get_latest_record();
  if (proposer.paxos.is_latest_record_collected() || latest->id == stage.id) co_return Status{};
  if (!latest->is_saved) {
    DODECA_CO_RETURN_IF_ERROR(
        co_await proposer.registers.run_round([&](const GroupRoute& route, bool) {
          return save_read_record(proposer.connection, route, *latest);
        }));
  }
  co_return co_await commit_withdrawal(proposer, std::move(stage));
}

}  // namespace

Task<Status> commit_withdrawal(Proposer& proposer, WriteRecord stage) {
  DODECA_CO_RETURN_IF_ERROR(
      co_await proposer.registers.commit_on_read_quorum(make_withdrawal(std::move(stage))));
  co_return Status{};
}

Task<Status> withdraw_rejected_write(ReadContext& context, WriteRecord stage) {
  count_rare_path("rejected write releases its bytes");
  Proposer proposer(context);
  DODECA_CO_RETURN_IF_ERROR(co_await proposer.begin_without_write(stage.key));
  proposer.refresh_horizon();
  DODECA_CO_RETURN_IF_ERROR(co_await proposer.read_latest_record());
  co_return co_await withdraw_below_latest_record(proposer, std::move(stage));
}

Task<Status> finish_or_withdraw_write(ReadContext& context, WriteRecord stage) {
  count_rare_path("owner ends an old stage");
  Proposer proposer(context);
  DODECA_CO_RETURN_IF_ERROR(co_await proposer.begin_without_write(stage.key));
  VoidCommand command({stage.id, stage.begin_epoch}, /*precedes_withdrawal=*/true);
  DODECA_CO_RETURN_IF_ERROR(co_await run_key_command(proposer, command));
  if (may_be_noncurrent_version(proposer, stage)) co_return Status{};
  co_return co_await withdraw_below_latest_record(proposer, std::move(stage));
}

Task<Status> finish_or_void_write(ReadContext& context, ObjectKey key, VoidWrite write) {
  Proposer proposer(context);
  DODECA_CO_RETURN_IF_ERROR(co_await proposer.begin_without_write(std::move(key)));
  VoidCommand command(write, /*precedes_withdrawal=*/false);
  co_return co_await run_key_command(proposer, command);
}

}  // namespace dodeca
