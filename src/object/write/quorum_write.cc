#include "object/write/quorum_write.h"

#include "common/index_name.h"
#include "common/linking_write_id.h"
#include "map/availability.h"

namespace dodeca {
namespace {

constexpr Duration kProbeTimeout = 3s;
constexpr int kMaxProposalChangeCount = 2;
// The age from which owners no longer report a pending write, from feature version 3.
constexpr std::uint64_t kMaxPendingAgeMs = 2000;
// An owner may have to decode most of a large piece.
constexpr Duration kRepairRequestTimeout = 120s;

Failure make_lost_blob_error() {
  return make_error(ErrorCode::kFailedPrecondition, "a linked blob has fewer than {} pieces",
                    kDataSlotCount);
}

// A refused deletion stays staged on the other owners, in the space that they need to recover. So
// if the quorum depends on owners that have refused the last one, a first round asks only those.
std::optional<RoundOptions> make_full_owner_round_options(ClusterConnection& connection,
                                                          const GroupRoute& route,
                                                          const WriteRecord& record,
                                                          const RoundOptions& options) {
  const std::set<NodeId>& nodes =
      connection.get_write_flow_control().get_nodes_refusing_deletions();
  if (!record.is_staged_deletion || nodes.empty()) return std::nullopt;
  SlotSet full_slots;
  int missing_count = options.quorum_size;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    if (!options.eligible_slots.contains(slot)) continue;
    if (nodes.contains(route.holders[slot].node)) {
      full_slots.insert(slot);
    } else if (route.holders[slot].is_up || options.initial_slots.contains(slot)) {
      --missing_count;
    }
  }
  if (missing_count <= 0 || missing_count > full_slots.size()) return std::nullopt;
  RoundOptions first_options = options;
  first_options.quorum_size = missing_count;
  first_options.eligible_slots = first_options.initial_slots = full_slots;
  return first_options;
}

}  // namespace

WriteId draw_write_id(Runtime& runtime) {
  const auto timestamp_us = runtime.get_wall_time().time_since_epoch() / 1us;
  return {static_cast<std::uint64_t>(std::max<std::int64_t>(timestamp_us, 0)),
          runtime.generate_random()};
}

QuorumWrite::QuorumWrite(ClusterConnection& connection, ObjectKey key,
                         std::unique_ptr<ConditionArbiter> arbiter, CancellationCheck is_cancelled)
    : connection_(connection),
      record_{.id = draw_write_id(connection.get_runtime()), .key = std::move(key)},
      arbiter_(std::move(arbiter)),
      is_cancelled_(std::move(is_cancelled)) {
  last_batch_receivers_.fill(kNoNode);
}

QuorumWrite::~QuorumWrite() {
  if (arbiter_ && !is_saved_) arbiter_->abandon_write();
}

Task<Status> QuorumWrite::append(Buffer data) {
  if (record_.begin_epoch == 0) {
    DODECA_CO_RETURN_IF_ERROR(co_await begin_under_active_placement());
  }
  co_return co_await upload_.append(std::move(data));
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
  // An owner of release 0.2 would keep an obsolete stage, and the others would pull it again.
  if ((base_tag_ || attributes.upload_id) &&
      connection_.get_map()->header.feature_version >= kFeatureVersion3) {
    record_.id = make_linking_write_id(
        record_.id, base_tag_ ? base_tag_->write_id : attributes.upload_id->write_id);
  }
  const Status status = co_await commit(std::move(attributes));
  // The withdrawn record may remain for a while, so it must not be the only one with a lost blob.
  const bool is_rejected = has_error_code(status, ErrorCode::kConditionFailed) ||
                           has_error_code(status, ErrorCode::kNotFound) ||
                           has_error_code(status, ErrorCode::kConnectionLost);
  if (!status && arbiter_ && (base_tag_ || is_rejected)) {
    co_await arbiter_->withdraw_write(record_);
  }
  // Without a tag, no commit was sent.
  if (status || (has_tag_ && (!base_tag_ || status.error().code != ErrorCode::kUnavailable)) ||
      !has_lost_blob_) {
    co_return status;
  }
  co_return make_lost_blob_error();
}

Task<Status> QuorumWrite::commit_revision(const WriteRecord& base) {
  base_tag_ = base.version->tag;
  return commit_links(base.blobs, base.version->attributes);
}

Task<Result<Tag>> QuorumWrite::commit_record(ClusterConnection& connection, const GroupRoute& route,
                                             WriteRecord record, bool is_repeated) {
  QuorumWrite write(connection, record.key);
  write.adopt_record(is_repeated);
  DODECA_CO_RETURN_IF_ERROR(co_await write.commit_version(route, std::move(record), {}));
  co_return write.highest_tag_;
}

