#pragma once

// The requests with which a node reads the write records of a shard from its owner.

#include "client/node_protocol.h"

namespace dodeca {

inline constexpr std::size_t kLeafPageSize = 1024;

struct ShardSummary {
  bool is_synced = false;
  bool is_tenured = false;  // It has completed a sync since it got the slot.
  std::uint64_t root_hash = 0;
};

// The state of the requester. An owner whose root hash differs pulls from it shortly afterwards.
struct SummaryOffer {
  SlotIndex slot = 0;
  std::uint64_t root_hash = 0;
};

struct GetSummaryRequest {
  static constexpr MethodId kMethod = 100;
  using Response = ShardSummary;

  ShardHeader header;
  std::optional<SummaryOffer> offer;
  // For a checkpoint: the owner first adopts this map and finishes the writes that it has admitted,
  // so that it never gets another record begun before the map's write horizon from a writer.
  Epoch checkpoint_epoch = 0;
};

struct ListChildrenRequest {
  static constexpr MethodId kMethod = 101;
  using Response = std::vector<RangeSummary>;

  ShardHeader header;
  SummaryRange parent;
};

// Returns up to kLeafPageSize writes, from `first_id` to the end of its leaf range.
struct ListLeafRequest {
  static constexpr MethodId kMethod = 102;
  using Response = std::vector<WriteSummary>;

  ShardHeader header;
  WriteId first_id;
};

struct GetWritesResponse {
  // The response covers this many leading ids, and omits the writes that no longer exist.
  std::uint32_t processed_count = 0;
  std::vector<WriteRecord> records;
};

struct GetWritesRequest {
  static constexpr MethodId kMethod = 103;
  using Response = GetWritesResponse;

  ShardHeader header;
  std::vector<WriteId> ids;
};

}  // namespace dodeca
