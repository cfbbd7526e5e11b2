#pragma once

#include "store/log/prefetch_tracker.h"
#include "store/quarantine_rechecker.h"
#include "store/space/admission_queue.h"

namespace dodeca::store {

// The implementation of Store: admits mutations to the log and runs the background tasks.
class SegmentStore final : public Store, private LogListener {
 public:
  SegmentStore(Runtime& runtime, const StoreLayout& layout, std::unique_ptr<Index> index,
               const StoreOptions& options)
      : context_(runtime, layout, std::move(index), options) {}

  // Replays the log and starts the background tasks. Returns kCorruption for a corrupt index.
  Task<Status> start();

  Task<Status> close() override;
  Task<Error> wait_for_failure() override { return reported_failure_.wait_for_error(); }
  DiskIdentity get_identity() const override {
    return {context_.files.get_identity().cluster_id, context_.files.get_layout().reported_disk_id};
  }
  FeatureVersion get_format_version() const override { return context_.files.get_format_version(); }
  Task<Status> raise_format_version(FeatureVersion version) override;
  StoreUsage get_usage() const override;
  DiskTimeBudget& get_slow_tier_time_budget() override { return context_.slow_tier_time; }
  const LatencyHistogram& get_commit_latency() const override { return log_->get_commit_latency(); }
  std::uint64_t get_read_error_count() const override {
    return context_.files.get_read_error_count() + other_read_error_count_;
  }
  void record_read_error() override { ++other_read_error_count_; }
  Status check_disk() override;

  const ShardStatus* find_shard(GroupId group) const override { return tables_.find_shard(group); }
  std::vector<ShardId> list_shards() const override;
  void set_hash_observer(std::function<void(GroupId, const HashChange&)> observer) override {
    context_.hash_observer = std::move(observer);
  }
  void set_saved_key_observer(std::function<void(GroupId, const ObjectKey&)> observer) override {
    context_.saved_key_observer = std::move(observer);
  }
  void set_prefetch_observer(std::function<void(GroupId)> observer) override {
    context_.prefetch_observer = std::move(observer);
  }
  void set_observer(std::function<void(GroupId)> observer) override {
    context_.observer = std::move(observer);
  }
  Task<Status> set_marks(ShardId shard, ShardMarks marks) override;
  Task<Status> remove_shard(ShardId shard) override;

  Task<> wait_for_mutations() override { return admission_->wait_for_queued_records(); }
  Task<Status> flush_index() override { return tables_.flush(); }
  Task<Status> collect_records(ShardId shard, Epoch horizon) override;
  Task<Status> collect_unlinked_blobs(ShardId shard, Epoch horizon) override;
  Task<Result<std::vector<SupersededBlob>>> list_superseded_blobs(ShardId shard,
                                                                  bool includes_unrenewed) override;
  Result<bool> is_blob_in_use(ShardId shard, const BlobId& blob) override;
  bool is_row_retained(GroupId group, const BlobId& blob, RowIndex row) const override;
  Task<Status> discard_records(ShardId shard) override;
  Task<Status> discard_record(ShardId shard, WriteId id) override;
  Task<Status> drop_bucket(BucketId bucket) override;
  Task<Result<std::set<BucketId>>> list_buckets() override;
  Result<BucketUsages> sum_bucket_usage(std::span<const GroupId> groups) override;

  Task<Result<PutWriteResult>> put_write(ShardId shard, WriteRecord record,
                                         std::vector<Block> blocks, WriteOptions options) override;
  Future<Result<MutationResult>> submit_write(ShardId shard, WriteRecord&& record,
                                              const std::vector<Block>& blocks,
                                              WriteOptions options) override;
  Task<Result<std::uint64_t>> put_blocks(ShardId shard, BlobId blob, std::vector<Block> blocks,
                                         PutBlocksOptions options) override;
  using Store::read_blocks;
  Task<Result<std::vector<Block>>> read_blocks(ShardId shard, BlobId blob, RowIndex first_row,
                                               RowIndex row_count, TimePoint deadline) override;

