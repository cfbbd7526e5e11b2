#pragma once

#include "object/consensus/ballot_registers.h"
#include "object/consensus/key_paxos.h"
#include "object/object_client.h"
#include "object/write/arrival_order.h"

namespace dodeca {

// The state of one command's proposer, and the rounds that the driver and the commands share.
struct Proposer {
  explicit Proposer(ReadContext& read_context,
                    BallotRegisters::Quorum quorum = BallotRegisters::Quorum::kWrite)
      : context(read_context), registers(context, record, quorum) {}
  Proposer(const Proposer&) = delete;

  // For a command without a staged write: gives `record` a new id and the present epoch.
  Task<Status> begin_without_write(ObjectKey key);
  // Adopts the horizon of the group's last checkpoint, and returns whether it has changed.
  bool refresh_horizon();
  // These three pass their results to `paxos`.
  Task<Status> read_latest_record();
  Task<Status> read_acceptance();
  // Reads the version that the last write adds to a history, if a higher head hides that write.
  Task<Status> read_last_version();
  // Returns the tombstone that closes the upload, or nothing if it is closed.
  Task<Result<std::optional<WriteRecord>>> prepare_upload_tombstone(
      std::optional<UploadId> upload_id);
  // Commits the result of make_guard.
  Task<Status> write_guard(Tag base);
  // Makes `record`, with `version`, the own entry.
  void append_own_entry(Version version, bool has_stored_base);
  // Returns the object, or else a tombstone, for a copy that only the proposer's key gets.
  WriteRecord repeat_latest_record() const;
  WriteId draw_record_id() const;
  // Likewise for a copy, whose successors take their dates from its id.
  Task<Result<WriteId>> draw_copy_id() const;
  Epoch get_group_write_horizon() const;

  ReadContext& context;
  ClusterConnection& connection = context.connection;
  // The command's staged write. Its key, timestamp and begin_epoch are also those of the ballots.
  WriteRecord record;
  Requester* requester = nullptr;
  ArrivalOrder* arrival_order = nullptr;  // Of `record`, if that is staged.
  BallotRegisters registers;
  KeyPaxos paxos;
};

}  // namespace dodeca
