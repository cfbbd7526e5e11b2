#pragma once

// A naive in-memory implementation of the contract in store/store.h.

#include <map>
#include <set>

#include "store/store.h"

namespace dodeca {

struct ShardModel {
  bool is_linked(const BlobId& blob) const {
    return std::ranges::any_of(writes, [&](const auto& entry) {
      return std::ranges::count(entry.second.blobs, blob, &BlobReference::id) > 0;
    });
  }
  bool has_pieces(const WriteRecord& record) const {
    return std::ranges::all_of(record.blobs, [&](const BlobReference& blob) {
      return rows.contains(blob.id) && rows.at(blob.id).size() == get_row_count(blob.size);
    });
  }
  // Returns the committed and saved writes of `key` by tag.
  std::map<Tag, WriteRecord> find_versions(const ObjectKey& key) const {
    std::map<Tag, WriteRecord> versions;
    for (const auto& [id, record] : writes) {
      if (record.key == key && record.version) versions[record.version->tag] = record;
    }
    return versions;
  }

  bool has_staged_writes(const ObjectKey& key) const {
    return std::ranges::any_of(writes, [&](const auto& entry) {
      return entry.second.key == key && !entry.second.version;
    });
  }

  void add_blocks(const BlobId& blob, const std::vector<Block>& blocks) {
    for (const Block& block : blocks) rows[blob].insert(block.row);
  }
  PutWriteResult put_write(const WriteRecord& record, const std::vector<Block>& blocks) {
    add_blocks(record.id, blocks);
    if (!writes.contains(record.id) || writes[record.id].get_state() < record.get_state()) {
      writes[record.id] = record;
    }
    remove_superseded_writes(record.key);
    const std::map<Tag, WriteRecord> versions = find_versions(record.key);
    PutWriteResult result{.has_pieces = writes.contains(record.id) && has_pieces(record),
                          .is_superseded = !writes.contains(record.id),
                          .has_staged_writes = has_staged_writes(record.key)};
    for (const auto& [tag, version] : versions) {
      result.highest_tag = tag;
      result.has_other_versions |= version.id != record.id;
    }
    return result;
  }
  void remove_superseded_writes(const ObjectKey& key) {
    const std::map<Tag, WriteRecord> versions = find_versions(key);
    Tag highest_saved_tag;
    for (const auto& [tag, record] : versions) {
      if (record.is_saved) highest_saved_tag = tag;
    }
    for (const auto& [tag, record] : versions) {
      if (tag >= highest_saved_tag) break;
      writes.erase(record.id);
      for (const BlobReference& blob : record.blobs) {
        if (!is_linked(blob.id)) rows.erase(blob.id);
      }
    }
  }

  bool operator==(const ShardModel&) const = default;

  ShardMarks marks;
  std::map<WriteId, WriteRecord> writes;
  std::map<BlobId, std::set<RowIndex>> rows;
};

using StoreModel = std::map<ShardId, ShardModel>;

}  // namespace dodeca
