#include "object/write/stalled_writes.h"

#include "cluster/backoff.h"
#include "cluster/owner_round.h"
#include "object/consensus/commands/rebase.h"
#include "object/versioning/head_refresh.h"
#include "record/version_history.h"

namespace dodeca {
namespace {

constexpr int kConcurrentRebaseCount = 16;
// From the time of a ticket. Only the success of a slower write depends on it.
constexpr Duration kMaxCommitDelay = 3s;

// Returns the version keys that the stalled writes would enter, each with the highest of their
// tags.
std::map<VersionId, Tag> find_version_bounds(const std::set<Ticket>& tickets, bool is_enabled,
                                             Epoch changed_epoch,
                                             std::optional<VersionId> latest_id) {
  std::map<VersionId, Tag> bounds;
  for (const Ticket& ticket : tickets) {
    const VersionId id{ticket.epoch, ticket.counter, ticket.id};
    const bool is_known = ticket.id != WriteId();
    // A write has the state of the bucket at its commit, and each change of that fences the group.
    const bool may_have_other_state = !is_known || ticket.epoch < changed_epoch;
    if (!is_enabled || may_have_other_state) bounds[kNullVersionId] = convert_to_tag(ticket);
    if ((is_enabled || may_have_other_state) && is_known && id > latest_id)
      bounds[id] = convert_to_tag(ticket);
  }
  return bounds;
}

// Returns the stored tickets between `latest_id` and `max_ticket`, each with its number of owners.
// 6 of the 8 owners have had each one. If none still has it, every read sees its write's commit.
Task<Result<std::map<Ticket, int>>> list_staged_tickets(ClusterConnection& connection,
                                                        ObjectKey key,
                                                        std::optional<VersionId> latest_id,
                                                        Ticket max_ticket) {
  std::map<Ticket, int> owner_counts;
  const auto handle = [&](HolderIndex /*slot*/, const GetTagResponse& response) {
    if (!response.is_synced) return ReplyOutcome::kRetry;
    for (const VersionId& id : response.staged_tickets) {
      const Ticket ticket{id.epoch, id.counter, id.write_id};
      if (id != latest_id && ticket <= max_ticket) ++owner_counts[ticket];
    }
    return ReplyOutcome::kAccepted;
  };
  const TimePoint deadline = connection.get_runtime().get_time() + kRetryTimeout;
  const auto attempt = [&](const GroupRoute& route) {
    owner_counts.clear();
    const auto send = [&](HolderIndex slot) {
      const GetTagRequest request{.header = route.make_header(slot),
                                  .key = key,
                                  .min_staged_ticket = latest_id.value_or(VersionId())};
      return connection.get_rpc_client().prepare_call(route.holders[slot].address, request,
                                                      kReadRequestTimeout);
    };
    return run_owner_round(connection, route, {.retry_deadline = deadline}, send, handle);
  };
  DODECA_CO_RETURN_IF_ERROR(co_await retry_while_fenced(connection, key, deadline, attempt));
  co_return owner_counts;
}

// All workers share `bounds` and `status`.
Task<> run_rebase_worker(ReadContext& context, const ObjectKey& key,
                         std::map<VersionId, Tag>& bounds, Epoch begin_epoch, Status& status) {
  while (status && !bounds.empty()) {
    auto entry = bounds.extract(bounds.begin());
    Status result = co_await rebase_key(context, make_version_key(key, entry.key()),
                                        std::move(entry.mapped()), begin_epoch);
    if (!result) status = std::move(result);
  }
}

Task<Status> rebase_versions(ClusterConnection& connection, ObjectKey key,
                             std::map<VersionId, Tag> bounds, Epoch begin_epoch) {
  ReadContext context{connection};
  Status status;
  TaskScope workers;
  for (int count = 0; count < kConcurrentRebaseCount && !bounds.empty(); ++count)
    workers.spawn(run_rebase_worker(context, key, bounds, begin_epoch, status));
  co_await workers.join_all();
  co_return status;
}

}  // namespace

Task<Status> void_stalled_writes(ClusterConnection& connection, ObjectKey key, EarlierWrites writes,
                                 Epoch begin_epoch) {
  ReadContext context{connection};
  key = make_head_key(key);
  DODECA_CO_RETURN_IF_ERROR(
      co_await rebase_key(context, key, convert_to_tag(writes.max_ticket), begin_epoch));
  const MapPointer map = connection.get_map();
  const BucketVersioning* versioning = map->find_versioning(key.bucket);
  if (versioning == nullptr || writes.stalled_tickets.empty()) co_return Status{};

  // The head no longer shows such a write, but would follow its version.
  const auto head = co_await retry_while_fenced(
      connection, key, connection.get_runtime().get_time() + kRetryTimeout,
      [&](const GroupRoute& route) { return read_highest_record(context, route, key); });
  DODECA_CO_RETURN_IF_ERROR(head);
  const std::optional<VersionId> latest_id = find_history_id(*head ? &*(*head)->version : nullptr);
  const auto tickets = co_await list_staged_tickets(connection, key, latest_id, writes.max_ticket);
  DODECA_CO_RETURN_IF_ERROR(tickets);
  for (const auto& [ticket, owner_count] : *tickets) writes.stalled_tickets.insert(ticket);
  DODECA_CO_RETURN_IF_ERROR(co_await rebase_versions(
      connection, key,
      find_version_bounds(writes.stalled_tickets, versioning->is_enabled,
                          get_changed_epoch(*map, get_group_of_key(*map, key)), latest_id),
      begin_epoch));
  if (!*head) co_return Status{};
  const Result<bool> is_outdated = co_await hides_later_version(connection, **head);
  if (is_outdated != true) co_return is_outdated.map([](bool) {});
  co_return co_await refresh_head(connection, std::move(key));
}

Task<Status> void_superseded_writes(ClusterConnection& connection, ObjectKey key,
                                    std::optional<VersionId> latest_id, Tag head_tag) {
  if (connection.get_map()->header.feature_version < kFeatureVersion5) co_return Status{};
  Runtime& runtime = connection.get_runtime();
  // A running write refreshes the head itself. At most 2 owners lack the commit of a finished one.
  const auto may_be_running = [&](const std::pair<const Ticket, int>& entry) {
    const WallTime min_time = connection.get_clock().get_time() - kMaxCommitDelay;
    return entry.second > kSlotCount - kWriteQuorum &&
           std::cmp_greater(entry.first.counter, min_time.time_since_epoch() / 1ms);
  };
  const TimePoint deadline = runtime.get_time() + kMaxCommitDelay;
  for (Backoff backoff(2ms, 100ms);; co_await runtime.sleep_for(backoff.take_delay())) {
    const auto tickets = co_await list_staged_tickets(
        connection, key, latest_id, {head_tag.epoch, head_tag.counter, head_tag.write_id});
    DODECA_CO_RETURN_IF_ERROR(tickets);
    if (runtime.get_time() < deadline && std::ranges::any_of(*tickets, may_be_running)) continue;
    std::map<VersionId, Tag> bounds;
    for (const auto& [ticket, owner_count] : *tickets)
      bounds[{ticket.epoch, ticket.counter, ticket.id}] = convert_to_tag(ticket);
    co_return co_await rebase_versions(connection, std::move(key), std::move(bounds),
                                       connection.get_map()->epoch);
  }
}

}  // namespace dodeca
