#include "object/versioning/null_removal_order.h"

#include "object/consensus/commands/settlement.h"
#include "object/read/quorum_read.h"
#include "record/version_history.h"

namespace dodeca {

bool precedes_null_removal(const Tag& head_tag, const Tag& removal_tag) {
  return head_tag.epoch == removal_tag.epoch && head_tag.counter == removal_tag.counter &&
         head_tag.write_id < removal_tag.write_id;
}

Task<Result<bool>> order_with_null_removal(Proposer& proposer) {
  ClusterConnection& connection = proposer.connection;
  const ObjectKey key = proposer.record.key;
  const MapPointer map = connection.get_map();
  const BucketVersioning* versioning = map->find_versioning(key.bucket);
  // An enabled bucket can be suspended before the proposal, unless it has object lock.
  if (versioning == nullptr || versioning->has_object_lock) co_return true;
  ReadContext context{connection};
  const auto select_any = [](const WriteRecord&) { return true; };
  const ObjectKey null_key = make_version_key(key, kNullVersionId);
  if (key == null_key && proposer.record.version->is_tombstone) {
    DODECA_CO_RETURN_IF_ERROR(co_await settle_key(context, make_head_key(key), select_any,
                                                  /*waits_for_running_ballot=*/false));
    DODECA_CO_RETURN_IF_ERROR(co_await proposer.read_latest_record());
    co_return true;
  }
  const std::optional<WriteRecord>& head = proposer.paxos.get_latest_record();
  if (key.kind != KeyKind::kObject || !head) co_return true;
  DODECA_CO_RETURN_IF_ERROR(co_await settle_key(context, null_key, select_any));
  const Result<std::optional<WriteRecord>> null_record = co_await retry_while_fenced(
      connection, null_key, connection.get_runtime().get_time() + kRetryTimeout,
      [&](const GroupRoute& route) { return read_highest_record(context, route, null_key); });
  DODECA_CO_RETURN_IF_ERROR(null_record);
  const std::optional<WriteRecord>& removal = *null_record;
  if (!removal || removal->key != null_key || !removal->version->is_tombstone ||
      proposer.paxos.is_latest_record_collected()) {
    co_return true;
  }
  const Version& shown = *head->version;
  co_return !precedes_null_removal(shown.tag, removal->version->tag) &&
      (shown.is_tombstone || get_version_id(*shown.extension) != kNullVersionId);
}

}  // namespace dodeca
