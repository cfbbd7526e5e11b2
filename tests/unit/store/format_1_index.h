#pragma once

// Writes the index rows of format version 1, which a store only reads.

#include "simulated_store.h"
#include "store/index/row_format.h"
#include "store/log/compact_coder.h"

namespace dodeca::store {

inline std::string encode_format_1_row(IdEntry entry) {
  if (entry.write) {
    entry.write->encoded_record =
        serialize(decode_write_record(entry.write->encoded_record).value());
  }
  return serialize(entry);
}

inline std::string encode_format_1_row(const ObjectKeyEntry& entry) {
  return serialize(ObjectKeyEntry{entry.versions, entry.is_lowest_saved, entry.staged_write_count});
}

// Kills the store's process and converts its index, so that the next start migrates every row.
// Requires: the store has no fast directory.
inline void convert_index_to_format_1(SimulatedStore& store) {
  store.crash_process(CrashMode::kKill);
  const auto index = store.run_task(store.directory->open_index("index", nullptr)).value();
  IndexBatch batch;
  const auto convert_row = [&](std::string_view key, std::string_view bytes, auto entry) {
    EXPECT_TRUE(decode_row(key, bytes, entry));
    batch.add_update({key, encode_format_1_row(entry)});
  };
  const SimulatedDisk::Snapshot snapshot = store.disk.take_snapshot();
  const auto cursor =
      snapshot.indexes.at("index").create_cursor("~", [](auto /*key*/) { return Status(); });
  for (cursor->seek(""); cursor->is_valid(); cursor->advance()) {
    const std::string_view key = cursor->get_key();
    const std::string_view bytes = cursor->get_value();
    if (key[0] == 'E') convert_row(key, bytes, IdEntry());
    if (key.find_first_of("KMP") == 0) convert_row(key, bytes, ObjectKeyEntry());
    if (key.find_first_of("kmp") == 0) {
      convert_row(toggle_hidden_key(key), bytes, ObjectKeyEntry());
      batch.add_update({key, std::nullopt});
    }
    if (key[0] != 'C') continue;
    auto header = deserialize<IndexHeader>(bytes).value();
    header.format_version = kFeatureVersion1;
    header.is_migrated = false;
    header.migration_cursor.clear();
    batch.add_update({key, serialize(header)});
  }
  EXPECT_TRUE(index->apply(std::move(batch)));
  EXPECT_TRUE(store.run_task(index->flush()));
}

}  // namespace dodeca::store
