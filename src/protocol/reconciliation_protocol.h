#pragma once

// The requests with which a node reads the write records and the pieces of a shard from another.

#include "common/work_class.h"
#include "protocol/node_protocol.h"
#include "record/unlinked_blob.h"

namespace dodeca {

inline constexpr std::size_t kWritePageSize = 1024;
inline constexpr std::size_t kMaxRecordsPerResponse = 256;
inline constexpr RowIndex kMaxRowsPerFetch = 128;
inline constexpr RowIndex kMaxRowsPerFetchBeforeVersion4 = 64;

struct ShardSummary {
  bool is_synced = false;
  bool has_synced_as_owner = false;  // It has completed a sync since it got the slot.
  std::uint64_t root_hash = 0;
  std::uint64_t write_count = 0;
  Epoch omitted_stage_epoch = 0;             // See ShardState.
  std::optional<std::uint64_t> fenced_hash;  // Of a synced owner. See ShardState::get_fenced_hash.
};

// The state of the requester. An owner whose root hash differs pulls from it shortly afterwards.
struct SummaryOffer {
  SlotIndex slot = 0;
  std::uint64_t root_hash = 0;
};

struct GetSummaryRequest {
  static constexpr MethodId kMethod = MethodId::kGetSummary;
  using Response = ShardSummary;

  ShardHeader header;
  std::optional<SummaryOffer> offer;
  // For a checkpoint: the owner first adopts this map and finishes the writes that it has admitted,
  // so that it never gets another record begun before the map's write horizon from a writer.
  Epoch checkpoint_epoch = 0;
};

struct ListChildrenResponse {
  std::vector<RangeSummary> children;
  std::uint64_t log_position = 0;  // The end of the node's SavedKeyLog.
  // For the root: the children of its last child, then those of the last of these. Nearly every
  // pull needs them. An older node omits them.
  std::vector<std::vector<RangeSummary>> newest_descendants;
};

struct ListChildrenRequest {
  static constexpr MethodId kMethod = MethodId::kListChildren;
  using Response = ListChildrenResponse;

  ShardHeader header;
  SummaryRange parent;
};

// Returns up to kWritePageSize writes, from `first_id` to the last with `last_timestamp_us`.
struct ListWritesRequest {
  static constexpr MethodId kMethod = MethodId::kListWrites;
  using Response = std::vector<WriteSummary>;

  ShardHeader header;
  WriteId first_id;
  std::uint64_t last_timestamp_us = 0;
};

struct GetWritesResponse {
  // The response covers this many leading ids, and omits the writes that no longer exist.
  std::uint32_t processed_count = 0;
  std::vector<WriteRecord> records;
};

struct GetWritesRequest {
  static constexpr MethodId kMethod = MethodId::kGetWrites;
  using Response = GetWritesResponse;

  ShardHeader header;
  std::vector<WriteId> ids;
};

// Positions in a node's SavedKeyLog. The fence rejects those of an earlier process.
struct LogInterval {
  std::uint64_t first_position = 0;
  std::optional<std::uint64_t> end_position;  // Exclusive. The default is the end of the log.
};

struct GetSuccessorsResponse {
  std::vector<WriteRecord> records;
  std::optional<LogInterval> remaining_interval;  // If the response is full. It has an end.
};

// Returns the present saved version of each of the shard's keys in `interval`. For a part whose
// upload is closed, that is the upload's tombstone. Fails if the log has dropped one of the
// entries.
struct GetSuccessorsRequest {
  static constexpr MethodId kMethod = MethodId::kGetSuccessors;
  using Response = GetSuccessorsResponse;

  ShardHeader header;
  LogInterval interval;
};

struct GetPiecesResponse {
  // For each range, the blocks that are present and intact, by ascending row.
  std::vector<std::vector<Block>> blocks;
};

// Served by the owner and the previous holder of the slot. A response that lacks a block is fenced,
// so that absence is evidence.
struct GetPiecesRequest {
  static constexpr MethodId kMethod = MethodId::kGetPieces;
  using Response = GetPiecesResponse;

  ShardHeader header;
  std::vector<BlobRows> ranges;     // With at most kMaxRowsPerFetch rows in total.
  std::uint32_t rebuild_bytes = 0;  // The size of the blocks, if they count as rebuild traffic.
  WorkClass work_class = WorkClass::kUrgent;
};

// Served like GetPiecesRequest; see Store::list_unlinked_blobs.
struct ListUnlinkedBlobsRequest {
  static constexpr MethodId kMethod = MethodId::kListUnlinkedBlobs;
  static constexpr std::size_t kPageSize = 256;
  using Response = std::vector<UnlinkedBlob>;

  ShardHeader header;
  UnlinkedBlob first;
};

// Served like GetPiecesRequest; see Store::list_superseded_blobs.
struct ListSupersededBlobsRequest {
  static constexpr MethodId kMethod = MethodId::kListSupersededBlobs;
  using Response = std::vector<SupersededBlob>;

  ShardHeader header;
  bool includes_unrenewed = false;
};

enum class ExchangeKind : std::uint8_t { kAntiEntropy, kBarrier };

struct ExchangeRound {
  ExchangeKind kind = ExchangeKind::kAntiEntropy;
  std::uint64_t number = 0;  // The epoch of a barrier.

  auto operator<=>(const ExchangeRound&) const = default;
};

// In a barrier, the root hash of an owner that is synced and previously synced under
// `changed_epoch`. For anti-entropy, the settled hash of HashHistory and no epoch.
struct ShardDigest {
  ShardId shard;
  Epoch changed_epoch = 0;
  std::uint64_t hash = 0;
};

// The slots of a group whose owners have sent one hash.
struct DigestClass {
  std::uint64_t hash = 0;
  SlotSet slots;
};
using DigestClasses = std::vector<DigestClass>;

// See node/reconciliation/digest_exchange.h. The relay replies when all nodes have sent theirs, or
// after a timeout.
struct ExchangeDigestsRequest {
  static constexpr MethodId kMethod = MethodId::kExchangeDigests;
  using Response = std::vector<DigestClasses>;

  ExchangeRound round;
  NodeId sender = kNoNode;
  std::vector<ShardDigest> digests;
};

}  // namespace dodeca
