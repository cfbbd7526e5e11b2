#include "store/index/index_reader.h"

#include "common/rare_path.h"

namespace dodeca::store {
namespace {

// Of one step. Another step's read queues behind no more than these on the disk.
constexpr int kConcurrentReadCount = 4;
// Of all steps but the urgent one. The rest wait in the order of their arrival.
constexpr int kMaxReadCount = 12;
constexpr std::size_t kMaxKeysPerRead = 16;
// The first page of a step's scans is short, because many scans stop after a few rows.
constexpr std::size_t kFirstPageRowCount = 160;
constexpr std::size_t kPageRowCount = 512;

bool is_miss(const Error& error) { return error.code == ErrorCode::kUnavailable; }

}  // namespace

IndexReader::IndexReader(Index& index, FailureLatch& failure)
    : index_(index),
      failure_(failure),
      read_slots_(std::make_shared<Semaphore>(kMaxReadCount)),
      queued_step_slots_(std::make_shared<Semaphore>(kMaxReadCount)) {}

bool IndexReader::try_step(const std::function<void()>& step) { return run_step(step, nullptr); }

bool IndexReader::run_step(const std::function<void()>& step,
                           std::shared_ptr<const ReadSet> read_set) {
  DODECA_CHECK(!is_in_step_);
  read_set_ = std::move(read_set);
  missed_keys_.clear();
  missed_ranges_.clear();
  is_in_step_ = true;
  step();
  is_in_step_ = false;
  return get_miss_count() == 0;
}

Task<> IndexReader::finish_step(std::function<void()> step, StepOrder order) {
  if (order == StepOrder::kQueued) return run_queued_step(std::move(step), queued_step_slots_);
  return repeat_step(std::move(step), read_slots_, [] {});
}

Task<> IndexReader::run_queued_step(std::function<void()> step,
                                    std::shared_ptr<Semaphore> step_slots) {
  std::optional<Semaphore::Permit> permit = step_slots->try_acquire();
  if (!permit) {
    permit = co_await step_slots->acquire();
    if (try_step(step)) co_return;
  }
  co_await finish_step(std::move(step), StepOrder::kImmediate);
}

Task<> IndexReader::finish_urgent_step(std::function<void()> step,
                                       std::function<void()> on_progress) {
  return repeat_step(std::move(step), std::make_shared<Semaphore>(kConcurrentReadCount),
                     std::move(on_progress));
}

Task<> IndexReader::repeat_step(std::function<void()> step, std::shared_ptr<Semaphore> read_slots,
                                std::function<void()> on_progress) {
  count_rare_path("step waits for an index read");
  const auto read_set = std::make_shared<ReadSet>();
  read_set->read_slots = std::move(read_slots);
  read_set->on_progress = std::move(on_progress);
  do {
    co_await load_misses(*read_set);
  } while (!run_step(step, read_set));
}

bool IndexReader::finish_reads() {
  if (is_in_step_ && get_miss_count() > 0) return false;
  is_in_step_ = false;
  return true;
}

Task<> IndexReader::load_misses(ReadSet& read_set) {
  read_set_.reset();
  std::vector<std::string> keys = std::exchange(missed_keys_, {});
  std::vector<KeyRange> ranges = std::exchange(missed_ranges_, {});
  // Adjacent keys share blocks.
  std::ranges::sort(keys, std::greater());
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  waiting_read_sets_.push_back(read_set);
  TaskScope reads;
  for (int index = 0; index < kConcurrentReadCount; ++index) {
    if (!keys.empty()) reads.spawn(load_keys(read_set, keys));
    if (!ranges.empty()) reads.spawn(load_ranges(read_set, ranges));
  }
  co_await reads.join_all();
  read_set.unlink();
  for (const auto& batch : std::exchange(read_set.concurrent_batches, {})) {
    count_rare_path("write-back overtakes an index read");
    read_set.apply_batch(*batch);
  }
}

Task<> IndexReader::load_keys(ReadSet& read_set, std::vector<std::string>& keys) {
  while (!keys.empty()) {
    const std::size_t count =
        std::clamp<std::size_t>(keys.size() / kConcurrentReadCount, 1, kMaxKeysPerRead);
    std::vector<std::string> chunk(keys.rbegin(), keys.rbegin() + count);
    keys.resize(keys.size() - count);
    const Semaphore::Permit permit = co_await read_set.read_slots->acquire();
    auto values = co_await index_.read_values(chunk);
    if (!values) co_return failure_.set_error(values.error());
    read_set.on_progress();
    for (std::size_t index = 0; index < count; ++index) {
      read_set.values[std::move(chunk[index])] = std::move((*values)[index]);
    }
  }
}

Task<> IndexReader::load_ranges(ReadSet& read_set, std::vector<KeyRange>& ranges) {
  while (!ranges.empty()) {
    const KeyRange range = std::move(ranges.back());
    ranges.pop_back();
    const Semaphore::Permit permit = co_await read_set.read_slots->acquire();
    Result<IndexPage> page = co_await index_.read_page(
        range.first, range.end, read_set.ranges.empty() ? kFirstPageRowCount : kPageRowCount);
    if (!page) co_return failure_.set_error(page.error());
    read_set.on_progress();
    read_set.ranges[range.first] = {std::move(page->end_key), std::move(page->rows)};
  }
}

bool IndexReader::read_value(std::string_view key, std::optional<std::string>& value,
                             bool may_miss) {
  if (failure_.has_failed()) return true;
  if (read_set_) {
    if (const auto row = read_set_->values.find(key); row != read_set_->values.end()) {
      value = row->second;
      return true;
    }
  }
  auto result = index_.get(key, IndexAccess::kCached);
  if (!result && is_miss(result.error())) {
    if (is_in_step_ && may_miss) {
      missed_keys_.emplace_back(key);
      return false;
    }
    result = index_.get(key, IndexAccess::kBlocking);
  }
  if (result) {
    value = std::move(*result);
  } else {
    failure_.set_error(result.error());
  }
  return true;
}

Status IndexReader::apply_batch(IndexBatch batch) {
  DODECA_CHECK(!is_in_step_);
  read_set_.reset();
  if (waiting_read_sets_.empty()) return index_.apply(std::move(batch));
  batch.sort_updates();
  DODECA_RETURN_IF_ERROR(index_.apply(batch));
  const auto shared_batch = std::make_shared<const IndexBatch>(std::move(batch));
  for (ReadSet& read_set : waiting_read_sets_) read_set.concurrent_batches.push_back(shared_batch);
  return {};
}

const IndexReader::LoadedRange* IndexReader::find_loaded_range(std::string_view key) const {
  if (!read_set_) return nullptr;
  const auto next = read_set_->ranges.upper_bound(key);
  if (next == read_set_->ranges.begin()) return nullptr;
  const LoadedRange& range = std::prev(next)->second;
  return key < range.end_key ? &range : nullptr;
}

void IndexReader::ReadSet::apply_batch(const IndexBatch& batch) {
  for (auto& [key, value] : values) {
    if (const IndexUpdate* update = batch.find_update(key)) value = update->value;
  }
  for (auto& [first_key, range] : ranges) {
    for (const auto& [key, value] : batch.get_updates_from(first_key)) {
      if (key >= range.end_key) break;
      if (value) {
        range.rows[std::string(key)] = *value;
      } else {
        range.rows.erase(std::string(key));
      }
    }
  }
}

void IndexReader::Cursor::advance() {
  if (state_ == State::kAtLoadedRow) {
    ++loaded_row_;
    check_loaded_row();
    return;
  }
  next_key_.assign(index_cursor_->get_key()).push_back('\0');
  index_cursor_->advance();
  check_index_row();
}

void IndexReader::Cursor::seek(std::string_view key) {
  if (reader_.failure_.has_failed()) {
    state_ = State::kInterrupted;
  } else if (key >= end_key_) {
    state_ = State::kAtEnd;
  } else if (loaded_range_ = reader_.find_loaded_range(key); loaded_range_ != nullptr) {
    loaded_row_ = loaded_range_->rows.lower_bound(key);
    check_loaded_row();
  } else {
    next_key_ = key;
    seek_index(IndexAccess::kCached);
  }
}

void IndexReader::Cursor::seek_index(IndexAccess access) {
  index_cursor_ = reader_.index_.create_cursor(end_key_, access);
  index_cursor_->seek(next_key_);
  check_index_row();
}

void IndexReader::Cursor::check_loaded_row() {
  if (loaded_row_ == loaded_range_->rows.end()) {
    seek(loaded_range_->end_key);
  } else {
    state_ = loaded_row_->first < end_key_ ? State::kAtLoadedRow : State::kAtEnd;
  }
}

void IndexReader::Cursor::check_index_row() {
  if (index_cursor_->is_valid()) {
    state_ = State::kAtIndexRow;
    return;
  }
  const Status status = index_cursor_->get_status();
  state_ = status ? State::kAtEnd : State::kInterrupted;
  if (status) return;
  if (!is_miss(status.error())) {
    reader_.failure_.set_error(status.error());
  } else if (next_key_ >= end_key_ || reader_.find_loaded_range(next_key_) != nullptr) {
    seek(next_key_);
  } else if (reader_.is_in_step_) {
    reader_.missed_ranges_.emplace_back(next_key_, end_key_);
  } else {
    seek_index(IndexAccess::kBlocking);
  }
}

}  // namespace dodeca::store
