#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "common/check.h"
#include "common/ids.h"

namespace dodeca {

// For boost::hash.
inline std::size_t hash_value(const WriteId& id) { return mix_bits(id.timestamp_us) ^ id.random; }

// The base of an entry of an EvictionList.
struct EvictionHook
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  std::uint32_t weight = 0;  // Zero unless the entry is linked.
};

// The entries of a cache in the order of their eviction, and their total weight. The cache owns the
// entries, and decides which ones get another turn.
template <class Entry>
class EvictionList {
 public:
  bool is_empty() const { return entries_.empty(); }
  std::size_t get_total_weight() const { return total_weight_; }
  Entry& get_oldest() { return entries_.front(); }
  auto begin() { return entries_.begin(); }
  auto end() { return entries_.end(); }

  // Makes `entry` the newest one. Requires: no other list has it.
  void append_entry(Entry& entry, std::size_t weight) {
    DODECA_CHECK(weight <= UINT32_MAX);
    remove_entry(entry);
    entry.weight = weight;
    total_weight_ += weight;
    entries_.push_back(entry);
  }
  // Does nothing if `entry` is not linked. Requires: no other list has it.
  void remove_entry(Entry& entry) {
    total_weight_ -= std::exchange(entry.weight, 0);
    entry.unlink();
  }

 private:
  boost::intrusive::list<Entry, boost::intrusive::constant_time_size<false>> entries_;
  std::size_t total_weight_ = 0;
};

// A map that evicts its least recently used values when their total weight exceeds a bound.
// Pointers to a value are valid until its removal.
template <class Key, class Value>
class LruMap {
 public:
  struct Entry : EvictionHook {
    Key key{};
    Value value{};
  };

  explicit LruMap(std::size_t max_weight) : max_weight_(max_weight) {}

  bool is_empty() const { return order_.is_empty(); }
  std::size_t get_total_weight() const { return order_.get_total_weight(); }
  Entry& get_oldest() { return order_.get_oldest(); }
  auto begin() { return order_.begin(); }
  auto end() { return order_.end(); }
  // The next two return null for an absent key. Only use_value makes the value the newest one.
  Value* find_value(const Key& key) const {
    const auto position = entries_.find(key);
    return position == entries_.end() ? nullptr : &position->second->value;
  }
  Value* use_value(const Key& key) {
    const auto position = entries_.find(key);
    if (position == entries_.end()) return nullptr;
    order_.append_entry(*position->second, position->second->weight);
    return &position->second->value;
  }
  // Returns the value of `key`, which may be a new default one, as the newest. It evicts only
  // others.
  Value& put_value(const Key& key, std::size_t weight = 1) {
    std::unique_ptr<Entry>& slot = entries_[key];
    if (!slot) slot = std::make_unique<Entry>();
    Entry& entry = *slot;
    entry.key = key;
    order_.append_entry(entry, weight);
    while (order_.get_total_weight() > max_weight_ && &get_oldest() != &entry) {
      erase_value(get_oldest().key);
    }
    return entry.value;
  }
  void erase_value(const Key& key) {
    const auto position = entries_.find(key);
    if (position == entries_.end()) return;
    order_.remove_entry(*position->second);
    entries_.erase(position);
  }
  template <class Predicate>
  void erase_keys_if(const Predicate& predicate) {
    for (auto next = order_.begin(); next != order_.end();) {
      if (const Key& key = (next++)->key; predicate(key)) erase_value(key);
    }
  }

 private:
  std::size_t max_weight_;
  EvictionList<Entry> order_;
  boost::unordered_flat_map<Key, std::unique_ptr<Entry>> entries_;
};

}  // namespace dodeca
