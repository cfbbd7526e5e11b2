#pragma once

#include "object/expiry/expiry_check.h"
#include "object/object_client.h"
#include "object/rounds/record_round.h"
#include "object/write/arrival_order.h"
#include "object/write/blob_upload.h"
#include "object/write/version_dating.h"

namespace dodeca {

// What every write of a key does first: it uploads its blob, stages its record, announces itself to
// the monitors and gets a tag and a date, which replaces that of the caller. TwoRoundWrite and
// OrderedWrite add the commit.
class StagedWrite : public ObjectWriter {
 public:
  void select_layout(BlobLayout layout, std::uint64_t expected_size) final {
    upload_.select_layout(layout, expected_size);
  }
  Task<Status> append(Buffer data) final;
  Task<Status> commit(ObjectAttributes attributes) final;
  const Version& get_version() const final { return version_; }
  // Requires: nothing was appended.
  Task<Status> commit_tombstone();
  // Likewise, for a deletion by a lifecycle rule. Requires: this is an OrderedWrite.
  Task<Status> commit_expiry(ExpiryCheck check);

  const ObjectKey& get_key() const { return record_.key; }
  WriteId get_id() const { return record_.id; }
  // False after a successful commit if a later write counts as having overwritten this one.
  bool is_saved() const { return phase_ == Phase::kSaved; }
  // Requires: the write has a tag, as it has after a successful commit.
  WriteRecord get_committed_record() const;

 protected:
  enum class Phase : std::uint8_t {
    kUploading,
    kStaging,
    kTagged,
    kCommitting,   // Only a TwoRoundWrite, whose commit has been sent.
    kOverwritten,  // It has succeeded without a commit; see ArrivalOrder.
    kSaved,
  };

  // `entry` describes the write to the queue of its key. A write with `shared_order` uses that
  // instead, and does not leave it after a failure.
  StagedWrite(ClusterConnection& connection, ObjectKey key, QueueEntry entry, Requester* requester,
              ArrivalOrder* shared_order = nullptr);

  // Runs run_stage and then the commit, both under `route`. It is called again after a fence.
  virtual Task<Status> run_attempt(const GroupRoute& route) = 0;
  // Requires: the write has a tag, and has failed with `error`.
  virtual bool may_take_effect(const Error& error) const = 0;
  // Returns whether a commit under the present map requires a stage with WriteRecord::ticket.
  virtual bool needs_stored_ticket() const { return false; }

  Task<Status> begin_under_active_placement();
  // Stages the record, also if it has no blobs, because the validation of cached versions relies on
  // that. Afterwards the write is announced and has its tag. Returns the duration of the rounds.
  Task<Result<Duration>> run_stage(const GroupRoute& route);
  bool has_tag() const { return phase_ >= Phase::kTagged; }

  ClusterConnection& connection_;
  WriteRecord record_;  // In the staged state.
  Version version_;
  Phase phase_ = Phase::kUploading;
  RecordTransfer transfer_{connection_};
  VersionDating dating_;
  Requester* requester_;  // May be null.
  ArrivalOrder own_order_;
  ArrivalOrder& arrival_order_;
  bool counts_as_arrival_ = true;

 private:
  bool should_renew_begin_epoch() const;
  Task<Status> save_version(Version version);
  // Requires: the write has failed without a commit.
  void withdraw_ticket();
  void assign_request_date();
  void observe_stage_response(const GroupRoute& route, SlotIndex slot,
                              const PutWriteResponse& response);
  Task<> run_probe(Future<Status> result);

  BlobUpload upload_{connection_, record_};
  TimePoint request_time_;  // At which the caller had the whole request.
  ExpiryCheck expiry_check_;
  SlotSet staged_slots_;  // The counted ones, in the present attempt.
  Future<Status> probe_result_;
  TaskScope scope_;
};

}  // namespace dodeca
