#pragma once

#include <functional>
#include <map>

#include "store/index_access.h"

namespace dodeca::store {

// The keys of the index that have no value: kIncomplete, kUnlinked, kGarbageWrite and kPartWrite.
// A change never reads the index, and one that is undone before the write-back never reaches it.
class IdSetTable {
 public:
  IdSetTable(Index& index, FailureLatch& failure) : index_(index), failure_(failure) {}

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

  void merge_recent_changes();

  Index& index_;
  FailureLatch& failure_;
  // Appending touches one cache line, and a merge of many changes runs with a warm cache.
  std::vector<std::pair<NumericKey, bool>> recent_changes_;
  std::map<NumericKey, bool, KeyOrder> changes_;
};

}  // namespace dodeca::store
