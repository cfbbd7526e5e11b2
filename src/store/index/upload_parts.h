#pragma once

// The index of the part writes of each multipart upload. It includes the staged ones, so that all
// owners drop the same writes when the upload closes, whichever commits they have missed.

#include "store/index/index_tables.h"

namespace dodeca::store {

// From format version 2, an upload with more part writes loses them in steps after its tombstone.
inline constexpr std::size_t kMaxPartsPerStep = 128;

// Does nothing unless `record` is the write of a part.
void set_part_write_present(IndexTables& tables, GroupId group, const WriteRecord& record,
                            bool is_present);
std::vector<WriteId> query_part_writes(IndexTables& tables, GroupId group, const UploadId& upload,
                                       std::size_t max_count = SIZE_MAX);
// Returns the key of an upload whose parts are being removed in steps, if there is one.
std::optional<std::string> find_closed_upload(IndexTables& tables);
// Returns whether `record` is the version that opens an upload, or its saved tombstone.
bool opens_upload(const WriteRecord& record);
bool closes_upload(const WriteRecord& record);
// Returns whether `key` is a part of an upload that has a saved tombstone.
bool is_part_of_closed_upload(IndexTables& tables, GroupId group, const ObjectKey& key);
// Returns whether `key` is a part of an upload whose open record is not stored.
bool is_orphaned_part(IndexTables& tables, GroupId group, const ObjectKey& key);

}  // namespace dodeca::store