Task<Status> QuorumWrite::stage_record(ClusterConnection& connection, const GroupRoute& route,
                                       WriteRecord record) {
  record.is_staged_deletion = std::exchange(record.version, {})->is_tombstone;
  QuorumWrite write(connection, record.key);
  write.adopt_record(/*is_repeated=*/true);
  // Owners report the progress and the outcome of a repair only for linked blobs.
  write.may_repair_ = record.blobs.empty() || record.blobs.front().id != record.id;
  Status status;
  do {
    status = co_await write.put_record(route, record);
  } while (has_error_code(status, ErrorCode::kUnavailable) && !write.has_lost_blob_ &&
           std::exchange(write.has_repair_progressed_, false));
  if (has_error_code(status, ErrorCode::kUnavailable) && write.has_lost_blob_)
    co_return make_lost_blob_error();
  co_return status;
}

Task<Status> QuorumWrite::complete_record(ClusterConnection& connection, const GroupRoute& route,
                                          WriteRecord record,
                                          std::optional<WriteRecord> upload_tombstone) {
  DODECA_CO_RETURN_IF_ERROR(co_await stage_record(connection, route, record));
  QuorumWrite write(connection, record.key);
  write.adopt_record(/*is_repeated=*/true);
  co_return co_await write.commit_version(route, std::move(record), std::move(upload_tombstone));
}

Task<Status> QuorumWrite::save_read_record(ClusterConnection& connection, const GroupRoute& route,
                                           WriteRecord record) {
  QuorumWrite write(connection, record.key);
  write.adopt_record(/*is_repeated=*/true);
  write.is_write_back_ = true;
  co_return co_await write.commit_version(route, std::move(record), {});
}

void QuorumWrite::adopt_record(bool is_repeated) {
  has_tag_ = true;
  has_links_ = true;
  attempt_count_ = is_repeated ? 2 : 0;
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
  co_return Status{};
}

// No owner knows a write whose bytes are all buffered, so an early horizon need not fail it.
bool QuorumWrite::should_renew_begin_epoch() const {
  if (upload_.get_size() == 0 || upload_.has_streamed_batches()) return false;
  const MapPointer map = connection_.get_map();
  const GroupId group = get_group_of_key(*map, record_.key);
  return record_.begin_epoch >= map->header.write_horizon &&
         (record_.begin_epoch < get_write_horizon(*map, group) ||
          !get_slots_on_full_disks(*map, group).empty());
}

