#include "store/space/compaction.h"

#include "codec/layout.h"
#include "common/log.h"
#include "store/index/mutation_reads.h"
#include "store/log/segment_scanner.h"

namespace dodeca::store {
namespace {

// The bounds of one step, after which the compaction waits for its copies and yields.
constexpr std::uint64_t kBytesPerStep = 1 << 20;
constexpr std::size_t kEntriesPerStep = 128;
// While requests arrive, a compaction copies at most this much and uses at most half of the time.
constexpr std::uint64_t kMaxBytesPerSecond = 64 << 20;

enum class Purpose { kCompaction, kDemotion, kRepair, kVerification };

class Compaction {
 public:
  Compaction(StoreContext& context, LogWriter& log, std::set<SegmentId> segments, Purpose purpose)
      : context_(context),
        tables_(context.tables),
        log_(log),
        segments_(std::move(segments)),
        purpose_(purpose) {}

  // Sends the blocks that `filter` selects to `writer`, and leaves the others where they are.
  void set_cold_writer(ColdWriter& writer, BlobFilter filter) {
    cold_writer_ = &writer;
    filter_ = std::move(filter);
  }

  Task<Status> relocate_all() {
    relocate_shard_records();
    bool has_read_all_records = false;
    if (purpose_ == Purpose::kCompaction || purpose_ == Purpose::kDemotion) {
      const SegmentId segment = *segments_.begin();
      has_read_all_records =
          co_await (is_cold_segment(segment) ? relocate_by_manifest(segment)
                                             : relocate_by_segment_scan(segment));
    }
    DODECA_CO_RETURN_IF_ERROR(co_await finish_step());
    if (!has_read_all_records && purpose_ != Purpose::kDemotion) co_await relocate_by_index_scan();
    co_return co_await finish_step();
  }

  bool has_skipped_quarantined_blocks() const { return has_skipped_quarantined_blocks_; }

 private:
  bool is_running() const { return status_ && !context_.failure.has_failed(); }
  bool has_live_bytes() {
    while (first_live_segment_ != segments_.end() &&
           tables_.segments.get_value(*first_live_segment_).live_bytes == 0) {
      ++first_live_segment_;
    }
    return first_live_segment_ != segments_.end();
  }
  bool is_source(const Extent& extent) const { return segments_.contains(extent.segment); }
  bool has_source_record(const IdEntry& entry) const {
    return entry.write && segments_.contains(entry.write->location.segment);
  }

  void relocate_shard_records() {
    for (const auto& [id, group] : tables_.groups.get_values()) {
      // In an index rebuild, a copy would override the newer marks that are queued ahead of it.
      if (!segments_.contains(group.location.segment) || log_.has_queued_shard_mutation(id))
        continue;
      LogRecord record{{id}, group.generation, true, ShardMutation{}};
      if (group.shard && !group.shard->is_being_removed) {
        record.shard = group.shard->id;
        record.mutation = ShardMutation{group.shard->marks};
      }
      append_copy(std::move(record), {});
    }
  }

  // The next two return false if damage may have hidden a record.
  Task<bool> relocate_by_manifest(SegmentId segment) {
    const auto entries = co_await read_cold_entries(context_.files, segment);
    if (!entries) co_return false;
    for (const ColdEntry& entry : *entries) {
      if (is_running()) co_await relocate_entry(entry.record.shard.group, *entry.record.find_id());
    }
    co_return true;
  }

  Task<bool> relocate_by_segment_scan(SegmentId segment) {
    auto scanner = co_await SegmentScanner::open(context_.files, segment, 0);
    if (!scanner) co_return false;
    while (is_running() &&
           (has_live_bytes() || context_.retained_blobs.get_pinned_bytes(segment) > 0)) {
      const auto next = co_await scanner->read_next_record();
      if (!next) co_return false;
      if (!*next) break;
      const LogRecord& record = (*next)->record;
      if (const WriteId* id = record.find_id()) co_await relocate_entry(record.shard.group, *id);
    }
    const SegmentEntry& entry = tables_.segments.get_value(segment);
    co_return !entry.is_damaged && scanner->get_skipped_bytes() == 0 &&
        scanner->get_file_size() >= entry.size;
  }

  Task<> relocate_by_index_scan() {
    KeyRange range = make_table_range(KeyPrefix::kEntry);
    while (is_running() && has_live_bytes()) {
      std::vector<std::pair<GroupId, WriteId>> ids;
      std::size_t entry_count = 0;
      std::string last_key;
      const auto visit_entry = [&](std::string_view key, const IdEntry& entry) {
        if (has_source_record(entry) ||
            std::ranges::any_of(entry.blob.extents,
                                std::bind_front(&Compaction::is_source, this))) {
          ids.emplace_back(parse_leading_group(key), parse_trailing_id(key));
        }
        last_key = key;
        return ++entry_count < kEntriesPerStep;
      };
      co_await tables_.run_step([&] {
        ids.clear();
        entry_count = 0;
        tables_.entries.scan_range(range, visit_entry);
      });
      if (entry_count == 0) break;
      range.first = last_key + '\0';
      for (const auto& [group, id] : ids) co_await relocate_entry(group, id);
      if (!co_await finish_step() || purpose_ != Purpose::kRepair) continue;
      const GroupId group = parse_leading_group(last_key);
      if (std::exchange(context_.damage_scan_group, group) != group)
        context_.damage_scan_advanced.notify_all();
    }
  }

