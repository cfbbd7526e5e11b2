#pragma once

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <boost/unordered/unordered_flat_set.hpp>
#include <set>

#include "common/eviction_list.h"
#include "common/prefetch.h"
#include "store/index/index_access.h"
#include "store/index/row_format.h"

namespace dodeca::store {

// A write-back cache of some key ranges of the Index, which evicts by second chance. A lookup
// touches the hash table and one allocation, which holds both the key and the value. References
// stay valid until trim_cache or mark_clean.
//
// A value whose is_hidden is true is stored in another range of the Index.
// Lookups find it under its usual key, but scans may omit it.
template <class Value>
class CachedTable {
 public:
  // Clients choose keys, so they must not know `hash_seed`.
  CachedTable(IndexReader& reader, std::size_t max_clean_bytes, std::uint64_t hash_seed)
      : reader_(reader), max_clean_bytes_(max_clean_bytes), seed_(hash_seed) {}

  // Loads the table, which consists of the keys with `prefixes`, as far as it fits. If it does, no
  // lookup reads the index until the first eviction. Requires: the cache is empty.
  void load_table(std::initializer_list<KeyPrefix> prefixes) {
    is_complete_ = true;
    for (const KeyPrefix prefix : prefixes) {
      const KeyRange range = make_table_range(prefix);
      load_range(range, Storage::kVisible);
      if (kCanHide)
        load_range({toggle_hidden_key(range.first), toggle_hidden_key(range.end)},
                   Storage::kHidden);
    }
  }

  // Whether no lookup reads the index until the next trim_cache.
  bool is_complete() const { return is_complete_; }
  bool needs_trim() const { return clean_slots_.get_total_weight() > max_clean_bytes_; }
  // A caller that knows that the index lacks `key` passes may_be_stored=false. The value is empty
  // after a miss.
  const Value& get_value(std::string_view key, bool may_be_stored = true) {
    Slot* slot = load_slot(key, may_be_stored, /*may_miss=*/true);
    if (slot == nullptr) return empty_value_;
    if (!slot->is_dirty && !slot->is_linked()) link_clean_slot(*slot);
    return slot->value;
  }
  // Returns null unless `key` is cached. If is_complete, the key is then absent.
  const Value* find_cached_value(std::string_view key) const {
    const auto position = slots_.find(hash_key(key));
    return position == slots_.end() ? nullptr : &position->slot->value;
  }
  Value& modify_value(std::string_view key, bool may_be_stored = true) {
    Slot& slot = *load_slot(key, may_be_stored, /*may_miss=*/false);
    if (!std::exchange(slot.is_dirty, true)) unsorted_dirty_slots_.push_back(&slot);
    return slot.value;
  }

  std::uint64_t compute_hash(std::string_view key) const { return hash_key(key).hash; }
  // Prefetches the value whose key has `hash` and about `key_size` bytes, and returns it if it is
  // cached. It is that of another key if the hashes collide.
  const Value* prefetch_value(std::uint64_t hash, std::size_t key_size) const {
    const auto position = slots_.find(KeyHash{hash});
    if (position == slots_.end()) return nullptr;
    prefetch_bytes(position->slot.get(), sizeof(Slot) + key_size);
    return &position->slot->value;
  }

  // Calls visitor(key, value) for the non-empty values in `range` until it returns false. The
  // visitor must not modify this table.
  template <class Visitor>
  void scan_range(const KeyRange& range, const Visitor& visitor) {
    sorted_dirty_slots_.insert(unsorted_dirty_slots_.begin(), unsorted_dirty_slots_.end());
    unsorted_dirty_slots_.clear();
    const auto visit_value = [&](std::string_view key, const Value& value) {
      return value.is_empty() || visitor(key, value);
    };
    scan_with_changes(
        reader_, range, sorted_dirty_slots_, [](const Slot* slot) { return slot->get_key(); },
        [&](const Slot* slot) { return visit_value(slot->get_key(), slot->value); },
        [&](std::string_view key, std::string_view bytes) {
          return visit_value(key, decode_bytes(key, bytes));
        });
  }

