#pragma once

#include "cluster/cluster_connection.h"
#include "codec/layout.h"
#include "record/write_record.h"

namespace dodeca {

// Every read of a head transfers its manifest from 8 owners.
inline constexpr std::size_t kMaxPartRunCount = 256;

struct ReencodingOptions {
  BlobLayout layout = kLongestLayout;
  std::uint64_t min_tail_size = 256 << 20;  // Each tail but the last has a multiple of it.
  int min_piece_count = kSlotCount;  // Of each tail, and of the available slots of each group.
  // Awaited for each batch of the object's bytes. May be empty.
  std::function<Task<>(std::uint64_t size)> pace_bytes;
};

// Returns nothing unless `record` is a multipart object.
std::vector<PartRun> list_part_runs(const WriteRecord& record);
// Returns whether a re-encoding would gain little: `record` is small, or it has runs of at least
// 4 MiB and no more bytes in one group than a PUT has.
bool has_long_runs(const WriteRecord& record);
// Requires: `record` has a version.
bool is_reencodable(const ClusterMap& map, const WriteRecord& record);

// Rewrites the bytes of `record` as tails in random groups, verifies them, and then saves a
// revision that has them instead of its blobs. Clients see no change. Returns kNotFound if the
// object has been replaced. Requires: is_reencodable.
Task<Result<Version>> reencode_object(ClusterConnection& connection, WriteRecord record,
                                      ReencodingOptions options);

}  // namespace dodeca