  Task<> relocate_entry(GroupId group, WriteId id) {
    if (step_bytes_ >= kBytesPerStep || ++step_entry_count_ > kEntriesPerStep) {
      std::ignore = co_await finish_step();
    }
    tables_.trim_caches();
    while (true) {
      const ExtentList replaced_extents = co_await tables_.run_step([&] {
        ExtentList extents = find_replaced_extents(tables_.get_entry(group, id).blob.extents);
        if (!extents.empty()) load_blob(tables_, group, id);
        return extents;
      });
      if (replaced_extents.empty() || context_.failure.has_failed()) break;
      context_.applier.discard_extent(group, id, replaced_extents.front());
    }
    const ShardStatus* status = tables_.find_shard(group);
    if (status == nullptr || status->is_being_removed) co_return;
    if (!step_ids_.emplace(group, id).second) co_return;
    const ShardId shard = status->id;
    const std::uint64_t generation = tables_.groups.get_value(group).generation;
    const IdEntry& entry = tables_.get_entry(group, id);
    if (has_source_record(entry)) {
      append_copy({shard, generation, true, WriteMutation{tables_.decode_record(*entry.write)}},
                  {});
    }
    const BlocksMutation mutation = entry.blob.make_mutation(id);
    co_await relocate_extents({shard, generation, true, mutation}, entry.blob.extents);
    if (const ExtentList* extents = context_.retained_blobs.find_blob(group, id)) {
      const BlocksMutation retained_mutation{.blob = id, .is_retained_copy = true};
      co_await relocate_extents({shard, generation, true, retained_mutation}, *extents);
    }
  }

  Task<> relocate_extents(LogRecord record, ExtentList extents) {
    for (; !extents.empty() && extents.back().is_quarantined; extents.pop_back())
      has_skipped_quarantined_blocks_ |= is_source(extents.back());
    if (cold_writer_ != nullptr) {
      co_await pass_to_cold_writer(std::move(record), std::move(extents));
      co_return;
    }
    const ReadMode mode =
        purpose_ == Purpose::kVerification ? ReadMode::kUncached : ReadMode::kCached;
    for (const Extent& extent : extents) {
      if (!is_source(extent)) continue;
      if (step_bytes_ >= kBytesPerStep && !co_await finish_step()) co_return;
      const auto blocks =
          co_await context_.read_extents(record.shard, *record.find_id(), {extent}, mode);
      if (!blocks) status_ = Failure(blocks.error());
      if (blocks && !blocks->empty()) append_copy(record, *blocks);
    }
  }

  Task<> pass_to_cold_writer(LogRecord record, ExtentList extents) {
    const auto is_source_extent = std::bind_front(&Compaction::is_source, this);
    if (std::ranges::none_of(extents, is_source_extent) || !filter_(*record.find_id(), extents))
      co_return;
    const auto is_excluded = [&](const Extent& extent) {
      return cold_writer_->contains_extent(record, extent) ||
             (!is_source(extent) && context_.files.get_layout().is_on_slow_tier(extent.segment));
    };
    extents.erase(std::ranges::remove_if(extents, is_excluded).begin(), extents.end());
    for (auto first = extents.begin(); first != extents.end() && is_running();) {
      const auto end = std::find_if(first, extents.end(), [&](const Extent& extent) {
        return extent.rows.first_row / kMaxStripeRowCount !=
               first->rows.first_row / kMaxStripeRowCount;
      });
      if (std::any_of(first, end, is_source_extent))
        co_await pass_run(record, {&*first, static_cast<std::size_t>(end - first)});
      first = end;
    }
  }

  // A demotion keeps a run (codec/layout.h) in one cold segment, also if it spans log segments.
  Task<> pass_run(const LogRecord& record, std::span<const Extent> extents) {
    std::uint64_t size = 0;
    for (const Extent& extent : extents) size += extent.rows.get_stored_size();
    const std::uint64_t max_size = context_.slow_tier->cold_segment_size;
    const bool keeps_run = purpose_ == Purpose::kDemotion && 2 * size <= max_size;
    if (keeps_run && cold_writer_->get_size() + size > max_size)
      status_ = co_await cold_writer_->write_segment();
    for (const Extent& extent : extents) {
      if (!(keeps_run || is_source(extent)) || !is_running()) continue;
      cold_writer_->add_extent(record, extent);
      if (cold_writer_->is_full()) status_ = co_await cold_writer_->write_segment();
    }
  }

