#include "store/index/id_set_table.h"

namespace dodeca::store {
namespace {

// A change undoes a contrary one of the same key.
template <class Changes>
void add_change(Changes& changes, const NumericKey& key, bool is_member) {
  const auto [position, is_new] = changes.try_emplace(key, is_member);
  if (position->second != is_member) changes.erase(position);
}

}  // namespace

void IdSetTable::set_membership(const NumericKey& key, bool is_member) {
  add_change(recent_changes_, key, is_member);
}

void IdSetTable::scan_range(const KeyRange& range,
                            const std::function<bool(std::string_view)>& visitor) {
  merge_recent_changes();
  scan_with_changes(
      reader_, range, changes_, [](const auto& change) { return std::string_view(change.first); },
      [&](const auto& change) { return !change.second || visitor(change.first); },
      [&](std::string_view key, std::string_view /*bytes*/) { return visitor(key); });
}

void IdSetTable::collect_updates(IndexBatch& batch) {
  merge_recent_changes();
  for (const auto& [key, is_member] : changes_) {
    batch.add_update({key, is_member ? std::optional<std::string_view>("") : std::nullopt});
  }
}

void IdSetTable::merge_recent_changes() {
  for (const auto& [key, is_member] : recent_changes_) add_change(changes_, key, is_member);
  recent_changes_.clear();
}

}  // namespace dodeca::store
