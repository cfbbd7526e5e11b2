#pragma once

#include "common/eviction_list.h"
#include "common/feature_version.h"
#include "protocol/node_protocol.h"

namespace dodeca {

// The proposals of the writes that are staged on this node and not committed, so that overlapping
// writes of a key learn each other's dates. Only dates depend on it, so it is in memory.
class ProposalTable {
 public:
  // What the table needs of a request, which outlives the request's record.
  struct Update {
    std::uint64_t key_hash = 0;
    WriteId write_id;
    std::optional<TagProposal> concurrent_proposal;  // For the response to a stage.
    std::optional<TagProposal> committed_proposal;
  };

  // Must precede the lookup of the key's highest tag.
  Update begin_update(const PutWriteRequest& request, TimePoint now,
                      FeatureVersion feature_version);
  // Requires: the store shows the record of the request.
  void finish_update(const Update& update);
  // Returns the tag and the date of the highest conditional write or revision of the request's key
  // whose commit has begun, or null. The store may not show it yet.
  const Version* find_last_revision(const PutWriteRequest& request);

 private:
  static constexpr std::size_t kMaxKeyCount = 16384;
  static constexpr std::size_t kMaxPendingWriteCount = 256;  // Per key.
  // For this long, an abandoned write limits the dates of its key's conditional writes. A later
  // commit gets a date correction, which needs feature version 3.
  static constexpr Duration kPendingWriteTimeout = 2s;
  static constexpr Duration kUncorrectedPendingWriteTimeout = 30s;

  // An unconditional write.
  struct PendingWrite {
    WriteId id;
    std::uint64_t time_ms = 0;
    TimePoint stage_time;
  };
  struct Entry {
    TagProposal proposal;
    std::optional<WriteId> only_write;  // Empty if several writes have contributed.
    std::vector<PendingWrite> pending_writes;
  };

  LruMap<std::uint64_t, Entry> entries_{kMaxKeyCount};
  LruMap<std::uint64_t, Version> last_revisions_{kMaxKeyCount};
};

}  // namespace dodeca
