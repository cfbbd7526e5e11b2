#include "cluster/inspection.h"

#include "cluster/backoff.h"
#include "cluster/deferred_object_check.h"
#include "cluster/loss_check.h"
#include "map/key_description.h"
#include "record/tail_key.h"
#include "record/version_history.h"

namespace dodeca {
namespace {

// An owner replies after it has read whole pieces, of up to 6.1 TiB each.
constexpr Duration kVerificationTimeout = 30 * 24h;
constexpr int kMaxMissingSlotCount = kSlotCount - kDataSlotCount;
constexpr Duration kMapFetchTimeout = 1s;
// A node that is silent this long, although it is pinged, is frozen and not just reading its disk.
constexpr Duration kMaxUnresponsiveDuration = 3s;

// Like RpcClient::call, but gives up on an owner that is silent or down, and fetches the map after
// a rejection.
template <class Request>
Task<Result<typename Request::Response>> call_owner(ClusterConnection& connection, GroupRoute route,
                                                    SlotIndex slot, Request request,
                                                    Duration timeout) {
  using Reply = Result<typename Request::Response>;
  struct State {
    std::optional<Reply> reply;
    Notifier changed;
  };
  Runtime& runtime = connection.get_runtime();
  const Holder& owner = route.holders[slot];
  const auto state = std::make_shared<State>();
  request.header = route.make_header(slot);
  connection.get_rpc_client()
      .call(owner.address, request, timeout)
      .set_callback([state](Reply reply) {
        state->reply = std::move(reply);
        state->changed.notify_all();
      });
  const TimePoint start_time = runtime.get_time();
  while (!state->reply) {
    co_await state->changed.wait_until(runtime, runtime.get_time() + kUnreachableDuration);
    if (!state->reply && connection.get_rpc_client().get_unresponsive_duration(owner.address) >=
                             kMaxUnresponsiveDuration) {
      co_return make_error(ErrorCode::kTimeout, "owner={} is silent",
                           format_address(owner.address));
    }
    // A node with a stalled disk still answers pings.
    if (!state->reply && !connection.get_map()->get_node(owner.node).is_up &&
        runtime.get_time() - start_time >= 2 * kRetryTimeout) {
      co_return make_error(ErrorCode::kTimeout, "owner={} is down", format_address(owner.address));
    }
  }
  if (has_error_code(*state->reply, ErrorCode::kStaleEpoch) && !is_route_stale(connection, route)) {
    const Epoch next_epoch = connection.get_map()->epoch + 1;
    std::ignore = co_await connection.fetch_epoch(next_epoch, runtime.get_time() + kMapFetchTimeout,
                                                  owner.address);
  }
  co_return std::move(*state->reply);
}

Task<> locate_piece(ClusterConnection& connection, GroupRoute route, SlotIndex slot, ObjectKey key,
                    Duration timeout, Result<LocateResponse>& reply) {
  const Holder& owner = route.holders[slot];
  if (owner.is_declared_lost &&
      !get_responsive_slots(connection, route, kMaxUnresponsiveDuration).contains(slot)) {
    reply = make_error(ErrorCode::kUnavailable, "owner={} is declared lost",
                       format_address(owner.address));
    co_return;
  }
  reply =
      co_await call_owner(connection, route, slot, LocateRequest{.key = std::move(key)}, timeout);
}

void merge_replies(const std::array<Result<LocateResponse>, kSlotCount>& replies,
                   ObjectLocation& location) {
  for (int slot = 0; slot < kSlotCount; ++slot) {
    const Result<LocateResponse>& reply = replies[slot];
    PieceLocation& piece = location.pieces[slot];
    piece.owner = location.map->get_group(location.group).slots[slot].owner;
    if (!reply) {
      piece.error = reply.error();
      continue;
    }
    piece.is_synced = reply->is_synced;
    if (!reply->record || !reply->record->version) continue;
    piece.highest_tag = reply->record->version->tag;
    if (!location.record || piece.highest_tag > location.record->version->tag) {
      location.record = reply->record;
    }
  }
  for (int slot = 0; slot < kSlotCount && location.record; ++slot) {
    PieceLocation& piece = location.pieces[slot];
    piece.has_verified_piece =
        piece.highest_tag == location.record->version->tag && replies[slot]->has_verified_pieces;
  }
}

Task<bool> is_key_lost(ClusterConnection& connection, ObjectKey key) {
  const Result<ObjectLocation> location = co_await locate_object(connection, key, kNoDeadline);
  if (!location || !location->record) co_return false;
  if (!co_await has_undecodable_row(connection, *location->record, location->get_verified_slots()))
    co_return false;
  // The blocks of a version also vanish after an overwrite.
  const Result<ObjectLocation> latest = co_await locate_object(connection, key, kNoDeadline);
  co_return latest.has_value() && latest->record &&
      latest->record->blobs == location->record->blobs;
}

class ClusterAudit {
 public:
  ClusterAudit(ClusterConnection& connection, AuditOptions options)
      : connection_(connection), options_(options) {}

