#include "object/write/condition_arbiter.h"

#include "cluster/owner_round.h"
#include "common/index_name.h"
#include "common/rare_path.h"
#include "common/upload_tombstone.h"
#include "common/version_time.h"
#include "object/rounds/stage_round.h"
#include "object/rounds/write_back_round.h"
#include "object/rounds/write_id.h"

namespace dodeca {
namespace {

// A write fails after this many own ballots during which the object has not changed.
constexpr int kMaxBallotCount = 64;
// A writer learns its outcome unless more writes than these have followed its proposal.
constexpr std::size_t kMaxRecentIdCount = 128;
// A ballot is preempted only after this time, plus 8 durable rounds, without a step.
constexpr Duration kMinBallotTimeout = 100ms;
constexpr Duration kMaxSyncDuration = 1s;
constexpr Duration kMaxPollInterval = 1s;
constexpr Duration kReconciliationPollInterval = 250ms;

// Requires: both tags have the same content.
bool has_later_tag_revision(const Tag& tag, const Tag& base) {
  const std::uint64_t counter = get_last_revision_counter(tag);
  return counter > get_last_revision_counter(base) ||
         (counter > 0 && tag.revisions.front() > base.revisions.front());
}

Failure make_interruption_error(std::string_view cause) {
  return make_error(ErrorCode::kUnavailable,
                    "an interrupted conditional write of the key is unresolved: {}", cause);
}

bool is_rejection(const auto& status) {
  return has_error_code(status, ErrorCode::kConditionFailed) ||
         has_error_code(status, ErrorCode::kConnectionLost) ||
         has_error_code(status, ErrorCode::kNotFound) ||
         has_error_code(status, ErrorCode::kAlreadyExists);
}

}  // namespace

Task<Result<ConditionArbiter::Decision>> ConditionArbiter::choose_version(
    WriteRecord record, Duration stage_duration, CancellationCheck is_cancelled) {
  record_ = std::move(record);
  sync_duration_ = stage_duration;
  is_cancelled_ = std::move(is_cancelled);
  if (registers_.refresh_horizon()) is_decided_ = false;
  DODECA_CO_RETURN_IF_ERROR(co_await run_until_decided());
  const bool is_collected = proposal_->version.tag.epoch < registers_.get_horizon() &&
                            registers_.is_record_collected(latest_);
  co_return Decision{proposal_->version, is_collected, upload_tombstone_};
}

Task<Status> ConditionArbiter::finish_pending_write(ObjectKey key, WriteFilter is_selected) {
  Runtime& runtime = connection_.get_runtime();
  DODECA_CO_RETURN_IF_ERROR(
      co_await wait_for_placement(connection_, runtime.get_time() + kRetryTimeout));
  record_ = {draw_write_id(runtime), connection_.get_map()->epoch, std::move(key)};
  is_selected_ = std::move(is_selected);
  co_return co_await run_until_decided();
}

void ConditionArbiter::abandon_write() {
  if (proposal_ && intent_.finisher != nullptr) intent_.finisher->add_key(record_.key);
}

// No tag is lower than this one, so an owner that has a saved version removes the write.
Task<> ConditionArbiter::withdraw_write(WriteRecord record) {
  if (proposal_ && !intent_.revision) co_return;
  record_ = std::move(record);
  registers_.refresh_horizon();
  const auto latest = co_await registers_.read_record(record_.key);
  if (!latest || registers_.is_record_collected(*latest) || registers_.refresh_horizon()) co_return;
  // Such a successor has removed the stage, which the attempt after a fence has stored again.
  const bool is_obsolete = proposal_ && (*latest)->is_saved &&
                           (*latest)->version->tag > proposal_->version.tag &&
                           !has_same_content((*latest)->version->tag, proposal_->version.tag);
  if (proposal_ && !is_obsolete) co_return;
  count_rare_path("rejected write releases its links");
  record_.version = Version{{.revisions = {{0, record_.id}}}, true};
  std::ignore = co_await registers_.commit_on_read_quorum(record_);
}

Task<Status> ConditionArbiter::run_until_decided() {
  start_time_ = connection_.get_runtime().get_time();
  registers_.refresh_horizon();
  while (!is_decided_) {
    const Result<bool> is_decided = co_await run_step();
    if (is_rejection(is_decided)) co_return Failure(is_decided.error());
    if (registers_.refresh_horizon()) continue;
    DODECA_CO_RETURN_IF_ERROR(is_decided);
    is_decided_ = *is_decided;
  }
  co_return Status{};
}

// Most writers that lose leave here, without preempting anybody.
Task<Result<bool>> ConditionArbiter::run_step() {
  Runtime& runtime = connection_.get_runtime();
  const TimePoint read_time = runtime.get_time();
  // In this order, the acceptance includes the write that is latest_.
  DODECA_CO_RETURN_IF_ERROR(co_await read_latest_record());
  if (!proposal_ && !is_selected_) DODECA_CO_RETURN_IF_ERROR(co_await evaluate_condition());
  DODECA_CO_RETURN_IF_ERROR(co_await read_acceptance());
  Result<bool> is_unfinished = true;
  if (is_selected_) is_unfinished = co_await has_unfinished_write();
  DODECA_CO_RETURN_IF_ERROR(is_unfinished);
  if (proposal_ && count_chosen_writes() >= proposal_->write_number) {
    count_rare_path("conditional write learns its outcome without a ballot");
    co_return resolve_proposal();
  }
  const Result<Tag> ballot = co_await registers_.read_promise();
  DODECA_CO_RETURN_IF_ERROR(ballot);
  // A ballot without an acceptance in the read may still choose an earlier proposal.
  choice_tracker_.add_reads(acceptance_, acceptance_tag_, *ballot,
                            latest_ ? latest_->id : WriteId());
  if (!*is_unfinished && choice_tracker_.has_choice()) co_return true;
  if (co_await wait_for_ballot(*ballot, runtime.get_time() - read_time)) co_return false;
  if (++ballot_count_ > kMaxBallotCount) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the conditional write is undecided after ballot_count={} ballots",
                         kMaxBallotCount);
  }
  co_return co_await run_ballot(*ballot);
}

