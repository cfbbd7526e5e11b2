#include "support/simulated_file_content.h"

#include <algorithm>

namespace dodeca {
namespace {

template <class UndoLog>
void erase_synced_entries(UndoLog& log, std::uint64_t version) {
  const auto last_synced = std::find_if(log.rbegin(), log.rend(), [&](const auto& undo) {
    return undo.is_dirty && undo.version <= version;
  });
  log.erase(log.begin(), last_synced.base());
}

template <class UndoLog, class T>
void revert_value(const UndoLog& log, T& value, Random& random, double loss_probability) {
  if (log.empty() || !random.draw_bool(loss_probability)) return;
  value = (random.draw_bool(loss_probability) ? log.front() : random.draw_element(log)).old_value;
}

}  // namespace

Buffer SimulatedFileContent::read_bytes(std::uint64_t offset, std::size_t size) const {
  if (offset >= size_) return {};
  Buffer result = Buffer::allocate(std::min<std::uint64_t>(size, size_ - offset));
  char* output = result.get_mutable_data();
  for (const std::uint64_t end = offset + result.size(); offset < end;) {
    const std::size_t length = std::min(kPageSize - offset % kPageSize, end - offset);
    const PagePointer& page = pages_[offset / kPageSize];
    output = page ? std::copy_n(page->data() + offset % kPageSize, length, output)
                  : std::fill_n(output, length, '\0');
    offset += length;
  }
  return result;
}

void SimulatedFileContent::write_bytes(std::uint64_t offset, std::string_view bytes) {
  if (!bytes.empty() && offset + bytes.size() > size_) set_size(offset + bytes.size());
  while (!bytes.empty()) {
    const std::size_t length = std::min(kPageSize - offset % kPageSize, bytes.size());
    static constexpr Page kZeros{};
    std::shared_ptr<Page> page;
    if (bytes.substr(0, length) != std::string_view(kZeros.data(), kPageSize)) {
      page = length == kPageSize ? std::make_shared_for_overwrite<Page>()
                                 : copy_page(pages_[offset / kPageSize]);
      bytes.copy(page->data() + offset % kPageSize, length);
    }
    replace_page(offset / kPageSize, std::move(page));
    unreadable_pages_.erase(offset / kPageSize);
    bytes.remove_prefix(length);
    offset += length;
  }
}

void SimulatedFileContent::resize_content(std::uint64_t size) {
  for (std::size_t index = size / kPageSize; index < pages_.size(); ++index) {
    if (!pages_[index]) continue;
    std::shared_ptr<Page> page;
    if (index * kPageSize < size) {
      page = copy_page(pages_[index]);
      std::fill(page->begin() + size % kPageSize, page->end(), '\0');
    }
    replace_page(index, std::move(page));
  }
  unreadable_pages_.erase(unreadable_pages_.lower_bound(round_up_to_page(size) / kPageSize),
                          unreadable_pages_.end());
  set_size(size);
}

void SimulatedFileContent::flip_bit(std::uint64_t offset, int bit_index) {
  DODECA_CHECK(offset < size_);
  const auto flip_in_page = [&](PagePointer& target) {
    std::shared_ptr<Page> page = copy_page(target);
    (*page)[offset % kPageSize] ^= static_cast<char>(1 << bit_index);
    target = std::move(page);
  };
  flip_in_page(pages_[offset / kPageSize]);
  if (const auto log = page_undo_logs_.find(offset / kPageSize); log != page_undo_logs_.end()) {
    for (auto& undo : log->second) flip_in_page(undo.old_value);
  }
}

void SimulatedFileContent::complete_sync(std::uint64_t version) {
  was_ever_synced_ = true;
  erase_synced_entries(size_undo_log_, version);
  for (auto& [index, log] : page_undo_logs_) erase_synced_entries(log, version);
  std::erase_if(page_undo_logs_, [](const auto& entry) { return entry.second.empty(); });
}

void SimulatedFileContent::complete_range_sync(std::uint64_t version, std::uint64_t offset,
                                               std::uint64_t size) {
  was_ever_synced_ = true;
  erase_synced_entries(size_undo_log_, version);
  auto log = page_undo_logs_.lower_bound(offset / kPageSize);
  while (log != page_undo_logs_.end() && log->first * kPageSize < offset + size) {
    erase_synced_entries(log->second, version);
    log = log->second.empty() ? page_undo_logs_.erase(log) : std::next(log);
  }
}

void SimulatedFileContent::fail_sync(std::uint64_t version) {
  for (auto& [index, log] : page_undo_logs_) {
    for (auto& undo : log) undo.is_dirty &= undo.version > version;
  }
}

void SimulatedFileContent::lose_unsynced_changes(Random& random, double loss_probability) {
  for (const auto& [index, log] : page_undo_logs_) {
    if (index >= pages_.size()) pages_.resize(index + 1);
    revert_value(log, pages_[index], random, loss_probability);
  }
  std::uint64_t size = size_;
  revert_value(size_undo_log_, size, random, loss_probability);
  resize_content(size);
  page_undo_logs_.clear();
  size_undo_log_.clear();
  for (const std::uint64_t offset : std::exchange(hidden_damage_offsets_, {})) {
    if (offset < size_) flip_bit(offset, 0);
  }
}

Buffer SimulatedFileContent::add_hidden_damage(std::uint64_t offset, const Buffer& data) const {
  if (hidden_damage_offsets_.empty()) return data;
  std::string bytes(data.get_view());
  for (const std::uint64_t position : hidden_damage_offsets_) {
    if (position >= offset && position - offset < bytes.size()) bytes[position - offset] ^= 1;
  }
  return Buffer(std::move(bytes));
}

std::shared_ptr<SimulatedFileContent::Page> SimulatedFileContent::copy_page(
    const PagePointer& page) {
  return page ? std::make_shared<Page>(*page) : std::make_shared<Page>();
}

void SimulatedFileContent::replace_page(std::size_t page_index, PagePointer page) {
  page_undo_logs_[page_index].push_back(
      {++version_, std::exchange(pages_[page_index], std::move(page))});
}

void SimulatedFileContent::set_size(std::uint64_t size) {
  size_undo_log_.push_back({++version_, std::exchange(size_, size)});
  pages_.resize((size + kPageSize - 1) / kPageSize);
}

}  // namespace dodeca
