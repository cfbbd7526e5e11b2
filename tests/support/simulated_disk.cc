#include "support/simulated_disk.h"

#include <algorithm>

namespace dodeca {
namespace {

constexpr Duration kStallPollInterval = 20ms;

double draw_loss_probability(Random& random) {
  static constexpr std::array kProbabilities = {0.0, 0.1, 0.5, 0.5, 1.0};
  return random.draw_element(kProbabilities);
}

Failure make_not_found_error(const std::string& name) {
  return make_error(ErrorCode::kNotFound, "name={} does not exist", name);
}

}  // namespace

template <class Effect>
Task<std::invoke_result_t<Effect>> SimulatedDisk::run_operation(
    Runtime& runtime, Effect effect, std::optional<DeviceRequest> request) {
  if (options_.device && request) {
    co_await runtime.sleep_for(enqueue_request(*request) - simulator_.get_time());
  }
  const Duration latency = options_.latency.draw_latency(simulator_.get_random());
  const Duration effect_delay = simulator_.get_random().draw_duration(0s, latency);
  co_await runtime.sleep_for(effect_delay);
  while (options_.is_stalled) co_await runtime.sleep_for(kStallPollInterval);
  auto result = effect();
  co_await runtime.sleep_for(latency - effect_delay);
  co_return result;
}

// Each operation shares ownership of the content, so it may outlive this object.
class SimulatedDisk::SimulatedFile final : public File {
 public:
  SimulatedFile(SimulatedDisk& disk, Runtime& runtime,
                std::shared_ptr<SimulatedFileContent> content)
      : disk_(disk), runtime_(runtime), content_(std::move(content)) {}

  Task<Result<Buffer>> read(std::uint64_t offset, std::size_t size) override {
    return disk_.run_operation(
        runtime_, [file = *this, offset, size] { return file.apply_read(offset, size); },
        DeviceRequest{content_.get(), offset, size});
  }
  Task<Result<Buffer>> read_before(std::uint64_t offset, std::size_t size,
                                   TimePoint deadline) override {
    if (!disk_.options_.device || deadline == kNoDeadline) return read(offset, size);
    return run_expiring_read(*this, offset, size, deadline);
  }
  Task<Result<Buffer>> read_uncached(std::uint64_t offset, std::size_t size) override {
    return disk_.run_operation(
        runtime_,
        [file = *this, offset, size] {
          return file.apply_read(offset, size).map([&](const Buffer& data) {
            return file.content_->add_hidden_damage(offset, data);
          });
        },
        DeviceRequest{content_.get(), offset, size});
  }
  // One range in four is not cached. A failed read is a page that was evicted before its send.
  Buffer map_cached_range(std::uint64_t offset, std::size_t size) override {
    if (size < kMinMappedSize || offset + size > content_->get_size() ||
        disk_.options_.is_stalled || disk_.options_.device ||
        disk_.simulator_.get_random().draw_below(4) == 0) {
      return {};
    }
    return apply_read(offset, size).value_or(Buffer(std::string(size, '\0')));
  }
  Task<Status> write(std::uint64_t offset, BufferChain data, Durability durability) override {
    if (durability == Durability::kDirect) {
      DODECA_CHECK(offset % kPageSize == 0);
      const std::size_t size = get_total_size(data);
      data.emplace_back(std::string(round_up_to_page(size) - size, '\0'));
    }
    return run_write(*this, offset, join_buffers(data), durability);
  }
  Task<Status> sync() override { return run_sync(*this); }
  Task<Status> truncate(std::uint64_t size) override {
    return disk_.run_operation(runtime_, [file = *this, size] {
      return file.check_growth(size).map([&] { file.content_->resize_content(size); });
    });
  }
  Task<Result<std::uint64_t>> get_size() override {
    return disk_.run_operation(
        runtime_, [content = content_] { return Result<std::uint64_t>(content->get_size()); });
  }
  Task<Status> allocate_space(std::uint64_t size) override {
    return truncate(std::max(size, content_->get_size()));
  }
  Status verify_path() override {
    const auto is_this_file = [this](const auto& entry) { return entry.second == content_; };
    if (std::ranges::any_of(disk_.files_, is_this_file)) return {};
    return make_error(ErrorCode::kNotFound, "the file was removed");
  }

