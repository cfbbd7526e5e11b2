#include "node/services/stalled_write_lookup.h"

#include "record/rebase.h"
#include "record/register_key.h"
#include "record/version_history.h"

namespace dodeca {

Result<bool> is_below_rebase(Store& store, ShardId shard, const ObjectKey& key, const Tag& tag) {
  return store.find_key_state(shard, make_register_key(key, Register::kRebase))
      .map([&](const KeyState& state) { return state.highest_tag > tag; });
}

Result<bool> is_highest_record_disputed(const ServiceContext& node, const ShardState& shard,
                                        const ObjectKey& key, const WriteRecord* record) {
  if (!is_object_or_version(key) || !is_disputable(record)) return false;
  const Result<KeyState> state = node.store.find_key_state(shard.id, key);
  DODECA_RETURN_IF_ERROR(state);
  if (!state->has_staged_writes && !node.table.may_lack_stages(shard)) return false;
  return is_below_rebase(node.store, shard.id, key, state->highest_tag.value_or(Tag()));
}

Result<KeyHistoryTable::StoredState> look_up_stored_state(const ServiceContext& node,
                                                          const ShardState& shard,
                                                          const ObjectKey& key,
                                                          const std::optional<QueueEntry>& entry) {
  KeyHistoryTable::StoredState stored{.ownership_time = shard.creation_time};
  stored.describes_head = entry && !entry->has_own_tag &&
                          (key.kind == KeyKind::kObject || key.version_id == kNullVersionId ||
                           entry->selects_latest_version);
  if (!stored.describes_head) return stored;
  const Result<KeyState> head = node.store.find_key_state(shard.id, make_head_key(key));
  DODECA_RETURN_IF_ERROR(head);
  if (const std::optional<Tag>& tag = head->highest_tag; tag && tag->revisions.empty())
    stored.head_ticket = Ticket{tag->epoch, tag->counter, tag->write_id};
  const bool may_lack_stages = !shard.is_synced() || node.table.may_lack_stages(shard);
  stored.may_have_stages = head->has_staged_writes || may_lack_stages;
  const Epoch start_epoch =
      std::max(shard.ownership_epoch,
               node.connection.get_map()->get_node(node.table.get_node_id()).start_epoch);
  // A stage is garbage from its begin epoch on.
  const ShardStatus* status = node.store.find_shard(shard.id.group);
  if (may_lack_stages ||
      (status != nullptr && status->garbage_records.has_items_before(start_epoch)))
    stored.memory_start_epoch = start_epoch;
  return stored;
}

}  // namespace dodeca
