#include "object/write/quorum_write.h"

#include "common/index_name.h"
#include "common/rare_path.h"

namespace dodeca {
namespace {

constexpr Duration kProbeTimeout = 3s;
// An owner may have to decode most of a large piece.
constexpr Duration kRepairRequestTimeout = 120s;
// On a key with continuous writes, a stage that takes over a second always finds a later date.
constexpr int kMaxProposalChangeCount = 2;

WriteId draw_write_id(Runtime& runtime) {
  const auto timestamp_us = runtime.get_wall_time().time_since_epoch() / 1us;
  return {static_cast<std::uint64_t>(std::max<std::int64_t>(timestamp_us, 0)),
          runtime.generate_random()};
}

// An owner that lacks the new lock of a null version would accept its overwrite, and spread it.
Status check_no_object_lock(const ClusterMap& map, BucketId bucket) {
  if (!map.header.get_versioning(bucket).has_object_lock) return {};
  return make_error(ErrorCode::kUnavailable,
                    "object lock of bucket_id={} was enabled during the write", to_integer(bucket));
}

}  // namespace

QuorumWrite::QuorumWrite(ClusterConnection& connection, ObjectKey key)
    : connection_(connection),
      record_{.id = draw_write_id(connection.get_runtime()), .key = std::move(key)} {
  last_batch_receivers_.fill(kNoNode);
}

Task<Status> QuorumWrite::append(Buffer data) {
  if (record_.begin_epoch == 0) {
    DODECA_CO_RETURN_IF_ERROR(co_await begin_under_active_placement());
  }
  co_return co_await upload_.append(std::move(data));
}

void QuorumWrite::set_target(WriteTarget target) {
  if (!target.version_id.is_null()) record_.key = make_version_key(record_.key, target.version_id);
  versioning_epoch_ = target.versioning_epoch;
  highest_tag_ = std::move(target.previous_tag);
  lock_change_ = target.lock_change;
  arbiter_ = std::move(target.arbiter);
}

Task<Status> QuorumWrite::commit(ObjectAttributes attributes) {
  return save_version({.attributes = std::move(attributes)});
}

Task<Status> QuorumWrite::commit_tombstone() {
  return save_version(
      {.is_tombstone = true,
       .attributes = {.modification_time = connection_.get_runtime().get_wall_time()}});
}

Task<Result<UploadId>> QuorumWrite::commit_new_upload(ObjectAttributes attributes) {
  DODECA_CO_RETURN_IF_ERROR(co_await begin_under_active_placement());
  // An append-only key must not be able to guess the uploads of others from its request ids.
  connection_.get_runtime().fill_secure_random(
      {reinterpret_cast<char*>(&record_.id.random), sizeof(record_.id.random)});
  record_.key = make_upload_key(record_.key, {record_.id, record_.begin_epoch});
  DODECA_CO_RETURN_IF_ERROR(co_await commit(std::move(attributes)));
  co_return record_.key.upload_id;
}

Task<Status> QuorumWrite::commit_links(std::vector<BlobReference> blobs,
                                       ObjectAttributes attributes) {
  record_.blobs = std::move(blobs);
  has_links_ = true;
  const Status status = co_await commit(std::move(attributes));
  // Without a tag, no commit was sent.
  if (status || has_tag_ || !has_lost_blob_) co_return status;
  co_return make_error(ErrorCode::kFailedPrecondition, "a linked blob has fewer than {} pieces",
                       kDataSlotCount);
}

Task<Status> QuorumWrite::commit_revision(const WriteRecord& base, RevisionKind kind,
                                          ObjectAttributes attributes) {
  std::vector<Revision>& revisions = revision_tag_.emplace(base.version->tag).revisions;
  revisions.resize(to_integer(kind) + 1);
  revisions.back() = {revisions.back().counter + 1, record_.id};
  if (kind == RevisionKind::kMetadata) {
    const VersionTime time = get_revision_time(base.version->tag, attributes.modification_time);
    revisions.back().counter = proposal_.time_ms = time.counter;
    attributes.modification_time = time.modification_time;
  }
  return commit_links(base.blobs, std::move(attributes));
}

Task<Result<Tag>> QuorumWrite::commit_record(ClusterConnection& connection, const GroupRoute& route,
                                             WriteRecord record) {
  QuorumWrite write(connection, record.key);
  write.has_tag_ = true;
  write.has_links_ = true;
  // Without its notice, a tombstone would delay each search for the object's latest version.
  write.has_other_versions_ = record.key.kind == KeyKind::kVersion;
  DODECA_CO_RETURN_IF_ERROR(co_await write.put_record(route, record));
  if (record.version && write.has_other_versions_)
    write.send_saved_notice(route, std::move(record));
  co_return write.highest_tag_;
}

WriteRecord QuorumWrite::get_committed_record() const {
  WriteRecord record = record_;
  record.version = version_;
  record.is_staged_deletion = false;
  return record;
}

Task<Status> QuorumWrite::begin_under_active_placement() {
  const TimePoint deadline = connection_.get_runtime().get_time() + kRetryTimeout;
  DODECA_CO_RETURN_IF_ERROR(co_await wait_for_placement(connection_, deadline));
  // The epoch of an outdated map may already be below the write horizon.
  DODECA_CO_RETURN_IF_ERROR(
      co_await connection_.fetch_recent_map(connection_.get_runtime().get_time() + kProbeTimeout));
  record_.begin_epoch = connection_.get_map()->epoch;
  running_token_ = connection_.get_running_writes().add_write(record_.begin_epoch);
  co_return Status{};
}

Task<Status> QuorumWrite::save_version(Version version) {
  DODECA_CHECK(!std::exchange(has_begun_save_, true));  // A write is committed at most once.
  if (record_.begin_epoch == 0) {
    DODECA_CO_RETURN_IF_ERROR(co_await begin_under_active_placement());
  }
  DODECA_CO_RETURN_IF_ERROR(upload_.get_status());
  version_ = std::move(version);
  record_.is_staged_deletion = version_.is_tombstone;
  last_batch_ = upload_.take_last_batch();
  if (upload_.get_size() > 0) record_.blobs = {{record_.id, upload_.get_size()}};
  Status status;
  // The repair of linked blobs has no timeout while it advances.
  do {
    const TimePoint deadline = connection_.get_runtime().get_time() + kRetryTimeout;
    status =
        co_await retry_while_fenced(connection_, record_.key, deadline,
                                    [this](const GroupRoute& route) { return run_attempt(route); });
  } while (!status && !has_lost_blob_ && std::exchange(has_repair_progressed_, false));
  // A failed batch explains why the owners lack pieces.
  co_return status || upload_.get_status() ? status : upload_.get_status();
}

// An earlier announcement could pass a gateway's cursor before the owners show the staged write.
void QuorumWrite::count_staged_owner() {
  if (++staged_owner_count_ == kAnnouncementQuorum) scope_.spawn(run_probe(probe_result_ = {}));
}

Task<> QuorumWrite::run_probe(Future<Status> result) {
  const TimePoint deadline = connection_.get_runtime().get_time() + kProbeTimeout;
  result.set_value(co_await connection_.probe_majority(deadline, compute_key_hash(record_.key)));
}

Task<Status> QuorumWrite::stage_and_choose_tag(const GroupRoute& route) {
  staged_owner_count_ = 0;
  if (revision_tag_) highest_tag_ = {};
  update_proposal(route);
  // Also without blobs: the validation of cached versions relies on the staged record.
  for (int change_count = 0;; ++change_count, ++attempt_count_) {
    DODECA_CO_RETURN_IF_ERROR(co_await put_record(route, record_));
    if (!update_proposal(route) || change_count == kMaxProposalChangeCount) break;
  }
  // A revision has an old tag, so it would revive a key whose tombstone was collected. A checkpoint
  // advances changed_epoch, so this check holds until the commit of the same attempt.
  if (revision_tag_ && highest_tag_.write_id != revision_tag_->write_id) {
    co_return make_error(ErrorCode::kFailedPrecondition, "a later write of the key has begun");
  }
  if (!has_tag_) {
    DODECA_CO_RETURN_IF_ERROR(co_await probe_result_);
    if (versioning_epoch_) {
      DODECA_CO_RETURN_IF_ERROR(
          check_versioning_epoch(*connection_.get_map(), record_.key.bucket, *versioning_epoch_));
    }
    if (!revision_tag_ && !arbiter_) {
      version_.attributes.modification_time = compute_version_time().modification_time;
    }
    version_.tag = revision_tag_.value_or(Tag{proposal_.epoch, proposal_.time_ms, record_.id});
    has_tag_ = true;
  }
  staged_epoch_ = route.changed_epoch;
  co_return Status{};
}

// The same processes still hold the pieces after a lease or a barrier, so a commit under the new
// map is like a delayed one under the old. Only a write with an old tag depends on the fence.
bool QuorumWrite::is_stage_valid(const GroupRoute& route) const {
  if (!has_tag_ || revision_tag_ || arbiter_) return false;
  const MapPointer map = connection_.get_map();
  return std::ranges::all_of(map->get_group(route.group).slots, [&](const SlotAssignment& slot) {
    return std::max(slot.ownership_epoch, map->get_node(slot.owner).start_epoch) <= staged_epoch_;
  });
}

Task<Status> QuorumWrite::run_attempt(const GroupRoute& route) {
  ++attempt_count_;
  if (is_stage_valid(route)) {
    count_rare_path("write repeats only its commit");
  } else {
    DODECA_CO_RETURN_IF_ERROR(co_await stage_and_choose_tag(route));
  }
  if (arbiter_) {
    Result<Version> version = co_await arbiter_->choose_version(route, get_committed_record());
    DODECA_CO_RETURN_IF_ERROR(version);
    version_ = std::move(*version);
    if (arbiter_->is_latest_record_collected()) co_return Status{};
  } else if (versioning_epoch_ && record_.key.kind == KeyKind::kObject) {
    DODECA_CO_RETURN_IF_ERROR(check_no_object_lock(*connection_.get_map(), record_.key.bucket));
  }
  WriteRecord committed_record = get_committed_record();
  DODECA_CO_RETURN_IF_ERROR(co_await put_record(route, committed_record));
  if (has_other_versions_) send_saved_notice(route, std::move(committed_record));
  co_return Status{};
}

VersionTime QuorumWrite::compute_version_time() const {
  Tag previous = highest_tag_;
  previous.counter = std::max(previous.counter, concurrent_proposal_.time_ms);
  return get_successor_time(previous, version_.attributes.modification_time);
}

// Of two writes whose last proposals were each staged on a quorum, one has seen the other's. So the
// one with the higher epoch does not have the earlier date.
bool QuorumWrite::update_proposal(const GroupRoute& route) {
  if (has_tag_ || revision_tag_) return false;
  const TagProposal previous = std::exchange(
      proposal_, {std::max({route.map_epoch, highest_tag_.epoch, concurrent_proposal_.epoch}),
                  compute_version_time().counter});
  // The tag of a conditional write follows its base instead.
  return !arbiter_ &&
         (proposal_.epoch != previous.epoch || proposal_.time_ms / 1000 != previous.time_ms / 1000);
}

Task<Status> QuorumWrite::put_record(const GroupRoute& route, const WriteRecord& record) {
  WriteFlowControl& flow = connection_.get_write_flow_control();
  const WriteCharge charge = compute_write_charge(
      get_lane(),
      std::span(last_batch_.front()).first(record.version ? 0 : last_batch_.front().size()));
  RoundOptions options = make_write_round_options(connection_, route, charge.lane);
  // Only a write's first request waits, so work that has begun finishes first.
  if (const SlotSet slots = options.eligible_slots & options.initial_slots;
      !record.version && attempt_count_ == 1 && !upload_.has_streamed_batches() &&
      !flow.has_credit(route, slots, charge.lane)) {
    co_await flow.wait_for_credit(route, slots, charge);
    options = make_write_round_options(connection_, route, charge.lane);
  }
  const TimePoint start_time = connection_.get_runtime().get_time();
  PutWriteRequest request{
      .record = record, .is_repeated = attempt_count_ > 1, .lock_change = lock_change_};
  if (!record.version) request.proposal = proposal_;
  SlotSet asked_slots;
  SlotSet complete_slots;
  bool has_requested_repair = false;
  const auto send = [&](HolderIndex slot) {
    const Holder& owner = route.holders[slot];
    // Requests to one owner are ordered, so blocks that are still in flight are not sent again.
    const bool may_lack_blocks = (asked_slots - complete_slots).contains(slot);
    asked_slots.insert(slot);
    request.header = route.make_header(slot);
    request.blocks.clear();
    if (std::exchange(last_batch_receivers_[slot], owner.node) != owner.node || may_lack_blocks) {
      request.blocks = last_batch_[slot];
    }
    request.should_repair = may_lack_blocks && incomplete_slots_.contains(slot) &&
                            (has_links_ || upload_.has_streamed_batches());
    has_requested_repair |= request.should_repair;
    return flow.prepare_call(owner, request, compute_write_charge(charge.lane, request.blocks),
                             flow.scale_timeout(request.should_repair ? kRepairRequestTimeout
                                                                      : kMinWriteRequestTimeout));
  };
  const auto handle = [&](HolderIndex slot, const PutWriteResponse& response) {
    observe_tag(response.highest_tag, response.is_synced);
    concurrent_proposal_.merge_proposal(response.concurrent_proposal.value_or(TagProposal{}));
    has_other_versions_ |= response.has_other_versions;
    has_repair_progressed_ |= response.repair_outcome == RepairOutcome::kProgress;
    if (response.repair_outcome == RepairOutcome::kBlobLost) {
      has_lost_blob_ = true;
      return ReplyOutcome::kExhausted;
    }
    if (response.has_pieces) {
      complete_slots.insert(slot);
      incomplete_slots_.erase(slot);
    } else {
      complete_slots.erase(slot);
      incomplete_slots_.insert(slot);
      last_batch_receivers_[slot] = kNoNode;
    }
    if (!response.is_synced || !response.has_pieces) return ReplyOutcome::kRetry;
    if (!has_tag_ && route.counted_slots.contains(slot)) count_staged_owner();
    return ReplyOutcome::kAccepted;
  };
  const Status status =
      co_await run_owner_round(connection_, route, std::move(options), send, handle);
  // The time of a repair is not that of the owners' queues.
  if (status && !has_requested_repair) flow.record_quorum(route, charge, start_time);
  // The fenced owners have discarded their blocks.
  if (!status && !record.version) last_batch_receivers_.fill(kNoNode);
  co_return status;
}

void QuorumWrite::observe_tag(const std::optional<Tag>& tag, bool is_synced) {
  // An old disk may still hold the base of a revision after its deletion.
  if (tag && (is_synced || !revision_tag_)) highest_tag_ = std::max(highest_tag_, *tag);
}

WriteLane QuorumWrite::get_lane() const {
  return upload_.has_streamed_batches() ? WriteLane::kStreamed : WriteLane::kSmall;
}

// Best effort, and never repeated under a newer map: an owner that misses the notice only keeps the
// lower versions for longer.
void QuorumWrite::send_saved_notice(const GroupRoute& route, WriteRecord record) {
  PutWriteRequest request{.record = std::move(record)};
  request.record.is_saved = true;
  const SlotSet slots = get_responsive_slots(connection_, route, kUnreachableDuration);
  for (int slot = 0; slot < kSlotCount; ++slot) {
    if (!slots.contains(slot)) continue;
    request.header = route.make_header(slot);
    connection_.get_rpc_client()
        .prepare_call(route.holders[slot].address, request, kMinWriteRequestTimeout)
        .set_callback([](const Result<PutWriteResponse>& /*reply*/) {});
  }
}

}  // namespace dodeca
