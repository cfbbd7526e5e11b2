#pragma once

#include "object/read/row_fetch.h"

namespace dodeca {

class VersionRetainer;

// What the retainers of one client share. They keep it alive.
struct RetainerRegistry {
  std::map<WriteId, std::weak_ptr<VersionRetainer>> retainers;
  Semaphore restoration_permits{4};  // Each buffers a few MiB.
};

// Keeps the unread blobs of one version on their owners after an overwrite or a deletion. All
// readers of that version share it, so its requests do not grow with their number.
class VersionRetainer {
 public:
  // The bytes that one reader may still fetch.
  struct ReaderInterval : UnlinkingListHook {
    ByteInterval interval;
  };

  // Returns the retainer of `record`, which covers `reader` until that is destroyed.
  static std::shared_ptr<VersionRetainer> add_reader(ReadContext& context,
                                                     const WriteRecord& record,
                                                     ReaderInterval& reader);
  VersionRetainer(ReadContext& context, WriteRecord record);
  ~VersionRetainer() { registry_->retainers.erase(record_.id); }

 private:
  Task<> renew_retention();
  void renew_blob(const BlobId& blob, bool checks_owners);
  Task<> check_renewal(SlotIndex slot, Future<Result<GetBlocksResponse>> reply);
  Task<> watch_owners();
  void request_restoration(SlotSet slots);
  Task<> restore_superseded_pieces();
  Task<Status> restore_slots(SlotSet slots);
  Task<Result<bool>> check_superseded();
  std::vector<BlobExtent> list_unread_extents() const;

  ReadContext& context_;
  std::shared_ptr<RetainerRegistry> registry_;
  WriteRecord record_;
  UnlinkingList<ReaderInterval> readers_;
  bool is_superseded_ = false;
  Notifier superseded_;
  SlotSet unrestored_slots_;  // Their owners may lack the blobs.
  TaskScope restoration_task_;
  TaskScope scope_;
};

}  // namespace dodeca