Task<Status> ConditionArbiter::read_latest_record() {
  auto record = co_await registers_.read_record(record_.key);
  DODECA_CO_RETURN_IF_ERROR(record);
  if (*record && latest_ && !has_same_content((*record)->version->tag, latest_->version->tag))
    ballot_count_ = 0;
  if (*record && has_object() && (*record)->id != latest_->id) ballot_count_ = 0;
  latest_ = std::move(*record);
  co_return Status{};
}

Task<Status> ConditionArbiter::read_acceptance() {
  auto value = co_await registers_.read_acceptance();
  DODECA_CO_RETURN_IF_ERROR(value);
  std::tie(acceptance_, acceptance_tag_) = std::move(*value);
  co_return Status{};
}

Task<Result<bool>> ConditionArbiter::has_unfinished_write() {
  const std::optional<WriteRecord>& write = acceptance_.last_write;
  if (!write || !is_selected_(*write)) co_return false;
  // latest_ may precede the guard of the last write.
  if (find_progress() != WriteProgress::kPending)
    DODECA_CO_RETURN_IF_ERROR(co_await read_latest_record());
  const WriteProgress progress = find_progress();
  if (progress != WriteProgress::kCovered) co_return progress == WriteProgress::kPending;
  const auto tombstone = co_await prepare_upload_tombstone(write->version->attributes.upload_id);
  DODECA_CO_RETURN_IF_ERROR(tombstone);
  co_return tombstone->has_value();
}

Task<bool> ConditionArbiter::wait_for_ballot(Tag ballot, Duration read_duration) {
  const bool has_ended = acceptance_tag_ >= ballot && find_progress() != WriteProgress::kPending;
  if (has_ended || ballot == registers_.get_own_ballot()) co_return false;
  Runtime& runtime = connection_.get_runtime();
  const TimePoint now = runtime.get_time();
  if (const Tag& tag = std::max(ballot, acceptance_tag_); tag != register_tag_) {
    register_tag_ = tag;
    register_change_time_ = now;
  }
  const Duration round_duration = std::min(sync_duration_, kMaxSyncDuration) + read_duration + 1us;
  if (now - register_change_time_ >= kMinBallotTimeout + 8 * round_duration) co_return false;
  count_rare_path("conditional write backs off");
  // A writer with a proposal must look again before its id leaves recent_ids.
  const Duration max_delay =
      round_duration + (proposal_ ? 0s : std::min((now - start_time_) / 2, kMaxPollInterval));
  co_await runtime.sleep_for(Duration(runtime.generate_random() % max_delay.count()));
  co_return true;
}

