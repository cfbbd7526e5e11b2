#include "object/consensus/commands/abort.h"

#include "object/consensus/commands/withdrawal.h"
#include "object/consensus/paxos_driver.h"
#include "object/multipart/later_part_check.h"
#include "object/rounds/stage_round.h"
#include "record/staged_expiry.h"
#include "record/upload_tombstone.h"

namespace dodeca {
namespace {

constexpr Duration kProbeTimeout = 3s;

// Names the open upload in the value. Every later ballot closes it before it adds a completion.
class AbortCommand final : public KeyCommand {
 public:
  explicit AbortCommand(UploadId upload_id) : upload_id_(upload_id) {}

  Task<Status> check_precondition(Proposer& proposer) override {
    auto tombstone = co_await proposer.prepare_upload_tombstone(upload_id_);
    DODECA_CO_RETURN_IF_ERROR(tombstone);
    if (!*tombstone) co_return make_closed_upload_error();
    tombstone_ = std::move(**tombstone);
    mark_as_abort(tombstone_);
    co_return Status{};
  }

  Task<Status> extend_value(Proposer& proposer) override {
    DODECA_CO_RETURN_IF_ERROR(co_await check_no_later_part(proposer, upload_id_));
    proposer.paxos.set_aborted_upload(upload_id_);
    has_proposed_ = true;
    co_return Status{};
  }

  // Gets the abort chosen, and commits its tombstone on a write quorum.
  Task<Status> run_under_horizon(Proposer& proposer) {
    Status status = co_await run_key_command(proposer, *this);
    if (has_error_code(status, ErrorCode::kNotFound) && has_proposed_)
      status = co_await check_closed_by_abort(proposer);
    // kSuperseded would promise that the abort has no effect.
    if (has_error_code(status, ErrorCode::kSuperseded) && has_proposed_)
      co_return make_error(ErrorCode::kUnavailable, "{}", status.error().message);
    DODECA_CO_RETURN_IF_ERROR(status);
    DODECA_CO_RETURN_IF_ERROR(co_await proposer.registers.commit_record(tombstone_));
    co_return Status{};
  }

 private:
  // The ballot that has preempted the own one may have finished this abort.
  Task<Status> check_closed_by_abort(Proposer& proposer) const {
    const auto record = co_await proposer.registers.read_record(tombstone_.key);
    DODECA_CO_RETURN_IF_ERROR(record);
    if (!*record) co_return make_interruption_error("a checkpoint has passed the abort");
    if (!is_abort(**record)) co_return make_closed_upload_error();
    co_return Status{};
  }

  UploadId upload_id_;
  WriteRecord tombstone_;
  bool has_proposed_ = false;
};

Task<Status> begin_abort(Proposer& proposer, ObjectKey upload_key) {
  ClusterConnection& connection = proposer.connection;
  DODECA_CO_RETURN_IF_ERROR(
      co_await connection.probe_majority(connection.get_runtime().get_time() + kProbeTimeout));
  // The epoch of an outdated map may already be below the write horizon.
  DODECA_CO_RETURN_IF_ERROR(
      co_await connection.fetch_recent_map(connection.get_runtime().get_time() + kProbeTimeout));
  co_return co_await proposer.begin_without_write({upload_key.bucket, upload_key.name});
}

Task<Status> choose_abort(Proposer& proposer, UploadId upload_id) {
  AbortCommand command(upload_id);
  while (true) {
    Status status = co_await command.run_under_horizon(proposer);
    if (status || !proposer.refresh_horizon()) co_return status;
  }
}

}  // namespace

Task<Status> run_abort(ReadContext& context, ObjectKey upload_key, Requester* requester) {
  Proposer proposer(context);
  proposer.requester = requester;
  DODECA_CO_RETURN_IF_ERROR(co_await begin_abort(proposer, upload_key));
  co_return co_await choose_abort(proposer, upload_key.upload_id);
}

Task<Status> run_expiry_abort(ReadContext& context, ObjectKey upload_key, ExpiryCheck check) {
  ClusterConnection& connection = context.connection;
  Proposer proposer(context);
  DODECA_CO_RETURN_IF_ERROR(co_await begin_abort(proposer, upload_key));
  WriteRecord stage{proposer.record.id,
                    proposer.record.begin_epoch,
                    upload_key,
                    {},
                    Version{.is_tombstone = true}};
  mark_as_expiry(stage, connection.get_map()->header.feature_version);
  proposer.refresh_horizon();
  if (is_expiry(stage)) {
    DODECA_CO_RETURN_IF_ERROR(co_await proposer.registers.run_round(
        [&](const GroupRoute& route, bool) { return stage_record(connection, route, stage); }));
  }
  DODECA_CO_RETURN_IF_ERROR(co_await check());
  DODECA_CO_RETURN_IF_ERROR(co_await choose_abort(proposer, upload_key.upload_id));
  if (is_expiry(stage)) std::ignore = co_await commit_withdrawal(proposer, std::move(stage));
  co_return Status{};
}

}  // namespace dodeca
