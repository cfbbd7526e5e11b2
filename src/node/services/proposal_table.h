#pragma once

#include "common/eviction_list.h"
#include "protocol/node_protocol.h"

namespace dodeca {

// The proposals of the writes that are staged on this node and not committed, so that a later write
// of the key gets a higher tag than a stalled one. It is in memory.
class ProposalTable {
 public:
  // What the table needs of a request, which outlives the request's record.
  struct Update {
    std::uint64_t key_hash = 0;
    std::optional<TagProposal> concurrent_proposal;  // For the response to a stage.
    std::optional<TagProposal> committed_proposal;
  };

  // Must precede the lookup of the key's highest tag.
  Update begin_update(const PutWriteRequest& request);
  // Requires: the store shows the record of the request.
  void finish_update(const Update& update);

 private:
  static constexpr std::size_t kMaxKeyCount = 16384;

  struct Entry {
    TagProposal proposal;
    std::optional<WriteId> only_write;  // Empty if several writes have contributed.
  };

  LruMap<std::uint64_t, Entry> entries_{kMaxKeyCount};
};

}  // namespace dodeca