Task<Result<bool>> ConditionArbiter::run_ballot(Tag previous_ballot) {
  Runtime& runtime = connection_.get_runtime();
  const TimePoint promise_time = runtime.get_time();
  const Result<bool> is_promised = co_await registers_.write_promise(
      std::move(previous_ballot), /*priority=*/(promise_time - start_time_) / 1ms);
  if (is_promised != true) co_return is_promised;
  sync_duration_ = std::max(sync_duration_, runtime.get_time() - promise_time);
  DODECA_CO_RETURN_IF_ERROR(co_await read_acceptance());
  DODECA_CO_RETURN_IF_ERROR(co_await read_latest_record());
  std::optional<WriteRecord>& last_write = acceptance_.last_write;
  const WriteProgress progress = find_progress();
  if (progress == WriteProgress::kDoubtful) {
    const Status status = co_await registers_.run_round(
        [this](const GroupRoute& route, bool) { return confirm_absence_on_all_owners(route); });
    if (has_error_code(status, ErrorCode::kAlreadyExists)) {
      co_await runtime.sleep_for(kReconciliationPollInterval);
      co_return false;
    }
    DODECA_CO_RETURN_IF_ERROR(status);
    count_rare_path("conditional write is void after a checkpoint");
    last_write.reset();
  }
  const bool is_pending = progress == WriteProgress::kPending;
  if (is_pending && last_write->id == lost_write_) {
    DODECA_CO_RETURN_IF_ERROR(co_await cancel_write());
  } else if (is_pending && (is_write_expired() || last_write->id == incomplete_write_)) {
    const WriteId id = last_write->id;
    const Status status = co_await renew_write();
    if (has_error_code(status, ErrorCode::kFailedPrecondition)) {
      // The next ballot shows whether a later write has freed the pieces.
      lost_write_ = id;
      co_return false;
    }
    DODECA_CO_RETURN_IF_ERROR(status);
  }
  // Otherwise a second completion of that upload would not learn of this one.
  Result<std::optional<WriteRecord>> upload_tombstone;
  if (last_write && (is_pending || progress == WriteProgress::kCovered)) {
    upload_tombstone = co_await prepare_upload_tombstone(last_write->version->attributes.upload_id);
    DODECA_CO_RETURN_IF_ERROR(upload_tombstone);
  }
  if (!is_pending && !proposal_ && !must_settle_acceptance() && !*upload_tombstone && !is_selected_)
    co_return co_await propose_write();

  // The value may be on few owners, so nothing follows from it until it is chosen.
  const Result<bool> is_chosen = co_await registers_.write_acceptance(acceptance_);
  if (is_chosen != true) co_return is_chosen;
  choice_tracker_.record_own_choice();
  if (last_write && last_write->id != record_.id) {
    if (is_pending) {
      const Result<bool> is_completed = co_await complete_write(std::move(*upload_tombstone));
      if (is_completed != true) co_return is_completed;
    } else if (*upload_tombstone) {
      DODECA_CO_RETURN_IF_ERROR(co_await registers_.commit_record(std::move(**upload_tombstone)));
    }
  }
  settled_horizon_ = registers_.get_horizon();
  co_return proposal_ ? resolve_proposal() : false;
}

// A guard at the horizon would supersede an earlier proposal that only few owners have accepted.
bool ConditionArbiter::must_settle_acceptance() const {
  const Epoch horizon = registers_.get_horizon();
  if (settled_horizon_ == horizon || has_object()) return false;
  if (!registers_.is_record_collected(latest_)) return latest_->version->tag.epoch < horizon;
  // That proposal is void, but a gateway of release 0.2 would take the guard for its successor.
  return intent_.condition && connection_.get_map()->header.feature_version == kFeatureVersion2;
}

ConditionArbiter::WriteProgress ConditionArbiter::find_progress() const {
  const std::optional<WriteRecord>& write = acceptance_.last_write;
  if (!write) return WriteProgress::kVoid;
  const Tag& tag = write->version->tag;
  if (latest_ && latest_->version->tag >= tag) return WriteProgress::kCovered;
  // The write was to cancel one that has become visible after all.
  if (has_object() && has_same_content(latest_->version->tag, tag) &&
      latest_->blobs != write->blobs) {
    return WriteProgress::kVoid;
  }
  // The checkpoint has copied any commit of it to all owners, or else removed its pieces.
  if (write->begin_epoch < registers_.get_horizon()) return WriteProgress::kVoid;
  if (tag.epoch >= registers_.get_horizon() || !registers_.is_record_collected(latest_))
    return WriteProgress::kPending;
  return acceptance_.has_stored_base ? WriteProgress::kCovered : WriteProgress::kDoubtful;
}