 private:
  // The device's queue is in the order of arrival, so the start of the read is known at once.
  static Task<Result<Buffer>> run_expiring_read(SimulatedFile file, std::uint64_t offset,
                                                std::size_t size, TimePoint deadline) {
    const Duration wait_duration =
        file.disk_.device_.get_wait_duration(file.disk_.simulator_.get_time());
    if (file.runtime_.get_time() + wait_duration <= deadline)
      co_return co_await file.read(offset, size);
    co_await file.runtime_.sleep_for(wait_duration);
    co_return make_expired_read_error();
  }
  static Task<Status> run_write(SimulatedFile file, std::uint64_t offset, Buffer data,
                                Durability durability) {
    const Status status = co_await file.disk_.run_operation(
        file.runtime_, [&] { return file.apply_write(offset, data.get_view()); });
    if (durability != Durability::kDirect) file.content_->unwritten_bytes += data.size();
    if (!status || durability == Durability::kBuffered) co_return status;
    if (durability == Durability::kSynced) co_return co_await run_sync(file);
    const std::uint64_t version = file.content_->get_version();
    if (const Duration delay = file.disk_.options_.sync_delay; delay > 0s)
      co_await file.runtime_.sleep_for(delay);
    co_return co_await file.disk_.run_operation(
        file.runtime_,
        [&] {
          return file.attempt_sync(version).map(
              [&] { file.content_->complete_range_sync(version, offset, data.size()); });
        },
        DeviceRequest{file.content_.get(), offset, data.size()});
  }
  static Task<Status> run_sync(SimulatedFile file) {
    const std::uint64_t version = file.content_->get_version();
    if (const Duration delay = file.disk_.options_.sync_delay; delay > 0s)
      co_await file.runtime_.sleep_for(delay);
    co_return co_await file.disk_.run_operation(
        file.runtime_,
        [&] {
          return file.attempt_sync(version).map([&] { file.content_->complete_sync(version); });
        },
        DeviceRequest{.size = std::exchange(file.content_->unwritten_bytes, 0)});
  }

  Result<Buffer> apply_read(std::uint64_t offset, std::size_t size) const {
    DODECA_RETURN_IF_ERROR(disk_.inject_failure(disk_.options_.read_failure_probability, "read"));
    if (!content_->is_range_readable(offset, size))
      return make_error(ErrorCode::kIoError, "read offset={} size={}: bad sector", offset, size);
    Buffer data = content_->read_bytes(offset, size);
    ++disk_.counters_.read_count;
    disk_.counters_.read_bytes += data.size();
    return data;
  }
  Status apply_write(std::uint64_t offset, std::string_view bytes) const {
    DODECA_RETURN_IF_ERROR(check_growth(offset + bytes.size()));
    // Linux reads a page before it changes a part of it.
    for (const std::uint64_t boundary : {offset, offset + bytes.size()}) {
      if (boundary % kPageSize != 0 && !content_->is_range_readable(boundary, 1))
        return make_error(ErrorCode::kIoError, "write offset={}: bad sector", boundary);
    }
    Status status = disk_.inject_failure(disk_.options_.write_failure_probability, "write");
    if (!status)
      bytes = bytes.substr(0, disk_.simulator_.get_random().draw_below(bytes.size() + 1));
    content_->write_bytes(offset, bytes);
    disk_.simulator_.add_to_trace(bytes);
    ++disk_.counters_.write_count;
    disk_.counters_.written_bytes += bytes.size();
    return status;
  }
  Status attempt_sync(std::uint64_t version) const {
    ++disk_.counters_.sync_count;
    Status status = disk_.inject_failure(disk_.options_.sync_failure_probability, "sync");
    if (!status) content_->fail_sync(version);
    return status;
  }
  Status check_growth(std::uint64_t size) const {
    if (size <= content_->get_size()) return {};
    return disk_.check_free_space(size - content_->get_size());
  }

  SimulatedDisk& disk_;
  Runtime& runtime_;
  std::shared_ptr<SimulatedFileContent> content_;
};

class SimulatedDisk::SimulatedIndex final : public Index {
 public:
  SimulatedIndex(SimulatedDisk& disk, Runtime& runtime,
                 std::shared_ptr<SimulatedIndexContent> content)
      : disk_(disk), runtime_(runtime), content_(std::move(content)) {}

