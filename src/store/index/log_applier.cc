#include "store/index/log_applier.h"

#include <boost/range/algorithm_ext/erase.hpp>

#include "common/rare_path.h"
#include "store/index/blob_links.h"
#include "store/index/mutation_reads.h"
#include "store/index/obsolete_stages.h"
#include "store/index/staged_expiry_set.h"
#include "store/index/staged_ticket_set.h"
#include "store/index/upload_parts.h"
#include "store/index/version_keys.h"

namespace dodeca::store {
namespace {

constexpr std::size_t kEntriesPerStep = 128;
constexpr std::size_t kMaxChangedGroupCount = 1 << 18;

Status check_same_write(const WriteRecord& stored, const WriteRecord& record) {
  const bool has_other_tag =
      stored.version && record.version && stored.version->tag != record.version->tag;
  if (stored.key == record.key && stored.blobs == record.blobs && !has_other_tag) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "write_id={:x}-{:x} is stored with another key, blob list or tag",
                    record.id.timestamp_us, record.id.random);
}

void set_stage_present(IndexTables& tables, GroupId group, const WriteRecord& record,
                       bool is_present) {
  set_staged_expiry_present(tables, group, record, is_present);
  set_staged_ticket_present(tables, group, record, is_present);
}

bool is_removal(const LogRecord& record) {
  const auto* mutation = std::get_if<ShardMutation>(&record.mutation);
  return mutation != nullptr && !mutation->marks;
}

}  // namespace

template <class Change>
void LogApplier::update_blob(ShardStatus& shard, const BlobId& id, const Change& change) {
  const GroupId group = shard.id.group;
  BlobEntry& blob = tables_.modify_entry(group, id).blob;
  const bool was_unlinked = blob.is_unlinked();
  const std::uint64_t old_row_count = blob.is_linked() ? find_first_missing_row(blob.extents) : 0;
  const std::uint64_t old_link_count = blob.get_link_count();
  change(blob);
  if (blob.is_unlinked() != was_unlinked) {
    set_garbage(shard, KeyPrefix::kUnlinked, blob.begin_epoch, id, !was_unlinked);
  }
  // A change affects either the links or the extents.
  if (!blob.is_linked() || blob.get_link_count() != old_link_count) return;
  const std::uint64_t row_count = find_first_missing_row(blob.extents);
  if (row_count == old_row_count) return;
  const auto update_write = [&](const BlobLink& link) {
    const bool is_complete = row_count >= link.row_count;
    if (is_complete == (old_row_count >= link.row_count)) return;
    std::optional<WriteEntry>& write = tables_.modify_entry(group, link.write).write;
    if (!write) return;  // The write is being inserted, or an index read has failed.
    write->incomplete_blob_count += is_complete ? -1 : 1;
    if (write->incomplete_blob_count == (is_complete ? 0 : 1)) {
      set_incomplete(shard, link.write, !is_complete);
    }
  };
  std::ranges::for_each(blob.links, update_write);
  if (blob.link_row_count > 0)
    std::ranges::for_each(query_link_rows(tables_, group, id), update_write);
}

Result<MutationResult> LogApplier::apply_record(const LogRecord& record,
                                                const RecordLocation& location,
                                                std::uint64_t end_offset,
                                                const std::vector<Extent>& extents) {
  DODECA_RETURN_IF_ERROR(failure_.get_status());
  Result<MutationResult> result = apply_mutation(record, location, extents);
  tables_.advance_position(location, end_offset);
  DODECA_RETURN_IF_ERROR(failure_.get_status());
  return result;
}

Result<MutationResult> LogApplier::apply_mutation(const LogRecord& record,
                                                  const RecordLocation& location,
                                                  const std::vector<Extent>& extents) {
  MutationResult result;
  if (record.is_retained_copy()) return result;
  if (record.is_relocation && !is_rebuilding()) {
    count_rare_path("compaction relocates a record");
    apply_relocation(record, location, extents);
    return result;
  }
  DODECA_RETURN_IF_ERROR(advance_generation(record));
  GroupEntry& group = tables_.groups.modify_value(record.shard.group);
  if (is_removal(record)) {
    tables_.move_record(group.location, location);
    return result;
  }
  // Only in a replay: the removal finished before this record, but its steps are not logged.
  while (group.shard && group.shard->is_being_removed && !failure_.has_failed()) {
    advance_removal(record.shard.group);
  }
  DODECA_RETURN_IF_ERROR(tables_.check_shard(record.shard));
  if (!group.shard) mark_changed(group.shard.emplace(ShardStatus{.id = record.shard}));
  ShardStatus& shard = modify_shard(record.shard.group);

  if (const auto* write = std::get_if<WriteMutation>(&record.mutation)) {
    return apply_write(shard, write->write, location, extents)
        .map([](const PutWriteResult& outcome) { return MutationResult{outcome}; });
  }
  if (const auto* blocks = std::get_if<BlocksMutation>(&record.mutation)) {
    result.added_bytes = apply_blocks(shard, *blocks, extents);
  } else {
    shard.marks = *std::get<ShardMutation>(record.mutation).marks;
    tables_.move_record(group.location, location);
  }
  return result;
}

