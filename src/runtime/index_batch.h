#pragma once

#include <algorithm>
#include <memory>
#include <memory_resource>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

namespace dodeca {

struct IndexUpdate {
  std::string_view key;
  std::optional<std::string_view> value;  // Empty to remove the key.
};

// Updates of distinct keys. It owns their bytes, in a few large allocations.
class IndexBatch {
 public:
  IndexBatch() = default;
  IndexBatch(std::initializer_list<IndexUpdate> updates) {
    for (const IndexUpdate& update : updates) add_update(update);
  }

  void add_update(const IndexUpdate& update) {
    char* value = add_value(update.key, update.value.value_or("").size());
    if (update.value) {
      std::ranges::copy(*update.value, value);
    } else {
      updates_.back().value.reset();
    }
  }
  // Returns `value_size` bytes that the caller must fill.
  char* add_value(std::string_view key, std::size_t value_size) {
    auto* bytes = static_cast<char*>(arena_->allocate(key.size() + value_size, 1));
    char* value = std::ranges::copy(key, bytes).out;
    updates_.push_back({{bytes, key.size()}, std::string_view(value, value_size)});
    return value;
  }
  // Takes linear time for each run of keys that were added in ascending order.
  void sort_updates() {
    std::vector<IndexUpdate> merged;
    for (auto end = std::ranges::is_sorted_until(updates_, {}, &IndexUpdate::key);
         end != updates_.end();) {
      const auto run = end;
      end = std::ranges::is_sorted_until(run, updates_.end(), {}, &IndexUpdate::key);
      merged.resize(end - updates_.begin());
      std::ranges::merge(updates_.begin(), run, run, end, merged.begin(), {}, &IndexUpdate::key,
                         &IndexUpdate::key);
      std::ranges::copy(merged, updates_.begin());
    }
  }

  std::span<const IndexUpdate> get_updates() const { return updates_; }

 private:
  std::unique_ptr<std::pmr::monotonic_buffer_resource> arena_ =
      std::make_unique<std::pmr::monotonic_buffer_resource>();
  std::vector<IndexUpdate> updates_;
};

}  // namespace dodeca
