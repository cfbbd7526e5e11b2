#pragma once

#include "cluster/cluster_connection.h"

namespace dodeca {

// Makes the head of `key` show the latest version of its history as of the call or later, with its
// present attributes. It writes nothing if the head does so already.
Task<Status> refresh_head(ClusterConnection& connection, ObjectKey key);

// Returns whether `head` is a link to an earlier version than the latest. The commit of a failed
// write can enter the history below a link, and nobody refreshes the head for it.
Task<Result<bool>> hides_later_version(ClusterConnection& connection, const WriteRecord& head);

// For the result of a read of a kVersion key. A revision takes effect only once the head cannot
// show its version without it, so this refreshes the head if the writer has not. If that fails, it
// gives `record` the metadata and the lock that the head shows.
Task<Status> publish_revision(ClusterConnection& connection, WriteRecord& record);

// For an unsaved write that a read of the null version has returned. It refreshes the head if that
// is a link above the write to an earlier version, as after an interrupted rebase.
Task<Status> publish_null_version(ClusterConnection& connection, const WriteRecord& record);

// What a write of a head does once `record` is saved, and owners have replied with `highest_tag`.
Task<Status> finish_versioned_write(ClusterConnection& connection, WriteRecord record,
                                    Tag highest_tag);

}  // namespace dodeca