Status LogApplier::advance_generation(const LogRecord& record) {
  const GroupId id = record.shard.group;
  const std::uint64_t generation = tables_.groups.get_value(id).generation;
  if (record.generation == generation) return {};
  if (record.generation < generation) {
    return make_error(ErrorCode::kFailedPrecondition, "group={} slot={} is being removed",
                      to_integer(id), record.shard.slot);
  }
  if (is_removal(record) && !record.is_relocation && record.generation == generation + 1) {
    const ShardStatus* shard = tables_.find_shard(id);
    if (shard != nullptr && !shard->is_being_removed) {
      DODECA_RETURN_IF_ERROR(tables_.check_shard(record.shard));
    }
  }
  GroupEntry& group = tables_.groups.modify_value(id);
  group.generation = record.generation;
  if (group.shard) group.shard->is_being_removed = true;
  retained_blobs_.release_group(id);
  return {};
}

void LogApplier::apply_relocation(const LogRecord& record, const RecordLocation& location,
                                  const std::vector<Extent>& extents) {
  const GroupId group = record.shard.group;
  if (record.generation != tables_.groups.get_value(group).generation) return;
  if (const auto* mutation = std::get_if<ShardMutation>(&record.mutation)) {
    const ShardStatus* shard = tables_.find_shard(group);
    const bool has_marks = shard != nullptr && !shard->is_being_removed;
    if (mutation->marks == (has_marks ? std::optional(shard->marks) : std::nullopt)) {
      tables_.move_record(tables_.groups.modify_value(group).location, location);
    }
    return;
  }
  if (tables_.find_shard(group) == nullptr) return;
  const WriteId& id = *record.find_id();
  const IdEntry& entry = tables_.get_entry(group, id);
  if (const auto* mutation = std::get_if<WriteMutation>(&record.mutation)) {
    if (entry.write && entry.write->state == mutation->write.get_state()) {
      tables_.move_record(tables_.modify_entry(group, id).write->location, location);
    }
    return;
  }
  // The blob may have been freed since the copy was read, and then stored again with other rows.
  std::vector<Extent> present_extents;
  for (const Extent& copy : extents) {
    for (const Extent& present :
         clip_stored_extents(entry.blob.extents, copy.rows.first_row, copy.rows.get_end_row())) {
      present_extents.push_back(copy.get_slice(present.rows.first_row, present.rows.get_end_row()));
    }
  }
  add_extents(modify_shard(group), id, entry.blob.begin_epoch, present_extents);
}

