#include "object/multipart/closed_upload_detection.h"

#include "cluster/backoff.h"
#include "common/rare_path.h"
#include "object/consensus/ballot_registers.h"
#include "object/multipart/decided_completion.h"
#include "object/multipart/part_listing.h"
#include "object/rounds/write_id.h"
#include "record/upload_tombstone.h"
#include "record/version_history.h"

namespace dodeca {
namespace {

// A reader waits between these two timeouts for a chosen acceptance before it runs a ballot.
constexpr Duration kMinChoiceTimeout = 250ms;
constexpr Duration kMaxChoiceTimeout = 8s;
constexpr int kMaxReaderBallotCount = 16;

// The counter of a ballot advances by the age of its write in milliseconds. So the timeout grows
// with each preemption of a slow writer, and frequent readers do not starve it.
Duration compute_choice_timeout(const Tag& ballot, const Tag& acceptance_tag) {
  const std::uint64_t age_ms = ballot.counter - std::min(ballot.counter, acceptance_tag.counter);
  constexpr std::uint64_t kMaxAgeMs = (kMaxChoiceTimeout - kMinChoiceTimeout) / 1ms;
  return kMinChoiceTimeout + std::chrono::milliseconds(std::min(age_ms, kMaxAgeMs));
}

class ClosedUploadDetector {
 public:
  ClosedUploadDetector(ReadContext& context, ObjectKey upload_key, PendingCompletionPolicy policy)
      : context_(context),
        runtime_(context.connection.get_runtime()),
        upload_key_(std::move(upload_key)),
        policy_(policy),
        reader_{.key = {upload_key_.bucket, upload_key_.name}},
        registers_(context, reader_, BallotRegisters::Quorum::kRead) {}

  Task<Result<bool>> detect_closure() {
    registers_.refresh_horizon();
    while (true) {
      Result<bool> is_closed = co_await detect_closure_under_horizon();
      if (!registers_.refresh_horizon()) co_return is_closed;
    }
  }

 private:
  enum class CompletionState : std::uint8_t {
    kNone,       // No completion precedes the present version of the object.
    kPending,    // Likewise, but one may be proposed that follows it, or that adds a version.
    kUndecided,  // That depends on the value which an unfinished ballot chooses.
    kEffective,  // A completion is chosen, and its version is stored or was replaced. Or an abort
                 // is chosen.
  };
  using enum CompletionState;

  Task<Result<bool>> detect_closure_under_horizon() {
    DODECA_CO_RETURN_IF_ERROR(co_await read_ballot());
    if (ballot_ == Tag() && upload_key_.upload_id.begin_epoch >= registers_.get_horizon())
      co_return false;
    const Result<CompletionState> state = co_await decide_completion_state();
    DODECA_CO_RETURN_IF_ERROR(state);
    if (*state == kPending) DODECA_CO_RETURN_IF_ERROR(co_await handle_pending_completion());
    // A ballot or a checkpoint closes the upload before it removes the acceptance.
    const auto upload = co_await registers_.read_record(upload_key_);
    DODECA_CO_RETURN_IF_ERROR(upload);
    if (!*upload || (*upload)->version->is_tombstone) co_return true;
    if (*state != kEffective) co_return false;
    // A running checkpoint may have passed the acceptance before it was covered. Without a write
    // quorum this commit fails, and so does the checkpoint, which needs all owners.
    WriteRecord tombstone = make_upload_tombstone(**upload, draw_write_id(runtime_),
                                                  context_.connection.get_map()->epoch);
    if (is_aborted_) mark_as_abort(tombstone);
    std::ignore = co_await registers_.commit_record(std::move(tombstone));
    co_return true;
  }

  Task<Status> handle_pending_completion() {
    if (policy_ == PendingCompletionPolicy::kIgnore) co_return Status{};
    if (policy_ == PendingCompletionPolicy::kFinishIfPartsDiffer) {
      const auto parts = co_await read_part_versions(context_, upload_key_, {});
      DODECA_CO_RETURN_IF_ERROR(parts);
      std::vector<BlobReference> blobs;
      for (const PartVersion& part : *parts) {
        if (part.blob) blobs.push_back(*part.blob);
      }
      if (blobs == accepted_blobs_) co_return Status{};
    }
    co_return co_await finish_decided_completion(context_, upload_key_);
  }

  // Never returns kUndecided. Owners that are too full for the ballot would refuse an abort too.
  Task<Result<CompletionState>> decide_completion_state() {
    const TimePoint start_time = runtime_.get_time();
    TimePoint wait_start_time = start_time;
    int ballot_count = 0;
    bool is_repeated = false;
    for (Backoff backoff(1ms, 50ms);; is_repeated = true) {
      const Tag previous_ballot = ballot_;
      const Result<CompletionState> state = co_await read_completion_state(is_repeated);
      if (state != kUndecided) co_return state;
      const TimePoint now = runtime_.get_time();
      if (ballot_ != previous_ballot && now - start_time < kMaxChoiceTimeout) wait_start_time = now;
      if (now - wait_start_time < compute_choice_timeout(ballot_, acceptance_tag_)) {
        co_await runtime_.sleep_for(backoff.take_delay());
        continue;
      }
      if (++ballot_count > kMaxReaderBallotCount) {
        co_return make_error(ErrorCode::kUnavailable,
                             "the state of the upload is undecided after ballot_count={} ballots",
                             kMaxReaderBallotCount);
      }
      DODECA_CO_RETURN_IF_ERROR(co_await propose_present_acceptance((now - start_time) / 1ms));
      wait_start_time = runtime_.get_time();
    }
  }