  Task<> prefetch_blocks(ShardId shard, BlobRows rows, TimePoint deadline) override;
  std::vector<StoredRun> map_cached_blocks(ShardId shard, BlobId blob, RowIndex first_row,
                                           RowIndex row_count) override;
  Task<Result<std::vector<std::vector<Block>>>> read_block_ranges(ShardId shard,
                                                                  std::vector<BlobRows> ranges,
                                                                  WorkClass work_class,
                                                                  TimePoint deadline) override;
  Task<Result<std::vector<RowFlags>>> verify_block_ranges(ShardId shard,
                                                          std::vector<BlobRows> ranges,
                                                          WorkClass work_class) override;
  Task<Result<std::uint64_t>> scrub_next_range(ScrubCursor& cursor, std::uint64_t size) override;
  Task<> wait_for_damage_scan(GroupId group) override;
  bool has_discarded_rows(ShardId shard, const BlobId& blob) override;
  Result<std::vector<RowIndex>> find_missing_rows(ShardId shard,
                                                  const BlobReference& blob) override;
  void look_up_write_effects(ShardId shard, const WriteRecord& record) override;
  Result<KeyState> find_key_state(ShardId shard, const ObjectKey& key) override;
  Result<std::optional<StoredWrite>> find_highest_version(ShardId shard,
                                                          const ObjectKey& key) override;
  Result<std::optional<StoredWrite>> find_saved_version(ShardId shard,
                                                        const ObjectKey& key) override;
  Result<std::optional<StoredWrite>> find_write(ShardId shard, const WriteId& id) override;
  Result<std::vector<WriteSummary>> list_writes(ShardId shard, const WriteId& first_id,
                                                std::size_t max_count) override;
  Result<std::vector<WriteId>> list_incomplete_writes(ShardId shard, const WriteId& first_id,
                                                      std::size_t max_count) override;
  Result<std::vector<WriteSummary>> list_leaf_writes(ShardId shard, const WriteId& first_id,
                                                     std::size_t max_count) override;
  Result<std::vector<UnlinkedBlob>> list_unlinked_blobs(ShardId shard, const UnlinkedBlob& first,
                                                        std::size_t max_count) override;
  Result<std::vector<GarbageWrite>> list_garbage_writes(ShardId shard, const GarbageWrite& first,
                                                        std::size_t max_count) override;
  Result<std::vector<WriteRecord>> list_staged_expiries(ShardId shard, BucketId bucket) override;
  Result<std::vector<VersionId>> list_staged_tickets(ShardId shard, const ObjectKey& key,
                                                     const VersionId& min_ticket) override;
  Result<std::vector<RangeSummary>> list_child_summaries(ShardId shard,
                                                         SummaryRange parent) override;
  Status scan_versions(BucketId bucket, KeyKind kind, std::string_view first_name,
                       const std::function<bool(GroupId, const StoredWrite&)>& visitor) override;
  Status scan_version_summaries(BucketId bucket, KeyKind kind, std::string_view first_name,
                                const std::function<bool(GroupId, VersionSummary&&)>& visitor,
                                const std::function<bool(GroupId, std::string)>& skip_key) override;

 private:
  IndexStepRunner& get_step_runner() override { return tables_.reader; }
  // Admits a read of the rows, quarantined ones included.
  Result<store::ExtentList> begin_read(ShardId shard, BlobId blob, RowIndex first_row,
                                       RowIndex row_count, bool skips_renewal = false);
  Task<> prepare_batch(std::vector<const LogRecord*> records) override;
  void set_segment_size(SegmentId segment, std::uint64_t size) override;
  Result<MutationResult> apply_record(const LogRecord& record, const RecordLocation& location,
                                      std::uint64_t end_offset) override;
  void finish_batch(bool is_disk_full) override;

  // Adds the generation of the group to record.generation, and appends the record if it is
  // admitted.
  Future<Result<MutationResult>> submit_record(LogRecord&& record, const std::vector<Block>& blocks,
                                               WriteOptions options);
  Result<EncodedRecord> prepare_record(LogRecord& record, const std::vector<Block>& blocks,
                                       WriteOptions options);
  Status check_queue_bounds(const EncodedRecord& encoded, WriteOptions options) const;
  // Returns query(tables_, shard.group, arguments...) if the shard and the index are accessible.
  template <class Query, class... Args>
  auto run_query(ShardId shard, Query query, Args&&... arguments)
      -> Result<std::invoke_result_t<Query, IndexTables&, GroupId, Args...>>;
  // Runs step(cursor) as an index step until it returns true. Fails if `shard` is removed
  // meanwhile.
  Task<Status> run_removal_steps(std::optional<ShardId> shard,
                                 std::function<bool(std::string& cursor)> step);
  Task<> wait_for_next_removal_step();
  // Lets downloads continue after the next start. Requires: no compaction runs.
  Task<> index_retained_blobs();
  // segment_store_tiering.cc; each requires context_.slow_tier.
  Task<Status> prepare_slow_tier();
  void count_full_blocks(const std::vector<Extent>& extents);
  // Copies a small blob to the fast directory at its second recent read from the data directory.
  Task<Result<std::vector<Block>>> read_and_promote(ShardId shard, BlobId blob, ExtentList extents,
                                                    TimePoint deadline);
  // Leaves the last part of the fast directory to clients.
  Task<> wait_for_demotion();

  bool is_flush_due() const;
  bool is_being_removed(GroupId group) const;

  Task<> run_flushes();
  Task<> run_space_checks();
  Task<> run_removals();
  Task<> run_part_removals(bool has_work);
  Task<> report_failure();

  StoreContext context_;
  IndexTables& tables_ = context_.tables;
  FailureLatch reported_failure_;
  WriteJournal journal_{context_.directory, context_.files};
  std::optional<LogWriter> log_;
  std::optional<AdmissionQueue> admission_;
  PrefetchTracker prefetches_;
  QuarantineRechecker rechecker_{context_};
  bool is_closed_ = false;
  bool has_started_usage_count_ = false;
  std::uint64_t other_read_error_count_ = 0;                // See record_read_error.
  TimePoint last_room_time_ = context_.runtime.get_time();  // See StoreUsage::full_duration.
  Notifier flush_due_;
  Notifier space_check_due_;
  Notifier removal_started_;
  Notifier removal_finished_;
  // As the last read_block_ranges has measured it.
  bool does_log_directory_seek_ = false;
  bool does_slow_tier_seek_ = false;
  TaskScope tasks_;
};

}  // namespace dodeca::store
