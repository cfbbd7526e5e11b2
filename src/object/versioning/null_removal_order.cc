#include "object/versioning/null_removal_order.h"

#include "object/consensus/commands/settlement.h"
#include "object/versioning/head_refresh.h"
#include "record/version_history.h"

namespace dodeca {
namespace {

bool select_any_write(const WriteRecord& /*write*/) { return true; }

// Settles the instance of a version of the proposer's name, and returns its highest record.
Task<Result<std::optional<WriteRecord>>> read_settled_version(Proposer& proposer, VersionId id) {
  ReadContext context{proposer.connection};
  const ObjectKey key = make_version_key(proposer.record.key, id);
  DODECA_CO_RETURN_IF_ERROR(co_await settle_key(context, key, select_any_write));
  co_return co_await proposer.registers.read_record(key);
}

bool lacks_null_removal(const Version& head, const std::optional<WriteRecord>& null_record) {
  if (!null_record || null_record->key.kind != KeyKind::kVersion ||
      !null_record->version->is_tombstone) {
    return false;
  }
  return precedes_null_removal(head.tag, null_record->version->tag) ||
         (!head.is_tombstone && get_version_id(*head.extension) == kNullVersionId);
}

bool lacks_revision(const Version& head, const std::optional<WriteRecord>& record) {
  return record && !record->version->is_tombstone && !is_deleted(head) &&
         get_history_id(*record->version) == get_history_id(head) &&
         record->version->attributes.metadata != head.attributes.metadata;
}

// For the ballot of a name. Returns whether its head shows every chosen change of a version.
Task<Result<bool>> settle_versions(Proposer& proposer, bool has_object_lock) {
  const std::optional<WriteRecord>& latest = proposer.paxos.get_latest_record();
  if (!latest) co_return true;
  const Result<bool> is_outdated = co_await hides_later_version(proposer.connection, *latest);
  if (is_outdated != false) co_return is_outdated.map([](bool) { return false; });
  const Version& head = *latest->version;
  const VersionId shown_id = get_version_id(*head.extension);
  // An enabled bucket can be suspended before the proposal, unless it has object lock.
  if (!has_object_lock) {
    const auto null_record = co_await read_settled_version(proposer, kNullVersionId);
    DODECA_CO_RETURN_IF_ERROR(null_record);
    if (proposer.paxos.is_latest_record_collected()) co_return true;
    if (lacks_null_removal(head, *null_record)) co_return false;
    if (shown_id == kNullVersionId) co_return !lacks_revision(head, *null_record);
  }
  if (is_deleted(head)) co_return true;
  const auto record = co_await read_settled_version(proposer, shown_id);
  DODECA_CO_RETURN_IF_ERROR(record);
  co_return !lacks_revision(head, *record);
}

}  // namespace

Task<Result<bool>> order_with_other_instances(Proposer& proposer, bool requires_latest_version) {
  const ObjectKey key = proposer.record.key;
  const MapPointer map = proposer.connection.get_map();
  const BucketVersioning* versioning = map->find_versioning(key.bucket);
  if (versioning == nullptr || !is_object_or_version(key)) co_return true;
  if (key.kind == KeyKind::kObject)
    co_return co_await settle_versions(proposer, versioning->has_object_lock);
  // A write of the name can replace the null version.
  if (requires_latest_version ||
      (*key.version_id == kNullVersionId && !versioning->has_object_lock)) {
    ReadContext context{proposer.connection};
    DODECA_CO_RETURN_IF_ERROR(co_await settle_key(context, make_head_key(key), select_any_write,
                                                  /*waits_for_running_ballot=*/false));
    DODECA_CO_RETURN_IF_ERROR(co_await proposer.read_latest_record());
  }
  co_return true;
}

}  // namespace dodeca