  Result<std::optional<std::string>> get(std::string_view key, IndexAccess access) override {
    DODECA_RETURN_IF_ERROR(disk_.inject_failure(disk_.options_.read_failure_probability, "get"));
    ++disk_.counters_.index_get_count;
    std::optional<std::string> value = content_->find_value(key);
    DODECA_RETURN_IF_ERROR(access_page(key, value.has_value(), access));
    return value;
  }
  std::unique_ptr<IndexCursor> create_cursor(std::string end_key, IndexAccess access) override {
    return content_->create_cursor(std::move(end_key), [this, access](std::string_view key) {
      ++disk_.counters_.index_page_count;
      return access_page(key, /*is_present=*/true, access);
    });
  }
  Task<Result<std::vector<std::optional<std::string>>>> read_values(
      std::vector<std::string> keys) override {
    std::vector<std::optional<std::string>> values;
    for (const std::string& key : keys) {
      DODECA_CO_RETURN_IF_ERROR(
          co_await read_from_disk(1, [&] { values.push_back(content_->find_value(key)); }));
    }
    co_return values;
  }
  Task<Result<IndexPage>> read_page(std::string first_key, std::string end_key,
                                    std::size_t max_row_count) override {
    // Short pages make a scan cross many of their boundaries.
    Random& random = disk_.simulator_.get_random();
    if (!disk_.options_.device && random.draw_bool(0.5)) max_row_count = random.draw_between(1, 8);
    Result<IndexPage> page;
    DODECA_CO_RETURN_IF_ERROR(co_await read_from_disk(max_row_count, [&] {
      const auto cursor =
          content_->create_cursor(end_key, [](std::string_view /*key*/) { return Status(); });
      page = read_cursor_page(*cursor, first_key, end_key, max_row_count);
    }));
    co_return page;
  }
  void set_cache_size(std::size_t /*byte_count*/) override {}

  Status apply(IndexBatch batch) override {
    if (is_busy()) check_blocking_is_allowed();
    content_->apply_batch(batch);
    if (disk_.options_.index_miss_probability > 0) {
      idle_time_ =
          runtime_.get_time() + disk_.options_.latency.draw_latency(disk_.simulator_.get_random());
    }
    return {};
  }
  bool is_busy() const override { return runtime_.get_time() < idle_time_; }
  Task<> wait_for_batch() override { return runtime_.sleep_until(idle_time_); }
  Task<Status> flush() override {
    const std::uint64_t version = content_->get_version();
    co_return co_await disk_.run_operation(
        runtime_,
        [&]() -> Status {
          ++disk_.counters_.index_flush_count;
          DODECA_RETURN_IF_ERROR(disk_.check_free_space(0));
          return disk_.inject_failure(disk_.options_.sync_failure_probability, "flush").map([&] {
            content_->complete_flush(version);
          });
        },
        DeviceRequest{.size = content_->take_unwritten_bytes()});
  }
  std::uint64_t get_disk_bytes() override { return content_->get_size_bytes(); }

 private:
  // Whether a page is cached changes with the time, so a read can be repeated at once.
  Status access_page(std::string_view key, bool is_present, IndexAccess access) {
    const SimulatedDiskOptions& options = disk_.options_;
    const double probability =
        is_present ? options.index_miss_probability : options.index_filter_miss_probability;
    const std::uint64_t time = runtime_.get_time().time_since_epoch().count();
    if (probability == 0 ||
        !Random(std::hash<std::string_view>()(key) ^ mix_bits(time)).draw_bool(probability)) {
      return {};
    }
    if (access == IndexAccess::kCached) return make_error(ErrorCode::kUnavailable, "not cached");
    if (disk_.simulator_.get_current_process() != &runtime_) return {};  // A check reads it.
    check_blocking_is_allowed();
    ++disk_.counters_.blocking_index_read_count;
    if (options.device) {
      dynamic_cast<SimulatedProcess&>(runtime_).block_until(
          disk_.enqueue_request({.size = kPageSize}));
    }
    return {};
  }
  void check_blocking_is_allowed() const {
    DODECA_CHECK(!disk_.options_.forbids_blocking_index_access &&
                 "an event loop waits for the index; see Store::run_lookups");
  }
  Task<Status> read_from_disk(std::size_t row_count, std::function<void()> read) {
    constexpr std::size_t kTypicalRowSize = 128;
    ++disk_.counters_.index_read_count;
    return disk_.run_operation(
        runtime_,
        [&disk = disk_, read = std::move(read)] {
          return disk.inject_failure(disk.options_.read_failure_probability, "get").map(read);
        },
        DeviceRequest{.size = round_up_to_page(row_count * kTypicalRowSize)});
  }

  SimulatedDisk& disk_;
  Runtime& runtime_;
  std::shared_ptr<SimulatedIndexContent> content_;
  TimePoint idle_time_;
};

class SimulatedDisk::SimulatedDirectory final : public Directory {
 public:
  SimulatedDirectory(SimulatedDisk& disk, Runtime& runtime) : disk_(disk), runtime_(runtime) {}

