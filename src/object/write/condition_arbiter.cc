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
constexpr Duration kReconciliationPollInterval = 250ms;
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

Failure make_interruption_error(std::string_view cause) {
  return make_error(ErrorCode::kUnavailable,
                    "an interrupted conditional write of the key is unresolved: {}", cause);
}

Failure make_stale_route_error(const GroupRoute& route) {
  return make_error(ErrorCode::kStaleEpoch, "changed_epoch={} is outdated", route.changed_epoch);
}

}  // namespace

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
    DODECA_CO_RETURN_IF_ERROR(co_await read_latest_record());
    DODECA_CO_RETURN_IF_ERROR(evaluate_condition());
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
  DODECA_CO_RETURN_IF_ERROR(co_await read_latest_record());
  const Result<WriteProgress> progress = co_await find_progress(acceptance->last_write);
  if (has_error_code(progress, ErrorCode::kAlreadyExists)) {
    co_await connection_.get_runtime().sleep_for(kReconciliationPollInterval);
    co_return std::nullopt;
  }
  DODECA_CO_RETURN_IF_ERROR(progress);
  if (*progress != WriteProgress::kPending && !proposal_)
    co_return co_await propose_write(std::move(*acceptance));

  // The value may be on few owners, so nothing follows from it until it is chosen.
  const Result<bool> is_chosen = co_await write_acceptance(*acceptance);
  DODECA_CO_RETURN_IF_ERROR(is_chosen);
  if (!*is_chosen) co_return std::nullopt;
  if (*progress == WriteProgress::kPending && acceptance->last_write->id != record_.id) {
    DODECA_CO_RETURN_IF_ERROR(co_await complete_write(*acceptance->last_write));
  }
  co_return proposal_ ? resolve_proposal(*acceptance, *progress) : std::nullopt;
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

Task<Status> ConditionArbiter::read_latest_record() {
  auto record = co_await read_highest_record(context_, *route_, record_.key);
  DODECA_CO_RETURN_IF_ERROR(record);
  latest_ = std::move(*record);
  co_return Status{};
}

// Owners collect a tombstone at different times, so one that is due counts as collected.
bool ConditionArbiter::is_latest_record_collected() const {
  return !latest_ || (latest_->version->is_tombstone && latest_->begin_epoch < horizon_ &&
                      latest_->version->tag.epoch < horizon_);
}

Task<Result<ConditionArbiter::WriteProgress>> ConditionArbiter::find_progress(
    const std::optional<WriteRecord>& write) {
  if (!write) co_return WriteProgress::kVoid;
  const Tag& tag = write->version->tag;
  if (latest_ && latest_->version->tag >= tag) co_return WriteProgress::kCovered;
  // The checkpoint has copied any commit of it to all owners, or else removed its pieces.
  if (write->begin_epoch < horizon_) co_return WriteProgress::kVoid;
  if (tag.epoch >= horizon_ || !is_latest_record_collected()) co_return WriteProgress::kPending;
  // A collected tombstone may have superseded it, so nobody commits it any more.
  DODECA_CO_RETURN_IF_ERROR(co_await confirm_absence_on_all_owners(tag));
  count_rare_path("conditional write is void after a checkpoint");
  co_return WriteProgress::kVoid;
}

// Returns kAlreadyExists if an owner has `tag` or a higher one, which reconciliation then spreads.
Task<Status> ConditionArbiter::confirm_absence_on_all_owners(const Tag& tag) {
  bool is_found = false;
  const auto send = [this](HolderIndex slot) {
    return connection_.get_rpc_client().prepare_call(
        route_->holders[slot].address, GetTagRequest{route_->make_header(slot), record_.key},
        kReadRequestTimeout);
  };
  const auto handle = [&](HolderIndex, const GetTagResponse& response) {
    is_found |= response.is_synced && response.highest_tag >= tag;
    return response.is_synced ? ReplyOutcome::kAccepted : ReplyOutcome::kRetry;
  };
  const TimePoint deadline = connection_.get_runtime().get_time() + kRetryTimeout;
  const Status status = co_await run_owner_round(
      connection_, *route_, {.quorum_size = kSlotCount, .retry_deadline = deadline}, send, handle);
  if (has_error_code(status, ErrorCode::kStaleEpoch)) co_return status;
  if (is_found) co_return make_error(ErrorCode::kAlreadyExists, "an owner has the version");
  if (!status) co_return make_interruption_error(status.error().message);
  co_return Status{};
}