Result<PutWriteResult> LogApplier::apply_write(ShardStatus& shard, const WriteRecord& logged_record,
                                               const RecordLocation& location,
                                               const std::vector<Extent>& extents) {
  const GroupId group = shard.id.group;
  const WriteId id = logged_record.id;
  IdEntry& entry = tables_.modify_entry(group, id);
  std::optional<WriteRecord> stored_record;
  if (entry.write) stored_record = tables_.decode_record(*entry.write);
  if (stored_record && replaces_withdrawal(logged_record, *stored_record)) {
    remove_write(shard, id, {.keeps_blobs = true});
    stored_record.reset();
  }
  if (stored_record) {
    DODECA_RETURN_IF_ERROR(check_same_write(*stored_record, logged_record));
  }
  ObjectKeyEntry& key = tables_.object_keys.modify_value(make_object_key(logged_record.key, group));
  const std::optional<WriteRecord> raised_record =
      merge_superseded_dates(shard, key, logged_record, stored_record);
  const WriteRecord& record = raised_record ? *raised_record : logged_record;
  if (record.version && !record.version->extension.is_default()) begin_history(shard, key, record);
  const ObjectKeyEntry* version_key =
      key.has_history ? find_version_entry(group, key, record) : nullptr;
  // An owner that has missed the successor of a head still offers that head, although this one may
  // have collected the removal of its version.
  const bool was_dropped = !entry.write && record.begin_epoch < shard.collected_horizon;
  PutWriteResult result{.is_superseded = is_part_of_closed_upload(tables_, group, record.key) ||
                                         (is_superseded(record, key.get_versions()) &&
                                          (version_key == nullptr || was_dropped ||
                                           is_superseded(record, version_key->get_versions())))};
  if (!entry.write && !result.is_superseded) {
    insert_write(shard, key, record, location, extents);
  } else {
    add_extents(shard, id, record.begin_epoch, extents);
    if (result.is_superseded) {
      remove_write(shard, id);
      for (const BlobReference& blob : record.blobs) release_blob_if_unlinked(shard, blob.id);
    } else {
      // A checkpoint may have collected the head or the removal that had superseded it.
      if (version_key != nullptr && stored_record->version)
        register_version(shard, key, *stored_record);
      if (record.version) set_stage_present(tables_, group, *stored_record, false);
      advance_write(shard, key, *entry.write, summarize_write(*stored_record), record, location);
    }
  }
  update_garbage_epoch(shard, record.key, key, id);
  update_lowest_versions(shard, record.key, key);
  if (version_key != nullptr)
    update_lowest_versions(shard, *find_version_key(record), *version_key);
  result.has_pieces = entry.write && entry.write->incomplete_blob_count == 0;
  if (!key.versions.empty()) result.highest_tag = key.versions.back().tag;
  result.has_other_versions = record.key.kind == KeyKind::kVersion || key.versions.size() > 1 ||
                              (!key.versions.empty() && key.versions[0].id != id);
  result.has_staged_writes = key.staged_write_count > 0;
  return result;
}

std::uint64_t LogApplier::apply_blocks(ShardStatus& shard, const BlocksMutation& mutation,
                                       const std::vector<Extent>& extents) {
  const bool lacks_link =
      mutation.requires_link && !tables_.get_entry(shard.id.group, mutation.blob).blob.is_linked();
  if (lacks_link && !is_rebuilding()) return 0;
  const Epoch epoch =
      mutation.purpose == BlobPurpose::kDownload ? kDownloadBlobEpoch : mutation.begin_epoch;
  const std::uint64_t added_bytes = add_extents(shard, mutation.blob, epoch, extents);
  if (mutation.placement_hash &&
      tables_.get_entry(shard.id.group, mutation.blob).blob.is_unlinked())
    tables_.modify_entry(shard.id.group, mutation.blob).blob.placement_hash =
        mutation.placement_hash;
  if (lacks_link) release_blob_if_unlinked(shard, mutation.blob);
  return added_bytes;
}

void LogApplier::insert_write(ShardStatus& shard, ObjectKeyEntry& key, const WriteRecord& record,
                              const RecordLocation& location, const std::vector<Extent>& extents) {
  const GroupId group = shard.id.group;
  // In this order, a write that brings its blocks enters neither the unlinked nor the incomplete
  // set, and a blob that it shares with a superseded version is not freed.
  for (std::size_t index = 0; index < record.blobs.size(); ++index) {
    update_blob(shard, record.blobs[index].id, [&](BlobEntry& blob) {
      add_blob_link(tables_, group, record, index, blob);
      blob.placement_hash.reset();
    });
  }
  add_extents(shard, record.id, record.begin_epoch, extents);
  if (record.version) {
    register_version(shard, key, record);
  } else {
    ++key.staged_write_count;
  }
  set_part_write_present(tables_, group, record, true);
  set_stage_present(tables_, group, record, true);

  WriteEntry& write = tables_.modify_entry(group, record.id).write.emplace();
  write.incomplete_blob_count = std::ranges::count_if(record.blobs, [&](const BlobReference& blob) {
    return find_first_missing_row(tables_.get_entry(group, blob.id).blob.extents) <
           get_row_count(blob.size);
  });
  if (write.incomplete_blob_count > 0) set_incomplete(shard, record.id, true);
  update_summaries(shard, summarize_write(record), 1);
  tables_.usage.add_record(shard.id, record);
  tables_.move_record(write.location, location);
  write.set_record(record);
}