  // The copies of a compaction are exempt from the quota: the reserve has room for one segment. A
  // repair frees nothing until its end, so it stops copying at the limit for repairs.
  void append_copy(LogRecord record, const std::vector<Block>& blocks) {
    if (purpose_ == Purpose::kRepair && context_.get_log_directory_bytes() + step_bytes_ >=
                                            context_.budget.get_limit(SpaceClass::kRepairBlocks)) {
      return;
    }
    if (purpose_ == Purpose::kVerification || purpose_ == Purpose::kDemotion) return;
    EncodedRecord encoded = encode_record(record, blocks, context_.files.get_format_version());
    step_bytes_ += encoded.total_size;
    step_results_.push_back(
        log_.append_record(std::move(record), std::move(encoded), make_background_write()));
  }

  Task<Status> finish_step() {
    for (const auto& future : step_results_) {
      const Result<MutationResult> result = co_await future;
      const bool is_tolerated =
          purpose_ == Purpose::kRepair && has_error_code(result, ErrorCode::kNoSpace);
      if (!result && !is_tolerated) status_ = Failure(result.error());
    }
    step_results_.clear();
    if (cold_writer_ == nullptr) step_ids_.clear();
    co_await context_.runtime.sleep_for(get_pause_duration());
    step_bytes_ = 0;
    step_entry_count_ = 0;
    step_start_time_ = context_.runtime.get_time();
    co_return status_;
  }

  // On a nearly full disk, clients gain more from the space than from the bandwidth.
  Duration get_pause_duration() {
    if (std::exchange(request_count_, context_.request_count) == context_.request_count ||
        context_.is_log_nearly_full()) {
      return 1ns;
    }
    const Duration step_duration = context_.runtime.get_time() - step_start_time_;
    const Duration min_interval = Duration(1s) * step_bytes_ / kMaxBytesPerSecond;
    return std::max<Duration>({step_duration, min_interval - step_duration, 1ns});
  }

  StoreContext& context_;
  IndexTables& tables_;
  LogWriter& log_;
  const std::set<SegmentId> segments_;
  const Purpose purpose_;
  std::set<SegmentId>::const_iterator first_live_segment_ = segments_.begin();
  ColdWriter* cold_writer_ = nullptr;
  BlobFilter filter_;
  bool has_skipped_quarantined_blocks_ = false;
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
  Compaction compaction(context, log, {segment}, Purpose::kCompaction);
  ColdWriter writer(context);
  if (context.files.get_layout().is_on_slow_tier(segment)) {
    compaction.set_cold_writer(
        writer, [](const BlobId& /*blob*/, const ExtentList& /*extents*/) { return true; });
  }
  const std::uint64_t restored_row_count = context.restored_row_count;
  DODECA_CO_RETURN_IF_ERROR(co_await compaction.relocate_all());
  DODECA_CO_RETURN_IF_ERROR(co_await writer.write_segment());
  if (compaction.has_skipped_quarantined_blocks() &&
      context.restored_row_count == restored_row_count) {
    context.segments_held_by_quarantine.insert(segment);
  }
  co_return Status();
}

Task<Status> compact_unlinked_segments(StoreContext& context, LogWriter& log) {
  co_await log.wait_for_queued_records();
  context.files.detect_unlinked_segments();
  std::vector<SegmentId> segments;
  std::ranges::copy(context.files.get_unlinked_segments(), std::back_inserter(segments));
  const auto get_live_bytes = [&](SegmentId id) {
    return context.tables.segments.get_value(id).live_bytes;
  };
  std::ranges::sort(segments, {}, get_live_bytes);  // The first ones need the least space.
  Status result;
  for (const SegmentId segment : segments) {
    Status status;
    if (get_live_bytes(segment) > 0) status = co_await compact_segment(context, log, segment);
    if (status && get_live_bytes(segment) == 0)
      status = co_await context.files.remove_segment(segment);
    if (status) continue;
    result = make_error(ErrorCode::kIoError, "cannot copy file={}: {}",
                        format_segment_name(segment), status.error().message);
    log_error("{}", result.error().message);
  }
  co_return result;
}

Task<Status> demote_blocks(StoreContext& context, LogWriter& log, SegmentId segment,
                           ColdWriter& writer, BlobFilter filter) {
  Compaction compaction(context, log, {segment}, Purpose::kDemotion);
  compaction.set_cold_writer(writer, std::move(filter));
  co_return co_await compaction.relocate_all();
}

Task<> repair_damaged_segments(StoreContext& context, LogWriter& log,
                               std::set<SegmentId> segments) {
  context.damage_scan_group = GroupId{};
  Compaction compaction(context, log, std::move(segments), Purpose::kRepair);
  if (const Status status = co_await compaction.relocate_all(); !status) {
    context.failure.set_error(status.error());
  }
  if (context.failure.has_failed()) co_return;
  log_info("discarded the lost blocks of the damaged segments");
  context.damage_scan_group.reset();
  context.damage_scan_advanced.notify_all();
  context.request_reclamation();
}

Task<Status> discard_lost_blocks(StoreContext& context, LogWriter& log, SegmentId segment) {
  Compaction compaction(context, log, {segment}, Purpose::kVerification);
  co_return co_await compaction.relocate_all();
}

}  // namespace dodeca::store