  std::size_t get_dirty_count() const {
    return unsorted_dirty_slots_.size() + sorted_dirty_slots_.size();
  }
  // Appends in key order. A value that was created and emptied since the last mark_clean leaves no
  // deletion marker.
  void collect_updates(IndexBatch& batch) {
    std::ranges::copy(sorted_dirty_slots_, std::back_inserter(unsorted_dirty_slots_));
    sorted_dirty_slots_.clear();
    std::sort(unsorted_dirty_slots_.begin(), unsorted_dirty_slots_.end(), KeyOrder());
    const auto add_update = [&](const Slot& slot, std::string_view key, Storage storage) {
      if (slot.next_storage == storage) {
        add_row(batch, key, slot.value);
      } else if (slot.storage == storage) {
        batch.add_update({key, std::nullopt});
      }
    };
    std::vector<const Slot*> hidden_slots;
    for (Slot* slot : unsorted_dirty_slots_) {
      slot->next_storage = select_storage(*slot);
      add_update(*slot, slot->get_key(), Storage::kVisible);
      if (slot->storage == Storage::kHidden || slot->next_storage == Storage::kHidden) {
        hidden_slots.push_back(slot);
      }
    }
    for (const Slot* slot : hidden_slots) {
      add_update(*slot, toggle_hidden_key(slot->get_key()), Storage::kHidden);
    }
  }
  // Requires: the result of collect_updates was applied, and the table was not used since.
  void mark_clean() {
    for (Slot* slot : unsorted_dirty_slots_) {
      if (slot->value.is_empty()) {
        erase_slot(*slot);
        continue;
      }
      slot->is_dirty = false;
      slot->storage = slot->next_storage;
      link_clean_slot(*slot);
    }
    unsorted_dirty_slots_.clear();
  }
  void trim_cache() {
    while (needs_trim()) {
      Slot& slot = clean_slots_.get_oldest();
      clean_slots_.remove_entry(slot);
      if (slot.is_dirty) continue;
      if (slot.was_used) {
        link_clean_slot(slot);
      } else {
        is_complete_ &= slot.storage == Storage::kAbsent;
        erase_slot(slot);
      }
    }
  }

 private:
  enum class Storage : std::uint8_t { kAbsent, kVisible, kHidden };
  static constexpr bool kCanHide = requires(const Value& value) { value.is_hidden(""); };

  // The key follows in the same allocation. A clean slot is linked into clean_slots_, and a dirty
  // one may still be.
  struct Slot : EvictionHook {
    std::string_view get_key() const { return {reinterpret_cast<const char*>(this + 1), key_size}; }

    std::uint32_t key_size = 0;
    Storage storage = Storage::kAbsent;
    Storage next_storage = Storage::kAbsent;  // In the batch of collect_updates.
    bool is_dirty = false;
    bool was_used = false;  // Since it was linked.
    Value value;
  };
  struct SlotDeleter {
    void operator()(Slot* slot) const {
      std::destroy_at(slot);
      ::operator delete(slot);
    }
  };
  struct KeyHash {
    std::uint64_t hash;
  };
  struct HashedKey {
    std::uint64_t hash;
    std::string_view key;

    std::string_view get_key() const { return key; }
  };
  // The hash is beside the pointer, so that a rehash touches no slot.
  struct HashedSlot {
    std::uint64_t hash;
    std::unique_ptr<Slot, SlotDeleter> slot;

    std::string_view get_key() const { return slot->get_key(); }
  };
  struct StoredHash {
    using is_transparent = void;
    using is_avalanching = void;
    std::size_t operator()(const auto& hashed) const { return hashed.hash; }
  };
  struct KeyEquality {
    using is_transparent = void;
    bool operator()(const auto& left, const auto& right) const {
      return left.hash == right.hash && left.get_key() == right.get_key();
    }
    bool operator()(const KeyHash& left, const HashedSlot& right) const {
      return left.hash == right.hash;
    }
  };
  struct KeyOrder {
    using is_transparent = void;
    bool operator()(const Slot* left, const Slot* right) const {
      return left->get_key() < right->get_key();
    }
    bool operator()(const Slot* left, std::string_view key) const { return left->get_key() < key; }
  };
  // The hash table at its lowest load, and the rounding of the allocator.
  static constexpr std::size_t kSlotOverheadBytes = 64;

