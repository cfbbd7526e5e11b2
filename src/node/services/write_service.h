#pragma once

#include "node/reconciliation/record_puller.h"
#include "node/repair/piece_repairer.h"
#include "node/services/reencoding_space.h"
#include "node/services/service_context.h"

namespace dodeca {

// Stores the blocks and the records that gateways send: stages, commits, write-backs and notices.
class WriteService {
 public:
  WriteService(const ServiceContext& node, RecordPuller& puller, PieceRepairer& repairer);

 private:
  using WriteResponder = Responder<PutWriteResponse>;
  // Sampled before the write: a sync that completes meanwhile may not be reflected in its result.
  struct WriteLookup {
    bool is_synced = false;
    bool may_lack_stages = true;
    KeyHistoryTable::StoredState stored_state;
    std::optional<KeyState> confirmed_state;  // Set if the store has the repeated write.
    bool is_disputed = false;                 // Only with `confirmed_state`.
  };
  // A write that the store has queued.
  struct PendingWrite {
    WriteResponder responder;
    ShardHeader header;
    bool is_commit = false;  // Of any kind of key.
    std::optional<KeyHistoryTable::Stage> stage;
    std::optional<KeyHistoryTable::Commit> commit;
    PutWriteResponse response;
    // Of a disputable commit: its version key, or else its key.
    std::optional<ObjectKey> disputable_key;
    bool is_write_back = false;
    std::unique_ptr<WriteRecord> record_to_repair;  // Null unless the request has should_repair.
    Future<Result<MutationResult>> mutation;
  };

  Task<Result<EmptyResponse>> handle_request(PutBlocksRequest request);
  // A write gets a coroutine only if it waits for a map, for a read of the index or for a repair.
  // On a CPU that many nodes share, every line of a suspended frame is a cache miss.
  void handle_write(PutWriteRequest&& request, WriteResponder responder);
  Task<> handle_delayed_write(PutWriteRequest request, WriteResponder responder);
  // Runs in an index step.
  Result<WriteLookup> look_up_write(const ShardState& shard, const PutWriteRequest& request);
  // Uses `responder` unless it fails. Requires: nothing has suspended since `lookup`.
  Status submit_write(PutWriteRequest&& request, Result<WriteLookup>&& lookup,
                      WriteResponder& responder);
  Task<> finish_writes();
  void finish_write(PendingWrite& write, Result<MutationResult>&& result);
  Task<> repair_for_writer(PendingWrite write);
  void update_key_history(const std::optional<KeyHistoryTable::Stage>& stage,
                          const std::optional<KeyHistoryTable::Commit>& commit,
                          PutWriteResponse& response);
  // Adds the dispute, which must be looked up after the store has applied the write.
  void complete_response(PendingWrite& write);
  Task<> complete_delayed_response(PendingWrite write);
  Result<bool> look_up_dispute(const PendingWrite& write);
  void send_response(PendingWrite& write, const Result<bool>& is_disputed);

  const ServiceContext node_;
  RecordPuller& puller_;
  PieceRepairer& repairer_;
  ReencodingSpace reencoding_space_;
  std::vector<PendingWrite> pending_writes_;  // In the order of their submission.
  Notifier write_submitted_;
  TaskScope tasks_;
};

}  // namespace dodeca
