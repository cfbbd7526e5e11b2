#include "object/versioning/head_refresh.h"

#include "common/rare_path.h"
#include "object/consensus/commands/settlement.h"
#include "object/consensus/version_derivation.h"
#include "object/list/listing.h"
#include "object/read/quorum_read.h"
#include "object/rounds/write_back_round.h"
#include "object/rounds/write_round.h"
#include "object/versioning/null_removal_order.h"
#include "object/versioning/version_label.h"
#include "object/write/ordered_write.h"
#include "object/write/stalled_writes.h"
#include "record/version_date.h"

namespace dodeca {
namespace {

// Each further attempt follows a concurrent change of the history.
constexpr int kMaxAttemptCount = 32;

using OptionalRecord = std::optional<WriteRecord>;

bool has_same_id(const OptionalRecord& first, const OptionalRecord& second) {
  return first && second ? first->id == second->id : !first && !second;
}

// What a head must show.
struct HistoryState {
  bool precedes_removal(const OptionalRecord& head) const {
    return head && null_removal && precedes_null_removal(head->version->tag, *null_removal);
  }

  OptionalRecord latest;            // The version with the highest position.
  std::optional<Tag> null_removal;  // Unless the bucket can get no further null version.
};

bool shows_version(const OptionalRecord& head, const Version& version) {
  return head && find_history_id(&*head->version) == get_history_id(version);
}

bool shows_revision(const OptionalRecord& head, const Version& version) {
  return shows_version(head, version) &&
         head->version->attributes.metadata == version.attributes.metadata &&
         head->version->attributes.lock == version.attributes.lock;
}

bool is_head_current(const OptionalRecord& head, const HistoryState& state) {
  const OptionalRecord& latest = state.latest;
  if (state.precedes_removal(head)) return false;
  if (!latest) return !head || head->version->is_tombstone;
  // A revision needs a link even if it has changed nothing: the usage would count both records.
  return shows_revision(head, *latest->version) &&
         (latest->key.kind != KeyKind::kVersion || head->version->extension->is_link);
}

// The reads of one name's head and history.
class HistoryReader {
 public:
  HistoryReader(ReadContext& context, ObjectKey key) : context_(context), key_(std::move(key)) {}

  Task<Result<OptionalRecord>> read_head() {
    Result<OptionalRecord> head = co_await read_record(key_);
    const MapPointer map = connection_.get_map();
    const Epoch horizon = map->get_group(get_group_of_key(*map, key_)).checkpoint.horizon;
    if (head && *head && is_due_tombstone(**head, horizon)) head->reset();
    co_return head;
  }

  // Returns whether `head` is an unconditional write whose version is unchanged. Every other
  // version then precedes it, and a ballot that replaces it scans the history after this call.
  Task<Result<bool>> is_unchanged_write(const OptionalRecord& head) {
    if (!head || head->version->is_tombstone || !head->version->tag.revisions.empty())
      co_return false;
    const Result<OptionalRecord> version =
        co_await read_version(get_version_id(*head->version->extension));
    DODECA_CO_RETURN_IF_ERROR(version);
    co_return has_same_id(head, *version);
  }

  // Returns whether `head` shows an existing version above `version`. Only a ballot that scans the
  // history after this call can then link `version`.
  Task<Result<bool>> shows_later_version(const OptionalRecord& head, const Version& version) {
    if (!head || find_history_id(&*head->version) <= get_history_id(version)) co_return false;
    const Result<OptionalRecord> shown =
        co_await read_version(get_version_id(*head->version->extension));
    DODECA_CO_RETURN_IF_ERROR(shown);
    co_return shows_version(*shown, *head->version);
  }

  Task<Result<HistoryState>> read_state() {
    Result<OptionalRecord> latest = co_await find_latest_numbered_version();
    DODECA_CO_RETURN_IF_ERROR(latest);
    Result<OptionalRecord> null_record =
        co_await read_record(make_version_key(key_, kNullVersionId));
    DODECA_CO_RETURN_IF_ERROR(null_record);
    HistoryState state{std::move(*latest)};
    if (!*null_record) co_return state;
    const Version& null_version = *(*null_record)->version;
    const MapPointer map = connection_.get_map();
    const BucketVersioning* versioning = map->find_versioning(key_.bucket);
    if (null_version.is_tombstone) {
      if (versioning == nullptr || !versioning->has_object_lock)
        state.null_removal = null_version.tag;
    } else if (!state.latest ||
               get_history_id(null_version) > get_history_id(*state.latest->version)) {
      state.latest = std::move(*null_record);
    }
    co_return state;
  }

 private:
  Task<Result<OptionalRecord>> read_record(ObjectKey key) {
    co_return co_await retry_while_fenced(
        connection_, key, connection_.get_runtime().get_time() + kRetryTimeout,
        [&](const GroupRoute& route) { return read_highest_record(context_, route, key); });
  }

  Task<Result<OptionalRecord>> read_version(VersionId id) {
    Result<OptionalRecord> record = co_await read_record(make_version_key(key_, id));
    if (record && *record && (*record)->version->is_tombstone) record->reset();
    co_return record;
  }

