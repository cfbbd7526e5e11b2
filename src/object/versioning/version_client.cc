#include "object/versioning/version_client.h"

#include "cluster/clock_round.h"
#include "object/bucket_change.h"
#include "object/consensus/commands/conditional_write.h"
#include "object/consensus/commands/settlement.h"
#include "object/consensus/version_derivation.h"
#include "object/expiry/staged_expiries.h"
#include "object/list/listing.h"
#include "object/versioning/head_refresh.h"
#include "object/versioning/version_label.h"
#include "object/write/ordered_write.h"
#include "record/object_lock.h"
#include "record/staged_expiry.h"

namespace dodeca {
namespace {

constexpr std::uint64_t kMaxSuccessorCount = std::uint64_t{1} << 32;
// Each further attempt follows a write that has replaced the selected version.
constexpr int kMaxRevisionAttemptCount = 32;

bool may_take_effect(const Error& error) {
  return !is_rejection(error) && error.code != ErrorCode::kPermissionDenied;
}

// Gives the write of an operator's command a position in the queue of its key.
class OperatorRequester final : public Requester {
 public:
  explicit OperatorRequester(TimePoint arrival_time) : arrival_time_(arrival_time) {}

  RequestArrival get_arrival() const override { return {arrival_time_, arrival_time_}; }
  Task<Status> check_cancellation() override { co_return Status{}; }

 private:
  TimePoint arrival_time_;
};

// Returns the key of the version that the head `key` shows, or nothing if the head was outdated.
Task<Result<std::optional<ObjectKey>>> find_latest_version_key(ClusterConnection& connection,
                                                               ObjectClient& objects,
                                                               ObjectKey key) {
  const Result<WriteRecord> head = co_await objects.get_record(key);
  DODECA_CO_RETURN_IF_ERROR(head);
  const Result<bool> is_outdated = co_await hides_later_version(connection, *head);
  DODECA_CO_RETURN_IF_ERROR(is_outdated);
  if (!*is_outdated) co_return make_version_key(key, get_version_id(*head->version->extension));
  DODECA_CO_RETURN_IF_ERROR(co_await refresh_head(connection, std::move(key)));
  co_return std::nullopt;
}

// A command of the Paxos instance of a kVersion key, which orders the locks and the removal.
class VersionCommand : public WriteCommand {
 public:
  VersionCommand(ClusterConnection& connection, ObjectKey key, bool bypasses_governance)
      : connection_(connection),
        key_(std::move(key)),
        lock_context_{.bypasses_governance = bypasses_governance} {}

  Task<Status> check_precondition(Proposer& proposer) final {
    const WriteRecord* record = proposer.paxos.find_object();
    if (record == nullptr) co_return make_error(ErrorCode::kNotFound, "the version does not exist");
    co_return co_await check_record(*record);
  }

  // Also for a check before the stage.
  Task<Status> check_record(WriteRecord record) {
    const Retention& retention = record.version->attributes.lock->retention;
    if (retention.mode != RetentionMode::kNone && retention.retain_until > lock_context_.now) {
      const Result<WallTime> now = co_await read_cluster_time(connection_, key_);
      DODECA_CO_RETURN_IF_ERROR(now);
      lock_context_.now = *now;
    }
    refusal_ = evaluate_record(record, lock_context_);
    if (has_error_code(refusal_, ErrorCode::kPermissionDenied)) co_return make_condition_error();
    co_return refusal_;
  }

  // Restores the error of a lock, which the driver gets as a rejection.
  Task<Failure> explain_error(VersionClient& client, Error error) const {
    if (error.code != ErrorCode::kConditionFailed || refusal_) co_return Failure(std::move(error));
    // The refusal may reveal a revision that only the ballot has read. This read publishes it.
    const Result<WriteRecord> record = co_await client.read_version(key_);
    co_return Failure(record || has_error_code(record, ErrorCode::kNotFound) ? refusal_.error()
                                                                             : record.error());
  }

 private:
  virtual Status evaluate_record(const WriteRecord& record, const LockContext& context) = 0;

  ClusterConnection& connection_;
  ObjectKey key_;
  LockContext lock_context_;
  Status refusal_;
};

class RemovalCommand final : public VersionCommand {
 public:
  RemovalCommand(ClusterConnection& connection, ObjectKey key, bool bypasses_governance,
                 WriteCondition condition)
      : VersionCommand(connection, std::move(key), bypasses_governance),
        condition_(std::move(condition)) {}

