#pragma once

#include "object/consensus/key_paxos.h"
#include "object/read/quorum_read.h"

namespace dodeca {

// The rounds of one proposer on the registers and records of one object. Each continues through
// fences, and fails if the group has committed a checkpoint since refresh_horizon.
class BallotRegisters {
 public:
  // The owners that must store a register. As after a write-back, no read misses one that a read
  // quorum has stored, but its lower versions remain until the next saved one or checkpoint.
  enum class Quorum : std::uint8_t { kWrite, kRead };

  // `writer` gives the key, the timestamp and the begin_epoch. The references must outlive this.
  BallotRegisters(ReadContext& context, const WriteRecord& writer, Quorum quorum = Quorum::kWrite)
      : context_(context), connection_(context.connection), writer_(writer), quorum_(quorum) {}

  // Adopts the horizon of the group's last checkpoint, and returns whether it has changed.
  bool refresh_horizon();
  Epoch get_horizon() const { return horizon_; }
  // Owners collect a tombstone at different times, so one that is due counts as collected.
  bool is_record_collected(const std::optional<WriteRecord>& record) const;
  const Tag& get_own_ballot() const { return own_ballot_; }

  // The result may be a tombstone.
  Task<Result<std::optional<WriteRecord>>> read_record(ObjectKey key);
  // The same for the key of the writer, without a settlement. It asks `initial_slots` first.
  Task<Result<std::optional<WriteRecord>>> read_unsettled_record(SlotSet initial_slots = {});
  // Returns the highest ballot, or Tag{}.
  Task<Result<Tag>> read_promise();
  // Also returns the tag of the register, which directly follows its ballot.
  Task<Result<std::pair<Acceptance, Tag>>> read_acceptance();
  // Begins a ballot above `previous`, and returns whether it is the highest. Among the ballots that
  // follow the same one, the highest `priority` wins.
  Task<Result<bool>> write_promise(Tag previous, std::uint64_t priority);
  // Returns whether `acceptance` is chosen.
  Task<Result<bool>> write_acceptance(const Acceptance& acceptance);
  // Returns the highest tag of the key. Requires: `record` has no blobs.
  Task<Result<Tag>> commit_record(WriteRecord record);
  // Likewise, but it needs no pieces and only 8 synced owners, and sends no notice.
  Task<Result<Tag>> commit_on_read_quorum(WriteRecord record);

  // Runs `round`, of type Task<Result<T>>(const GroupRoute&, bool is_repeated), until it is not
  // fenced.
  template <class Round, class RoundTask = std::invoke_result_t<Round, const GroupRoute&, bool>>
  RoundTask run_round(Round round) {
    bool is_repeated = false;
    const auto attempt = [&](const GroupRoute& route) -> RoundTask {
      if (get_checkpoint_horizon() != horizon_) return report_checkpoint<RoundTask>();
      return round(route, std::exchange(is_repeated, true));
    };
    co_return co_await retry_while_fenced(connection_, writer_.key, compute_round_deadline(),
                                          attempt);
  }

 private:
  // Returns the highest tag of the register.
  Task<Result<Tag>> write_register(WriteRecord record);
  Task<Result<Tag>> put_on_read_quorum(const GroupRoute& route, PutWriteRequest request);
  Epoch get_checkpoint_horizon() const;
  TimePoint compute_round_deadline() const;
  template <class RoundTask>
  RoundTask report_checkpoint() {
    co_return make_error(ErrorCode::kUnavailable, "a checkpoint has passed horizon={}", horizon_);
  }

  ReadContext& context_;
  ClusterConnection& connection_;
  const WriteRecord& writer_;
  Quorum quorum_;
  Epoch horizon_ = 0;
  Tag own_ballot_;
  // Of the last read of the writer's key under `horizon_`. A settlement would preempt the ballot.
  std::optional<Tag> settled_tag_;
};

}  // namespace dodeca
