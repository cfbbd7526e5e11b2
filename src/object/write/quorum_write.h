#pragma once

#include "common/version_time.h"
#include "object/object_client.h"
#include "object/write/blob_upload.h"
#include "object/write/condition_arbiter.h"
#include "object/write/ordered_requests.h"

namespace dodeca {

WriteId draw_write_id(Runtime& runtime);

// One write of one key: stage, majority probe, commit, and the "saved" notice.
class QuorumWrite final : public ObjectWriter {
 public:
  // `arbiter` is null for a write that requires nothing of its key.
  QuorumWrite(ClusterConnection& connection, ObjectKey key,
              std::unique_ptr<ConditionArbiter> arbiter = nullptr,
              CancellationCheck is_cancelled = {});
  // Also after a cancellation of its task, the proposal of an unsaved write goes to the finisher.
  ~QuorumWrite() override;

  // Runs only the commit and the notice for `record`, whose pieces must be staged. Returns the
  // highest tag of its key that an owner reported.
  static Task<Result<Tag>> commit_record(ClusterConnection& connection, const GroupRoute& route,
                                         WriteRecord record, bool is_repeated);
  // Runs only the stage for the committed `record` of another writer. Returns kFailedPrecondition
  // if owners lack pieces of its own blob, or if a linked blob has fewer than 8 pieces.
  static Task<Status> stage_record(ClusterConnection& connection, const GroupRoute& route,
                                   WriteRecord record);
  // Runs stage_record, the commit and the notice.
  static Task<Status> complete_record(ClusterConnection& connection, const GroupRoute& route,
                                      WriteRecord record,
                                      std::optional<WriteRecord> upload_tombstone);
  // Saves `record`, which a read has returned under `route`.
  static Task<Status> save_read_record(ClusterConnection& connection, const GroupRoute& route,
                                       WriteRecord record);
  // Sends `record` to the reachable owners, and ignores their replies.
  static void send_record(ClusterConnection& connection, const GroupRoute& route,
                          WriteRecord record);

  Task<Status> append(Buffer data) override;
  Task<Status> commit(ObjectAttributes attributes) override;
  WallTime get_modification_time() const override { return version_.attributes.modification_time; }
  // The following require that nothing was appended.
  Task<Status> commit_tombstone();
  // Writes the open record of a new upload of the key, not the key itself.
  Task<Result<UploadId>> commit_new_upload(ObjectAttributes attributes);
  // See ObjectClient::link_blobs.
  Task<Status> commit_links(std::vector<BlobReference> blobs, ObjectAttributes attributes);
  // Returns kFailedPrecondition if the owners have freed or lost the blobs of `base`. Requires: the
  // arbiter has a RevisionIntent.
  Task<Status> commit_revision(const WriteRecord& base);
  const ObjectKey& get_key() const { return record_.key; }
  WriteId get_id() const { return record_.id; }
  // Requires: the write has a tag, as it has after a successful commit.
  WriteRecord get_committed_record() const;

 private:
  // Prepares for the rounds of a record that has its tag, and whose blocks this does not have.
  void adopt_record(bool is_repeated);
  Task<Status> begin_under_active_placement();
  bool should_renew_begin_epoch() const;
  Task<Status> save_version(Version version);
  void count_staged_owner();
  Task<> run_probe(Future<Status> result);
  Task<Status> run_attempt(const GroupRoute& route);
  VersionTime compute_version_time() const;
  // Returns the limit for the date of a write that follows its base.
  WallTime compute_max_time(std::uint64_t staged_time_ms) const;
  bool follows_base() const { return arbiter_ && arbiter_->follows_base(); }
  // Returns whether the owners must learn the new proposal.
  bool update_proposal(const GroupRoute& route);
  Task<Status> put_record(const GroupRoute& route, const WriteRecord& record);
  // Sets is_key_stored_.
  Task<Status> look_up_key(const GroupRoute& route);
  Task<Status> commit_version(const GroupRoute& route, WriteRecord record,
                              std::optional<WriteRecord> upload_tombstone);
  bool is_repair_useful(const PutWriteResponse& response) const;
  WriteLane get_lane() const;
  void send_saved_notice(const GroupRoute& route, WriteRecord record);

  ClusterConnection& connection_;
  WriteRecord record_;  // In the staged state.
  BlobUpload upload_{connection_, record_};
  OrderedRequests requests_{connection_.get_write_flow_control()};
  BlocksBySlot last_batch_;
  std::array<NodeId, kSlotCount> last_batch_receivers_;  // kNoNode if it must be sent.
  SlotSet incomplete_slots_;                             // Have reported missing pieces.
  SlotSet unsynced_slots_;                               // By their last responses.

  std::unique_ptr<ConditionArbiter> arbiter_;
  CancellationCheck is_cancelled_;
  Version version_;
  bool has_tag_ = false;
  Tag highest_tag_;
  std::optional<TagProposal> proposal_;
  TagProposal concurrent_proposal_;
  // The highest min_unconditional_time_ms of the responses, or UINT64_MAX if one had none.
  std::uint64_t max_pending_time_ms_ = 0;
  std::optional<Tag> base_tag_;  // Of a revision.
  int attempt_count_ = 0;
  int staged_owner_count_ = 0;  // In the present attempt.
  bool has_other_versions_ = false;
  bool is_key_stored_ = false;  // An owner has a version of the key.
  bool has_links_ = false;
  bool is_fenced_ = false;  // The last round.
  bool may_repair_ = true;
  bool is_write_back_ = false;
  bool has_repair_progressed_ = false;  // Of links, in the present series of attempts.
  bool has_lost_blob_ = false;
  bool has_begun_save_ = false;
  bool is_saved_ = false;
  Future<Status> probe_result_;
  TaskScope scope_;
};

}  // namespace dodeca
