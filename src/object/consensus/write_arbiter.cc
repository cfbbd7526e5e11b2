#include "object/consensus/write_arbiter.h"

#include "common/rare_path.h"
#include "object/consensus/paxos_driver.h"
#include "record/tag_revision.h"

namespace dodeca {

Task<Result<WriteArbiter::Decision>> WriteArbiter::choose_version(WriteRecord record,
                                                                  Duration stage_duration,
                                                                  CancellationCheck is_cancelled) {
  proposer_.record = std::move(record);
  proposer_.is_cancelled = std::move(is_cancelled);
  if (proposer_.refresh_horizon()) is_chosen_ = false;
  if (!is_chosen_)
    DODECA_CO_RETURN_IF_ERROR(co_await run_key_command(proposer_, *command_, stage_duration));
  is_chosen_ = true;
  const KeyPaxos& paxos = proposer_.paxos;
  const Version& version = paxos.get_own_entry()->version;
  const bool is_collected =
      version.tag.epoch < paxos.get_horizon() && paxos.is_latest_record_collected();
  co_return Decision{version, is_collected, command_->get_upload_tombstone()};
}

// No tag is lower than that of a withdrawal, so an owner that has a saved version removes it.
Task<> WriteArbiter::withdraw_write(WriteRecord record) {
  const std::optional<KeyPaxos::OwnEntry>& entry = proposer_.paxos.get_own_entry();
  if (entry && !command_->keeps_content()) co_return;
  BallotRegisters& registers = proposer_.registers;
  proposer_.record = std::move(record);
  proposer_.refresh_horizon();
  const auto latest = co_await registers.read_record(proposer_.record.key);
  if (!latest || registers.is_record_collected(*latest) || proposer_.refresh_horizon()) co_return;
  // Such a successor has removed the stage, which the attempt after a fence has stored again.
  const Tag& latest_tag = (*latest)->version->tag;
  const bool is_obsolete = entry && (*latest)->is_saved && latest_tag > entry->version.tag &&
                           !has_same_content(latest_tag, entry->version.tag);
  if (entry && !is_obsolete) co_return;
  count_rare_path("rejected write releases its links");
  proposer_.record.version = Version{.is_tombstone = true};
  assign_derived_tag(*proposer_.record.version, WriteKind::kWithdrawal, {},
                     {0, proposer_.record.id});
  std::ignore = co_await registers.commit_on_read_quorum(proposer_.record);
}

void WriteArbiter::abandon_write() {
  if (proposer_.paxos.get_own_entry()) finisher_.add_key(proposer_.record.key);
}

}  // namespace dodeca
