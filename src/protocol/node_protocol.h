#pragma once

// The requests that storage nodes serve.

#include "codec/stored_block.h"
#include "common/byte_interval.h"
#include "protocol/method_id.h"
#include "record/summary_tree.h"
#include "record/write_record.h"

namespace dodeca {

// The largest number of blocks in one request or response.
inline constexpr RowIndex kMaxBlocksPerMessage = 16;

// The epoch fence. A node whose changed_epoch for the group is lower first fetches the map. A node
// whose changed_epoch is higher, before or after it executes the request, returns kStaleEpoch. So
// all successful replies to one header were produced under the same changed_epoch.
struct ShardHeader {
  ShardId shard;
  Epoch changed_epoch = 0;
};

// Stores blocks of a blob that is still being uploaded. Counts toward no quorum, and is fenced only
// if the node does not own the slot. May return before the blocks are durable: only has_pieces of
// the later stage vouches for them.
struct PutBlocksRequest {
  static constexpr MethodId kMethod = MethodId::kPutBlocks;
  using Response = EmptyResponse;

  ShardHeader header;
  BlobId blob;
  Epoch begin_epoch = 0;
  std::vector<Block> blocks;
  // The blocks restore a superseded version, so the owner keeps them only while they are read.
  bool is_superseded = false;
  std::optional<PlacementHash> placement_hash;  // Of the key, which selects the child of a split.
  // Only from a re-encoding: the bytes of the owner's piece from these blocks on. The owner refuses
  // them with kNoSpace if clients may need that space.
  std::uint64_t reencoded_size = 0;
};

// The result of the repair that a writer has asked for, if pieces are still missing.
enum class RepairOutcome : std::uint8_t {
  kNoProgress,
  kProgress,  // The owner has repaired some linked blobs, and continues in the next request.
  kBlobLost,  // A linked blob has fewer than 8 pieces.
};

// The epoch and the counter that a staged write intends to put into its tag.
struct TagProposal {
  void merge_proposal(const TagProposal& other) {
    epoch = std::max(epoch, other.epoch);
    time_ms = std::max(time_ms, other.time_ms);
  }

  Epoch epoch = 0;
  std::uint64_t time_ms = 0;
  // Retired. Only processes of release 0.3 set it.
  std::optional<std::uint64_t> min_unconditional_time_ms;
};

// Returns whether the owners keep a queue of the writes of `key`.
inline bool has_queue(const ObjectKey& key) {
  return key.kind == KeyKind::kObject || key.kind == KeyKind::kPart ||
         key.kind == KeyKind::kVersion;
}

// The position of a request in the queue of its key. It is the tag of an unconditional write.
struct Ticket {
  Epoch epoch = 0;
  std::uint64_t counter = 0;
  WriteId id;  // Of the request's first record.

  auto operator<=>(const Ticket&) const = default;
};

// What each stage and query of a write states. An owner keeps the highest ticket.
struct QueueEntry {
  Ticket ticket;
  Duration request_age{};
  bool is_ordered = false;   // Paxos chooses it.
  bool has_own_tag = false;  // It may commit with its ticket, instead of directly after a base.
  bool changes_only_tags = false;
  bool selects_latest_version = false;  // It changes a version, and also enters the name's queue.
  bool is_queued_by_ticket = false;  // From kFeatureVersion5. Otherwise arrivals order the queue.
  std::uint64_t connection_id = 0;   // See RequestArrival.
  bool removes_numbered_version = false;  // No write can undo that, so its arrival does not count.
};

// The queue of a key, as it concerns one write.
struct QueueState {
  // Since the latest arrival among the writes that it may undo, or all but the tag revisions.
  Duration idle_time{};
  Duration modification_idle_time{};
  Duration memory_age{};  // The idle times omit the arrivals before this.
  // Changes when the write raises its ticket or enters again. Only then can its idle times fall.
  std::uint64_t ticket_number = 0;
  // The running writes for which it must wait. An unconditional write waits only for ordered ones.
  std::uint32_t predecessor_count = 0;
  bool has_stalled_predecessor = false;  // One that no longer runs, and has its own tag.
  bool has_pending_write = false;        // A running unconditional write that it may undo.
  bool is_overtaken = false;             // By an ordered write, while it did not run.
  // The next two are only for an ordered write without its own tag, and cover the queue of the
  // name. No earlier write whose stage the owner has or had commits with a higher ticket.
  std::optional<Ticket> max_earlier_ticket;
  // Of the unconditional predecessors that no longer run. One without an id is above those that the
  // owner may have forgotten.
  std::vector<Ticket> stalled_tickets;
  std::uint32_t earlier_write_count = 0;   // The running ones, of any kind.
  bool has_replacing_predecessor = false;  // A running one that is no revision.
};

struct PutWriteResponse {
  bool is_synced = false;
  // Every block of the write's blobs is durable, or a saved higher version supersedes the write.
  bool has_pieces = false;
  std::optional<Tag> highest_tag;   // Of the key, after the request.
  bool has_other_versions = false;  // The key has a version besides this write's.
  RepairOutcome repair_outcome = RepairOutcome::kNoProgress;
  // The merged tickets and proposals of the other writes of the key that are not committed yet.
  std::optional<TagProposal> concurrent_proposal;
  // GetTagResponse::has_staged_writes was false at the time of `highest_tag`.
  bool is_free_of_stages = false;
  bool has_earlier_write = false;         // A staged write could be a predecessor; see KeyHistory.
  std::optional<WallTime> wall_time;      // Of the owner, for a stage from kFeatureVersion4.
  std::optional<QueueState> queue_state;  // For a queue_entry. A node of release 0.4 omits it.
  bool is_disputed = false;  // For an unconditional version, in any of its keys. See ReadResponse.
};

// Merges `record` into the owner's durable state. By the state of the record this is a stage, a
// commit or write-back, or a "saved" notice. It is idempotent. An owner that lacks pieces of the
// record repairs them in the background.
struct PutWriteRequest {
  static constexpr MethodId kMethod = MethodId::kPutWrite;
  static constexpr bool kIsRelayed = true;
  using Response = PutWriteResponse;

