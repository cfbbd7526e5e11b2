#pragma once

#include "object/consensus/proposer.h"

namespace dodeca {

// An operation that Paxos orders among the others of its key. Each has a file in commands/. The
// driver may call every function again, and calls none while the command has an undecided entry.
class KeyCommand {
 public:
  virtual ~KeyCommand() = default;

  // Checks the command against the latest record, before each ballot and again within it.
  virtual Task<Status> check_precondition(Proposer& proposer) = 0;
  // Called once a ballot is promised, for reads that can overlap those of the driver.
  virtual void start_ballot_reads(Proposer& /*proposer*/) {}
  // Changes the value of `proposer.paxos`. It runs in a promised ballot after check_precondition,
  // and every earlier command is finished or never takes effect.
  virtual Task<Status> extend_value(Proposer& proposer) = 0;
  // Returns whether the present value suffices, so that the command ends once any value is chosen.
  virtual Task<Result<bool>> is_satisfied(Proposer& /*proposer*/) { co_return false; }
  // Called after check_precondition.
  virtual ArrivalOrder::OrderedEffect get_effect() const { return {}; }
  // Returns whether it appends the link of a versioned name.
  virtual bool refreshes_head() const { return false; }
  // Returns whether it changes a version key, and only while that version is the latest.
  virtual bool requires_latest_version() const { return false; }
  // Otherwise it preempts a running ballot at once.
  virtual bool waits_for_running_ballot() const { return true; }
};

// A command that appends its staged write, `proposer.record`, to the value.
class WriteCommand : public KeyCommand {
 public:
  // Otherwise the write keeps the tag and the date from its stage, as an unconditional one does.
  virtual bool follows_base() const { return true; }
  // Returns whether the write is garbage once a version with other content is saved above it.
  virtual bool keeps_content() const { return false; }
  // Returns the record that must be committed once the write is saved.
  virtual std::optional<WriteRecord> get_upload_tombstone() const { return std::nullopt; }
};

// Returns whether a command that has failed with `error` never takes effect:
//   kConditionFailed  its condition does not hold
//   kConnectionLost   its client has abandoned it
//   kSuperseded       it was delayed, and would undo a later write
//   kNotFound         its upload is closed, or the base of its revision is superseded
//   kAlreadyExists    a concurrent write has replaced a part or a version that it has read
inline bool is_rejection(const Error& error) {
  return error.code == ErrorCode::kConditionFailed || error.code == ErrorCode::kConnectionLost ||
         error.code == ErrorCode::kSuperseded || error.code == ErrorCode::kNotFound ||
         error.code == ErrorCode::kAlreadyExists;
}

}  // namespace dodeca
