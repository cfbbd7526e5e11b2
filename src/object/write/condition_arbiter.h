#pragma once

#include "object/object_client.h"
#include "object/read/row_fetch.h"

namespace dodeca {

// Orders one conditional write among those of its key, by Paxos over two hidden keys of the same
// placement group. docs/protocol.md has the rules.
class ConditionArbiter {
 public:
  ConditionArbiter(ReadContext& context, WriteCondition condition)
      : context_(context), connection_(context.connection), condition_(std::move(condition)) {}

  // Returns the version with which the write must be committed under `route`, or kConditionFailed.
  // It ignores the tag of `record`. Call it again after each fence rejection. Requires: the write
  // is staged under `route`, and a majority probe has succeeded.
  Task<Result<Version>> choose_version(const GroupRoute& route, WriteRecord record);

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
    Epoch horizon = 0;
  };
  enum class WriteProgress : std::uint8_t {
    kCovered,  // The key has its version or a higher one.
    kPending,  // It must be committed before the next one.
    kVoid,     // It is not, and never becomes, the latest version.
  };
  // Nothing means that another ballot is needed.
  using BallotResult = Result<std::optional<Version>>;

  Task<BallotResult> run_ballot();
  Task<Result<bool>> write_promise();
  // Returns whether `acceptance` is chosen.
  Task<Result<bool>> write_acceptance(const Acceptance& acceptance);
  Task<Result<Acceptance>> read_acceptance();
  // Both use latest_.
  Task<Result<WriteProgress>> find_progress(const std::optional<WriteRecord>& write);
  Status evaluate_condition() const;
  Task<Status> read_latest_record();
  Task<Status> confirm_absence_on_all_owners(const Tag& tag);
  Task<BallotResult> propose_write(Acceptance acceptance);
  BallotResult resolve_proposal(const Acceptance& chosen, WriteProgress progress);
  Task<Status> complete_write(const WriteRecord& write);
  bool is_latest_record_collected() const;

  ReadContext& context_;
  ClusterConnection& connection_;
  WriteCondition condition_;
  std::optional<Proposal> proposal_;
  Tag ballot_;  // The own one, or a higher one that has preempted it.
  // Of the present call.
  const GroupRoute* route_ = nullptr;
  Epoch horizon_ = 0;  // Of the group's last checkpoint.
  WriteRecord record_;
  std::optional<WriteRecord> latest_;  // Of the object. It may be a tombstone.
  bool is_contended_ = false;          // In the last ballot.
};

}  // namespace dodeca