void LogApplier::advance_write(ShardStatus& shard, ObjectKeyEntry& key, WriteEntry& write,
                               const WriteSummary& summary, const WriteRecord& record,
                               const RecordLocation& location) {
  if (record.get_state() < write.state) return;
  tables_.move_record(write.location, location);
  if (record.get_state() == write.state) return;
  update_summaries(shard, summary, -1);
  update_summaries(shard, summarize_write(record), 1);
  if (write.state == WriteState::kStaged) {
    tables_.decrease_counter(key.staged_write_count, 1, "staged_write_count");
    tables_.usage.add_record(shard.id, record);
  }
  register_version(shard, key, record);
  write.set_record(record);
}

void LogApplier::remove_write(ShardStatus& shard, WriteId id, RemovalOptions options) {
  const GroupId group = shard.id.group;
  std::optional<WriteEntry> write = std::exchange(tables_.modify_entry(group, id).write, {});
  if (!write) return;
  const WriteRecord record = tables_.decode_record(*write);
  tables_.move_record(write->location, {});
  if (write->incomplete_blob_count > 0) set_incomplete(shard, id, false);
  if (write->garbage_epoch)
    set_garbage(shard, KeyPrefix::kGarbageWrite, *write->garbage_epoch, id, false);
  update_summaries(shard, summarize_write(record), -1);
  tables_.usage.remove_record(shard.id, record);
  set_part_write_present(tables_, group, record, false);
  set_stage_present(tables_, group, record, false);
  ObjectKeyEntry& key = tables_.object_keys.modify_value(make_object_key(record.key, group));
  if (record.version) {
    erase_from_entries(shard, key, record);
    if (!options.ignores_parts) update_part_garbage_epochs(shard, record);
  } else {
    tables_.decrease_counter(key.staged_write_count, 1, "staged_write_count");
  }
  for (std::size_t index = 0; index < record.blobs.size(); ++index) {
    const BlobId& blob_id = record.blobs[index].id;
    update_blob(shard, blob_id,
                [&](BlobEntry& blob) { remove_blob_link(tables_, group, record, index, blob); });
    if (!options.keeps_blobs) release_blob_if_unlinked(shard, blob_id);
  }
}

void LogApplier::erase_version(ObjectKeyEntry& key, const KeyVersion& version) {
  const auto position = std::ranges::lower_bound(key.versions, version);
  if (position == key.versions.end() || *position != version) return;
  if (key.versions.back() == version) {
    key.is_highest_tombstone = false;
    key.highest_attributes.clear();
  }
  if (key.versions.front() == version) key.is_lowest_saved = false;
  key.versions.erase(position);
}

void LogApplier::register_version(ShardStatus& shard, ObjectKeyEntry& key,
                                  const WriteRecord& record) {
  ObjectKeyEntry* version_key =
      key.has_history ? find_version_entry(shard.id.group, key, record) : nullptr;
  if (version_key == nullptr)
    return enter_version(shard, key, record, is_part_of_history(record.key, key));
  for (ObjectKeyEntry* entry : {version_key, &key}) {
    if (!is_superseded(record, entry->get_versions())) enter_version(shard, *entry, record, true);
  }
}

void LogApplier::enter_version(ShardStatus& shard, ObjectKeyEntry& key, const WriteRecord& record,
                               bool has_history) {
  const KeyVersion version = get_key_version(record);
  const auto position = std::ranges::lower_bound(key.versions, version);
  if (position == key.versions.end() || *position != version) {
    key.versions.insert(position, version);
    update_part_garbage_epochs(shard, record);
  }
  if (key.versions.back() == version) set_highest_version(key, record);
  if (!record.is_saved) return;
  if (closes_upload(record)) close_upload(shard, record.key.upload_id);
  const auto superseded = find_superseded_versions(record, key.get_versions());
  for (const KeyVersion& lower : std::vector(superseded.begin(), superseded.end())) {
    for (const WriteId& id :
         query_obsolete_stages(tables_, shard.id.group, key, lower, version.tag)) {
      if (id == record.id) continue;  // Its entry still has the previous state.
      count_rare_path("saved version removes an obsolete stage");
      remove_write(shard, id);
    }
    if (has_history) {
      drop_history_version(shard, key, lower);
    } else {
      remove_write(shard, lower.id, {.ignores_parts = closes_upload(record)});
    }
  }
  key.is_lowest_saved = true;
}