std::uint64_t ConditionArbiter::count_chosen_writes() const {
  // The numbers start again once a checkpoint has collected the acceptance.
  if (!latest_ || latest_->begin_epoch < registers_.get_horizon()) return 0;
  return find_write_number(acceptance_, latest_->id);
}

// Returns kAlreadyExists if an owner has the last write or a higher version, which reconciliation
// then spreads.
Task<Status> ConditionArbiter::confirm_absence_on_all_owners(const GroupRoute& route) {
  bool is_found = false;
  const auto send = [&](HolderIndex slot) {
    return connection_.get_rpc_client().prepare_call(
        route.holders[slot].address, GetTagRequest{route.make_header(slot), record_.key},
        kReadRequestTimeout);
  };
  const auto handle = [&](HolderIndex, const GetTagResponse& response) {
    is_found |= response.is_synced && response.highest_tag >= acceptance_.last_write->version->tag;
    return response.is_synced ? ReplyOutcome::kAccepted : ReplyOutcome::kRetry;
  };
  const TimePoint deadline = connection_.get_runtime().get_time() + kRetryTimeout;
  const Status status = co_await run_owner_round(
      connection_, route, {.quorum_size = kSlotCount, .retry_deadline = deadline}, send, handle);
  if (has_error_code(status, ErrorCode::kStaleEpoch)) co_return status;
  if (is_found) co_return make_error(ErrorCode::kAlreadyExists, "an owner has the version");
  if (!status) co_return make_interruption_error(status.error().message);
  co_return Status{};
}

Task<Status> ConditionArbiter::evaluate_condition() {
  DODECA_CO_RETURN_IF_ERROR(co_await check_cancellation(is_cancelled_));
  const ObjectAttributes* attributes = has_object() ? &latest_->version->attributes : nullptr;
  if (intent_.upload_id) {
    auto tombstone = co_await prepare_upload_tombstone(intent_.upload_id);
    DODECA_CO_RETURN_IF_ERROR(tombstone);
    if (!*tombstone || (attributes != nullptr && attributes->upload_id == intent_.upload_id))
      co_return make_error(ErrorCode::kNotFound, "the upload is completed or aborted");
    upload_tombstone_ = std::move(*tombstone);
  }
  if (intent_.revision) {
    if (attributes == nullptr || !has_same_content(latest_->version->tag, intent_.revision->base))
      co_return make_error(ErrorCode::kNotFound, "the base of the revision is superseded");
    if (intent_.revision->kind == RevisionKind::kTags && latest_->is_saved &&
        has_later_tag_revision(latest_->version->tag, intent_.revision->base)) {
      co_return make_error(ErrorCode::kAlreadyExists,
                           "a concurrent revision has replaced the tags");
    }
    record_.version->attributes = *attributes;
  }
  const bool holds = intent_.revision ? intent_.revision->update(record_.version->attributes)
                                      : !intent_.condition || intent_.condition(attributes);
  if (holds) co_return Status{};
  co_return make_condition_error();
}

Task<Result<std::optional<WriteRecord>>> ConditionArbiter::prepare_upload_tombstone(
    std::optional<UploadId> upload_id) {
  if (!upload_id) co_return std::nullopt;
  const ObjectKey key = make_upload_key(record_.key, *upload_id);
  const auto upload = co_await registers_.read_record(key);
  DODECA_CO_RETURN_IF_ERROR(upload);
  if (!*upload || (*upload)->version->is_tombstone) co_return std::nullopt;
  co_return make_upload_tombstone(**upload, draw_record_id(), connection_.get_map()->epoch);
}

