// The pull of a lease barrier.

#include "common/rare_path.h"
#include "node/reconciliation/record_puller.h"

namespace dodeca {

// Under a write load, all root hashes differ, and a pull lists every write of the newest leaves.
// The fenced hashes differ only by missed writes and by those that were in flight at the fence.
// These arrive during the first pull, so the owners are compared again after each.
Task<Status> RecordPuller::pull_for_barrier(const ShardState& shard, SlotSet slots,
                                            SlotSet equal_slots, PullOptions options) {
  const auto is_sufficient = [&](const PulledSources& pulled) {
    const SlotSet synced_slots = equal_slots | pulled.synced_slots;
    return is_sync_quorum({synced_slots, synced_slots});
  };
  while (!is_sufficient({})) {
    const auto sources = co_await find_sources(shard.id, slots - equal_slots, is_sufficient, 0);
    DODECA_CO_RETURN_IF_ERROR(sources);
    const Result<ShardStatus> status = table_.get_stored_status(shard.id);
    DODECA_CO_RETURN_IF_ERROR(status);
    std::map<std::uint64_t, SlotSet> slots_by_hash;
    for (const Source& source : *sources) {
      SlotSet& class_slots = source.fenced_hash == shard.get_fenced_hash(status->root_hash)
                                 ? equal_slots
                                 : slots_by_hash[source.fenced_hash];
      class_slots = class_slots | source.synced_slots;
    }
    if (is_sufficient({})) break;
    const auto& [hash, class_slots] = *std::ranges::max_element(
        slots_by_hash, {}, [](const auto& entry) { return entry.second.size(); });
    Source source = *std::ranges::find(*sources, hash, &Source::fenced_hash);
    source.options = options;
    count_rare_path("barrier pulls directly");
    DODECA_CO_RETURN_IF_ERROR(co_await pull_tree(shard.id, source));
    equal_slots = equal_slots | class_slots;
  }
  co_return {};
}

}  // namespace dodeca
