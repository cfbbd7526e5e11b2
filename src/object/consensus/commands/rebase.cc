#include "object/consensus/commands/rebase.h"

#include "common/rare_path.h"
#include "object/consensus/paxos_driver.h"
#include "object/consensus/write_recovery.h"
#include "object/rounds/stage_round.h"
#include "record/register_key.h"
#include "record/version_date.h"
#include "record/version_history.h"

namespace dodeca {
namespace {

// Each further attempt follows a write that has replaced the base, or a failed stage.
constexpr int kMaxAttemptCount = 8;

Task<Status> write_rebase_register(Proposer& proposer, Tag bound) {
  WriteRecord record{proposer.draw_record_id(),
                     proposer.record.begin_epoch,
                     make_register_key(proposer.record.key, Register::kRebase),
                     {},
                     Version{.is_tombstone = true}};
  assign_derived_tag(*record.version, WriteKind::kConditional, std::move(bound), {0, record.id});
  co_return (co_await proposer.registers.commit_record(std::move(record))).map([](const Tag&) {});
}

// Returns a staged copy of `source` above `bound`, or kAlreadyExists if an owner has a version
// above that of `source`. Requires: the ballot is promised.
Task<Result<WriteRecord>> stage_rebase(Proposer& proposer, WriteRecord source, Tag bound) {
  const WriteRecord& writer = proposer.record;
  // So no checkpoint collects the register, or a higher tombstone, while the copy can commit.
  bound = std::max(bound, Tag{writer.begin_epoch});
  // The conditional successors of the head must supersede the null version.
  if (writer.key.version_id == kNullVersionId) {
    DODECA_CO_RETURN_IF_ERROR(co_await rebase_key(proposer.context, make_head_key(writer.key),
                                                  bound, writer.begin_epoch));
  }
  const Result<WriteId> id = co_await proposer.draw_copy_id();
  DODECA_CO_RETURN_IF_ERROR(id);
  const Tag source_tag = source.version->tag;
  WriteRecord copy{*id, writer.begin_epoch, writer.key, std::move(source.blobs),
                   std::move(source.version)};
  assign_derived_tag(*copy.version, WriteKind::kConditional, bound,
                     {get_time_bound_ms(source_tag) + 1, *id});
  copy.version->kind = WriteKind::kRebase;

  // In this order, an owner of both rounds disputes each version that its response lacks.
  DODECA_CO_RETURN_IF_ERROR(co_await write_rebase_register(proposer, std::move(bound)));
  SlotSet higher_slots;
  const auto observe_response = [&](SlotIndex slot, const PutWriteResponse& response) {
    if (response.is_synced && response.highest_tag > source_tag) higher_slots.insert(slot);
  };
  const Status status = co_await proposer.registers.run_round([&](const GroupRoute& route, bool) {
    return stage_record(proposer.connection, route, copy, observe_response);
  });
  if (higher_slots.empty()) co_return status.map([&] { return std::move(copy); });
  count_rare_path("rebase finishes a partial commit");
  DODECA_CO_RETURN_IF_ERROR(co_await proposer.registers.read_unsettled_record(higher_slots));
  co_return make_error(ErrorCode::kAlreadyExists, "a write has replaced the base of the rebase");
}

class RebaseCommand final : public KeyCommand {
 public:
  explicit RebaseCommand(Tag bound) : bound_(std::move(bound)) {}

  // A checkpoint has copied each commit from before its horizon to all owners.
  Task<Status> check_precondition(Proposer& proposer) override {
    const std::optional<WriteRecord>& latest = proposer.paxos.get_latest_record();
    if (bound_.epoch >= proposer.paxos.get_horizon() && (!latest || latest->version->tag < bound_))
      co_return Status{};
    co_return make_condition_error();
  }

  Task<Status> extend_value(Proposer& proposer) override {
    count_rare_path("ordered write rebases its key");
    WriteRecord source = proposer.repeat_latest_record();
    // A deleted key passes its date on.
    if (const std::optional<WriteRecord>& latest = proposer.paxos.get_latest_record()) {
      source.version->tag = latest->version->tag;
      source.version->attributes.modification_time = latest->version->attributes.modification_time;
    }
    Result<WriteRecord> copy = co_await stage_rebase(proposer, std::move(source), bound_);
    DODECA_CO_RETURN_IF_ERROR(copy);
    proposer.paxos.append_own_entry(std::move(*copy), /*has_stored_base=*/false);
    co_return Status{};
  }

 private:
  Tag bound_;
};

// Returns whether `bound` is covered.
Task<Result<bool>> run_rebase_attempt(Proposer& proposer, const Tag& bound) {
  RebaseCommand command(bound);
  const Status status = co_await run_key_command(proposer, command);
  if (has_error_code(status, ErrorCode::kConditionFailed)) co_return true;
  if (has_error_code(status, ErrorCode::kAlreadyExists)) co_return false;
  DODECA_CO_RETURN_IF_ERROR(status);
  const KeyPaxos& paxos = proposer.paxos;
  const std::optional<WriteRecord>& write = paxos.get_acceptance().last_write;
  if (!write || write->id != paxos.get_own_entry()->id) co_return false;
  co_return co_await commit_last_write(proposer, std::nullopt);
}

}  // namespace

Task<Status> rebase_key(ReadContext& context, ObjectKey key, Tag bound, Epoch begin_epoch) {
  Result<bool> is_covered = false;
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    Proposer proposer(context);
    DODECA_CO_RETURN_IF_ERROR(co_await proposer.begin_without_write(key));
    proposer.record.begin_epoch = begin_epoch;
    is_covered = co_await run_rebase_attempt(proposer, bound);
    if (is_covered == true) co_return Status{};
    if (!has_error_code(is_covered, ErrorCode::kFailedPrecondition) && !proposer.refresh_horizon())
      DODECA_CO_RETURN_IF_ERROR(is_covered);
  }
  co_return make_error(ErrorCode::kUnavailable,
                       "cannot void a stalled write of the key in attempt_count={} attempts: {}",
                       kMaxAttemptCount,
                       is_covered ? "its version keeps changing" : is_covered.error().message);
}

Task<Status> renew_rebase(Proposer& proposer) {
  const WriteRecord& write = *proposer.paxos.get_acceptance().last_write;
  Result<WriteRecord> copy = co_await stage_rebase(proposer, write, write.version->tag);
  DODECA_CO_RETURN_IF_ERROR(copy);
  proposer.paxos.replace_last_write(std::move(*copy));
  co_return Status{};
}

}  // namespace dodeca