  Task<Result<OptionalRecord>> find_latest_numbered_version() {
    const auto client = ObjectClient::create(
        connection_, {.mark_policy = DeletionMarkPolicy::kIgnore, .publishes_revisions = false});
    ListQuery query{.bucket = key_.bucket,
                    .prefix = key_.name + '\0',
                    .start_after = make_index_name(make_version_key(key_, kNullVersionId)),
                    .max_entry_count = 1,
                    .kind = KeyKind::kVersion,
                    .mark_policy = DeletionMarkPolicy::kIgnore,
                    .group = get_group_of_key(*connection_.get_map(), key_)};
    while (true) {
      const Result<ListPage> page = co_await list_objects(connection_, *client, query);
      DODECA_CO_RETURN_IF_ERROR(page);
      if (page->entries.empty()) co_return std::nullopt;
      Result<OptionalRecord> version = co_await read_version(*page->entries.front().history_id);
      if (!version || *version) co_return version;
      query.start_after = page->entries.front().name;
    }
  }

  ReadContext& context_;
  ClusterConnection& connection_ = context_.connection;
  ObjectKey key_;
};

// Appends a head that repeats the latest version of `state`, or else a tombstone. It returns
// kAlreadyExists if the history has another latest version by then, or the head shows this one.
class LinkCommand final : public WriteCommand {
 public:
  LinkCommand(HistoryReader& history, HistoryState state)
      : history_(history), state_(std::move(state)) {}

  bool refreshes_head() const override { return true; }

  Task<Status> check_precondition(Proposer& proposer) override {
    if (!is_head_current(proposer.paxos.get_latest_record(), state_)) co_return Status{};
    co_return make_change_error();
  }

  Task<Status> extend_value(Proposer& proposer) override {
    const KeyPaxos& paxos = proposer.paxos;
    const OptionalRecord base = paxos.get_latest_record();
    // A lower write that the scan misses then sees the base, and waits for this ballot.
    if (!paxos.is_latest_record_collected() && !base->is_saved) {
      DODECA_CO_RETURN_IF_ERROR(
          co_await proposer.registers.run_round([&](const GroupRoute& route, bool) {
            return write_back_record(
                proposer.connection, route, {.record = *base, .is_repeated = true},
                make_write_round_options(proposer.connection, route, WriteLane::kSmall),
                /*has_confirmed_pieces=*/true);
          }));
    }
    const Result<HistoryState> state = co_await history_.read_state();
    DODECA_CO_RETURN_IF_ERROR(state);
    // A version above the base must not be linked under a lower tag than its own.
    DODECA_CO_RETURN_IF_ERROR(co_await proposer.read_latest_record());
    if (!has_same_id(state->latest, state_.latest) || !has_same_id(base, paxos.get_latest_record()))
      co_return make_change_error();
    Version link = derive_link(paxos, proposer.record);
    if (state->precedes_removal(base) && !paxos.is_latest_record_collected())
      link.tag.write_id = increment_id(state->null_removal->write_id);
    if (paxos.find_object() == nullptr)
      DODECA_CO_RETURN_IF_ERROR(co_await proposer.write_guard(get_absent_base(paxos)));
    proposer.append_own_entry(std::move(link), /*has_stored_base=*/true);
    co_return Status{};
  }

 private:
  static Failure make_change_error() {
    return make_error(ErrorCode::kAlreadyExists, "the history of the key has changed");
  }

  Version derive_link(const KeyPaxos& paxos, const WriteRecord& write) const {
    Version link = derive_replacing_version(paxos, write);
    if (const OptionalRecord& latest = state_.latest) {
      link.attributes = latest->version->attributes;
      link.extension = make_explicit_extension(*latest->version);
      if (const OptionalRecord& base = paxos.get_latest_record())
        link.attributes.superseded_date = compute_superseded_date(link, *base->version);
    }
    link.extension.modify_value().is_link = true;
    return link;
  }

