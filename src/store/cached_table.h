#pragma once

// Typed, write-back views of key ranges of the Index. A failed or undecodable index read sets the
// FailureLatch and yields an empty value, so a caller checks the latch once after its operation.

#include <map>
#include <set>
#include <unordered_map>

#include "common/serialization.h"
#include "store/failure_latch.h"
#include "store/index_schema.h"

namespace dodeca::store {

template <class Value>
Value decode_value(std::string_view bytes, FailureLatch& failure) {
  Result<Value> value = deserialize<Value>(bytes);
  if (value) return std::move(*value);
  failure.set_error({ErrorCode::kCorruption, "index value: " + value.error().message});
  return {};
}

inline void check_cursor(const IndexCursor& cursor, FailureLatch& failure) {
  if (const Status status = cursor.get_status(); !status) failure.set_error(status.error());
}

// A table of any size with a least-recently-used cache. References stay valid until trim_cache.
template <class Value>
class CachedTable {
 public:
  CachedTable(Index& index, FailureLatch& failure, std::size_t max_clean_bytes)
      : index_(index), failure_(failure), max_clean_bytes_(max_clean_bytes) {}

  const Value& get_value(std::string key) { return load_slot(std::move(key)).value; }
  Value& modify_value(std::string key) {
    Slot& slot = load_slot(std::move(key));
    if (slot.is_linked()) {
      slot.unlink();
      clean_bytes_ -= slot.get_weight();
      dirty_slots_.emplace(slot.key, &slot);
    }
    return slot.value;
  }

  // Calls visitor(key, value) for the non-empty values in `range` until it returns false. The
  // visitor must not modify this table.
  template <class Visitor>
  void scan_range(const KeyRange& range, const Visitor& visitor) {
    const std::unique_ptr<IndexCursor> cursor = index_.create_cursor(range.end);
    cursor->seek(range.first);
    auto dirty = dirty_slots_.lower_bound(range.first);
    for (check_cursor(*cursor, failure_); !failure_.has_failed(); check_cursor(*cursor, failure_)) {
      const bool has_dirty = dirty != dirty_slots_.end() && dirty->first < range.end;
      if (has_dirty && (!cursor->is_valid() || dirty->first <= cursor->get_key())) {
        const Slot& slot = *(dirty++)->second;
        if (!slot.value.is_empty() && !visitor(slot.key, slot.value)) return;
        if (cursor->is_valid() && cursor->get_key() == slot.key) cursor->advance();
        continue;
      }
      if (!cursor->is_valid()) return;
      const auto value = decode_value<Value>(cursor->get_value(), failure_);
      if (!value.is_empty() && !visitor(cursor->get_key(), value)) return;
      cursor->advance();
    }
  }

  std::size_t get_dirty_count() const { return dirty_slots_.size(); }
  // A value that was created and emptied since the last mark_clean leaves no tombstone.
  void collect_updates(std::vector<IndexUpdate>& updates) {
    for (const auto& [key, slot] : dirty_slots_) {
      if (!slot->value.is_empty()) {
        updates.push_back({std::string(key), serialize(slot->value)});
        slot->encoded_size = updates.back().value->size();
      } else if (slot->is_stored) {
        updates.push_back({std::string(key), std::nullopt});
      }
    }
  }
  // Requires: the result of collect_updates was applied.
  void mark_clean() {
    for (const auto& [key, slot] : dirty_slots_) {
      slot->is_stored = !slot->value.is_empty();
      link_clean_slot(*slot);
    }
    dirty_slots_.clear();
  }
  void trim_cache() {
    while (clean_bytes_ > max_clean_bytes_) {
      clean_bytes_ -= clean_slots_.front().get_weight();
      slots_.erase(std::string(clean_slots_.front().key));
    }
  }

 private:
  // Linked into clean_slots_ unless it is dirty.
  struct Slot : UnlinkingListHook {
    std::size_t get_weight() const { return sizeof(Slot) + key.size() + encoded_size + 64; }

    std::string_view key;
    Value value;
    std::size_t encoded_size = 0;
    bool is_stored = false;
  };

  Slot& load_slot(std::string key) {
    const auto [position, is_new] = slots_.try_emplace(std::move(key));
    Slot& slot = position->second;
    if (is_new) {
      slot.key = position->first;
      read_slot(slot);
      link_clean_slot(slot);
    } else if (slot.is_linked()) {
      slot.unlink();
      clean_slots_.push_back(slot);
    }
    return slot;
  }
  void read_slot(Slot& slot) {
    const auto bytes = index_.get(slot.key);
    if (!bytes) failure_.set_error(bytes.error());
    if (!bytes || !*bytes) return;
    slot.value = decode_value<Value>(**bytes, failure_);
    slot.encoded_size = (*bytes)->size();
    slot.is_stored = true;
  }
  void link_clean_slot(Slot& slot) {
    clean_slots_.push_back(slot);
    clean_bytes_ += slot.get_weight();
  }

  Index& index_;
  FailureLatch& failure_;
  const std::size_t max_clean_bytes_;
  std::size_t clean_bytes_ = 0;
  UnlinkingList<Slot> clean_slots_;
  std::unordered_map<std::string, Slot> slots_;
  std::map<std::string_view, Slot*> dirty_slots_;
};

// A small table that stays in memory. A reference is valid until its id is erased.
template <class Id, class Value>
class ResidentTable {
 public:
  ResidentTable(Index& index, FailureLatch& failure, KeyPrefix prefix) : prefix_(prefix) {
    const KeyRange range = make_table_range(prefix);
    const std::unique_ptr<IndexCursor> cursor = index.create_cursor(range.end);
    for (cursor->seek(range.first); cursor->is_valid(); cursor->advance()) {
      values_[Id(parse_trailing_number(cursor->get_key()))] =
          decode_value<Value>(cursor->get_value(), failure);
    }
    check_cursor(*cursor, failure);
  }

  const std::map<Id, Value>& get_values() const { return values_; }
  // Returns a default value for an absent id.
  const Value& get_value(Id id) const {
    const auto position = values_.find(id);
    return position == values_.end() ? default_value_ : position->second;
  }
  Value& modify_value(Id id) {
    dirty_ids_.insert(id);
    return values_[id];
  }
  void erase_value(Id id) {
    dirty_ids_.insert(id);
    values_.erase(id);
  }

  void collect_updates(std::vector<IndexUpdate>& updates) const {
    for (const Id id : dirty_ids_) {
      updates.push_back({make_key(prefix_, {to_integer(id)})});
      if (values_.contains(id)) updates.back().value = serialize(values_.at(id));
    }
  }
  void mark_clean() { dirty_ids_.clear(); }

 private:
  const KeyPrefix prefix_;
  const Value default_value_{};
  std::map<Id, Value> values_;
  std::set<Id> dirty_ids_;
};

}  // namespace dodeca::store