void LogApplier::close_upload(ShardStatus& shard, const UploadId& upload) {
  const GroupId group = shard.id.group;
  const std::vector<WriteId> ids = query_part_writes(tables_, group, upload, kMaxPartsPerStep + 1);
  if (ids.size() > kMaxPartsPerStep) {
    tables_.id_sets.set_membership(make_closed_upload_key(group, upload), true);
    upload_closed_.notify_all();
    return;
  }
  for (const WriteId& id : ids) remove_write(shard, id);
}

void LogApplier::update_summaries(ShardStatus& shard, const WriteSummary& write, int count_delta) {
  const std::uint64_t hash_delta = hash_write_summary(write) * count_delta;
  shard.root_hash += hash_delta;
  if (count_delta > 0) {
    ++shard.write_count;
  } else {
    tables_.decrease_counter(shard.write_count, 1, "write_count");
  }
  tables_.summaries.add_delta(shard.id.group, write.id, {hash_delta, std::uint64_t(count_delta)});
  mark_changed(shard);
}

void LogApplier::set_incomplete(ShardStatus& shard, const WriteId& id, bool is_incomplete) {
  const GroupId group = shard.id.group;
  tables_.id_sets.set_membership(make_id_key(KeyPrefix::kIncomplete, group, id), is_incomplete);
  if (!is_incomplete) {
    tables_.decrease_counter(shard.incomplete_write_count, 1, "incomplete_write_count");
    return;
  }
  ++shard.incomplete_write_count;
  WriteId& lower_bound = get_incomplete_lower_bound(group);
  if (shard.incomplete_write_count == 1 || id < lower_bound) lower_bound = id;
  mark_changed(shard);
}

void LogApplier::mark_changed(const ShardStatus& shard) {
  if (shard.is_being_removed) return;
  // A replay takes the groups only at its end.
  if (changed_groups_.size() >= kMaxChangedGroupCount) changed_groups_ = take_changed_groups();
  if (changed_groups_.empty() || changed_groups_.back() != shard.id.group) {
    changed_groups_.push_back(shard.id.group);
  }
}

std::vector<GroupId> LogApplier::take_changed_groups() {
  std::ranges::sort(changed_groups_);
  changed_groups_.erase(std::ranges::unique(changed_groups_).begin(), changed_groups_.end());
  return std::exchange(changed_groups_, {});
}

void LogApplier::account_extents(ShardStatus& shard, const ExtentChange& change) {
  for (const Extent& extent : change.added) {
    tables_.add_live_bytes(extent.segment, extent.get_live_bytes());
    shard.piece_bytes += extent.rows.get_data_size();
  }
  for (const Extent& extent : change.removed) {
    tables_.subtract_live_bytes(extent.segment, extent.get_live_bytes());
    tables_.decrease_counter(shard.piece_bytes, extent.rows.get_data_size(), "piece_bytes");
  }
}

std::uint64_t LogApplier::add_extents(ShardStatus& shard, const BlobId& id, Epoch begin_epoch,
                                      const std::vector<Extent>& extents) {
  if (extents.empty()) return 0;
  std::uint64_t old_bytes = 0;
  update_blob(shard, id, [&](BlobEntry& blob) {
    if (blob.extents.empty()) blob.begin_epoch = begin_epoch;
    for (const Extent& extent : extents) {
      if (!blob.has_quarantined_rows()) break;
      account_extents(shard, erase_rows(blob.extents, extent.rows, /*is_quarantined=*/true));
    }
    old_bytes = shard.piece_bytes;
    // The later copy of a row wins, since the earlier one may be corrupt or being compacted.
    for (const Extent& extent : extents)
      account_extents(shard, insert_extent(blob.extents, extent));
  });
  return std::max(shard.piece_bytes, old_bytes) - old_bytes;
}

void LogApplier::release_blob_if_unlinked(ShardStatus& shard, const BlobId& id) {
  if (!tables_.get_entry(shard.id.group, id).blob.is_unlinked()) return;
  if (shard.is_being_removed) {
    take_extents(shard, id);
  } else if (is_rebuilding()) {
    tables_.modify_entry(shard.id.group, id).blob.was_released = true;
  } else {
    retained_blobs_.retain_blob(shard.id.group, id,
                                clip_extents(take_extents(shard, id), 0, UINT64_MAX));
  }
}

void LogApplier::insert_retained_blob(GroupId group, const BlobId& blob) {
  const ExtentList* extents = retained_blobs_.find_blob(group, blob);
  const ShardStatus* shard = tables_.find_shard(group);
  if (extents == nullptr || shard == nullptr || shard->is_being_removed ||
      tables_.get_entry(group, blob).blob.is_linked()) {
    return;
  }
  add_extents(modify_shard(group), blob, kDownloadBlobEpoch, {extents->begin(), extents->end()});
}

