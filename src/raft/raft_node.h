#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/latency_histogram.h"
#include "raft/raft_member.h"
#include "rpc/rpc.h"
#include "runtime/disk.h"

namespace dodeca {

// The replicated state. Every method must be deterministic.
class RaftStateMachine {
 public:
  virtual ~RaftStateMachine() = default;

  // Applies a committed command, and returns the result for its proposer. An error stops the
  // member, because skipping the command would make its state differ from that of the others.
  virtual Result<Buffer> apply_command(const Buffer& command) = 0;
  // Applies a committed membership. The first log entry holds the initial membership.
  virtual void apply_membership(const std::vector<RaftMember>& members) = 0;
  // Whether a snapshot must replace the applied entries although they are few.
  virtual bool needs_snapshot() const { return false; }
  virtual Buffer save_snapshot() = 0;
  virtual Status load_snapshot(const Buffer& snapshot) = 0;
};

struct RaftOptions {
  MonitorId id{};
  // The founding members, identical on all of them. Used only while the log is empty. A member that
  // is not in this list waits until a leader contacts it.
  std::vector<RaftMember> initial_members;
  std::uint64_t entries_per_snapshot = 2048;
};

struct RaftStatus {
  std::uint64_t term = 0;
  std::optional<MonitorId> leader;
  // This member leads, and has applied every entry of earlier terms.
  bool is_leader = false;
  // The log holds the start entry of this process as committed.
  bool is_recovered = false;
  // On the leader: the recovered voters that replied within an election timeout, itself included.
  std::vector<MonitorId> active_members;
  // Every entry of the log is applied, so this member has accepted no change that it does not show.
  bool is_log_applied = false;
  // On the leader: the number of a heartbeat round that has not yet begun.
  std::uint64_t next_round = 0;
  std::uint64_t applied_index = 0;  // Of the last log entry that the state machine contains.
  // It hears the leader, but does not receive its entries, so its state can be of any age.
  bool lacks_committed_entries = false;
};

// One member of a Raft group: runs the I/O-free core on a Runtime, a Directory and RPC.
class RaftNode {
 public:
  // Loads the snapshot and the log, whose file names start with "raft", and joins the group. All
  // references must outlive the node.
  static Task<Result<std::unique_ptr<RaftNode>>> start(Runtime& runtime, Directory& directory,
                                                       RpcClient& client, RpcServer& server,
                                                       RaftStateMachine& state_machine,
                                                       RaftOptions options);
  virtual ~RaftNode() = default;

  // Appends `command` before the first suspension, and returns the result of apply_command.
  // Returns kNotLeader if this member is not the leader or stops being it; in the second case the
  // command may still commit. Returns kOverloaded if too many entries are uncommitted.
  virtual Task<Result<Buffer>> propose_command(Buffer command) = 0;
  // Succeeds when the state machine contains every command that was committed before the call.
  // Returns kNotLeader otherwise.
  virtual Task<Status> confirm_leadership() = 0;
  // One membership change at a time. Each completes when the final membership is committed, and
  // is idempotent. A new member is a learner until it has caught up; it stays one after kTimeout. A
  // removal returns kUnsafe if the remaining active voters would not be a quorum.
  virtual Task<Status> add_member(RaftMember member) = 0;
  virtual Task<Status> remove_member(MonitorId id) = 0;
  // Steps down if this member leads, and lets the others campaign first.
  virtual void resign_leadership() = 0;
  // While it is set, this member campaigns only after the others have had time for an election.
  virtual void set_campaign_deferred(bool is_deferred) = 0;
  // Of the writes to the log, with their syncs.
  virtual const LatencyHistogram& get_write_latency() const = 0;

  virtual RaftStatus get_status() const = 0;
  // Returns the commands that the log holds and the state machine lacks. Returns nothing if it
  // lacks more than `max_entry_count` entries, a membership or a snapshot.
  virtual std::optional<std::vector<Buffer>> list_unapplied_commands(
      std::size_t max_entry_count) const = 0;
  // Returns the active members that have replied in `min_round` or later.
  virtual std::vector<MonitorId> list_active_members(std::uint64_t min_round) const = 0;
  // Completes when a disk error or a failed command has stopped this member.
  virtual Task<Error> wait_for_failure() = 0;
};

// Stops the member `destination` if it has never seen a term, by an empty command that its state
// machine must fail to decode. The message and the entry have term 0, so any other member ignores
// the message, and any leader replaces the entry.
void stop_empty_member(RpcClient& client, const RaftMember& source, const RaftMember& destination);

}  // namespace dodeca
