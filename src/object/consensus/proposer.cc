#include "object/consensus/proposer.h"

#include "cluster/clock_round.h"
#include "object/consensus/version_derivation.h"
#include "object/rounds/write_id.h"
#include "object/versioning/version_label.h"
#include "record/index_name.h"
#include "record/rebase.h"
#include "record/upload_tombstone.h"

namespace dodeca {

Task<Status> Proposer::begin_without_write(ObjectKey key) {
  Runtime& runtime = connection.get_runtime();
  DODECA_CO_RETURN_IF_ERROR(
      co_await wait_for_placement(connection, runtime.get_time() + kRetryTimeout));
  record = {draw_write_id(runtime), connection.get_map()->epoch, std::move(key)};
  co_return Status{};
}

bool Proposer::refresh_horizon() {
  const bool has_changed = registers.refresh_horizon();
  paxos.set_horizon(registers.get_horizon());
  return has_changed;
}

Task<Status> Proposer::read_latest_record() {
  auto latest = co_await registers.read_record(record.key);
  DODECA_CO_RETURN_IF_ERROR(latest);
  paxos.observe_latest_record(std::move(*latest));
  co_return Status{};
}

Task<Status> Proposer::read_acceptance() {
  auto value = co_await registers.read_acceptance();
  DODECA_CO_RETURN_IF_ERROR(value);
  paxos.observe_acceptance(std::move(value->first), std::move(value->second));
  co_return Status{};
}

Task<Status> Proposer::read_last_version() {
  const std::optional<WriteRecord>& write = paxos.get_acceptance().last_write;
  const std::optional<WriteRecord>& latest = paxos.get_latest_record();
  paxos.record_missing_version(std::nullopt);
  if (!write || !latest) co_return Status{};
  const std::optional<ObjectKey> key = find_required_version_key(*write, *latest->version);
  if (!key) co_return Status{};
  const auto version = co_await registers.read_record(*key);
  DODECA_CO_RETURN_IF_ERROR(version);
  if (!*version || (*version)->version->tag < write->version->tag)
    paxos.record_missing_version(write->id);
  co_return Status{};
}

Task<Result<std::optional<WriteRecord>>> Proposer::prepare_upload_tombstone(
    std::optional<UploadId> upload_id) {
  if (!upload_id) co_return std::nullopt;
  const auto upload = co_await registers.read_record(make_upload_key(record.key, *upload_id));
  DODECA_CO_RETURN_IF_ERROR(upload);
  if (!*upload || (*upload)->version->is_tombstone) co_return std::nullopt;
  co_return make_upload_tombstone(**upload, draw_record_id(), connection.get_map()->epoch);
}

Task<Status> Proposer::write_guard(Tag base) {
  WriteRecord guard = make_guard(paxos, record, draw_record_id(), std::move(base));
  // The collected head may have been a link, and an unversioned guard supersedes the null version.
  if (!paxos.get_latest_record() && record.key.kind == KeyKind::kObject &&
      connection.get_map()->find_versioning(record.key.bucket) != nullptr) {
    guard.version->extension.modify_value().is_link = true;
  }
  DODECA_CO_RETURN_IF_ERROR(co_await registers.commit_record(guard));
  paxos.record_own_guard(std::move(guard));
  co_return Status{};
}

void Proposer::append_own_entry(Version version, bool has_stored_base) {
  const WriteRecord* base = paxos.find_object();
  const bool has_reserved_id = requester != nullptr && requester->get_reserved_version();
  std::optional<VersionId> min_base_id;
  // The version of a stalled write that the owners have forgotten can still appear.
  if (const std::optional<WriteRecord>& write = paxos.get_acceptance().last_write;
      is_rebase(write) && write->version->tag < version.tag) {
    min_base_id = get_history_id(write->version->tag, {});
  }
  label_version(*connection.get_map(), record.key, version,
                has_reserved_id ? requester->get_reserved_version()->id
                                : derive_history_id(base != nullptr ? &*base->version : nullptr,
                                                    version.tag.get_record_id(), min_base_id));
  WriteRecord write = record;
  write.version = std::move(version);
  paxos.append_own_entry(std::move(write), has_stored_base);
}

WriteRecord Proposer::repeat_latest_record() const {
  const WriteRecord* object = paxos.find_object();
  WriteRecord copy = object != nullptr ? *object : WriteRecord{.version = Version{{}, true}};
  copy.key = record.key;
  if (copy.key.kind == KeyKind::kObject &&
      connection.get_map()->find_versioning(copy.key.bucket) == nullptr) {
    return copy;
  }
  if (object != nullptr) copy.version->extension = make_explicit_extension(*copy.version);
  if (copy.key.kind == KeyKind::kObject) copy.version->extension.modify_value().is_link = true;
  return copy;
}

Task<Result<WriteId>> Proposer::draw_copy_id() const {
  if (needs_cluster_time(connection))
    DODECA_CO_RETURN_IF_ERROR(co_await read_cluster_time(connection, record.key));
  WriteId id = draw_record_id();
  correct_id_timestamp(id, connection.get_clock());
  co_return id;
}

WriteId Proposer::draw_record_id() const {
  return {record.id.timestamp_us, connection.get_runtime().generate_random()};
}

Epoch Proposer::get_group_write_horizon() const {
  const MapPointer map = connection.get_map();
  return get_write_horizon(*map, get_group_of_key(*map, record.key));
}

}  // namespace dodeca
