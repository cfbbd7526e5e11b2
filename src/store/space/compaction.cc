#include "store/space/compaction.h"

#include "store/log/segment_scanner.h"

namespace dodeca::store {
namespace {

// The bounds of one step, after which the compaction waits for its copies and yields.
constexpr std::uint64_t kBytesPerStep = 1 << 20;
constexpr std::size_t kEntriesPerStep = 128;
// While requests arrive, a compaction copies at most this much and uses at most half of the time.
constexpr std::uint64_t kMaxBytesPerSecond = 64 << 20;

class Compaction {
 public:
  Compaction(StoreContext& context, LogWriter& log, SegmentId segment)
      : context_(context), tables_(context.tables), log_(log), segment_(segment) {}

  Task<Status> relocate_all() {
    relocate_shard_records();
    const bool has_read_all_records = co_await relocate_by_segment_scan();
    DODECA_CO_RETURN_IF_ERROR(co_await finish_step());
    if (!has_read_all_records) co_await relocate_by_index_scan();
    co_return co_await finish_step();
  }

  Task<Status> verify_blocks() {
    should_copy_ = false;
    co_await relocate_by_index_scan();
    co_return status_;
  }

 private:
  bool has_work() const {
    return status_ && !context_.failure.has_failed() &&
           tables_.segments.get_value(segment_).live_bytes > 0;
  }

  void relocate_shard_records() {
    for (const auto& [id, group] : tables_.groups.get_values()) {
      // In an index rebuild, a copy would override the newer marks that are queued ahead of it.
      if (group.location.segment != segment_ || log_.has_queued_shard_mutation(id)) continue;
      LogRecord record{{id}, group.generation, true, ShardMutation{}};
      if (group.shard && !group.shard->is_being_removed) {
        record.shard = group.shard->id;
        record.mutation = ShardMutation{group.shard->marks};
      }
      append_copy(std::move(record), {});
    }
  }

  // Returns false if damage may have hidden a record.
  Task<bool> relocate_by_segment_scan() {
    auto scanner = co_await SegmentScanner::open(context_.files, segment_, 0);
    if (!scanner) co_return false;
    while (has_work()) {
      const auto next = co_await scanner->read_next_record();
      if (!next) co_return false;
      if (!*next) break;
      const LogRecord& record = (*next)->record;
      if (const WriteId* id = record.find_id()) co_await relocate_entry(record.shard.group, *id);
    }
    const SegmentEntry& entry = tables_.segments.get_value(segment_);
    co_return !entry.is_damaged && scanner->get_skipped_bytes() == 0 &&
        scanner->get_file_size() >= entry.size;
  }

  Task<> relocate_by_index_scan() {
    KeyRange range = make_table_range(KeyPrefix::kEntry);
    while (has_work()) {
      std::vector<std::string> keys;
      co_await tables_.run_step([&] {
        keys.clear();
        tables_.entries.scan_range(range, [&](std::string_view key, const IdEntry& /*entry*/) {
          keys.emplace_back(key);
          return keys.size() < kEntriesPerStep;
        });
      });
      if (keys.empty()) break;
      range.first = keys.back() + '\0';
      for (const std::string& key : keys) {
        co_await relocate_entry(parse_leading_group(key), parse_trailing_id(key));
      }
    }
  }

  Task<> relocate_entry(GroupId group, WriteId id) {
    if (step_bytes_ >= kBytesPerStep || ++step_entry_count_ > kEntriesPerStep) {
      std::ignore = co_await finish_step();
    }
    tables_.trim_caches();
    co_await tables_.run_step([&] { tables_.get_entry(group, id); });
    const ShardStatus* status = tables_.find_shard(group);
    if (status == nullptr || status->is_being_removed) co_return;
    if (!step_ids_.emplace(group, id).second) co_return;
    const ShardId shard = status->id;
    const std::uint64_t generation = tables_.groups.get_value(group).generation;
    const IdEntry& entry = tables_.get_entry(group, id);
    if (entry.write && entry.write->location.segment == segment_) {
      append_copy({shard, generation, true, WriteMutation{tables_.decode_record(*entry.write)}},
                  {});
    }
    const BlocksMutation mutation{id, entry.blob.begin_epoch, !entry.blob.links.empty()};
    ExtentList extents;
    std::ranges::copy_if(entry.blob.extents, std::back_inserter(extents),
                         [&](const Extent& extent) { return extent.segment == segment_; });
    for (const Extent& extent : extents) {
      if (step_bytes_ >= kBytesPerStep && !co_await finish_step()) co_return;
      const auto blocks = co_await context_.read_extents(shard, id, {extent});
      if (!blocks) status_ = Failure(blocks.error());
      if (blocks && !blocks->empty()) append_copy({shard, generation, true, mutation}, *blocks);
    }
  }

  // Copies are exempt from the quota, because they free more than they take.
  void append_copy(LogRecord record, const std::vector<Block>& blocks) {
    if (!should_copy_) return;
    EncodedRecord encoded = encode_record(record, blocks);
    step_bytes_ += encoded.total_size;
    step_results_.push_back(
        log_.append_record(std::move(record), std::move(encoded), WritePriority::kBackground));
  }

  Task<Status> finish_step() {
    for (const auto& future : step_results_) {
      const Result<MutationResult> result = co_await future;
      if (!result) status_ = Failure(result.error());
    }
    step_results_.clear();
    step_ids_.clear();
    co_await context_.runtime.sleep_for(get_pause_duration());
    step_bytes_ = 0;
    step_entry_count_ = 0;
    step_start_time_ = context_.runtime.get_time();
    co_return status_;
  }

  // On a nearly full disk, clients gain more from the space than from the bandwidth.
  Duration get_pause_duration() {
    if (std::exchange(request_count_, context_.request_count) == context_.request_count ||
        context_.budget.is_nearly_full(tables_.get_total_segment_size())) {
      return 1ns;
    }
    const Duration step_duration = context_.runtime.get_time() - step_start_time_;
    const Duration min_interval = Duration(1s) * step_bytes_ / kMaxBytesPerSecond;
    return std::max<Duration>({step_duration, min_interval - step_duration, 1ns});
  }

  StoreContext& context_;
  IndexTables& tables_;
  LogWriter& log_;
  const SegmentId segment_;
  bool should_copy_ = true;
  Status status_;
  std::vector<Future<Result<MutationResult>>> step_results_;
  std::set<std::pair<GroupId, WriteId>> step_ids_;  // Their copies are not yet in the index.
  std::uint64_t step_bytes_ = 0;
  std::size_t step_entry_count_ = 0;
  TimePoint step_start_time_ = context_.runtime.get_time();
  std::uint64_t request_count_ = context_.request_count;  // At the end of the previous step.
};

}  // namespace

Task<Status> compact_segment(StoreContext& context, LogWriter& log, SegmentId segment) {
  Compaction compaction(context, log, segment);
  co_return co_await compaction.relocate_all();
}

Task<Status> discard_lost_blocks(StoreContext& context, LogWriter& log, SegmentId segment) {
  Compaction compaction(context, log, segment);
  co_return co_await compaction.verify_blocks();
}

}  // namespace dodeca::store
