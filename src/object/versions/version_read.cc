#include "object/versions/version_read.h"

#include "cluster/owner_round.h"
#include "common/rare_path.h"

namespace dodeca {
namespace {

// On a slow network, a read may take this many rounds even if they exceed kRetryTimeout.
constexpr int kMinRoundCount = 16;

Failure make_unstable_error() {
  return make_error(ErrorCode::kUnavailable,
                    "the owners do not agree on the latest version of the object");
}

Task<Result<ReadResult>> read_latest_object_version(ReadContext& context, const GroupRoute& route,
                                                    const ObjectKey& key, ByteRange range) {
  Runtime& runtime = context.connection.get_runtime();
  const TimePoint deadline = runtime.get_time() + kRetryTimeout;
  std::vector<WriteId> deleted_records;
  for (int count = 0; count < kMinRoundCount || runtime.get_time() < deadline; ++count) {
    const Result<CandidateRound> round =
        co_await find_version_candidate(context, route, key, deleted_records);
    DODECA_CO_RETURN_IF_ERROR(round);
    if (!round->candidate) {
      co_return make_error(ErrorCode::kNotFound, "the object has no version in bucket_id={}",
                           to_integer(key.bucket));
    }
    const VersionCandidate& candidate = *round->candidate;
    const ObjectKey stored_key = make_stored_version_key(key, candidate.id);
    std::optional<Tag> confirmed_tag;
    if (round->is_unanimous) confirmed_tag = candidate.tag;
    Result<ReadResult> result = co_await read_version_candidate(context, route, stored_key, range,
                                                                std::move(confirmed_tag));
    // The candidate's write has reached too few owners so far, and may still finish.
    if (has_error_code(result, ErrorCode::kNotFound)) continue;
    if (!result || !result->record.version->is_tombstone) co_return result;
    // Continuing below the candidate would miss a version that was added before its removal.
    count_rare_path("read passes a removed object version");
    deleted_records.insert(deleted_records.end(),
                           {candidate.tag.get_record_id(), result->record.id});
  }
  co_return make_unstable_error();
}

}  // namespace

Task<Result<CandidateRound>> find_version_candidate(ReadContext& context, const GroupRoute& route,
                                                    const ObjectKey& key,
                                                    std::vector<WriteId> excluded_records) {
  ClusterConnection& connection = context.connection;
  Runtime& runtime = connection.get_runtime();
  const TimePoint deadline = runtime.get_time() + kRetryTimeout;
  FindLatestVersionRequest request{.key = key, .excluded_records = std::move(excluded_records)};
  const auto send = [&](HolderIndex slot) {
    request.header = route.make_header(slot);
    return connection.get_rpc_client().prepare_call(route.holders[slot].address, request,
                                                    kReadRequestTimeout);
  };
  // The responses are no snapshot. If versions are added and removed between them, each owner can
  // lack the one that is the latest at its time. So a round counts only if it has met no removal.
  std::array<std::uint64_t, kSlotCount> removal_numbers{};
  for (int count = 0; count < kMinRoundCount || runtime.get_time() < deadline; ++count) {
    std::optional<CandidateRound> round;
    bool has_met_removal = false;
    const auto handle = [&](HolderIndex slot, FindLatestVersionResponse& response) {
      if (!response.is_synced) return ReplyOutcome::kRetry;
      has_met_removal |=
          std::exchange(removal_numbers[slot], response.removal_number) != response.removal_number;
      if (!round) round = {response.candidate};
      round->is_unanimous &= response.candidate == round->candidate;
      if (response.candidate &&
          (!round->candidate || response.candidate->get_rank() > round->candidate->get_rank())) {
        round->candidate = std::move(response.candidate);
      }
      return ReplyOutcome::kAccepted;
    };
    DODECA_CO_RETURN_IF_ERROR(co_await run_owner_round(
        connection, route,
        {.hedge_policy = &context.first_round_policy, .retry_deadline = deadline}, send, handle));
    if (!has_met_removal) co_return std::move(*round);
    count_rare_path("search for the latest object version meets a removal");
  }
  co_return make_unstable_error();
}

Task<Result<std::optional<WriteRecord>>> read_latest_object_record(ReadContext& context,
                                                                   const GroupRoute& route,
                                                                   const ObjectKey& key) {
  Result<ReadResult> result = co_await read_latest_object_version(context, route, key, kEmptyRange);
  if (has_error_code(result, ErrorCode::kNotFound)) co_return std::nullopt;
  DODECA_CO_RETURN_IF_ERROR(result);
  co_return std::move(result->record);
}

Task<Result<ReadResult>> read_object(ReadContext& context, const ObjectKey& key, ByteRange range) {
  ClusterConnection& connection = context.connection;
  const auto supports_versions = [&] {
    return connection.get_map()->header.feature_version >= kFeatureVersion2;
  };
  if (key.kind == KeyKind::kVersion) {
    const ObjectKey stored_key = make_stored_version_key(key, get_version_id(key));
    // Nodes of feature version 1 do not know this kind of key. The read passes the upgrade's fence.
    if (stored_key.kind == KeyKind::kVersion && !supports_versions()) {
      const ObjectKey object_key = make_stored_version_key(key, {});
      const auto object = co_await read_latest_version(context, object_key, kEmptyRange);
      if (!has_error_code(object, ErrorCode::kNotFound)) DODECA_CO_RETURN_IF_ERROR(object);
      if (!supports_versions()) co_return make_error(ErrorCode::kNotFound, "no version exists");
    }
    co_return co_await read_latest_version(context, stored_key, range);
  }
  const auto has_versions = [&] {
    return key.kind == KeyKind::kObject &&
           connection.get_map()->header.versioned_buckets.contains(key.bucket);
  };
  if (!has_versions()) {
    Result<ReadResult> result = co_await read_latest_version(context, key, range);
    // The fence of a change of the versioning has brought its map.
    if (!has_versions()) co_return result;
  }
  co_return co_await retry_while_fenced(
      connection, key, connection.get_runtime().get_time() + kRetryTimeout,
      [&](const GroupRoute& route) {
        return read_latest_object_version(context, route, key, range);
      });
}

}  // namespace dodeca