ExtentList LogApplier::take_extents(ShardStatus& shard, const BlobId& id) {
  ExtentChange change;
  update_blob(shard, id, [&](BlobEntry& blob) {
    change.removed.swap(blob.extents);
    blob.was_released = false;
  });
  account_extents(shard, change);
  return std::move(change.removed);
}

ExtentList LogApplier::find_stored_parts(GroupId group, const BlobId& blob, const Extent& extent) {
  ExtentList parts =
      clip_extents(tables_.get_entry(group, blob).blob.extents, extent.rows.first_row,
                   extent.rows.get_end_row(), extent.is_quarantined);
  boost::remove_erase_if(parts, [&](const Extent& part) {
    return part != extent.get_slice(part.rows.first_row, part.rows.get_end_row());
  });
  return parts;
}

void LogApplier::discard_extent(GroupId group, const BlobId& blob, const Extent& extent) {
  const ExtentList parts = find_stored_parts(group, blob, extent);
  for (const Extent& part : parts) {
    ShardStatus& shard = modify_shard(group);
    update_blob(shard, blob, [&](BlobEntry& entry) {
      account_extents(shard, erase_rows(entry.extents, part.rows, part.is_quarantined));
      entry.has_discarded_rows = true;
    });
  }
  tables_.limit_memory();
}

bool LogApplier::toggle_quarantine(GroupId group, const BlobId& blob, const Extent& extent) {
  const ExtentList parts = find_stored_parts(group, blob, extent);
  for (const Extent& part : parts) {
    if (!part.is_quarantined) count_rare_path("store discards a corrupt block");
    ShardStatus& shard = modify_shard(group);
    update_blob(shard, blob, [&](BlobEntry& entry) {
      account_extents(shard, erase_rows(entry.extents, part.rows, part.is_quarantined));
      account_extents(shard, insert_extent(entry.extents, {part.rows, part.segment, part.offset,
                                                           !part.is_quarantined}));
      entry.has_discarded_rows = true;
    });
    mark_changed(shard);
  }
  tables_.limit_memory();
  return !parts.empty();
}

bool LogApplier::advance_removal(GroupId group) {
  WriteId& cursor = removal_cursors_[group];
  std::vector<WriteId> ids;
  tables_.entries.scan_range(make_id_range(KeyPrefix::kEntry, group, cursor),
                             [&](std::string_view key, const IdEntry& /*entry*/) {
                               ids.push_back(parse_trailing_id(key));
                               return ids.size() < kEntriesPerStep;
                             });
  MutationLoader loader(tables_);
  for (const WriteId& id : ids) loader.load_removal(group, id);
  if (!tables_.reader.finish_reads()) return false;
  for (const WriteId& id : ids) {
    remove_write(modify_shard(group), id);
    take_extents(modify_shard(group), id);
    cursor = id;
  }
  const bool is_finished = ids.size() < kEntriesPerStep;
  if (is_finished) {
    tables_.groups.modify_value(group).shard.reset();
    removal_cursors_.erase(group);
  }
  tables_.limit_memory();
  return is_finished;
}

void LogApplier::finish_rebuild() {
  KeyRange range = make_table_range(KeyPrefix::kUnlinked);
  std::vector<std::string> keys;
  do {
    keys.clear();
    tables_.id_sets.scan_range(range, [&](std::string_view key) {
      keys.emplace_back(key);
      return keys.size() < kEntriesPerStep;
    });
    for (const std::string& key : keys) {
      const GroupId group = parse_leading_group(key);
      const BlobId id = parse_trailing_id(key);
      if (tables_.get_entry(group, id).blob.was_released) take_extents(modify_shard(group), id);
      range.first = key + '\0';
    }
    tables_.limit_memory();
  } while (!keys.empty());
  // The log may hold a version whose collected tombstone it has lost.
  for (const auto& [id, group] : tables_.groups.get_values()) {
    if (!group.shard) continue;
    ShardMarks& marks = modify_shard(id).marks;
    marks.unverified_checkpoint_epoch =
        std::max(marks.unverified_checkpoint_epoch, std::exchange(marks.checkpoint_epoch, 0));
  }
  tables_.index_header.is_rebuilding = false;
}

}  // namespace dodeca::store