  HistoryReader& history_;
  HistoryState state_;
};

// Returns whether the head is current.
Task<Result<bool>> run_refresh_attempt(ReadContext& context, const ObjectKey& key) {
  HistoryReader history(context, key);
  Result<OptionalRecord> head = co_await history.read_head();
  DODECA_CO_RETURN_IF_ERROR(head);
  const Result<bool> is_unchanged = co_await history.is_unchanged_write(*head);
  if (is_unchanged != false) co_return is_unchanged;
  // A ballot that has scanned the history before the call must not choose its link afterwards.
  DODECA_CO_RETURN_IF_ERROR(
      co_await settle_key(context, key, [](const WriteRecord&) { return true; }));
  head = co_await history.read_head();
  DODECA_CO_RETURN_IF_ERROR(head);
  const Result<HistoryState> state = co_await history.read_state();
  DODECA_CO_RETURN_IF_ERROR(state);
  if (is_head_current(*head, *state)) co_return true;
  const Result<OptionalRecord> present_head = co_await history.read_head();
  DODECA_CO_RETURN_IF_ERROR(present_head);
  if (!has_same_id(*head, *present_head)) co_return false;

  const OptionalRecord& latest = state->latest;
  const std::optional<VersionId> latest_id = find_history_id(latest ? &*latest->version : nullptr);
  if (*head && latest_id < find_history_id(&*(*head)->version)) {
    DODECA_CO_RETURN_IF_ERROR(
        co_await void_superseded_writes(context.connection, key, latest_id, (*head)->version->tag));
  }

  count_rare_path("head is replaced by a link");
  PendingWriteFinisher finisher(context);
  OrderedWrite write(context, finisher, key, std::make_unique<LinkCommand>(history, *state),
                     nullptr);
  write.use_deletion_reserve();
  const Status status =
      co_await (latest ? write.commit_links(latest->blobs, latest->version->attributes)
                       : write.commit_tombstone());
  if (has_error_code(status, ErrorCode::kAlreadyExists) ||
      has_error_code(status, ErrorCode::kFailedPrecondition)) {
    co_return false;
  }
  co_return status.map([] { return true; });
}

}  // namespace

Task<Status> refresh_head(ClusterConnection& connection, ObjectKey key) {
  ReadContext context{connection};
  key = make_head_key(key);
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    const Result<bool> is_current = co_await run_refresh_attempt(context, key);
    if (is_current != false) co_return is_current.map([](bool) {});
  }
  co_return make_error(
      ErrorCode::kUnavailable,
      "the latest version of the key has changed or was undecodable in attempt_count={} attempts",
      kMaxAttemptCount);
}

Task<Result<bool>> hides_later_version(ClusterConnection& connection, const WriteRecord& head) {
  if (!head.version->extension->is_link) co_return false;
  ReadContext context{connection};
  const Result<HistoryState> state = co_await HistoryReader(context, head.key).read_state();
  DODECA_CO_RETURN_IF_ERROR(state);
  co_return state->latest&& get_history_id(*state->latest->version) >
      find_history_id(&*head.version);
}

Task<Status> publish_revision(ClusterConnection& connection, WriteRecord& record) {
  ReadContext context{connection};
  const ObjectKey key = make_head_key(record.key);
  Version& revision = *record.version;
  HistoryReader history(context, key);
  Result<OptionalRecord> head = co_await history.read_head();
  DODECA_CO_RETURN_IF_ERROR(head);
  if (!shows_version(*head, revision)) {
    const Result<bool> is_hidden = co_await history.shows_later_version(*head, revision);
    if (is_hidden != false) co_return is_hidden.map([](bool) {});
    // A ballot that has read the version before its revision must not link it afterwards.
    DODECA_CO_RETURN_IF_ERROR(co_await settle_key(
        context, key, [&](const WriteRecord& write) { return shows_version(write, revision); }));
    head = co_await history.read_head();
    DODECA_CO_RETURN_IF_ERROR(head);
  }
  if (!shows_version(*head, revision) || is_head_current(*head, {record})) co_return Status{};
  count_rare_path("read finishes the revision of a version");
  if (has_reachable_write_quorum(connection, key, SlotSet::make_full()) &&
      co_await refresh_head(connection, key))
    co_return Status{};
  revision.attributes.metadata = std::move((*head)->version->attributes.metadata);
  revision.attributes.lock = std::move((*head)->version->attributes.lock);
  co_return Status{};
}

Task<Status> publish_null_version(ClusterConnection& connection, const WriteRecord& record) {
  ReadContext context{connection};
  const Result<OptionalRecord> head = co_await HistoryReader(context, record.key).read_head();
  DODECA_CO_RETURN_IF_ERROR(head);
  if (!*head || !(*head)->version->extension->is_link ||
      find_history_id(&*(*head)->version) >= get_history_id(*record.version)) {
    co_return Status{};
  }
  count_rare_path("read links a null version");
  if (!has_reachable_write_quorum(connection, record.key, SlotSet::make_full())) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the head lacks the null version, and fewer than {} owners are reachable",
                         kWriteQuorum);
  }
  co_return co_await refresh_head(connection, record.key);
}

Task<Status> finish_versioned_write(ClusterConnection& connection, WriteRecord record,
                                    Tag highest_tag) {
  if (needs_head_refresh(*connection.get_map(), record, highest_tag)) {
    count_rare_path("overtaken write refreshes the head");
    DODECA_CO_RETURN_IF_ERROR(co_await refresh_head(connection, record.key));
  }
  const MapPointer map = connection.get_map();
  const BucketVersioning* versioning = map->find_versioning(record.key.bucket);
  const std::optional<ObjectKey> key = find_version_key(record);
  if (versioning == nullptr || !versioning->has_object_lock || !key ||
      *key->version_id != kNullVersionId)
    co_return Status{};
  co_return make_error(
      ErrorCode::kUnavailable,
      "object lock was enabled during the write, which a locked null version may supersede");
}

}  // namespace dodeca
