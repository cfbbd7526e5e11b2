#include "support/simulated_index_content.h"

namespace dodeca {

class SimulatedIndexContent::Cursor final : public IndexCursor {
 public:
  Cursor(const SimulatedIndexContent& content, std::string end_key, PageReader read_page)
      : content_(content), end_key_(std::move(end_key)), read_page_(std::move(read_page)) {}

  void seek(std::string_view key) override {
    position_ = content_.rows_.lower_bound(key);
    page_offset_ = 0;
    status_ = read_page_(key);
  }
  void advance() override {
    page_offset_ += get_key().size() + get_value().size();
    if (page_offset_ >= kPageSize) status_ = read_page_(get_key());
    page_offset_ %= kPageSize;
    ++position_;
  }
  bool is_valid() const override {
    DODECA_CHECK(version_ == content_.version_ && "IndexCursor used after Index::apply");
    return status_ && position_ != content_.rows_.end() && position_->first < end_key_;
  }
  Status get_status() const override { return status_; }
  std::string_view get_key() const override {
    DODECA_CHECK(is_valid());
    return position_->first;
  }
  std::string_view get_value() const override {
    DODECA_CHECK(is_valid());
    return position_->second;
  }

 private:
  const SimulatedIndexContent& content_;
  std::string end_key_;
  PageReader read_page_;
  Status status_;
  std::size_t page_offset_ = 0;
  std::uint64_t version_ = content_.version_;
  decltype(rows_)::const_iterator position_ = content_.rows_.end();
};

std::optional<std::string> SimulatedIndexContent::find_value(std::string_view key) const {
  const auto row = rows_.find(key);
  return row == rows_.end() ? std::nullopt : std::optional(row->second);
}

std::unique_ptr<IndexCursor> SimulatedIndexContent::create_cursor(std::string end_key,
                                                                  PageReader read_page) const {
  return std::make_unique<Cursor>(*this, std::move(end_key), std::move(read_page));
}

void SimulatedIndexContent::apply_batch(const IndexBatch& batch) {
  ++version_;
  for (const IndexUpdate& update : batch.get_updates()) {
    unwritten_bytes_ += update.key.size() + update.value.value_or("").size();
    undo_log_.push_back({version_, std::string(update.key), apply_update(update)});
  }
}

void SimulatedIndexContent::complete_flush(std::uint64_t version) {
  while (!undo_log_.empty() && undo_log_.front().version <= version) undo_log_.pop_front();
}

void SimulatedIndexContent::lose_unflushed_batches(Random& random, double loss_probability) {
  if (!undo_log_.empty() && random.draw_bool(loss_probability)) {
    const std::uint64_t first_lost_version =
        random.draw_bool(loss_probability) ? 0 : random.draw_element(undo_log_).version;
    for (; !undo_log_.empty() && undo_log_.back().version >= first_lost_version;
         undo_log_.pop_back()) {
      apply_update({undo_log_.back().key, undo_log_.back().old_value});
    }
  }
  undo_log_.clear();
  ++version_;
}

std::optional<std::string> SimulatedIndexContent::apply_update(const IndexUpdate& update) {
  std::optional<std::string> old_value;
  const auto [row, is_new] = rows_.try_emplace(std::string(update.key));
  if (!is_new) {
    size_bytes_ -= update.key.size() + row->second.size();
    old_value = std::move(row->second);
  }
  if (update.value) {
    size_bytes_ += update.key.size() + update.value->size();
    row->second = *update.value;
  } else {
    rows_.erase(row);
  }
  return old_value;
}

}  // namespace dodeca
