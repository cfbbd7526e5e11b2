#pragma once

#include <map>
#include <span>

#include "record/summary_tree.h"
#include "record/write_record.h"

namespace dodeca {

// The oldest proofs that a repair still trusts.
struct MinProofTimes {
  TimePoint staged;  // The blocks of a staged write can still arrive.
  TimePoint version = TimePoint::min();
};

// What a proof assumes about the holders of the group.
struct HolderVersion {
  Epoch epoch = 0;  // The last one at which a holder returned or got its slot.
  int declared_lost_count = 0;

  bool operator==(const HolderVersion&) const = default;
};

// The writes of a shard whose pieces were proven to be undecodable, which exempts them from repair.
// A scan of the shard's incomplete writes keeps the set current. The intervals between scans and
// between proofs grow with its size, which bounds their cost per second.
class SkippedWrites {
 public:
  // A version that the other owners have superseded looks lost until its successor has arrived.
  static constexpr Duration kConfirmationDelay = 10s;
  static constexpr std::size_t kMaxKeyCount = 16;

  std::size_t size() const { return entries_.size(); }
  bool contains_write(const WriteId& id) const { return entries_.contains(id); }

  // `time` is when the fetch began. A provisional proof assumes that the holders that are out do
  // not return, so the shard stays incomplete.
  void add_proof(WriteSummary write, TimePoint time, bool is_provisional = false);
  bool has_provisional_proofs() const { return provisional_count_ > 0; }
  bool has_versions() const { return version_count_ > 0; }
  // Returns whether the proof of a version predates the last change of the holders.
  bool has_void_proofs() const { return void_proof_count_ > 0; }
  void erase_write(const WriteId& id);
  // Returns whether `write` needs no fetch. Erases a proof from before the write had a version.
  bool check_proof(WriteSummary write, MinProofTimes min_times);
  // The next three spare a scan the lookup of a write that is still staged. Call the first without
  // a suspension after a lookup has shown that, and the second at each change of a stored write.
  void record_staged_state(const WriteId& id);
  void forget_staged_states(std::uint64_t timestamp_us);
  bool has_valid_staged_proof(const WriteId& id, MinProofTimes min_times) const;
  // A change voids every proof.
  void update_holders(HolderVersion version, TimePoint now);
  // Returns the times that make a periodic scan repeat the old proofs.
  MinProofTimes get_recheck_times(TimePoint now) const;

  // Erases the writes from `first_id` on that are not in the sorted `page`: up to its last id, or
  // to the end if `is_last_page`.
  void retain_page(WriteId first_id, std::span<const WriteId> page, bool is_last_page);
  void request_scan() { is_scan_requested_ = true; }
  void start_scan();
  void finish_scan(TimePoint now) { scan_time_ = now; }
  TimePoint get_scan_time() const;

  // The shard has every version that was saved at `time`, so the proofs up to then need no delay.
  void confirm_proofs(TimePoint time) { confirmed_time_ = time; }
  // Returns whether `id` is a version whose first proof is old enough to report. If it is too
  // young, a scan becomes due when it is not.
  bool confirm_version(const WriteId& id, TimePoint now);
  // Returns whether the version has just become lost. Requires: confirm_version has succeeded.
  bool set_lost(const WriteId& id, const ObjectKey& key, bool is_highest_version);
  std::uint64_t get_lost_count() const { return lost_count_; }
  // Up to kMaxKeyCount of the lost versions.
  const std::map<WriteId, ObjectKey>& get_lost_keys() const { return lost_keys_; }

 private:
  struct Entry {
    bool has_version = false;
    bool is_lost = false;
    bool is_provisional = false;
    bool is_known_staged = false;
    TimePoint proof_time;
    TimePoint first_proof_time;
  };
  using Entries = std::map<WriteId, Entry>;

  Entries::iterator erase_entry(Entries::iterator entry);
  bool has_void_proof(const Entry& entry) const {
    return entry.has_version && entry.proof_time <= holder_change_time_;
  }
  Duration get_recheck_interval() const;

  Entries entries_;
  std::uint64_t lost_count_ = 0;
  std::map<WriteId, ObjectKey> lost_keys_;
  std::uint64_t provisional_count_ = 0;
  std::uint64_t version_count_ = 0;
  std::uint64_t void_proof_count_ = 0;
  HolderVersion holder_version_;
  TimePoint holder_change_time_ = TimePoint::min();
  bool is_scan_requested_ = false;
  TimePoint scan_time_;  // When the last scan ended.
  TimePoint confirmation_time_ = kNoDeadline;
  TimePoint confirmed_time_ = TimePoint::min();
};

}  // namespace dodeca