Task<Status> QuorumWrite::save_version(Version version) {
  DODECA_CHECK(!std::exchange(has_begun_save_, true));  // A write is committed at most once.
  if (record_.begin_epoch == 0 || should_renew_begin_epoch()) {
    DODECA_CO_RETURN_IF_ERROR(co_await begin_under_active_placement());
  }
  DODECA_CO_RETURN_IF_ERROR(upload_.get_status());
  version_ = std::move(version);
  record_.is_staged_deletion = version_.is_tombstone;
  last_batch_ = upload_.take_last_batch();
  if (upload_.get_size() > 0) record_.blobs = {{record_.id, upload_.get_size()}};
  Status status;
  const auto attempt = [this](const GroupRoute& route) { return run_attempt(route); };
  // Neither the owners' queues nor the repair of linked blobs has a timeout while it advances.
  do {
    const TimePoint deadline = connection_.get_runtime().get_time() + kRetryTimeout;
    status = co_await retry_while_fenced(connection_, record_.key, deadline, attempt);
  } while (!status && !has_lost_blob_ &&
           (std::exchange(has_repair_progressed_, false) ||
            (is_fenced_ && requests_.take_wait_flag() &&
             has_reachable_write_quorum(connection_, record_.key,
                                        SlotSet::make_full() - unsynced_slots_))));
  is_saved_ = status.has_value();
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

// The stage and the commit of one attempt have the same changed_epoch.
Task<Status> QuorumWrite::run_attempt(const GroupRoute& route) {
  ++attempt_count_;
  staged_owner_count_ = 0;
  const TimePoint start_time = connection_.get_runtime().get_time();
  update_proposal(route);
  std::uint64_t staged_time_ms = 0;
  // Also without blobs: the validation of cached versions relies on the staged record.
  for (int change_count = 0;; ++change_count, ++attempt_count_) {
    DODECA_CO_RETURN_IF_ERROR(co_await put_record(route, record_));
    staged_time_ms = proposal_->time_ms;
    if (!update_proposal(route) || change_count == kMaxProposalChangeCount) break;
  }
  const Duration stage_duration = connection_.get_runtime().get_time() - start_time;
  if (!has_tag_) {
    DODECA_CO_RETURN_IF_ERROR(co_await probe_result_);
    if (follows_base()) {
      arbiter_->set_max_time(compute_max_time(staged_time_ms));
    } else {
      version_.attributes.modification_time = compute_version_time().modification_time;
    }
    version_.tag = {proposal_->epoch, proposal_->time_ms, record_.id};
    has_tag_ = true;
  }
  if (!arbiter_) {
    DODECA_CO_RETURN_IF_ERROR(co_await check_cancellation(is_cancelled_));
    co_return co_await commit_version(route, get_committed_record(), {});
  }
  auto decision =
      co_await arbiter_->choose_version(get_committed_record(), stage_duration, is_cancelled_);
  DODECA_CO_RETURN_IF_ERROR(decision);
  version_ = std::move(decision->version);
  std::optional<WriteRecord>& upload_tombstone = decision->upload_tombstone;
  if (!decision->is_collected)
    co_return co_await commit_version(route, get_committed_record(), std::move(upload_tombstone));
  if (upload_tombstone) co_return co_await commit_version(route, std::move(*upload_tombstone), {});
  co_return Status{};
}

VersionTime QuorumWrite::compute_version_time() const {
  Tag previous = highest_tag_;
  previous.counter = std::max(previous.counter, concurrent_proposal_.time_ms);
  return get_successor_time(previous, version_.attributes.modification_time);
}

// An unconditional write that is staged now will supersede this one. Either it has seen
// `staged_time_ms`, or this one has seen its proposal.
WallTime QuorumWrite::compute_max_time(std::uint64_t staged_time_ms) const {
  std::uint64_t pending_time_ms =
      concurrent_proposal_.min_unconditional_time_ms.value_or(UINT64_MAX);
  if (connection_.get_map()->header.feature_version >= kFeatureVersion3) {
    // An owner that has read a stage late still reports it after the others have dropped it. If
    // that write is committed, it gets a date correction.
    const std::uint64_t expiry_ms = staged_time_ms - std::min(staged_time_ms, kMaxPendingAgeMs);
    pending_time_ms = std::max(pending_time_ms, std::min(expiry_ms, max_pending_time_ms_));
  }
  return std::min(get_end_of_second(staged_time_ms), get_end_of_second(pending_time_ms) - 1s);
}

// Of two writes whose last proposals were each staged on a quorum, one has seen the other's. So the
// one with the higher epoch does not have the earlier date.
bool QuorumWrite::update_proposal(const GroupRoute& route) {
  if (has_tag_) return false;
  const TagProposal previous = proposal_.value_or(TagProposal{});
  proposal_ = {std::max({route.map_epoch, highest_tag_.epoch, concurrent_proposal_.epoch}),
               compute_version_time().counter};
  if (record_.key.kind != KeyKind::kObject || follows_base()) return false;
  proposal_->min_unconditional_time_ms = proposal_->time_ms;
  return proposal_->epoch != previous.epoch || proposal_->time_ms / 1000 != previous.time_ms / 1000;
}

// The tombstone frees the parts, so it follows the saved object. After a crash between the rounds,
// the key's next ballot or checkpoint closes the upload.
Task<Status> QuorumWrite::commit_version(const GroupRoute& route, WriteRecord record,
                                         std::optional<WriteRecord> upload_tombstone) {
  DODECA_CO_RETURN_IF_ERROR(co_await put_record(route, record));
  // The notice spares a repeated completion its write-back.
  if (has_other_versions_ || upload_tombstone) send_saved_notice(route, std::move(record));
  if (upload_tombstone) {
    DODECA_CO_RETURN_IF_ERROR(co_await commit_record(
        connection_, route, std::move(*upload_tombstone), attempt_count_ > 1));
  }
  co_return Status{};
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
      .record = record, .is_write_back = is_write_back_, .is_repeated = attempt_count_ > 1};
  if (!record.version && record.key.kind == KeyKind::kObject) request.proposal = proposal_;
  request.is_key_stored = record.is_staged_deletion && is_key_stored_;
  SlotSet asked_slots;
  SlotSet complete_slots;
  SlotSet accepted_slots;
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
    return OrderedRequests::Call{
        requests_,
        owner,
        request,
        compute_write_charge(charge.lane, request.blocks),
        flow.scale_timeout(request.should_repair ? kRepairRequestTimeout : kMinWriteRequestTimeout),
        connection_.get_map()->get_node(owner.node).start_epoch};
  };
  const auto handle = [&](HolderIndex slot, const PutWriteResponse& response) {
    if (response.highest_tag > highest_tag_) highest_tag_ = *response.highest_tag;
    const TagProposal reported = response.concurrent_proposal.value_or(TagProposal{});
    concurrent_proposal_.merge_proposal(reported);
    max_pending_time_ms_ =
        std::max(max_pending_time_ms_, reported.min_unconditional_time_ms.value_or(UINT64_MAX));
    has_other_versions_ |= response.has_other_versions;
    unsynced_slots_.erase(slot);
    if (!response.is_synced) unsynced_slots_.insert(slot);
    has_repair_progressed_ |= response.repair_outcome == RepairOutcome::kProgress;
    if (response.repair_outcome == RepairOutcome::kBlobLost ||
        (response.is_synced && !response.has_pieces && !is_repair_useful(response))) {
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
    accepted_slots.insert(slot);
    return ReplyOutcome::kAccepted;
  };
  Status status;
  if (auto first_options = make_full_owner_round_options(connection_, route, record, options)) {
    status = co_await run_owner_round(connection_, route, std::move(*first_options), send, handle);
    options = make_write_round_options(connection_, route, charge.lane);
    options.accepted_slots = accepted_slots;
    options.initial_slots = options.initial_slots - accepted_slots;
  }
  if (status)
    status = co_await run_owner_round(connection_, route, std::move(options), send, handle);
  is_fenced_ = has_error_code(status, ErrorCode::kStaleEpoch);
  // The time of a repair is not that of the owners' queues.
  if (status && !has_requested_repair) flow.record_quorum(route, charge, start_time);
  if (status) flow.record_omissions(route, route.counted_slots - asked_slots);
  // The fenced owners have discarded their blocks.
  if (!status && !record.version) last_batch_receivers_.fill(kNoNode);
  if (!has_error_code(status, ErrorCode::kNoSpace) || !record.is_staged_deletion || is_key_stored_)
    co_return status;
  // A full owner that has refused the object takes this for the deletion of an absent key.
  DODECA_CO_RETURN_IF_ERROR(co_await look_up_key(route));
  if (!is_key_stored_) co_return status;
  staged_owner_count_ = 0;
  ++attempt_count_;
  co_return co_await put_record(route, record);
}

