#pragma once

#include "client/blob_upload.h"
#include "client/object_client.h"
#include "client/owner_round.h"

namespace dodeca {

// One write of one key: stage, majority probe, commit, and the "saved" notice.
class QuorumWrite final : public ObjectWriter {
 public:
  QuorumWrite(ClusterConnection& connection, ObjectKey key);

  Task<Status> append(Buffer data) override;
  Task<Status> commit(ObjectAttributes attributes) override;
  // Requires: nothing was appended.
  Task<Status> commit_tombstone();

 private:
  Task<Status> begin_under_active_placement();
  Task<Status> save_version(Version version);
  Task<> run_probe();
  Task<Status> run_attempt(const GroupRoute& route);
  Task<Status> collect_tags(const GroupRoute& route);
  Task<Status> put_record(const GroupRoute& route, const WriteRecord& record);
  RoundOptions make_round_options(const GroupRoute& route) const;
  void send_saved_notice(const GroupRoute& route, WriteRecord record);

  ClusterConnection& connection_;
  WriteRecord record_;  // In the staged state.
  BlobUpload upload_{connection_, record_};
  BlockBatch last_batch_;
  std::array<NodeId, kSlotCount> last_batch_receivers_;  // kNoNode if it must be sent.
  SlotSet incomplete_slots_;                             // Have reported missing pieces.

  Version version_;
  bool has_tag_ = false;
  Tag highest_tag_;
  bool has_other_versions_ = false;
  TimePoint retry_deadline_;
  Future<Status> probe_result_;
  TaskScope scope_;
};

}  // namespace dodeca
