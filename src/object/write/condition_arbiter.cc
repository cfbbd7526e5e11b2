#include "object/write/condition_arbiter.h"

#include "cluster/owner_round.h"
#include "common/index_name.h"
#include "common/rare_path.h"
#include "common/serialization.h"
#include "object/read/quorum_read.h"
#include "object/write/quorum_write.h"
#include "object/write/version_time.h"

namespace dodeca {
namespace {

constexpr int kMaxBallotCount = 64;
// A writer learns its outcome unless more writes than these have followed its proposal.
constexpr std::size_t kMaxRecentIdCount = 64;
constexpr const char* kAcceptanceField = "acceptance";

enum class Register : std::uint8_t { kPromise = 1, kAcceptance };

// A register is the highest tombstone of an upload that never exists. So no listing shows it, and
// reconciliation and checkpoints treat it like any other record.
ObjectKey make_register_key(const ObjectKey& key, Register name) {
  return make_upload_key(key, {{0, to_integer(name)}, 0});
}

// No write has this id, so the tags that contain it directly follow those that contain `id`.
WriteId increment_id(WriteId id) {
  if (++id.random == 0) ++id.timestamp_us;
  return id;
}

// Returns a tag that follows `tag`, and precedes every write that supersedes its content.
Tag append_revision(Tag tag, Revision revision) {
  tag.revisions.resize(kRevisionKindCount);
  tag.revisions.back() = revision;
  return tag;
}

Failure make_stale_route_error(const GroupRoute& route) {
  return make_error(ErrorCode::kStaleEpoch, "changed_epoch={} is outdated", route.changed_epoch);
}

}  // namespace

Failure make_condition_error() {
  return make_error(ErrorCode::kConditionFailed, "the condition of the write does not hold");
}

Task<Result<Version>> ConditionArbiter::choose_version(const GroupRoute& route,
                                                       WriteRecord record) {
  // A checkpoint advances changed_epoch, so horizon_ holds for every round under `route`.
  if (is_route_stale(connection_, route)) co_return make_stale_route_error(route);
  horizon_ = connection_.get_map()->groups[to_integer(route.group)].checkpoint.horizon;
  route_ = &route;
  record_ = std::move(record);
  Runtime& runtime = connection_.get_runtime();
  Duration max_delay{};
  for (int count = 0; count < kMaxBallotCount; ++count) {
    const TimePoint start_time = runtime.get_time();
    is_contended_ = false;
    BallotResult version = co_await run_ballot();
    DODECA_CO_RETURN_IF_ERROR(version);
    if (*version) co_return std::move(**version);
    if (is_contended_) {
      count_rare_path("conditional write backs off");
      // A writer with a proposal must return before its id leaves recent_ids.
      const Duration step = 4 * (runtime.get_time() - start_time + 1us);
      max_delay = proposal_ ? step : std::min(max_delay + step, std::max(max_delay, 8 * step));
      co_await runtime.sleep_for(Duration(runtime.generate_random() % max_delay.count()));
    }
    if (proposal_) continue;
    // Most losers can leave without preempting anybody again.
    DODECA_CO_RETURN_IF_ERROR(co_await read_latest_record(record_.key));
    DODECA_CO_RETURN_IF_ERROR(co_await evaluate_condition());
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "the conditional write is undecided after ballot_count={} ballots",
                       kMaxBallotCount);
}

Task<ConditionArbiter::BallotResult> ConditionArbiter::run_ballot() {
  Result<bool> is_promised = co_await write_promise();
  // A ballot also loses to a finished one of a gateway with a faster clock.
  if (is_promised && !*is_promised) is_promised = co_await write_promise();
  DODECA_CO_RETURN_IF_ERROR(is_promised);
  if (!*is_promised) co_return std::nullopt;
  Result<Acceptance> acceptance = co_await read_acceptance();
  DODECA_CO_RETURN_IF_ERROR(acceptance);
  std::optional<WriteRecord>& last_write = acceptance->last_write;
  DODECA_CO_RETURN_IF_ERROR(
      co_await read_latest_record(last_write ? last_write->key : record_.key));
  const bool is_pending = last_write && is_write_pending(*last_write);
  if (is_pending && is_write_expired(*last_write)) {
    DODECA_CO_RETURN_IF_ERROR(co_await renew_write(*last_write));
  }
  if (last_write && last_write->key != record_.key) {
    DODECA_CO_RETURN_IF_ERROR(co_await read_latest_record(record_.key));
  }
  // A guard at the horizon would supersede an earlier proposal that only few owners have accepted.
  const bool must_settle = settled_horizon_ != horizon_ && !is_latest_record_collected() &&
                           !has_object() && latest_->version->tag.epoch < horizon_;
  if (!is_pending && !proposal_ && !must_settle)
    co_return co_await propose_write(std::move(*acceptance));

  // The value may be on few owners, so nothing follows from it until it is chosen.
  const Result<bool> is_chosen = co_await write_acceptance(*acceptance);
  DODECA_CO_RETURN_IF_ERROR(is_chosen);
  if (!*is_chosen) co_return std::nullopt;
  if (is_pending && last_write->id != record_.id) {
    const Result<bool> is_completed = co_await complete_write(*last_write);
    DODECA_CO_RETURN_IF_ERROR(is_completed);
    if (!*is_completed) co_return std::nullopt;
  }
  settled_horizon_ = horizon_;
  co_return proposal_ ? resolve_proposal(*acceptance) : std::nullopt;
}

Task<Result<bool>> ConditionArbiter::write_promise() {
  Runtime& runtime = connection_.get_runtime();
  // The id is even, which leaves the next one for the acceptance.
  const WriteId id{record_.id.timestamp_us, runtime.generate_random() << 1};
  const Tag ballot{std::max(connection_.get_map()->epoch, ballot_.epoch),
                   get_successor_time(ballot_, runtime.get_wall_time()).counter, id};
  WriteRecord promise{id,
                      record_.begin_epoch,
                      make_register_key(record_.key, Register::kPromise),
                      {},
                      Version{ballot, true}};
  const Result<Tag> highest_ballot =
      co_await QuorumWrite::commit_record(connection_, *route_, std::move(promise));
  DODECA_CO_RETURN_IF_ERROR(highest_ballot);
  ballot_ = std::max(ballot, *highest_ballot);
  is_contended_ = ballot_ != ballot;
  co_return !is_contended_;
}

Task<Result<bool>> ConditionArbiter::write_acceptance(const Acceptance& acceptance) {
  Version version{{ballot_.epoch, ballot_.counter, increment_id(ballot_.write_id)}, true};
  version.attributes.metadata[kAcceptanceField] = serialize(acceptance);
  WriteRecord record{version.tag.write_id,
                     record_.begin_epoch,
                     make_register_key(record_.key, Register::kAcceptance),
                     {},
                     version};
  DODECA_CO_RETURN_IF_ERROR(
      co_await QuorumWrite::commit_record(connection_, *route_, std::move(record)));
  // A ballot that this read misses is promised later, and so reads the acceptance.
  const auto promise = co_await read_highest_record(
      context_, *route_, make_register_key(record_.key, Register::kPromise));
  DODECA_CO_RETURN_IF_ERROR(promise);
  is_contended_ = !*promise || (*promise)->version->tag != ballot_;
  if (*promise) ballot_ = std::max(ballot_, (*promise)->version->tag);
  co_return !is_contended_;
}

Task<Result<ConditionArbiter::Acceptance>> ConditionArbiter::read_acceptance() {
  auto record = co_await read_highest_record(context_, *route_,
                                             make_register_key(record_.key, Register::kAcceptance));
  DODECA_CO_RETURN_IF_ERROR(record);
  if (!*record) co_return Acceptance();
  Result<Acceptance> acceptance =
      deserialize<Acceptance>((*record)->version->attributes.metadata[kAcceptanceField]);
  if (acceptance && acceptance->last_write && !acceptance->last_write->version) {
    co_return make_error(ErrorCode::kCorruption, "the accepted conditional write has no version");
  }
  co_return acceptance;
}

Task<Status> ConditionArbiter::read_latest_record(const ObjectKey& key) {
  auto record = co_await read_highest_record(context_, *route_, key);
  DODECA_CO_RETURN_IF_ERROR(record);
  latest_ = std::move(*record);
  co_return Status{};
}

// Owners collect a tombstone at different times, so one that is due counts as collected.
bool ConditionArbiter::is_latest_record_collected() const {
  return !latest_ || (latest_->version->is_tombstone && latest_->begin_epoch < horizon_ &&
                      latest_->version->tag.epoch < horizon_);
}

bool ConditionArbiter::is_write_pending(const WriteRecord& write) const {
  // Its base or its guard is collected only together with a tombstone that supersedes it too.
  if (is_latest_record_collected() || latest_->version->tag >= write.version->tag) return false;
  // The checkpoint has copied any commit of an earlier write to all owners, or removed its pieces.
  return write.begin_epoch >= horizon_;
}

bool ConditionArbiter::is_write_expired(const WriteRecord& write) const {
  return write.begin_epoch < connection_.get_map()->header.write_horizon;
}

WriteId ConditionArbiter::draw_record_id() const {
  return {record_.id.timestamp_us, connection_.get_runtime().generate_random()};
}

// Guards of one base sort by their begin_epoch, so none is replaced by one that is due earlier.
Task<Status> ConditionArbiter::write_guard(const ObjectKey& key, Tag base) {
  const WriteId id = draw_record_id();
  Tag tag = append_revision(std::move(base), {record_.begin_epoch, id});
  if (tag.write_id == WriteId()) {
    // The tag of a horizon holds no time, and a successor must be dated after the deleted object.
    const std::uint64_t time_ms = latest_ ? get_time_bound_ms(latest_->version->tag) : 0;
    tag.revisions.front() = {record_.begin_epoch, {.timestamp_us = time_ms * 1000}};
  }
  WriteRecord guard{id, record_.begin_epoch, key, {}, Version{std::move(tag), true}};
  DODECA_CO_RETURN_IF_ERROR(co_await QuorumWrite::commit_record(connection_, *route_, guard));
  latest_ = std::move(guard);
  co_return Status{};
}

// The copy has the same content and precedes every revision of `write`, so both may be committed.
Task<Status> ConditionArbiter::renew_write(WriteRecord& write) {
  count_rare_path("conditional write renews an expired one");
  write.id = draw_record_id();
  write.begin_epoch = record_.begin_epoch;
  write.version->tag = append_revision(write.version->tag, {0, write.id});
  WriteRecord staged_write = write;
  staged_write.is_staged_deletion = write.version->is_tombstone;
  staged_write.version.reset();
  DODECA_CO_RETURN_IF_ERROR(
      co_await QuorumWrite::commit_record(connection_, *route_, std::move(staged_write)));
  if (has_object()) co_return Status{};
  co_return co_await write_guard(write.key, latest_->version->tag);
}

Task<Status> ConditionArbiter::evaluate_condition() const {
  if (condition_ && !condition_(has_object() ? &*latest_ : nullptr)) {
    co_return make_condition_error();
  }
  if (constraints_.check_versions) {
    DODECA_CO_RETURN_IF_ERROR(co_await constraints_.check_versions(*route_));
  }
  co_return check_versioning_epoch(*connection_.get_map(), record_.key.bucket,
                                   constraints_.versioning_epoch);
}

Task<ConditionArbiter::BallotResult> ConditionArbiter::propose_write(Acceptance acceptance) {
  DODECA_CO_RETURN_IF_ERROR(co_await evaluate_condition());
  WriteRecord write = record_;
  Version& version = *write.version;
  const Tag base = latest_ ? latest_->version->tag : Tag();
  const VersionTime time = get_revision_time(base, version.attributes.modification_time);
  if (!constraints_.keeps_modification_time) {
    version.attributes.modification_time = time.modification_time;
  }
  // The horizon is above every collected tombstone, and below every write that can still commit.
  const Tag min_tag{constraints_.min_tag_epoch};
  if (!has_object()) {
    DODECA_CO_RETURN_IF_ERROR(
        co_await write_guard(record_.key, std::max({base, Tag{horizon_}, min_tag})));
  }
  version.tag = std::max(latest_->version->tag, min_tag);
  version.tag.write_id = increment_id(version.tag.write_id);
  version.tag.revisions = {{time.counter, write.id}};

  proposal_ = Proposal{version, ++acceptance.write_count};
  if (acceptance.recent_ids.size() >= kMaxRecentIdCount)
    acceptance.recent_ids.erase(acceptance.recent_ids.begin());
  acceptance.recent_ids.push_back(write.id);
  acceptance.last_write = std::move(write);
  const Result<bool> is_chosen = co_await write_acceptance(acceptance);
  DODECA_CO_RETURN_IF_ERROR(is_chosen);
  if (!*is_chosen) co_return std::nullopt;
  co_return proposal_->version;
}

// No checkpoint collects the acceptances that follow a proposal while its writer can still commit.
ConditionArbiter::BallotResult ConditionArbiter::resolve_proposal(const Acceptance& chosen) {
  if (std::ranges::count(chosen.recent_ids, record_.id) > 0) return proposal_->version;
  if (chosen.write_count >= proposal_->write_number + kMaxRecentIdCount) {
    return make_error(ErrorCode::kUnavailable,
                      "the outcome is unknown: write_count={} conditional writes have followed",
                      chosen.write_count - proposal_->write_number);
  }
  count_rare_path("conditional write loses after its proposal");
  proposal_.reset();
  return std::nullopt;
}

Task<Result<bool>> ConditionArbiter::complete_write(const WriteRecord& write) {
  count_rare_path("conditional write completes another");
  const Result<Tag> tag = co_await QuorumWrite::commit_record(connection_, *route_, write);
  if (tag) co_return true;
  if (tag.error().code != ErrorCode::kUnavailable) co_return Failure(tag.error());
  // The owners may have a later write horizon than this gateway.
  std::ignore =
      co_await connection_.refresh_map(connection_.get_runtime().get_time() + kRetryTimeout);
  if (is_write_expired(write)) co_return false;
  co_return Failure(tag.error());
}

}  // namespace dodeca
