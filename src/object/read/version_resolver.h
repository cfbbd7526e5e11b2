#pragma once

#include "object/read/blob_reader.h"
#include "record/rebase.h"

namespace dodeca {

// Finds the latest version of a key under one changed_epoch, and makes sure that no later read
// finds an older one. Its methods are the steps, in their order.
class VersionResolver {
 public:
  // `blob_reader` gets the blocks that arrive with the records. The references must outlive this.
  VersionResolver(ReadContext& context, const GroupRoute& route, const ObjectKey& key,
                  BlobReader& blob_reader);

  // Gets the highest records of 8 synced owners. It asks `initial_slots` first.
  Task<Status> collect_records(SlotSet initial_slots);
  // Returns the highest of them with the superseded_date of all, or null. It stays valid as long as
  // this object.
  WriteRecord* choose_record();

  // Returns whether a rebase may replace the result of choose_record, by the steps so far.
  bool is_disputed() const { return has_dispute_ && !is_saved_ && is_disputable(record_); }

  // The following require a chosen record.
  bool lacks_blob_list() const { return lacks_blob_list_; }
  Task<Status> restore_blob_list();
  // A saved record is known to be on a write quorum, whatever the responses show.
  bool needs_write_back() const { return !is_saved_ && record_slots_.size() < kReadQuorum; }
  // Returns whether the caller must get 8 blocks of a row before the write-back.
  bool needs_piece_check() const {
    return needs_write_back() && !record_->blobs.empty() && piece_slots_.size() < kDataSlotCount;
  }
  Task<Status> write_back();

  // Returns the owners that have reported a higher version than the chosen one.
  SlotSet get_superseding_slots() const { return superseding_slots_; }

 private:
  ReadContext& context_;
  const GroupRoute& route_;
  const ObjectKey& key_;
  BlobReader& blob_reader_;
  TimePoint deadline_;  // A late attempt also waits for owners that are syncing.

  std::array<ReadResponse, kSlotCount> responses_;
  WriteRecord* record_ = nullptr;  // The highest one in a synced response.
  SlotSet record_slots_;           // The synced owners that hold `record_`.
  SlotSet piece_slots_;            // The owners that hold `record_` and its pieces.
  SlotSet superseding_slots_;
  bool is_saved_ = false;
  bool has_dispute_ = false;  // In any response.
  bool lacks_blob_list_ = false;
};

}  // namespace dodeca
