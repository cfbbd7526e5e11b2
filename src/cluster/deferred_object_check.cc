#include "cluster/deferred_object_check.h"

#include "cluster/loss_check.h"
#include "map/key_description.h"
#include "record/tail_key.h"
#include "record/version_history.h"

namespace dodeca {

DeferredObjectCheck::DeferredObjectCheck(ClusterConnection& connection, FixityCollector& collector,
                                         AuditReport& report)
    : connection_(connection), collector_(collector), report_(report) {
  for (const ObjectKey& key : std::exchange(report.lost_keys, {}))
    (key.bucket == kTailBucket ? lost_tail_keys_ : report.lost_keys).insert(key);
  for (DamagedPiece& piece : report.damaged_pieces) {
    if (piece.key.bucket == kTailBucket) damaged_pieces_by_tail_.emplace(piece.key, &piece);
  }
}

Task<> DeferredObjectCheck::check_objects() {
  while (std::optional<ObjectFixity> deferred_object = collector_.take_deferred_object()) {
    const auto object = co_await check_object(std::move(*deferred_object));
    if (!object) {
      ++report_.unchecked_object_count;
    } else if (*object) {
      collector_.finish_deferred_object(**object);
    }
  }
}

Task<Result<std::optional<ObjectFixity>>> DeferredObjectCheck::check_object(ObjectFixity object) {
  const ObjectKey key = get_version_key(object);
  if (object.listing_slots.size() < kSlotCount) {
    auto latest = co_await fetch_object(key);
    if (!latest || !*latest) co_return latest;
    object = std::move(**latest);
  }
  while (true) {
    const Result<bool> is_lost = co_await check_tails(object);
    DODECA_CO_RETURN_IF_ERROR(is_lost);
    if (!*is_lost) co_return object;
    // The tails of a head that has been deleted, replaced or re-encoded are released.
    auto latest = co_await fetch_object(key);
    if (latest && !*latest) co_return latest;
    if (!latest || (*latest)->tail_keys == object.tail_keys) break;
    object = std::move(**latest);
  }
  report_.lost_keys.insert(key);
  co_return object;
}

Task<Result<bool>> DeferredObjectCheck::check_tails(ObjectFixity& head) {
  bool is_lost = false;
  Status status;
  for (const ObjectKey& key : head.tail_keys) {
    for (auto [entry, end] = damaged_pieces_by_tail_.equal_range(key); entry != end; ++entry)
      entry->second->key = get_version_key(head);
    is_lost |= lost_tail_keys_.contains(key);
    TailFixity tail;
    if (const TailFixity* audited_tail = collector_.find_tail(key)) {
      tail = *audited_tail;
    } else if (const Result<bool> is_tail_lost = co_await verify_tail(key, tail)) {
      is_lost |= *is_tail_lost;
    } else {
      status = Failure(is_tail_lost.error());
    }
    head.tail_piece_count = std::min(head.tail_piece_count, tail.piece_count);
    head.verification_time = std::min(head.verification_time, tail.verification_time);
  }
  if (!is_lost) DODECA_CO_RETURN_IF_ERROR(status);
  co_return is_lost;
}

Task<Result<bool>> DeferredObjectCheck::verify_tail(ObjectKey key, TailFixity& tail) {
  if (is_group_abandoned(*connection_.get_map(), make_route(connection_, key).group))
    co_return true;
  const Result<ObjectLocation> location = co_await locate_key(std::move(key));
  DODECA_CO_RETURN_IF_ERROR(location);
  if (!location->has_object()) co_return true;
  const SlotSet slots = location->get_verified_slots();
  tail = {slots.size(), connection_.get_runtime().get_wall_time()};
  co_return co_await has_undecodable_row(connection_, *location->record, slots);
}

Task<Result<ObjectLocation>> DeferredObjectCheck::locate_key(ObjectKey key) {
  Result<ObjectLocation> location =
      co_await locate_object(connection_, std::move(key), kNoDeadline);
  if (!location || location->count_synced_owners() >= kReadQuorum) co_return location;
  collector_.mark_group_incomplete(location->group);
  co_return make_error(ErrorCode::kUnavailable, "group={} has synced_owner_count={}",
                       to_integer(location->group), location->count_synced_owners());
}

Task<Result<std::optional<ObjectFixity>>> DeferredObjectCheck::fetch_object(ObjectKey key) {
  const Result<ObjectLocation> location = co_await locate_key(std::move(key));
  DODECA_CO_RETURN_IF_ERROR(location);
  if (!location->has_object()) co_return std::nullopt;
  ObjectFixity object = make_object_fixity(*location->record);
  object.verified_slots = location->get_verified_slots();
  object.verification_time = connection_.get_runtime().get_wall_time();
  co_return object;
}

ObjectKey DeferredObjectCheck::get_version_key(const ObjectFixity& object) const {
  return resolve_reported_key(*connection_.get_map(),
                              get_reported_key({.key = object.key, .version = object.version}));
}

}  // namespace dodeca