  Task<Result<std::shared_ptr<File>>> open_file(std::string name, OpenMode mode) override {
    return disk_.run_operation(runtime_, [=, this]() -> Result<std::shared_ptr<File>> {
      if (mode == OpenMode::kCreateNew) {
        if (disk_.files_.contains(name) || disk_.indexes_.contains(name)) {
          return make_error(ErrorCode::kAlreadyExists, "name={} exists", name);
        }
        if (const std::optional<ErrorCode> code = disk_.options_.creation_error) {
          return make_error(*code, "cannot create name={}", name);
        }
        disk_.change_directory({"", name, std::make_shared<SimulatedFileContent>()});
      }
      if (!disk_.files_.contains(name)) return make_not_found_error(name);
      return std::make_shared<SimulatedFile>(disk_, runtime_, disk_.files_.at(name));
    });
  }
  Task<WriteProgress> write_files(std::vector<FileWrite> writes) override {
    WriteProgress progress;
    for (FileWrite& write : writes) {
      progress.status =
          co_await write.file->write(write.offset, std::move(write.data), write.durability);
      if (!progress.status) break;
      ++progress.completed_count;
    }
    co_return progress;
  }
  Task<Result<std::vector<std::string>>> list_names() override {
    return disk_.run_operation(runtime_, [this]() -> Result<std::vector<std::string>> {
      std::vector<std::string> names = disk_.list_file_names();
      for (const auto& [name, index] : disk_.indexes_) names.push_back(name);
      std::ranges::sort(names);
      return names;
    });
  }
  Task<Status> remove_file(std::string name) override { return rename_file(std::move(name), ""); }
  Task<Status> rename_file(std::string old_name, std::string new_name) override {
    return disk_.run_operation(runtime_, [=, this]() -> Status {
      if (!disk_.files_.contains(old_name)) return make_not_found_error(old_name);
      disk_.change_directory({old_name, new_name, disk_.files_.at(old_name)});
      return {};
    });
  }
  Task<Status> sync() override {
    const std::uint64_t version = disk_.directory_version_;
    co_return co_await disk_.run_operation(
        runtime_,
        [&]() -> Status {
          ++disk_.counters_.directory_sync_count;
          DODECA_RETURN_IF_ERROR(
              disk_.inject_failure(disk_.options_.sync_failure_probability, "sync"));
          for (auto& changes = disk_.unsynced_changes_;
               !changes.empty() && changes.front().version <= version; changes.pop_front()) {
            changes.front().apply_to(disk_.durable_files_);
          }
          return {};
        },
        DeviceRequest{});
  }
  Task<Result<std::uint64_t>> get_free_bytes() override {
    return disk_.run_operation(runtime_, [this]() -> Result<std::uint64_t> {
      const std::uint64_t capacity_bytes = disk_.options_.capacity_bytes;
      return capacity_bytes - std::min(capacity_bytes, disk_.get_used_bytes());
    });
  }
  Task<Result<std::unique_ptr<Index>>> open_index(std::string name,
                                                  IndexOpener /*opener*/) override {
    return disk_.run_operation(runtime_, [=, this]() -> Result<std::unique_ptr<Index>> {
      std::shared_ptr<SimulatedIndexContent>& content = disk_.indexes_[name];
      if (!content) content = std::make_shared<SimulatedIndexContent>();
      Random& random = disk_.simulator_.get_random();
      content->lose_unflushed_batches(random, draw_loss_probability(random));
      return std::make_unique<SimulatedIndex>(disk_, runtime_, content);
    });
  }
  Task<Status> remove_index(std::string name) override {
    return disk_.run_operation(runtime_, [=, this]() -> Status {
      if (disk_.indexes_.erase(name) == 0) return make_not_found_error(name);
      return {};
    });
  }

