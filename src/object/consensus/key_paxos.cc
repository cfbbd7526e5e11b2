#include "object/consensus/key_paxos.h"

#include <algorithm>

#include "common/rare_path.h"
#include "record/tag_revision.h"

namespace dodeca {
namespace {

constexpr int kMaxBallotCount = 64;
// A proposer learns its outcome unless more writes than these have followed its entry.
constexpr std::size_t kMaxRecentIdCount = 128;
constexpr std::size_t kMaxVoidWriteCount = 128;

}  // namespace

Failure make_interruption_error(std::string_view cause) {
  return make_error(ErrorCode::kUnavailable,
                    "an interrupted conditional write of the key is unresolved: {}", cause);
}

void KeyPaxos::observe_latest_record(std::optional<WriteRecord> record) {
  if (record && latest_ &&
      (!has_same_content(record->version->tag, latest_->version->tag) ||
       (find_object() != nullptr && record->id != latest_->id))) {
    ballot_count_ = 0;
  }
  latest_ = std::move(record);
}

void KeyPaxos::observe_acceptance(Acceptance acceptance, Tag tag) {
  acceptance_ = std::move(acceptance);
  acceptance_tag_ = std::move(tag);
}

void KeyPaxos::observe_promise(const Tag& ballot) {
  choice_tracker_.add_reads(acceptance_, acceptance_tag_, ballot,
                            latest_ ? latest_->id : WriteId());
}

Status KeyPaxos::count_ballot() {
  if (++ballot_count_ <= kMaxBallotCount) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the conditional write is undecided after ballot_count={} ballots",
                    kMaxBallotCount);
}

bool KeyPaxos::has_ballot_ended(const Tag& ballot) const {
  return acceptance_tag_ >= ballot && find_progress() != EntryProgress::kPending;
}

EntryProgress KeyPaxos::find_progress() const {
  const std::optional<WriteRecord>& write = acceptance_.last_write;
  if (!write) return EntryProgress::kVoid;
  const Tag& tag = write->version->tag;
  if (latest_ && latest_->version->tag >= tag && write->id != missing_version_)
    return EntryProgress::kCovered;
  // A conditional removal of the null version also has the content tag of its base, without its
  // blobs.
  const bool is_removal = write->key.kind == KeyKind::kVersion && write->version->is_tombstone;
  // The write was to cancel one that has become visible after all.
  if (const WriteRecord* object = find_object();
      object != nullptr && !is_removal && has_same_content(object->version->tag, tag) &&
      object->blobs != write->blobs && write->version->kind != WriteKind::kReencoding) {
    return EntryProgress::kVoid;
  }
  // The checkpoint has copied any commit of it to all owners, or else removed its pieces.
  if (write->begin_epoch < horizon_) return EntryProgress::kVoid;
  if (tag.epoch >= horizon_ || !is_latest_record_collected()) return EntryProgress::kPending;
  return acceptance_.has_stored_base ? EntryProgress::kCovered : EntryProgress::kDoubtful;
}

RecoveryAction KeyPaxos::plan_recovery(Epoch write_horizon) const {
  const EntryProgress progress = find_progress();
  if (progress == EntryProgress::kDoubtful) return RecoveryAction::kConfirmAbsence;
  if (progress != EntryProgress::kPending) return RecoveryAction::kNone;
  const WriteRecord& write = *acceptance_.last_write;
  if (write.id == lost_write_) return RecoveryAction::kCancel;
  return write.begin_epoch < write_horizon || write.id == incomplete_write_ ? RecoveryAction::kRenew
                                                                            : RecoveryAction::kNone;
}

std::optional<UploadId> KeyPaxos::find_upload_to_close(EntryProgress progress) const {
  if (acceptance_.aborted_upload) return acceptance_.aborted_upload;
  const bool takes_effect =
      progress == EntryProgress::kPending || progress == EntryProgress::kCovered;
  if (!acceptance_.last_write || !takes_effect) return std::nullopt;
  return acceptance_.last_write->version->attributes.upload_id;
}

