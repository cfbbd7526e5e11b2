#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "store/index/index_access.h"

namespace dodeca::store {

// A small table of the index that stays in memory. A reference is valid until its id is erased.
template <class Id, class Value>
class ResidentTable {
 public:
  ResidentTable(IndexReader& reader, KeyPrefix prefix) : prefix_(prefix) {
    scan_index(reader, make_table_range(prefix), [&](std::string_view key, std::string_view bytes) {
      modify_value(Id(parse_trailing_number(key))) =
          decode_value<Value>(bytes, reader.get_failure());
      return true;
    });
    mark_clean();
  }

  const std::map<Id, Value>& get_values() const { return values_; }
  // Returns a default value for an absent id.
  const Value& get_value(Id id) const {
    const auto position = slots_.find(id);
    return position == slots_.end() ? default_value_ : *position->second.value;
  }
  Value& modify_value(Id id) {
    Slot& slot = slots_[id];
    if (!std::exchange(slot.is_dirty, true)) {
      slot.value = &values_[id];
      dirty_ids_.push_back(id);
    }
    return *slot.value;
  }
  void erase_value(Id id) {
    dirty_ids_.push_back(id);
    slots_.erase(id);
    values_.erase(id);
  }

  void collect_updates(IndexBatch& batch) {
    std::ranges::sort(dirty_ids_);
    dirty_ids_.erase(std::ranges::unique(dirty_ids_).begin(), dirty_ids_.end());
    for (const Id id : dirty_ids_) {
      const NumericKey key(prefix_, to_integer(id));
      if (slots_.contains(id)) {
        add_encoded_value(batch, key, get_value(id));
      } else {
        batch.add_update({key, std::nullopt});
      }
    }
  }
  void mark_clean() {
    for (const Id id : std::exchange(dirty_ids_, {})) {
      if (const auto slot = slots_.find(id); slot != slots_.end()) slot->second.is_dirty = false;
    }
  }

 private:
  struct Slot {
    Value* value = nullptr;
    bool is_dirty = false;
  };

  const KeyPrefix prefix_;
  const Value default_value_{};
  std::map<Id, Value> values_;
  boost::unordered_flat_map<Id, Slot>
      slots_;  // A lookup in values_ misses the cache at each level.
  std::vector<Id> dirty_ids_;
};

}  // namespace dodeca::store
