#include "object/consensus/write_arbiter.h"

#include "common/rare_path.h"
#include "object/consensus/commands/withdrawal.h"
#include "object/consensus/paxos_driver.h"
#include "record/tag_revision.h"

namespace dodeca {

Task<Result<WriteArbiter::Decision>> WriteArbiter::choose_version(WriteRecord record,
                                                                  Duration stage_duration,
                                                                  Requester* requester,
                                                                  ArrivalOrder& arrival_order) {
  proposer_.record = std::move(record);
  proposer_.requester = requester;
  proposer_.arrival_order = &arrival_order;
  if (proposer_.refresh_horizon()) is_chosen_ = false;
  Status status;
  if (!is_chosen_) status = co_await run_key_command(proposer_, *command_, stage_duration);
  const WriteRecord& write = proposer_.record;
  const bool has_own_blob = !write.blobs.empty() && write.blobs.front().id == write.id;
  if (!status && is_rejection(status.error()) && has_own_blob) finisher_.add_rejected_write(write);
  DODECA_CO_RETURN_IF_ERROR(status);
  is_chosen_ = true;
  const KeyPaxos& paxos = proposer_.paxos;
  const Version& version = paxos.get_own_entry()->version;
  const bool is_collected =
      version.tag.epoch < paxos.get_horizon() && paxos.is_latest_record_collected();
  co_return Decision{version, is_collected, command_->get_upload_tombstone()};
}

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
  std::ignore = co_await commit_withdrawal(proposer_, proposer_.record);
}

void WriteArbiter::abandon_write() {
  if (proposer_.paxos.get_own_entry()) finisher_.add_key(proposer_.record.key);
}

}  // namespace dodeca