Status ConditionArbiter::evaluate_condition() const {
  const bool exists = latest_ && !latest_->version->is_tombstone;
  if (condition_(exists ? &latest_->version->attributes : nullptr)) return {};
  return make_error(ErrorCode::kConditionFailed, "the condition of the write does not hold");
}

Task<ConditionArbiter::BallotResult> ConditionArbiter::propose_write(Acceptance acceptance) {
  DODECA_CO_RETURN_IF_ERROR(evaluate_condition());
  WriteRecord write = record_;
  Version& version = *write.version;
  const Tag base = latest_ ? latest_->version->tag : Tag();
  const VersionTime time = get_revision_time(base, version.attributes.modification_time);
  version.attributes.modification_time = time.modification_time;
  // The horizon is above every collected tombstone, and below every write that can still commit.
  const bool exists = latest_ && !latest_->version->is_tombstone;
  version.tag = exists ? base : std::max(base, Tag{horizon_});
  version.tag.write_id = increment_id(version.tag.write_id);
  version.tag.revisions = {{time.counter, write.id}};

  proposal_ = Proposal{version, ++acceptance.write_count, horizon_};
  if (acceptance.recent_ids.size() >= kMaxRecentIdCount)
    acceptance.recent_ids.erase(acceptance.recent_ids.begin());
  acceptance.recent_ids.push_back(write.id);
  acceptance.last_write = std::move(write);
  const Result<bool> is_chosen = co_await write_acceptance(acceptance);
  DODECA_CO_RETURN_IF_ERROR(is_chosen);
  if (!*is_chosen) co_return std::nullopt;
  co_return proposal_->version;
}

ConditionArbiter::BallotResult ConditionArbiter::resolve_proposal(const Acceptance& chosen,
                                                                  WriteProgress progress) {
  if (chosen.last_write && chosen.last_write->id == record_.id) {
    // A commit below a collected tombstone would revive the key.
    if (progress == WriteProgress::kPending ||
        (progress == WriteProgress::kCovered && !is_latest_record_collected())) {
      return proposal_->version;
    }
    return make_interruption_error("a checkpoint has passed its proposal");
  }
  if (proposal_->horizon != horizon_)
    return make_interruption_error("a checkpoint has passed its proposal");
  if (std::ranges::count(chosen.recent_ids, record_.id) > 0) return proposal_->version;
  if (chosen.write_count >= proposal_->write_number + kMaxRecentIdCount) {
    return make_interruption_error("too many writes have followed its proposal");
  }
  count_rare_path("conditional write loses after its proposal");
  proposal_.reset();
  return std::nullopt;
}

Task<Status> ConditionArbiter::complete_write(const WriteRecord& write) {
  count_rare_path("conditional write completes another");
  const Result<Tag> tag = co_await QuorumWrite::commit_record(connection_, *route_, write);
  if (tag) co_return Status{};
  if (tag.error().code != ErrorCode::kUnavailable) co_return Failure(tag.error());
  const TimePoint deadline = connection_.get_runtime().get_time() + kRetryTimeout;
  std::ignore = co_await connection_.refresh_map(deadline);
  if (write.begin_epoch >= connection_.get_map()->header.write_horizon)
    co_return Failure(tag.error());
  // The owners refuse a write that began before the write horizon. The next checkpoint decides it.
  count_rare_path("conditional write waits for a checkpoint");
  while (!is_route_stale(connection_, *route_)) {
    const Epoch next_epoch = connection_.get_map()->epoch + 1;
    if (!co_await connection_.get_map_history().wait_for_epoch(next_epoch, deadline))
      co_return make_interruption_error(tag.error().message);
  }
  co_return make_stale_route_error(*route_);
}

}  // namespace dodeca
