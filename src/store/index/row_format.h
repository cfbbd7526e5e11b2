#pragma once

// The stored forms of the values of the cached tables. Rows are written in the compact encoding.
// One of format version 1 can be decoded at any time, because its first byte differs.

#include "runtime/index_batch.h"
#include "store/index/index_schema.h"

namespace dodeca::store {

void add_row(IndexBatch& batch, std::string_view key, const IdEntry& entry);
void add_row(IndexBatch& batch, std::string_view key, const ObjectKeyEntry& entry);
void add_row(IndexBatch& batch, std::string_view key, const SummaryEntry& entry);

// Each returns false if `bytes` are malformed. Requires: `entry` is empty.
bool decode_row(std::string_view key, std::string_view bytes, IdEntry& entry);
bool decode_row(std::string_view key, std::string_view bytes, ObjectKeyEntry& entry);
bool decode_row(std::string_view key, std::string_view bytes, SummaryEntry& entry);

// Records what a listing shows of `record`. Requires: it is the highest version of `entry`.
void set_highest_version(ObjectKeyEntry& entry, const WriteRecord& record);
// Returns nothing if `entry` does not have that. `key` is the key of `entry`.
std::optional<VersionSummary> find_highest_summary(std::string_view key,
                                                   const ObjectKeyEntry& entry);

}  // namespace dodeca::store
