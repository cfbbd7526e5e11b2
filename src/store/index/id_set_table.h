#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>

#include "store/index/index_access.h"

namespace dodeca::store {

// The keys of the index that have no value: kIncomplete, kUnlinked, kGarbageWrite, kPartWrite,
// kClosedUpload, kStagedExpiry, kStagedTicket and kLink. A change never reads the index, and one
// that is undone before the write-back never reaches it.
class IdSetTable {
 public:
  explicit IdSetTable(IndexReader& reader) : reader_(reader) {}

  // Requires: `is_member` differs from the present membership of `key`.
  void set_membership(const NumericKey& key, bool is_member);
  // Calls `visitor` for the members in `range` until it returns false. It must not modify the
  // table.
  void scan_range(const KeyRange& range, const std::function<bool(std::string_view)>& visitor);

  void collect_updates(IndexBatch& batch);
  void mark_clean() { changes_.clear(); }

 private:
  struct KeyOrder : std::less<std::string_view> {
    using is_transparent = void;
  };
  using KeyHash = std::hash<std::string_view>;

  void merge_recent_changes();

  IndexReader& reader_;
  // Only a scan or a write-back needs the order, and most changes are undone before either.
  boost::unordered_flat_map<NumericKey, bool, KeyHash, std::equal_to<std::string_view>>
      recent_changes_;
  std::map<NumericKey, bool, KeyOrder> changes_;
};

}  // namespace dodeca::store