// Guards of one base sort by their begin_epoch, so none is replaced by one that is due earlier.
Task<Status> ConditionArbiter::write_guard(Tag base) {
  const WriteId id = draw_record_id();
  Tag tag = replace_last_revision(std::move(base), {record_.begin_epoch, id});
  if (tag.write_id == WriteId()) {
    // The tag of a horizon holds no time, and a successor must be dated after the deleted object.
    const std::uint64_t time_ms = latest_ ? get_time_bound_ms(latest_->version->tag) : 0;
    tag.revisions.front() = {record_.begin_epoch, {.timestamp_us = time_ms * 1000}};
  }
  WriteRecord guard{id, record_.begin_epoch, record_.key, {}, Version{std::move(tag), true}};
  if (latest_) guard.version->attributes.modification_time = get_version_time(*latest_->version);
  DODECA_CO_RETURN_IF_ERROR(co_await registers_.commit_record(guard));
  latest_ = std::move(guard);
  co_return Status{};
}

// A delayed write can cover the last chosen one, whose commit then causes a date correction.
std::optional<WallTime> ConditionArbiter::predict_corrected_time() const {
  const std::optional<WriteRecord>& write = acceptance_.last_write;
  if (connection_.get_map()->header.feature_version < kFeatureVersion3 || !write || !latest_ ||
      !is_unconditional_tag(latest_->version->tag) || write->version->tag > latest_->version->tag ||
      has_same_content(write->version->tag, latest_->version->tag)) {
    return std::nullopt;
  }
  return find_corrected_time(latest_->version->attributes.modification_time,
                             write->version->attributes.modification_time);
}

Version ConditionArbiter::derive_version() const {
  Version version = *record_.version;
  if (!follows_base()) return version;
  Version base_version = latest_ ? *latest_->version : Version();
  const Tag& base = base_version.tag;
  const std::optional<WallTime> corrected_time = predict_corrected_time();
  if (intent_.revision && intent_.revision->kind == RevisionKind::kTags) {
    if (corrected_time) version.attributes.modification_time = *corrected_time;
    version.tag = replace_last_revision(base, {get_last_revision_counter(base) + 1, record_.id});
    return version;
  }
  if (corrected_time) base_version.attributes.modification_time = *corrected_time;
  const VersionTime time =
      get_revision_time(base_version, std::min(version.attributes.modification_time, max_time_));
  version.attributes.modification_time = time.modification_time;
  // The horizon is above every collected tombstone, and below every write that can still commit.
  version.tag = has_object() ? base : std::max(base, Tag{registers_.get_horizon()});
  if (!intent_.revision) version.tag.write_id = increment_id(version.tag.write_id);
  version.tag.revisions = {{time.counter, record_.id}};
  return version;
}

Task<Result<bool>> ConditionArbiter::propose_write() {
  if (const Status status = co_await evaluate_condition(); !status) {
    // This ends the ballot, for which other writers may be waiting.
    if (is_rejection(status)) std::ignore = co_await registers_.write_acceptance(acceptance_);
    co_return Failure(status.error());
  }
  // A reader may have shown the upload as open after latest_, so its completion must follow that.
  if (!follows_base() && latest_ && latest_->version->tag > record_.version->tag) {
    count_rare_path("completion follows a concurrent write");
    intent_.condition = [](const ObjectAttributes* /*attributes*/) { return true; };
    max_time_ = get_version_time(*latest_->version);
  }
  WriteRecord write = record_;
  write.version = derive_version();
  const bool needs_guard = intent_.condition && !has_object() &&
                           connection_.get_map()->header.feature_version >= kFeatureVersion2;
  if (needs_guard) {
    const Tag base = latest_ ? latest_->version->tag : Tag();
    DODECA_CO_RETURN_IF_ERROR(co_await write_guard(std::max(base, Tag{registers_.get_horizon()})));
  }
  acceptance_.has_stored_base = needs_guard || (has_object() && follows_base());
  proposal_ = Proposal{*write.version, ++acceptance_.write_count, acceptance_.has_stored_base};
  if (acceptance_.recent_ids.size() >= kMaxRecentIdCount)
    acceptance_.recent_ids.erase(acceptance_.recent_ids.begin());
  acceptance_.recent_ids.push_back(write.id);
  acceptance_.last_write = std::move(write);
  co_return co_await registers_.write_acceptance(acceptance_);
}