  Task<Result<CompletionState>> read_completion_state(bool is_repeated) {
    const UploadId upload_id = upload_key_.upload_id;
    const auto* cached_id = context_.accepted_uploads.use_value(increment_id(ballot_.write_id));
    if (ballot_ == Tag() || (cached_id != nullptr && *cached_id != upload_id)) co_return kNone;

    const auto value = co_await registers_.read_acceptance();
    DODECA_CO_RETURN_IF_ERROR(value);
    const std::optional<WriteRecord>& write = value->first.last_write;
    acceptance_tag_ = value->second;
    const std::optional<UploadId>& aborted_id = value->first.aborted_upload;
    // The abort would drop the written part.
    is_aborted_ = aborted_id == upload_id && policy_ == PendingCompletionPolicy::kFinish;
    if (is_aborted_) {
      DODECA_CO_RETURN_IF_ERROR(co_await read_ballot());
      co_return ballot_ > acceptance_tag_ ? kUndecided : kEffective;
    }
    const auto accepted_id = write ? write->version->attributes.upload_id : std::nullopt;
    if (accepted_id == upload_id) accepted_blobs_ = write->blobs;

    Result<bool> is_covered = false;
    const WriteId previous_object_id = object_id_;
    if (accepted_id == upload_id || ballot_ > acceptance_tag_ || is_repeated) {
      const auto latest = co_await registers_.read_record(reader_.key);
      // Otherwise the upload may be meant to replace an object that is unreadable.
      if (accepted_id == upload_id) DODECA_CO_RETURN_IF_ERROR(latest);
      const bool has_record = latest && *latest;
      // No completion can precede a write of this key, so only the parts depend on the ballot.
      if (latest && !has_record && policy_ == PendingCompletionPolicy::kIgnore) co_return kPending;
      if (has_record) object_id_ = (*latest)->id;
      if (has_record && accepted_id == upload_id) {
        if ((*latest)->version->attributes.upload_id == upload_id) co_return kEffective;
        is_covered = co_await is_write_covered(*write, *(*latest)->version);
        DODECA_CO_RETURN_IF_ERROR(is_covered);
      }
    }
    DODECA_CO_RETURN_IF_ERROR(co_await read_ballot());
    choice_tracker_.add_reads(value->first, acceptance_tag_, ballot_, previous_object_id);
    if (acceptance_tag_ >= ballot_ && !(aborted_id && accepted_id))
      context_.accepted_uploads.put_value(acceptance_tag_.write_id) =
          aborted_id ? aborted_id : accepted_id;
    // Each later completion follows the object and the parts that its ballot reads.
    if (accepted_id != upload_id && choice_tracker_.has_choice()) co_return kNone;
    if (ballot_ > acceptance_tag_) co_return kUndecided;
    co_return *is_covered ? kEffective : kPending;
  }

  Task<Result<bool>> is_write_covered(const WriteRecord& write, const Version& head) {
    const std::optional<ObjectKey> key = find_required_version_key(write, head);
    if (!key) co_return head.tag >= write.version->tag;
    const auto version = co_await registers_.read_record(*key);
    DODECA_CO_RETURN_IF_ERROR(version);
    co_return *version && (*version)->version->tag >= write.version->tag;
  }

  Task<Status> read_ballot() {
    Result<Tag> ballot = co_await registers_.read_promise();
    DODECA_CO_RETURN_IF_ERROR(ballot);
    ballot_ = std::move(*ballot);
    co_return Status{};
  }

  // Runs a ballot that adds no write. The next read shows whether it was preempted.
  Task<Status> propose_present_acceptance(std::uint64_t priority) {
    count_rare_path("reader of an upload ends a ballot");
    reader_.id = draw_write_id(runtime_);
    reader_.begin_epoch = context_.connection.get_map()->epoch;
    const Result<bool> is_promised = co_await registers_.write_promise(ballot_, priority);
    DODECA_CO_RETURN_IF_ERROR(is_promised);
    if (!*is_promised) co_return Status{};
    const auto value = co_await registers_.read_acceptance();
    DODECA_CO_RETURN_IF_ERROR(value);
    const Result<bool> is_chosen = co_await registers_.write_acceptance(value->first);
    DODECA_CO_RETURN_IF_ERROR(is_chosen);
    if (*is_chosen) choice_tracker_.record_own_choice();
    co_return Status{};
  }

  ReadContext& context_;
  Runtime& runtime_;
  ObjectKey upload_key_;
  PendingCompletionPolicy policy_;
  WriteRecord reader_;  // The proposer of the own ballots.
  BallotRegisters registers_;
  ChoiceTracker choice_tracker_;
  // From the last reads.
  WriteId object_id_;
  std::vector<BlobReference> accepted_blobs_;  // Of a completion of this upload.
  bool is_aborted_ = false;                    // Only for PendingCompletionPolicy::kFinish.
  Tag ballot_;
  Tag acceptance_tag_;
};

}  // namespace

Task<Result<bool>> detect_closed_upload(ReadContext& context, ObjectKey upload_key,
                                        PendingCompletionPolicy policy) {
  ClosedUploadDetector detector(context, std::move(upload_key), policy);
  co_return co_await detector.detect_closure();
}

}  // namespace dodeca
