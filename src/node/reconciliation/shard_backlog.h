#pragma once

#include <algorithm>
#include <optional>

#include "protocol/monitor_protocol.h"

namespace dodeca {

// For how long an owner has known that it lacks records or pieces, and whether it can get them.
class ShardBacklog {
 public:
  // A shorter backlog is normal under load. A longer one makes the slot unavailable.
  static constexpr Duration kOverdueDuration = 5s;
  static constexpr Duration kRetryInterval = 3s;

  // A pull must have failed again after that duration: one that is merely slow proves nothing. A
  // refusal for lack of space is proof at once.
  bool is_overdue(TimePoint now) const;

  // Another owner has records that this one could not fetch or store.
  void record_failed_pull(TimePoint now);
  // Another owner has a version that this one has no space for.
  void record_refused_version(TimePoint now);
  // Other owners may have a version that this one lacks. Only a pull can tell.
  void request_pull(TimePoint now) { requested_pull_time_ = std::min(requested_pull_time_, now); }
  void start_quorum_pull(TimePoint now);
  // That pull from a sync quorum has succeeded. One source is not enough: it may lack them too.
  // An overdue backlog stays so if the shard `lacks_pieces`, as for the records just pulled.
  void record_quorum_pull(bool lacks_pieces);
  // Returns when to pull from a sync quorum, or kNoDeadline if no record may be missing.
  TimePoint get_pull_time() const;
  bool has_missing_records() const { return missing_records_.has_value(); }
  void set_source_write_count(std::uint64_t count) { source_write_count_ = count; }
  // Returns a lower bound, since the writes of a source may have replaced some of `write_count`.
  std::uint64_t count_missing_records(std::uint64_t write_count) const;

  void start_repair(TimePoint now);
  // The writers can deliver the missing pieces long before a slow repair of them ends.
  void update_repair(bool lacks_pieces, TimePoint now);
  // The repair has fetched a piece that the disk has no space for.
  void record_refused_piece() { piece_deadline_ = TimePoint::min(); }
  void finish_repair();
  bool is_repairing() const { return is_repairing_; }

  // The first write of the last repair whose fetched blocks the disk had no space for.
  void set_refused_write(WriteId id) { refused_write_ = id; }
  bool is_refused_write(WriteId id) const { return refused_write_ == id; }

  void record_failed_pass(StallReason reason, TimePoint now);
  // Call this when a block is stored, and while the map suspends the passes.
  void clear_failed_passes() { stall_.reset(); }
  // Returns why the passes have failed for kOverdueDuration or longer, last at `min_failure_time`
  // or later. The time since the last failure does not count: a pass may be waiting for its turn.
  std::optional<StallReason> get_stall_reason(TimePoint min_failure_time = TimePoint::min()) const;

 private:
  struct MissingRecords {
    TimePoint first_failure_time;
    TimePoint last_failure_time;
    bool is_overdue = false;
  };
  struct Stall {
    TimePoint first_failure_time;
    TimePoint last_failure_time;
    StallReason reason;
  };

  std::optional<MissingRecords> missing_records_;
  TimePoint requested_pull_time_ = kNoDeadline;
  TimePoint pull_start_time_;
  TimePoint last_refusal_time_ = TimePoint::min();
  std::uint64_t source_write_count_ = 0;
  bool is_repairing_ = false;
  TimePoint piece_deadline_ = kNoDeadline;  // From then on, the missing pieces are overdue.
  std::optional<Stall> stall_;
  std::optional<WriteId> refused_write_;
};

}  // namespace dodeca
