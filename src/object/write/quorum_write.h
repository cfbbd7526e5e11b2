#pragma once

#include "object/object_client.h"
#include "object/write/blob_upload.h"
#include "object/write/condition_arbiter.h"
#include "object/write/version_time.h"

namespace dodeca {

// What the versioning of its bucket decides about a write.
struct WriteTarget {
  VersionId version_id;
  // The write returns kConditionFailed, and never takes effect, if the bucket's versioning has
  // another epoch after the stage.
  Epoch versioning_epoch = 0;
  Tag previous_tag;  // Of the preceding object version, after which the write is dated.
  std::optional<LockChange> lock_change;
  std::unique_ptr<ConditionArbiter> arbiter;  // Null for an unconditional write.
};

// One write of one key: stage, majority probe, commit, and the "saved" notice.
class QuorumWrite {
 public:
  QuorumWrite(ClusterConnection& connection, ObjectKey key);

  // Runs only the commit and the notice for `record`, whose pieces must be staged, or only the
  // stage if it has no version. Returns the highest tag of its key that an owner reported.
  static Task<Result<Tag>> commit_record(ClusterConnection& connection, const GroupRoute& route,
                                         WriteRecord record);

  Task<Status> append(Buffer data);
  // Requires: the key is that of an object, and no commit has begun.
  void set_target(WriteTarget target);
  Task<Status> commit(ObjectAttributes attributes);
  // The following require that nothing was appended.
  Task<Status> commit_tombstone();
  // Writes the open record of a new upload of the key, not the key itself.
  Task<Result<UploadId>> commit_new_upload(ObjectAttributes attributes);
  // See ObjectWriter::commit_links.
  Task<Status> commit_links(std::vector<BlobReference> blobs, ObjectAttributes attributes);
  // Returns kFailedPrecondition if an owner holds a later write, or has freed the blobs of `base`.
  Task<Status> commit_revision(const WriteRecord& base, RevisionKind kind,
                               ObjectAttributes attributes);
  const ObjectKey& get_key() const { return record_.key; }
  WriteId get_id() const { return record_.id; }
  // Requires: a commit has begun.
  const std::vector<BlobReference>& get_blobs() const { return record_.blobs; }
  // Requires: the write has a tag, as it has after a successful commit.
  WriteRecord get_committed_record() const;

 private:
  Task<Status> begin_under_active_placement();
  Task<Status> save_version(Version version);
  void count_staged_owner();
  Task<> run_probe(Future<Status> result);
  Task<Status> stage_and_choose_tag(const GroupRoute& route);
  bool is_stage_valid(const GroupRoute& route) const;
  Task<Status> run_attempt(const GroupRoute& route);
  VersionTime compute_version_time() const;
  // Returns whether the epoch or the second of the proposal has changed.
  bool update_proposal(const GroupRoute& route);
  Task<Status> put_record(const GroupRoute& route, const WriteRecord& record);
  void observe_tag(const std::optional<Tag>& tag, bool is_synced);
  WriteLane get_lane() const;
  void send_saved_notice(const GroupRoute& route, WriteRecord record);

  ClusterConnection& connection_;
  WriteRecord record_;  // In the staged state.
  RunningWrites::Token running_token_;
  BlobUpload upload_{connection_, record_};
  BlocksBySlot last_batch_;
  std::array<NodeId, kSlotCount> last_batch_receivers_;  // kNoNode if it must be sent.
  SlotSet incomplete_slots_;                             // Have reported missing pieces.

  std::unique_ptr<ConditionArbiter> arbiter_;
  std::optional<Epoch> versioning_epoch_;
  std::optional<LockChange> lock_change_;
  Version version_;
  bool has_tag_ = false;
  Epoch staged_epoch_ = 0;  // The changed_epoch of the last complete stage.
  Tag highest_tag_;
  TagProposal proposal_;
  TagProposal concurrent_proposal_;
  std::optional<Tag> revision_tag_;
  int attempt_count_ = 0;
  int staged_owner_count_ = 0;  // In the present attempt.
  bool has_other_versions_ = false;
  bool has_links_ = false;
  bool has_repair_progressed_ = false;  // Of links, in the present series of attempts.
  bool has_lost_blob_ = false;
  bool has_begun_save_ = false;
  Future<Status> probe_result_;
  TaskScope scope_;
};

}  // namespace dodeca