  Task<Status> extend_value(Proposer& proposer) override {
    // The successors that justify an expiry also justify those of the earlier versions.
    if (!is_expiry(proposer.record))
      DODECA_CO_RETURN_IF_ERROR(
          co_await end_version_expiries(proposer.context, proposer.record.key));
    Version removal = derive_replacing_version(proposer.paxos, proposer.record);
    removal.attributes.superseded_date = {};  // Owners merge only those of heads.
    // The removal supersedes any conditional write on its base, unless it has a condition, which
    // may not hold for that write. order_with_other_instances keeps such a write from being chosen.
    if (*proposer.record.key.version_id == kNullVersionId && condition_) {
      const Tag& base = proposer.paxos.get_latest_record()->version->tag;
      assign_derived_tag(removal, WriteKind::kCopy, base,
                         {get_last_revision_counter(base) + 1, proposer.record.id});
    } else if (*proposer.record.key.version_id == kNullVersionId) {
      removal.tag.write_id = advance_id(removal.tag.write_id, kMaxSuccessorCount);
    }
    proposer.append_own_entry(std::move(removal), /*has_stored_base=*/true);
    co_return Status{};
  }
  const Version& get_removed_version() const { return removed_version_; }

 private:
  Status evaluate_record(const WriteRecord& record, const LockContext& context) override {
    removed_version_ = *record.version;
    DODECA_RETURN_IF_ERROR(check_lock_allows_removal(*removed_version_.attributes.lock, context));
    if (evaluate_condition(condition_, &record)) return {};
    return make_condition_error();
  }

  WriteCondition condition_;
  Version removed_version_;
};

class VersionRevisionCommand final : public VersionCommand {
 public:
  VersionRevisionCommand(ClusterConnection& connection, ObjectKey key, bool bypasses_governance,
                         const WriteRecord& base, AttributeUpdate update,
                         bool requires_latest_version)
      : VersionCommand(connection, std::move(key), bypasses_governance),
        history_id_(get_history_id(*base.version)),
        linked_blobs_(base.blobs),
        update_(std::move(update)),
        requires_latest_version_(requires_latest_version) {}

  bool keeps_content() const override { return true; }
  bool requires_latest_version() const override { return requires_latest_version_; }

  Task<Status> extend_value(Proposer& proposer) override {
    if (requires_latest_version_) {
      const auto head = co_await proposer.registers.read_record(make_head_key(proposer.record.key));
      DODECA_CO_RETURN_IF_ERROR(head);
      if (!*head || is_deleted(*(*head)->version) ||
          get_history_id(*(*head)->version) != history_id_)
        co_return make_replacement_error();
    }
    const WriteId& id = proposer.record.id;
    const MapPointer map = proposer.connection.get_map();
    const BucketVersioning* versioning = map->find_versioning(proposer.record.key.bucket);
    Tag base = revision_.tag;
    // A write from before the object lock, which may still commit, must not replace this revision.
    if (revision_.extension->is_null_version && versioning != nullptr &&
        versioning->has_object_lock)
      base = {std::max(base.epoch, map->epoch), base.counter + 1, id};
    Version version = revision_;
    // Only the id of the null version has named other bytes.
    if (!version.extension->is_null_version) version.attributes.superseded_date = {};
    assign_derived_tag(version, WriteKind::kTagRevision, base,
                       {get_last_revision_counter(base) + 1, id});
    proposer.append_own_entry(std::move(version), /*has_stored_base=*/true);
    co_return Status{};
  }

 private:
  static Failure make_replacement_error() {
    return make_error(ErrorCode::kAlreadyExists, "a concurrent write has replaced the version");
  }

  Status evaluate_record(const WriteRecord& record, const LockContext& context) override {
    if (record.blobs != linked_blobs_ || get_history_id(*record.version) != history_id_)
      return make_replacement_error();
    revision_ = *record.version;
    revision_.extension = make_explicit_extension(revision_);
    if (!update_(revision_.attributes)) return make_condition_error();
    return check_retention_change(record.version->attributes.lock->retention,
                                  revision_.attributes.lock->retention, context);
  }