Task<Status> QuorumWrite::look_up_key(const GroupRoute& route) {
  const auto send = [&](HolderIndex slot) {
    const GetTagRequest request{route.make_header(slot), record_.key};
    return connection_.get_rpc_client().prepare_call(route.holders[slot].address, request,
                                                     kReadRequestTimeout);
  };
  const auto handle = [this](HolderIndex /*slot*/, const GetTagResponse& response) {
    is_key_stored_ |= response.highest_tag.has_value();
    return response.is_synced ? ReplyOutcome::kAccepted : ReplyOutcome::kRetry;
  };
  const RoundOptions options{.retry_deadline =
                                 connection_.get_runtime().get_time() + kRetryTimeout};
  co_return co_await run_owner_round(connection_, route, options, send, handle);
}

bool QuorumWrite::is_repair_useful(const PutWriteResponse& response) const {
  const bool is_base_superseded = base_tag_ && response.highest_tag > base_tag_ &&
                                  !has_same_content(*response.highest_tag, *base_tag_);
  return may_repair_ && !is_base_superseded;
}

WriteLane QuorumWrite::get_lane() const {
  return upload_.has_streamed_batches() ? WriteLane::kStreamed : WriteLane::kSmall;
}

// Best effort, and never repeated under a newer map: an owner that misses the notice only keeps the
// lower versions for longer.
void QuorumWrite::send_saved_notice(const GroupRoute& route, WriteRecord record) {
  record.is_saved = true;
  send_record(connection_, route, std::move(record));
}

void QuorumWrite::send_record(ClusterConnection& connection, const GroupRoute& route,
                              WriteRecord record) {
  PutWriteRequest request{.record = std::move(record)};
  const SlotSet slots = get_responsive_slots(connection, route, kUnreachableDuration);
  for (int slot = 0; slot < kSlotCount; ++slot) {
    if (!slots.contains(slot)) continue;
    request.header = route.make_header(slot);
    connection.get_rpc_client()
        .prepare_call(route.holders[slot].address, request, kMinWriteRequestTimeout)
        .set_callback([](const Result<PutWriteResponse>& /*reply*/) {});
  }
}

}  // namespace dodeca