  ShardHeader header;
  WriteRecord record;
  std::vector<Block> blocks;  // Of the blob whose id is record.id.
  // The writer waits for this owner: it tries to repair missing pieces before it replies.
  bool should_repair = false;
  // Distinguishes a write-back from a commit, which the write horizon and a bucket's deletion mark
  // refuse. A write-back or notice must keep the changed_epoch at which its record was seen.
  bool is_write_back = false;
  // The owner may have stored the record under an earlier map. It then replies without a sync.
  bool is_repeated = false;
  std::optional<TagProposal> proposal;  // Only in a stage.
  // For a staged deletion: another owner has a version of the key, so the quota must not refuse it.
  bool is_key_stored = false;
  // Since the client's request arrived at the gateway. A stage omits it once the write has a tag.
  std::optional<Duration> request_age;
  std::optional<QueueEntry> queue_entry;  // Only in a stage.
};

// For how long after its stage or its last HistoryQuery an owner counts a write as running.
inline constexpr Duration kRunningWriteTimeout = 1s;

// Asks for the writes of a key that arrived before or after the request of the staged write
// `write_id`.
struct HistoryQuery {
  WriteId write_id;
  Duration request_age{};
  // The write waits for its predecessors, and overtakes the earlier writes that no longer run.
  bool is_ordered = false;
  bool ignores_tag_revisions = false;  // For KeyHistory::version_delay.
  bool has_failed = false;             // The write no longer runs, and needs no answer.
  bool has_no_effect = false;          // With has_failed: it has sent no commit and no proposal.
  std::optional<QueueEntry> queue_entry;
  bool is_before_stage = false;  // From kFeatureVersion5. It asks for the tickets of the others.
};

// By how much the latest other write of each kind arrived later. Negative if it arrived earlier,
// and empty if the owner remembers none.
struct KeyHistory {
  std::optional<Duration> version_delay;                // Of the finished ones. For release 0.4.
  std::optional<Duration> unconditional_version_delay;  // Of those that became the highest version.
  std::optional<Duration> pending_write_delay;          // Of the staged ones. For release 0.4.
  std::uint32_t predecessor_count = 0;                  // See QueueState.
  std::optional<QueueState> queue_state;  // For a queue_entry. A node of release 0.4 omits it.
  std::optional<TagProposal> concurrent_proposal;  // See PutWriteResponse and is_before_stage.
};

struct GetTagResponse {
  bool is_synced = false;
  std::optional<Tag> highest_tag;
  bool has_staged_writes = false;  // A write of the key is staged, and not known to be committed.
  std::optional<KeyHistory> history;      // If asked for. A node of release 0.3 omits it.
  std::vector<VersionId> staged_tickets;  // From GetTagRequest::min_staged_ticket on.

  bool omits_last_field() const { return staged_tickets.empty(); }
};

// Validates a cached version, or orders a delayed write.
struct GetTagRequest {
  static constexpr MethodId kMethod = MethodId::kGetTag;
  static constexpr bool kIsRelayed = true;
  using Response = GetTagResponse;

  ShardHeader header;
  ObjectKey key;
  std::optional<HistoryQuery> history_query;
  std::optional<VersionId> min_staged_ticket;  // From kFeatureVersion5. See WriteRecord::ticket.