  VersionId history_id_;
  std::vector<BlobReference> linked_blobs_;
  AttributeUpdate update_;
  bool requires_latest_version_;
  Version revision_;
};

}  // namespace

Task<Status> VersionClient::set_versioning(SetBucketVersioning change, const Requester* requester) {
  ClusterConnection& connection = context_.connection;
  const Result<Epoch> epoch = co_await change_bucket(connection, change, requester);
  DODECA_CO_RETURN_IF_ERROR(epoch);
  DODECA_CO_RETURN_IF_ERROR(
      co_await connection.fetch_epoch(*epoch, connection.get_runtime().get_time() + kRetryTimeout));
  // No name has this prefix. Afterwards 8 owners of each group fence the gateways with older maps.
  DODECA_CO_RETURN_IF_ERROR(co_await list_objects(
      connection, objects_, {.bucket = change.bucket, .prefix = "\xff", .max_entry_count = 1}));
  co_return Status{};
}

Task<Result<std::optional<Version>>> VersionClient::remove_version(ObjectKey key,
                                                                   WriteCondition condition,
                                                                   VersionChangeOptions options) {
  ArrivalOrder order(
      context_.connection, options.requester,
      {.is_ordered = true, .removes_numbered_version = *key.version_id != kNullVersionId});
  // An earlier write can still create the null version, so its absence is no reason to skip the
  // queue.
  const bool needs_queue = options.requester != nullptr && *key.version_id == kNullVersionId;
  const Status ticket_status = co_await order.take_ticket(key);
  Result<Version> removed;
  if (ticket_status) removed = co_await write_removal(key, condition, options, order, needs_queue);
  if (!ticket_status) removed = Failure(ticket_status.error());
  if (needs_queue && ticket_status && has_error_code(removed, ErrorCode::kNotFound)) {
    Status status = co_await order.wait_for_predecessors();
    // No ballot of the removal has finished an interrupted write of the name.
    if (status) {
      status = co_await order.run_in_queue(
          settle_key(context_, make_head_key(key), [](const WriteRecord&) { return true; }));
    }
    if (status) removed = co_await write_removal(key, condition, options, order, false);
    if (!status) removed = Failure(status.error());
  }
  const bool is_absent = ticket_status && has_error_code(removed, ErrorCode::kNotFound);
  if (!removed) order.leave_queue(is_absent || may_take_effect(removed.error()));
  if (!is_absent) DODECA_CO_RETURN_IF_ERROR(removed);
  if (!options.defers_refresh) DODECA_CO_RETURN_IF_ERROR(co_await refresh_head(std::move(key)));
  co_return removed ? std::optional(std::move(*removed)) : std::nullopt;
}

Task<Result<Version>> VersionClient::write_removal(ObjectKey key, WriteCondition condition,
                                                   VersionChangeOptions options,
                                                   ArrivalOrder& order, bool stages_if_absent) {
  Result<WriteRecord> record = co_await order.run_in_queue(objects_.get_record(key));
  if (!stages_if_absent || !has_error_code(record, ErrorCode::kNotFound))
    DODECA_CO_RETURN_IF_ERROR(record);
  auto owned_command = std::make_unique<RemovalCommand>(
      context_.connection, key, options.bypasses_governance, std::move(condition));
  RemovalCommand& command = *owned_command;
  OrderedWrite write(context_, finisher_, key, std::move(owned_command), options.requester, &order);
  Status status;
  if (record) status = co_await command.check_record(std::move(*record));
  if (status) {
    status = co_await (options.expiry_check ? write.commit_expiry(options.expiry_check)
                                            : write.commit_tombstone());
  }
  if (!status) co_return co_await command.explain_error(*this, status.error());
  co_return command.get_removed_version();
}

Task<Result<Version>> VersionClient::revise_version(ObjectKey key, AttributeUpdate update,
                                                    VersionChangeOptions options) {
  ArrivalOrder order(context_.connection, options.requester,
                     {.is_ordered = true, .selects_latest_version = key.kind == KeyKind::kObject});
  Result<Version> version = co_await write_revision(key, std::move(update), options, order);
  if (!version) order.leave_queue(may_take_effect(version.error()));
  if (version) DODECA_CO_RETURN_IF_ERROR(co_await refresh_head(std::move(key)));
  co_return version;
}

Task<Result<Version>> VersionClient::write_revision(ObjectKey key, AttributeUpdate update,
                                                    VersionChangeOptions options,
                                                    ArrivalOrder& order) {
  const bool selects_latest = key.kind == KeyKind::kObject;
  DODECA_CO_RETURN_IF_ERROR(co_await order.take_ticket(key));
  Status status = make_error(ErrorCode::kAlreadyExists, "its head is outdated");
  for (int attempt_count = 0; attempt_count < kMaxRevisionAttemptCount; ++attempt_count) {
    ObjectKey version_key = key;
    if (selects_latest) {
      auto latest_key =
          co_await order.run_in_queue(find_latest_version_key(context_.connection, objects_, key));
      DODECA_CO_RETURN_IF_ERROR(latest_key);
      if (!*latest_key) continue;
      version_key = std::move(**latest_key);
    }
    const Result<WriteRecord> record = co_await order.run_in_queue(read_version(version_key));
    if (selects_latest && has_error_code(record, ErrorCode::kNotFound)) {
      status = Failure(record.error());
      continue;
    }
    DODECA_CO_RETURN_IF_ERROR(record);
    if (*version_key.version_id == kNullVersionId && record->version->extension->is_delete_marker) {
      if (selects_latest)
        co_return make_error(ErrorCode::kNotFound, "a delete marker has replaced the null version");
      order.leave_queue(/*may_take_effect=*/false);
      co_return *record->version;
    }
    auto owned_command = std::make_unique<VersionRevisionCommand>(context_.connection, version_key,
                                                                  options.bypasses_governance,
                                                                  *record, update, selects_latest);
    VersionRevisionCommand& command = *owned_command;
    OrderedWrite write(context_, finisher_, version_key, std::move(owned_command),
                       options.requester, &order);
    status = co_await command.check_record(*record);
    if (status) status = co_await write.commit_revision(*record);
    if (status) co_return write.get_version();
    const ErrorCode code = status.error().code;
    if (code != ErrorCode::kAlreadyExists && code != ErrorCode::kFailedPrecondition &&
        code != ErrorCode::kNotFound)
      co_return co_await command.explain_error(*this, status.error());
    DODECA_CO_RETURN_IF_ERROR(co_await order.wait_for_predecessors());
  }
  co_return make_error(ErrorCode::kUnavailable, "cannot revise the version: {}",
                       status.error().message);
}

Task<Status> VersionClient::restore_version(WriteRecord source, WriteCondition condition) {
  ClusterConnection& connection = context_.connection;
  // Otherwise the write could replace a null version.
  const auto is_allowed = [&](const ConditionSubject* object) {
    const MapPointer map = connection.get_map();
    const BucketVersioning* versioning = map->find_versioning(source.key.bucket);
    return versioning != nullptr && versioning->is_enabled && condition(object);
  };
  const ObjectKey key = make_head_key(source.key);
  // Otherwise it would not make the stalled writes of the key void.
  OperatorRequester requester(connection.get_runtime().get_time());
  if (!source.version || is_deleted(*source.version))
    co_return co_await objects_.delete_object(key, is_allowed, &requester);
  ObjectAttributes& attributes = source.version->attributes;
  attributes.lock = {};
  ArrivalOrder order = make_link_order(requester);
  const Result<Version> version = co_await link_version(std::move(source), is_allowed, &order);
  if (!version) order.leave_queue(/*may_take_effect=*/!is_rejection(version.error()));
  co_return version.map([](const Version&) {});
}

ArrivalOrder VersionClient::make_link_order(Requester& requester) const {
  return ArrivalOrder(context_.connection, &requester, {.is_ordered = true});
}

Task<Result<Version>> VersionClient::link_version(WriteRecord source, WriteCondition condition,
                                                  ArrivalOrder* order) {
  // The new version has parts, but is no result of that upload. No write has the incremented id.
  if (std::optional<UploadId>& id = source.version->attributes.upload_id)
    id->write_id = increment_id(id->write_id);
  OrderedWrite write(context_, finisher_, make_head_key(source.key),
                     std::make_unique<ConditionalWriteCommand>(std::move(condition)),
                     order != nullptr ? order->get_requester() : nullptr, order);
  DODECA_CO_RETURN_IF_ERROR(
      co_await write.commit_links(std::move(source.blobs), std::move(source.version->attributes)));
  co_return write.get_version();
}

Task<Result<WriteRecord>> VersionClient::read_version(ObjectKey key) {
  Result<WriteRecord> record = co_await objects_.get_record(key);
  if (has_error_code(record, ErrorCode::kNotFound))
    DODECA_CO_RETURN_IF_ERROR(co_await refresh_head(std::move(key)));
  co_return record;
}

Task<Status> VersionClient::refresh_head(ObjectKey key) {
  return dodeca::refresh_head(context_.connection, std::move(key));
}

}  // namespace dodeca