  Task<AuditReport> run() {
    report_.shard_count = connection_.get_map()->groups.size() * kSlotCount;
    const std::size_t worker_count = std::max<std::size_t>(options_.max_concurrent_shards, 1);
    TaskScope scope;
    for (std::size_t index = 0; index < worker_count; ++index) scope.spawn(run_worker());
    co_await scope.join_all();
    DeferredObjectCheck check(connection_, collector_, report_);
    TaskScope check_scope;
    for (std::size_t index = 0; index < worker_count; ++index)
      check_scope.spawn(check.check_objects());
    co_await check_scope.join_all();
    report_.map = connection_.get_map();
    co_return std::move(report_);
  }

 private:
  struct GroupFindings {
    int finished_count = 0;
    std::map<ObjectKey, SlotSet> damaged_slots_by_key;
  };

  Task<> run_worker() {
    while (next_shard_index_ < report_.shard_count) {
      const std::uint64_t index = next_shard_index_++;
      const ShardId shard{GroupId(index / kSlotCount), SlotIndex(index % kSlotCount)};
      const bool is_finished = co_await audit_shard(shard);
      collector_.finish_shard(shard, !is_finished);
      if (++findings_[shard.group].finished_count == kSlotCount)
        co_await find_lost_keys(shard.group);
    }
  }

  // An owner names only the lost keys that it has tried to repair.
  Task<> find_lost_keys(GroupId group) {
    const auto findings = findings_.extract(group);
    const SlotSet abandoned_slots = find_abandoned_slots(*connection_.get_map(), group);
    for (const auto& [key, slots] : findings.mapped().damaged_slots_by_key) {
      if ((slots | abandoned_slots).size() <= kMaxMissingSlotCount) continue;
      if (report_.lost_keys.contains(key)) continue;
      if (co_await is_key_lost(connection_, key)) report_.lost_keys.insert(key);
    }
  }

  // Returns whether it reached the end of the shard.
  Task<bool> audit_shard(ShardId shard) {
    Runtime& runtime = connection_.get_runtime();
    // Before feature version 5, an owner may list heads and tails only with all other objects.
    const MapPointer map = connection_.get_map();
    AuditRequest request{.lists_objects = options_.fixity != nullptr ||
                                          is_group_abandoned(*map, shard.group) ||
                                          map->header.feature_version < kFeatureVersion5};
    NodeId owner = kNoNode;
    Backoff backoff(5ms, 500ms);
    TimePoint progress_time = runtime.get_time();
    while (true) {
      const GroupRoute route = make_route(*connection_.get_map(), shard.group);
      // The pages of the previous owner say nothing about the pieces of a new one.
      if (owner != route.holders[shard.slot].node) request.cursor.reset();
      owner = route.holders[shard.slot].node;
      request.allows_missing_sources |= has_unreachable_owner(route);
      const Result<AuditResponse> page =
          co_await call_owner(connection_, route, shard.slot, request, kVerificationTimeout);
      if (page) {
        add_page(shard, owner, *page);
        if (page->next_cursor <= request.cursor) co_return true;
        request.cursor = page->next_cursor;
        progress_time = runtime.get_time();
      } else if (page.error().code == ErrorCode::kStaleEpoch &&
                 is_route_stale(connection_, route)) {
        progress_time = runtime.get_time();
      } else if (runtime.get_time() - progress_time >= options_.retry_timeout ||
                 (has_unreachable_owner(route) && page.error().code != ErrorCode::kStaleEpoch)) {
        if (!std::exchange(request.allows_missing_sources, true) &&
            get_responsive_slots(connection_, route, kMaxUnresponsiveDuration)
                .contains(shard.slot)) {
          continue;
        }
        add_failure({shard, owner, page.error()}, route.holders[shard.slot].address);
        co_return false;
      } else {
        co_await runtime.sleep_for(backoff.take_delay());
      }
    }
  }