// No checkpoint collects the acceptances that follow a proposal while its writer can still commit.
Result<bool> ConditionArbiter::resolve_proposal() {
  const std::vector<WriteId>& ids = acceptance_.recent_ids;
  if (record_.begin_epoch < registers_.get_horizon())
    return make_interruption_error("the write has exceeded max_write_duration");
  if (std::ranges::count(ids, increment_id(record_.id)) > 0)
    return make_interruption_error("its pieces were lost");
  if (std::ranges::count(ids, record_.id) > 0) {
    const bool may_be_void =
        !proposal_->has_stored_base && proposal_->version.tag.epoch < registers_.get_horizon() &&
        (!latest_ || latest_->id != record_.id) &&
        (ids.back() != record_.id || find_progress() != WriteProgress::kPending);
    if (may_be_void) return make_interruption_error("a checkpoint has passed its proposal");
    return true;
  }
  if (acceptance_.write_count >= proposal_->write_number + ids.size())
    return make_interruption_error("too many writes have followed its proposal");
  count_rare_path("conditional write loses after its proposal");
  proposal_.reset();
  return false;
}

Task<Status> ConditionArbiter::stage_copy(WriteRecord write, Tag tag, std::uint64_t counter) {
  write.id = draw_record_id();
  if (is_unconditional_tag(tag)) {
    // The copies of such a write sort by their dates, so this one precedes each date correction.
    const std::int64_t time_us =
        write.version->attributes.modification_time.time_since_epoch() / 1us;
    write.id.timestamp_us = std::max<std::int64_t>(time_us - 1, 0);
  }
  write.begin_epoch = record_.begin_epoch;
  write.is_saved = false;
  write.version->tag = replace_last_revision(std::move(tag), {counter, write.id});
  DODECA_CO_RETURN_IF_ERROR(co_await registers_.run_round(
      [&](const GroupRoute& route, bool) { return stage_record(connection_, route, write); }));
  if (!has_object()) {
    const bool is_collected = registers_.is_record_collected(latest_);
    DODECA_CO_RETURN_IF_ERROR(
        co_await write_guard(is_collected ? Tag{registers_.get_horizon()} : latest_->version->tag));
  }
  acceptance_.last_write = std::move(write);
  co_return Status{};
}

// The copy has the same content and precedes every successor, so both may be committed.
Task<Status> ConditionArbiter::renew_write() {
  count_rare_path("conditional write renews another");
  const Tag& tag = acceptance_.last_write->version->tag;
  return stage_copy(*acceptance_.last_write, tag, get_last_revision_counter(tag));
}

Task<Status> ConditionArbiter::cancel_write() {
  count_rare_path("conditional write cancels one without pieces");
  const Tag tag = std::exchange(acceptance_.last_write, {})->version->tag;
  acceptance_.recent_ids.back() = increment_id(acceptance_.recent_ids.back());
  const bool is_unconditional = tag.revisions.empty() || tag.revisions.front() == Revision();
  if (is_unconditional || (has_object() && has_same_content(latest_->version->tag, tag)))
    co_return Status{};
  // A lost disk may return with a commit of the write, so a copy of its base supersedes it.
  const WriteRecord base =
      has_object() ? *latest_ : WriteRecord{.key = record_.key, .version = Version{{}, true}};
  const Status status = co_await stage_copy(base, tag, get_last_revision_counter(tag) + 1);
  if (!has_error_code(status, ErrorCode::kFailedPrecondition)) co_return status;
  co_return make_interruption_error("the object is lost; delete or overwrite it");
}

Task<Result<bool>> ConditionArbiter::complete_write(std::optional<WriteRecord> upload_tombstone) {
  count_rare_path("conditional write completes another");
  const WriteRecord& write = *acceptance_.last_write;
  const Status status = co_await registers_.run_round([&](const GroupRoute& route, bool) {
    return complete_record(connection_, route, write, upload_tombstone);
  });
  if (status) co_return true;
  if (status.error().code == ErrorCode::kFailedPrecondition) {
    incomplete_write_ = write.id;
    co_return false;
  }
  if (status.error().code == ErrorCode::kUnavailable) {
    // The owners may have a later write horizon than this gateway.
    std::ignore =
        co_await connection_.refresh_map(connection_.get_runtime().get_time() + kRetryTimeout);
    if (is_write_expired()) co_return false;
  }
  co_return Failure(status.error());
}

bool ConditionArbiter::is_write_expired() const {
  const MapPointer map = connection_.get_map();
  return acceptance_.last_write->begin_epoch <
         get_write_horizon(*map, get_group_of_key(*map, record_.key));
}

WriteId ConditionArbiter::draw_record_id() const {
  return {record_.id.timestamp_us, connection_.get_runtime().generate_random()};
}

}  // namespace dodeca
