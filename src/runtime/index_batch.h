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

// Updates of distinct keys. It owns their bytes, in a few large allocations. Copies share all of
// that, so a batch must not change once it has one.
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
      content_->updates.back().value.reset();
    }
  }
  // Returns `value_size` bytes that the caller must fill.
  char* add_value(std::string_view key, std::size_t value_size) {
    auto* bytes = static_cast<char*>(content_->arena.allocate(key.size() + value_size, 1));
    char* value = std::ranges::copy(key, bytes).out;
    content_->updates.push_back({{bytes, key.size()}, std::string_view(value, value_size)});
    return value;
  }
  // Takes linear time for each run of keys that were added in ascending order. It does not change
  // a sorted batch.
  void sort_updates() {
    std::vector<IndexUpdate>& updates = content_->updates;
    std::vector<IndexUpdate> merged;
    for (auto end = std::ranges::is_sorted_until(updates, {}, &IndexUpdate::key);
         end != updates.end();) {
      const auto run = end;
      end = std::ranges::is_sorted_until(run, updates.end(), {}, &IndexUpdate::key);
      merged.resize(end - updates.begin());
      std::ranges::merge(updates.begin(), run, run, end, merged.begin(), {}, &IndexUpdate::key,
                         &IndexUpdate::key);
      std::ranges::copy(merged, updates.begin());
    }
  }

  std::span<const IndexUpdate> get_updates() const { return content_->updates; }
  // The next two require a sorted batch.
  std::span<const IndexUpdate> get_updates_from(std::string_view first_key) const {
    const std::span<const IndexUpdate> updates = get_updates();
    return {std::ranges::lower_bound(updates, first_key, {}, &IndexUpdate::key), updates.end()};
  }
  const IndexUpdate* find_update(std::string_view key) const {
    const std::span<const IndexUpdate> updates = get_updates_from(key);
    return !updates.empty() && updates.front().key == key ? updates.data() : nullptr;
  }

 private:
  struct Content {
    std::pmr::monotonic_buffer_resource arena;
    std::vector<IndexUpdate> updates;
  };

  std::shared_ptr<Content> content_ = std::make_shared<Content>();
};

}  // namespace dodeca
