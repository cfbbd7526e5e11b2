#include "object/write/stalled_writes.h"

#include "object/consensus/commands/rebase.h"
#include "object/versioning/head_refresh.h"
#include "record/version_history.h"

namespace dodeca {
namespace {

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
  const auto read_version = [&](const ObjectKey& version_key) {
    return retry_while_fenced(connection, key, connection.get_runtime().get_time() + kRetryTimeout,
                              [&context, version_key](const GroupRoute& route) {
                                return read_highest_record(context, route, version_key);
                              });
  };
  const auto head = co_await read_version(key);
  DODECA_CO_RETURN_IF_ERROR(head);
  const std::optional<VersionId> latest_id = find_history_id(*head ? &*(*head)->version : nullptr);
  bool is_head_outdated = false;
  for (const auto& [id, bound] :
       find_version_bounds(writes.stalled_tickets, versioning->is_enabled,
                           get_changed_epoch(*map, get_group_of_key(*map, key)), latest_id)) {
    const ObjectKey version_key = make_version_key(key, id);
    DODECA_CO_RETURN_IF_ERROR(co_await rebase_key(context, version_key, bound, begin_epoch));
    const auto record = co_await read_version(version_key);
    DODECA_CO_RETURN_IF_ERROR(record);
    is_head_outdated |= *record && find_history_id(&*(*record)->version) > latest_id;
  }
  if (is_head_outdated) co_return co_await refresh_head(connection, std::move(key));
  co_return Status{};
}

}  // namespace dodeca
