#pragma once

// The index of the part writes of each multipart upload. It includes the staged ones, so that all
// owners drop the same writes when the upload closes, whichever commits they have missed.

#include "record/upload_rules.h"
#include "store/index/index_tables.h"

namespace dodeca::store {

// An upload with more part writes loses them in steps after its tombstone.
inline constexpr std::size_t kMaxPartsPerStep = 128;

// Does nothing unless `record` is the write of a part.
void set_part_write_present(IndexTables& tables, GroupId group, const WriteRecord& record,
                            bool is_present);
std::vector<WriteId> query_part_writes(IndexTables& tables, GroupId group, const UploadId& upload,
                                       std::size_t max_count = SIZE_MAX);
// Returns the key of an upload whose parts are being removed in steps, if there is one.
std::optional<std::string> find_closed_upload(IndexTables& tables);
// Returns the entry of the upload to which `part` belongs.
const ObjectKeyEntry& get_upload_entry(IndexTables& tables, GroupId group, const ObjectKey& part);
// Returns whether `key` is a part of an upload that has a saved tombstone.
bool is_part_of_closed_upload(IndexTables& tables, GroupId group, const ObjectKey& key);

}  // namespace dodeca::store
