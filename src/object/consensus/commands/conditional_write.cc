#include "object/consensus/commands/conditional_write.h"

#include "common/rare_path.h"
#include "object/consensus/version_derivation.h"
#include "record/version_history.h"

namespace dodeca {

Task<Status> ConditionalWriteCommand::check_precondition(Proposer& proposer) {
  const WriteRecord* object = proposer.paxos.find_object();
  const bool exists = object != nullptr && !is_deleted(*object->version);
  if (evaluate_condition(condition_, exists ? object : nullptr)) co_return Status{};
  co_return make_condition_error();
}

Task<Status> ConditionalWriteCommand::extend_value(Proposer& proposer) {
  if (Requester* requester = proposer.requester) {
    requester->end_reservation();
    if (const std::optional<ReservedVersion>& reserved = requester->get_reserved_version()) {
      const WriteRecord* base = proposer.paxos.find_object();
      if (reserved->base_id != find_history_id(base != nullptr ? &*base->version : nullptr)) {
        co_return make_error(ErrorCode::kSuperseded,
                             "the key was written after the client got the id of the new version");
      }
      follows_base_ = true;
    }
  }
  // A reader may have shown an upload as open after `latest`, so its completion must follow that.
  const std::optional<WriteRecord>& latest = proposer.paxos.get_latest_record();
  if (!follows_base_ && latest && latest->version->tag > proposer.record.version->tag) {
    count_rare_path("completion follows a concurrent write");
    follows_base_ = true;
  }
  if (!follows_base_) {
    proposer.append_own_entry(*proposer.record.version, /*has_stored_base=*/false);
    co_return Status{};
  }
  Version version = derive_replacing_version(proposer.paxos, proposer.record);
  if (proposer.paxos.find_object() == nullptr)
    DODECA_CO_RETURN_IF_ERROR(co_await proposer.write_guard(get_absent_base(proposer.paxos)));
  if (proposer.requester != nullptr) DODECA_CO_RETURN_IF_ERROR(proposer.requester->check_label());
  proposer.append_own_entry(std::move(version), /*has_stored_base=*/true);
  co_return Status{};
}

}  // namespace dodeca