  // A clean audit needs all 12 owners. Without this, each shard of a dead node's groups would wait.
  bool has_unreachable_owner(const GroupRoute& route) const {
    // A call that failed before the audit is no evidence. The query makes the client probe again.
    return get_responsive_slots(connection_, route, options_.retry_timeout).size() < kSlotCount &&
           connection_.get_runtime().get_time() - start_time_ >= options_.retry_timeout;
  }

  void add_page(ShardId shard, NodeId owner, const AuditResponse& page) {
    const MapPointer map = connection_.get_map();
    std::map<ObjectKey, SlotSet>& damaged_slots = findings_[shard.group].damaged_slots_by_key;
    // No owner of such a group need have a damaged piece, although every object is lost.
    const bool is_abandoned = is_group_abandoned(*map, shard.group);
    for (const AuditedRecord& entry : page.object_records) {
      if (is_abandoned)
        damaged_slots.try_emplace(resolve_reported_key(*map, get_reported_key(entry.record)));
      if (options_.fixity != nullptr || is_head_or_tail(entry.record))
        collector_.add_record(shard, entry, connection_.get_runtime().get_wall_time());
    }
    report_.record_count += page.record_count;
    report_.verified_bytes += page.verified_bytes;
    report_.partial_shard_count += page.has_missing_sources;
    for (const ObjectKey& key : page.lost_keys)
      report_.lost_keys.insert(resolve_reported_key(*map, key));
    for (const ObjectKey& reported_key : page.damaged_keys) {
      const ObjectKey key = resolve_reported_key(*map, reported_key);
      damaged_slots[key].insert(shard.slot);
      if (report_.damaged_piece_count++ < kMaxAuditListSize) {
        report_.damaged_pieces.push_back({key, shard, owner});
      }
    }
  }

  void add_failure(FailedShard failure, Address address) {
    if (connection_.get_rpc_client().get_unresponsive_duration(address) >= kUnreachableDuration) {
      report_.unreachable_owners.insert(failure.owner);
    }
    if (report_.failed_shard_count++ < kMaxAuditListSize) {
      report_.failed_shards.push_back(std::move(failure));
    }
  }

  ClusterConnection& connection_;
  AuditOptions options_;
  FixityCollector head_collector_{[](const ObjectFixity& /*object*/) {}};
  FixityCollector& collector_ = options_.fixity != nullptr ? *options_.fixity : head_collector_;
  TimePoint start_time_ = connection_.get_runtime().get_time();
  AuditReport report_;
  std::map<GroupId, GroupFindings> findings_;  // Of the groups that are being audited.
  std::uint64_t next_shard_index_ = 0;
};

}  // namespace

bool ObjectLocation::has_object() const { return record && !is_deleted(*record->version); }

SlotSet ObjectLocation::get_verified_slots() const {
  SlotSet slots;
  for (int slot = 0; slot < kSlotCount; ++slot) {
    if (pieces[slot].has_verified_piece) slots.insert(slot);
  }
  return slots;
}

int ObjectLocation::count_synced_owners() const {
  return static_cast<int>(std::ranges::count(pieces, true, &PieceLocation::is_synced));
}

Task<Result<ObjectLocation>> locate_object(ClusterConnection& connection, ObjectKey key,
                                           TimePoint deadline) {
  DODECA_CO_RETURN_IF_ERROR(check_placement(*connection.get_map()));
  Runtime& runtime = connection.get_runtime();
  while (true) {
    const GroupRoute route = make_route(connection, key);
    ObjectLocation location{connection.get_map(), route.group};
    const Duration timeout =
        std::clamp<Duration>(deadline - runtime.get_time(), 1ms, kVerificationTimeout);
    std::array<Result<LocateResponse>, kSlotCount> replies;
    TaskScope scope;
    for (int slot = 0; slot < kSlotCount; ++slot) {
      scope.spawn(locate_piece(connection, route, slot, key, timeout, replies[slot]));
    }
    co_await scope.join_all();
    // A later fence does not void the replies, and another pass may take just as long.
    const bool is_fenced = std::ranges::any_of(
        replies, [](const auto& reply) { return has_error_code(reply, ErrorCode::kStaleEpoch); });
    if (is_fenced && is_route_stale(connection, route) && runtime.get_time() < deadline) continue;
    merge_replies(replies, location);
    co_return location;
  }
}

Task<Result<AuditReport>> audit_cluster(ClusterConnection& connection, AuditOptions options) {
  DODECA_CO_RETURN_IF_ERROR(check_placement(*connection.get_map()));
  ClusterAudit audit(connection, options);
  co_return co_await audit.run();
}

}  // namespace dodeca