  HashedKey hash_key(std::string_view key) const {
    return {XXH3_64bits_withSeed(key.data(), key.size(), seed_), key};
  }
  static Storage select_storage(const Slot& slot) {
    if constexpr (kCanHide) {
      if (slot.value.is_hidden(slot.get_key())) return Storage::kHidden;
    }
    return slot.value.is_empty() ? Storage::kAbsent : Storage::kVisible;
  }
  void load_range(const KeyRange& range, Storage storage) {
    scan_index(reader_, range, [&](std::string_view key, std::string_view bytes) {
      Slot& slot = insert_slot(
          hash_key(storage == Storage::kHidden ? toggle_hidden_key(key) : std::string(key)));
      decode_slot(slot, bytes, storage);
      link_clean_slot(slot);
      trim_cache();
      return is_complete_;
    });
  }
  // Returns null after a miss.
  Slot* load_slot(std::string_view key, bool may_be_stored, bool may_miss) {
    const HashedKey hashed_key = hash_key(key);
    if (const auto position = slots_.find(hashed_key); position != slots_.end()) {
      position->slot->was_used = true;
      return position->slot.get();
    }
    std::optional<std::string> bytes;
    Storage storage = Storage::kVisible;
    if (may_be_stored && !is_complete_) {
      if (!reader_.read_value(key, bytes, may_miss)) return nullptr;
      if (kCanHide && !bytes) {
        storage = Storage::kHidden;
        if (!reader_.read_value(toggle_hidden_key(key), bytes, may_miss)) return nullptr;
      }
    }
    Slot& slot = insert_slot(hashed_key);
    if (bytes) decode_slot(slot, *bytes, storage);
    return &slot;
  }
  Slot& insert_slot(const HashedKey& hashed_key) {
    Slot* slot = new (::operator new(sizeof(Slot) + hashed_key.key.size())) Slot;
    slot->key_size = hashed_key.key.size();
    std::ranges::copy(hashed_key.key, reinterpret_cast<char*>(slot + 1));
    slots_.insert(HashedSlot{hashed_key.hash, {slot, {}}});
    return *slot;
  }
  Value decode_bytes(std::string_view key, std::string_view bytes) {
    Value value;
    if (!decode_row(key, bytes, value)) {
      reader_.get_failure().set_error(
          {ErrorCode::kCorruption,
           fmt::format("index value of size={} is malformed", bytes.size())});
      value = {};
    }
    return value;
  }
  void decode_slot(Slot& slot, std::string_view bytes, Storage storage) {
    slot.value = decode_bytes(slot.get_key(), bytes);
    slot.storage = storage;
  }
  void erase_slot(Slot& slot) {
    clean_slots_.remove_entry(slot);
    slots_.erase(slots_.find(hash_key(slot.get_key())));
  }
  void link_clean_slot(Slot& slot) {
    slot.was_used = false;
    clean_slots_.append_entry(
        slot, sizeof(Slot) + slot.key_size + slot.value.get_heap_size() + kSlotOverheadBytes);
  }

  IndexReader& reader_;
  const Value empty_value_{};
  const std::size_t max_clean_bytes_;
  const std::uint64_t seed_;
  bool is_complete_ = false;  // Every key of the index has a slot.
  EvictionList<Slot> clean_slots_;
  boost::unordered_flat_set<HashedSlot, StoredHash, KeyEquality> slots_;
  // Only a scan needs the order, so it moves the dirty slots from the first to the second.
  std::vector<Slot*> unsorted_dirty_slots_;
  std::set<Slot*, KeyOrder> sorted_dirty_slots_;
};

}  // namespace dodeca::store