bool KeyPaxos::may_extend_value() const {
  if (own_entry_) return false;
  // A guard at the horizon would supersede an earlier entry that only few owners have accepted.
  return settled_horizon_ == horizon_ || find_object() != nullptr || is_latest_record_collected() ||
         latest_->version->tag.epoch >= horizon_;
}

Status KeyPaxos::check_write_not_void(const WriteId& id) const {
  if (std::ranges::count(acceptance_.void_writes, id, &VoidWrite::id) == 0) return {};
  count_rare_path("void write is refused");
  return make_error(ErrorCode::kFailedPrecondition,
                    "the owners have released the links of the write, which was staged too long");
}

bool KeyPaxos::is_own_position_decided() const {
  // The numbers start again once a checkpoint has collected the acceptance.
  return own_entry_ && latest_ && latest_->begin_epoch >= horizon_ &&
         find_write_number(acceptance_, latest_->id) >= own_entry_->write_number;
}

// No checkpoint collects the acceptances that follow an entry while its writer can still commit.
Result<bool> KeyPaxos::resolve_own_entry() {
  const std::vector<WriteId>& ids = acceptance_.recent_ids;
  const OwnEntry& entry = *own_entry_;
  if (entry.begin_epoch < horizon_)
    return make_interruption_error("the write has exceeded max_write_duration");
  if (is_write_cancelled(acceptance_, entry.id))
    return make_interruption_error("its pieces were lost");
  if (std::ranges::count(ids, entry.id) > 0) {
    const bool may_be_void = !entry.has_stored_base && entry.version.tag.epoch < horizon_ &&
                             (!latest_ || latest_->id != entry.id) &&
                             (ids.back() != entry.id || find_progress() != EntryProgress::kPending);
    if (may_be_void) return make_interruption_error("a checkpoint has passed its proposal");
    return true;
  }
  if (acceptance_.write_count >= entry.write_number + ids.size())
    return make_interruption_error("too many writes have followed its proposal");
  count_rare_path("conditional write loses after its proposal");
  own_entry_.reset();
  return false;
}

void KeyPaxos::append_own_entry(WriteRecord write, bool has_stored_base) {
  own_entry_ = OwnEntry{write.id, write.begin_epoch, *write.version, ++acceptance_.write_count,
                        has_stored_base};
  acceptance_.has_stored_base = has_stored_base;
  acceptance_.aborted_upload.reset();
  if (acceptance_.recent_ids.size() >= kMaxRecentIdCount)
    acceptance_.recent_ids.erase(acceptance_.recent_ids.begin());
  acceptance_.recent_ids.push_back(write.id);
  acceptance_.last_write = std::move(write);
}

Status KeyPaxos::add_void_write(VoidWrite write) {
  // The owners refuse the ballots of a write from before the horizon.
  std::erase_if(acceptance_.void_writes, [&](const VoidWrite& other) {
    return other.id == write.id || other.begin_epoch < horizon_;
  });
  if (acceptance_.void_writes.size() >= kMaxVoidWriteCount) {
    return make_error(ErrorCode::kOverloaded, "the key has void_write_count={} void writes",
                      kMaxVoidWriteCount);
  }
  acceptance_.void_writes.push_back(write);
  return {};
}

std::optional<Tag> KeyPaxos::cancel_last_write() {
  Tag tag = std::exchange(acceptance_.last_write, {})->version->tag;
  mark_last_write_cancelled(acceptance_);
  const bool is_unconditional = tag.revisions.empty() || tag.revisions.front() == Revision();
  const WriteRecord* object = find_object();
  if (is_unconditional || (object != nullptr && has_same_content(object->version->tag, tag)))
    return std::nullopt;
  return tag;
}

const WriteRecord* KeyPaxos::find_object() const {
  return latest_ && !latest_->version->is_tombstone ? &*latest_ : nullptr;
}

bool KeyPaxos::is_latest_record_collected() const {
  return !latest_ || is_due_tombstone(*latest_, horizon_);
}

}  // namespace dodeca