 private:
  SimulatedDisk& disk_;
  Runtime& runtime_;
};

std::unique_ptr<Directory> SimulatedDisk::open_directory(Runtime& runtime) {
  return std::make_unique<SimulatedDirectory>(*this, runtime);
}

std::uint64_t SimulatedDisk::get_used_bytes() const {
  std::uint64_t used_bytes = 0;
  for (const auto& [name, file] : files_) used_bytes += file->get_size();
  for (const auto& [name, index] : indexes_) used_bytes += index->get_size_bytes();
  return used_bytes;
}

void SimulatedDisk::lose_power(std::optional<double> loss_probability) {
  if (slow_disk_) slow_disk_->lose_power(loss_probability);
  Random& random = simulator_.get_random();
  const auto draw_probability = [&] {
    return loss_probability.value_or(draw_loss_probability(random));
  };
  const double change_loss_probability = draw_probability();
  for (const DirectoryChange& change : std::exchange(unsynced_changes_, {})) {
    if (!random.draw_bool(change_loss_probability)) change.apply_to(durable_files_);
  }
  if (options_.loses_unsynced_inodes) {
    std::erase_if(durable_files_,
                  [](const auto& entry) { return !entry.second->was_ever_synced(); });
  }
  for (auto& [name, file] : durable_files_) {
    // A partly lost chain of renames leaves one file under two names, which must not be aliases.
    file = std::make_shared<SimulatedFileContent>(*file);
    file->lose_unsynced_changes(random, draw_probability());
  }
  files_ = durable_files_;
  for (auto& [name, index] : indexes_) index->lose_unflushed_batches(random, draw_probability());
}

SimulatedDisk::Snapshot SimulatedDisk::take_snapshot() const {
  Snapshot snapshot;
  for (const auto& [name, file] : files_) snapshot.files.emplace(name, *file);
  for (const auto& [name, index] : indexes_) snapshot.indexes.emplace(name, *index);
  if (slow_disk_) snapshot.slow_disk = std::make_shared<Snapshot>(slow_disk_->take_snapshot());
  return snapshot;
}

void SimulatedDisk::restore_snapshot(const Snapshot& snapshot) {
  if (slow_disk_)
    slow_disk_->restore_snapshot(snapshot.slow_disk ? *snapshot.slow_disk : Snapshot());
  files_.clear();
  indexes_.clear();
  unsynced_changes_.clear();
  for (const auto& [name, file] : snapshot.files) {
    files_[name] = std::make_shared<SimulatedFileContent>(file);
    files_[name]->lose_unsynced_changes(simulator_.get_random(), 0);
  }
  for (const auto& [name, index] : snapshot.indexes) {
    indexes_[name] = std::make_shared<SimulatedIndexContent>(index);
  }
  durable_files_ = files_;
}

std::vector<std::string> SimulatedDisk::list_file_names() const {
  std::vector<std::string> names;
  names.reserve(files_.size());
  for (const auto& [name, file] : files_) names.push_back(name);
  return names;
}

Buffer SimulatedDisk::read_file(const std::string& name) const {
  return files_.at(name)->read_bytes(0, SIZE_MAX);
}

void SimulatedDisk::flip_bit(const std::string& name, std::uint64_t offset, int bit_index) {
  files_.at(name)->flip_bit(offset, bit_index);
}

std::optional<std::string> SimulatedDisk::flip_random_bit(std::string_view name_prefix) {
  std::vector<std::string> names = list_file_names();
  std::erase_if(names, [&](const std::string& name) {
    return !name.starts_with(name_prefix) || files_.at(name)->get_size() == 0;
  });
  if (names.empty()) return std::nullopt;
  Random& random = simulator_.get_random();
  const std::string& name = random.draw_element(names);
  const std::uint64_t position = random.draw_below(files_.at(name)->get_size() * 8);
  flip_bit(name, position / 8, static_cast<int>(position % 8));
  return name;
}

void SimulatedDisk::DirectoryChange::apply_to(FileTable& files) const {
  files.erase(removed_name);
  if (!added_name.empty()) files[added_name] = file;
}

TimePoint SimulatedDisk::enqueue_request(const DeviceRequest& request) {
  return device_.enqueue_request(options_.device.value(), simulator_.get_time(), request);
}

Status SimulatedDisk::inject_failure(double probability, std::string_view operation_name) {
  if (!simulator_.get_random().draw_bool(probability)) return {};
  ++counters_.injected_failure_count;
  return make_error(ErrorCode::kIoError, "injected failure of operation={}", operation_name);
}

Status SimulatedDisk::check_free_space(std::uint64_t additional_bytes) const {
  const std::uint64_t required_bytes = get_used_bytes() + additional_bytes;
  if (required_bytes <= options_.capacity_bytes) return {};
  return make_error(ErrorCode::kNoSpace, "required_bytes={} exceeds capacity_bytes={}",
                    required_bytes, options_.capacity_bytes);
}

void SimulatedDisk::change_directory(DirectoryChange change) {
  change.version = ++directory_version_;
  change.apply_to(files_);
  unsynced_changes_.push_back(std::move(change));
}

}  // namespace dodeca
