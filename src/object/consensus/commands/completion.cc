#include "object/consensus/commands/completion.h"

#include "common/rare_path.h"
#include "object/multipart/later_part_check.h"
#include "object/multipart/part_listing.h"
#include "record/index_name.h"

namespace dodeca {

Task<Status> CompletionCommand::check_precondition(Proposer& proposer) {
  const WriteRecord* object = proposer.paxos.find_object();
  if (object != nullptr && object->version->attributes.upload_id == upload_id_)
    co_return make_closed_upload_error();
  co_return co_await ConditionalWriteCommand::check_precondition(proposer);
}

// This listing follows the ballot's promise. Whoever writes or sees a part that it misses reads
// that promise afterwards, and answers only by the outcome of the ballot.
void CompletionCommand::start_ballot_reads(Proposer& proposer) {
  part_check_ = {};
  scope_.spawn(run_part_check(proposer.context, make_upload_key(proposer.record.key, upload_id_),
                              part_check_));
}

Task<Status> CompletionCommand::extend_value(Proposer& proposer) {
  auto tombstone = co_await proposer.prepare_upload_tombstone(upload_id_);
  DODECA_CO_RETURN_IF_ERROR(tombstone);
  if (!*tombstone) co_return make_closed_upload_error();
  upload_tombstone_ = std::move(*tombstone);
  DODECA_CO_RETURN_IF_ERROR(co_await part_check_);
  DODECA_CO_RETURN_IF_ERROR(co_await check_no_later_part(proposer, upload_id_));
  co_return co_await ConditionalWriteCommand::extend_value(proposer);
}

Task<> CompletionCommand::run_part_check(ReadContext& context, ObjectKey upload_key,
                                         Future<Status> result) const {
  result.set_value(co_await check_parts(context, std::move(upload_key)));
}

Task<Status> CompletionCommand::check_parts(ReadContext& context, ObjectKey upload_key) const {
  if (parts_.empty()) co_return Status{};
  const Result<std::vector<PartVersion>> latest_parts = co_await read_part_versions(
      context, std::move(upload_key), {parts_.front().number, parts_.back().number});
  DODECA_CO_RETURN_IF_ERROR(latest_parts);
  for (const PartVersion& part : parts_) {
    const auto latest =
        std::ranges::lower_bound(*latest_parts, part.number, {}, &PartVersion::number);
    if (latest != latest_parts->end() && latest->tag == part.tag) continue;
    count_rare_path("completion finds a replaced part");
    co_return make_error(ErrorCode::kAlreadyExists, "part_number={} was replaced", part.number);
  }
  co_return Status{};
}

}  // namespace dodeca
