#pragma once

#include "object/object_client.h"
#include "object/read/row_fetch.h"

namespace dodeca {

Failure make_condition_error();

// The part of a conditional write that concerns the other versions of its object.
struct VersionConstraints {
  Epoch versioning_epoch = 0;  // See WriteTarget.
  // May be empty. Like the condition, it runs before each proposal, and returns kConditionFailed.
  std::function<Task<Status>(const GroupRoute&)> check_versions;
  Epoch min_tag_epoch = 0;
  bool keeps_modification_time = false;
};

// Orders one conditional write among those of its object's versions, by Paxos over two hidden keys
// of the same placement group. docs/protocol.md has the rules.
class ConditionArbiter {
 public:
  ConditionArbiter(ReadContext& context, WriteCondition condition, VersionConstraints constraints)
      : context_(context),
        connection_(context.connection),
        condition_(std::move(condition)),
        constraints_(std::move(constraints)) {}

  // Returns the version with which the write must be committed under `route`, or kConditionFailed.
  // It ignores the tag of `record`. Call it again after each fence rejection. Requires: the write
  // is staged under `route`, and a majority probe has succeeded.
  Task<Result<Version>> choose_version(const GroupRoute& route, WriteRecord record);
  // After choose_version, this means that the write has succeeded and was deleted again. It must
  // then not be committed, because the tombstone that supersedes it is collected.
  bool is_latest_record_collected() const;

 private:
  // The value of the acceptance register.
  struct Acceptance {
    std::optional<WriteRecord> last_write;
    std::uint64_t write_count = 0;
    std::vector<WriteId> recent_ids;  // Of the last writes, in their order.
  };
  // An own proposal whose outcome is not known to be a loss.
  struct Proposal {
    Version version;
    std::uint64_t write_number = 0;
  };
  // Nothing means that another ballot is needed.
  using BallotResult = Result<std::optional<Version>>;

  Task<BallotResult> run_ballot();
  Task<Result<bool>> write_promise();
  // Returns whether `acceptance` is chosen.
  Task<Result<bool>> write_acceptance(const Acceptance& acceptance);
  Task<Result<Acceptance>> read_acceptance();
  Task<Status> read_latest_record(const ObjectKey& key);
  Task<BallotResult> propose_write(Acceptance acceptance);
  BallotResult resolve_proposal(const Acceptance& chosen);
  // Commits a tombstone after the absent `base`, which stays as long as the own write can commit.
  Task<Status> write_guard(const ObjectKey& key, Tag base);
  // Replaces the expired `write` by a staged copy that the owners accept.
  Task<Status> renew_write(WriteRecord& write);
  // Returns false if `write` has expired.
  Task<Result<bool>> complete_write(const WriteRecord& write);
  Task<Status> evaluate_condition() const;
  // Returns whether `write` must be committed before the next conditional write.
  bool is_write_pending(const WriteRecord& write) const;
  bool is_write_expired(const WriteRecord& write) const;
  bool has_object() const { return latest_ && !latest_->version->is_tombstone; }
  WriteId draw_record_id() const;

  ReadContext& context_;
  ClusterConnection& connection_;
  WriteCondition condition_;  // On the written key. It may be empty.
  VersionConstraints constraints_;
  std::optional<Proposal> proposal_;
  Tag ballot_;                 // The own one, or a higher one that has preempted it.
  Epoch settled_horizon_ = 0;  // No proposal from before its checkpoint can still be chosen.
  // Of the present call.
  const GroupRoute* route_ = nullptr;
  Epoch horizon_ = 0;  // Of the group's last checkpoint.
  WriteRecord record_;
  std::optional<WriteRecord> latest_;  // Of the key that was read last. It may be a tombstone.
  bool is_contended_ = false;          // In the last ballot.
};

}  // namespace dodeca