  bool omits_last_field() const { return !min_staged_ticket; }
};

// A byte range of an object whose size the requester may not know.
struct ByteRange {
  // If `offset` is empty, the range is the last `length` bytes. Both are clipped to the object.
  std::optional<std::uint64_t> offset = 0;
  std::uint64_t length = UINT64_MAX;
};

// The result is empty if `range` selects no byte.
constexpr ByteInterval resolve_range(const ByteRange& range, std::uint64_t object_size) {
  const std::uint64_t begin = range.offset ? std::min(*range.offset, object_size)
                                           : object_size - std::min(range.length, object_size);
  return {begin, begin + std::min(range.length, object_size - begin)};
}

struct ReadResponse {
  bool is_synced = false;
  std::optional<WriteRecord> record;  // The highest version of the key.
  bool has_pieces = false;            // The owner holds every block of the record's blobs.
  // Intact blocks, by ascending row, of the blob that contains the first byte of the range.
  std::vector<Block> blocks;
  bool omits_blob_list = false;        // Of `record`, because of ReadRequest::max_blob_count.
  std::vector<StoredRun> stored_runs;  // May replace `blocks`. Keep it last, to save a send.
  // A rebase of another version may replace `record`, or its absence. See docs/protocol/rebase.md.
  bool is_disputed = false;

  bool omits_last_field() const { return !is_disputed; }
};

// Of a client's read. An owner returns kOverloaded instead of asking its disk too late for that.
inline constexpr Duration kReadRequestTimeout = 10s;

// Step 1 of a read. Returns the blocks of up to `max_row_count` rows from the start of `range`.
struct ReadRequest {
  static constexpr MethodId kMethod = MethodId::kRead;
  static constexpr bool kIsRelayed = true;
  using Response = ReadResponse;

  ShardHeader header;
  ObjectKey key;
  ByteRange range;
  RowIndex max_row_count = 0;
  std::uint32_t max_blob_count = UINT32_MAX;  // A longer blob list is omitted.
  bool accepts_stored_runs = false;           // See GetBlocksRequest.
};

struct GetBlocksResponse {
  std::vector<Block> blocks;  // The requested blocks that are present and intact, by ascending row.
  std::vector<StoredRun> stored_runs;  // May replace `blocks`. Keep it last, to save a send.
};

// Served by the owner and the previous holder of the slot. Blocks are immutable and verified, so
// header.changed_epoch is only a lower bound. Any request, also one with no rows,
// keeps a superseded blob readable for another kBlobRetention.
struct GetBlocksRequest {
  static constexpr MethodId kMethod = MethodId::kGetBlocks;
  using Response = GetBlocksResponse;

  ShardHeader header;
  BlobId blob;
  RowIndex first_row = 0;
  RowIndex row_count = 0;
  // The holder may send cached blocks without reading them. If one is corrupt, the requester asks
  // for it again without this flag, which makes the holder discard and repair it.
  bool accepts_stored_runs = false;
  // The requester will ask for this many rows from `first_row` on, so a holder that has to ask its
  // disk reads them at once. At most kMaxStripeRowCount.
  RowIndex prefetch_row_count = 0;
};

inline constexpr Duration kBlobRetention = 30s;

struct LocateResponse {
  bool is_synced = false;
  std::optional<WriteRecord> record;  // The highest version of the key.
  bool has_verified_pieces = false;   // Every block of the record was read and is intact.
};

struct LocateRequest {
  static constexpr MethodId kMethod = MethodId::kLocate;
  using Response = LocateResponse;

  ShardHeader header;
  ObjectKey key;
};

struct AuditedRecord {
  WriteRecord record;
  bool is_intact = false;
  // Unless is_intact, the disjoint ranges [first, end) of the rows without an intact block. Rows
  // are numbered across all blobs. A node that omits this counts as lacking every row.
  std::optional<std::vector<std::pair<std::uint64_t, std::uint64_t>>> missing_row_ranges;
};

struct AuditResponse {
  std::uint64_t record_count = 0;
  std::uint64_t verified_bytes = 0;
  std::vector<ObjectKey> damaged_keys;        // A block was missing or corrupt.
  std::optional<WriteId> next_cursor;         // Empty after the last page.
  std::vector<ObjectKey> lost_keys;           // The damaged keys that cannot be decoded.
  bool has_missing_sources = false;           // It may not know the records of every other owner.
  std::vector<AuditedRecord> object_records;  // If requested.
};

// Reads and verifies one page of the version records of an owner's shard. For the first page, the
// owner first pulls the records of all 11 other owners, and fails if one does not reply.
struct AuditRequest {
  static constexpr MethodId kMethod = MethodId::kAudit;
  using Response = AuditResponse;

  ShardHeader header;
  std::optional<WriteId> cursor;
  bool allows_missing_sources = false;  // A failed pull is reported instead of returned.
  bool lists_objects = false;
};

// Tests the connection to a node.
struct PingRequest {
  static constexpr MethodId kMethod = MethodId::kPing;
  using Response = EmptyResponse;
};

}  // namespace dodeca
