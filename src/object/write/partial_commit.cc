#include "object/write/partial_commit.h"

#include "common/rare_path.h"
#include "object/read/row_fetch.h"
#include "object/requester.h"
#include "object/rounds/write_back_round.h"
#include "record/version_history.h"

namespace dodeca {

Task<Result<bool>> write_back_partial_commit(ClusterConnection& connection, ObjectKey key,
                                             HistoryQuery query) {
  if (key.kind == KeyKind::kVersion) key = make_head_key(key);
  query.refuses_lower_tags = true;
  const GroupRoute route = make_route(connection, key);
  RpcClient& client = connection.get_rpc_client();
  const SlotSet slots = get_responsive_slots(connection, route, kUnreachableDuration);
  std::vector<std::pair<SlotIndex, Future<Result<GetTagResponse>>>> calls;
  for (SlotIndex slot = 0; slot < kSlotCount; ++slot) {
    if (!slots.contains(slot)) continue;
    calls.emplace_back(
        slot, client.call(route.holders[slot].address,
                          GetTagRequest{route.make_header(slot), key, query}, kMaxPromptWriteAge));
  }
  std::optional<Tag> highest_tag;
  SlotIndex holder = 0;
  int holder_count = 0;
  for (auto& [slot, call] : calls) {
    const Result<GetTagResponse> response = co_await call;
    if (has_error_code(response, ErrorCode::kStaleEpoch)) co_return false;
    if (!response) continue;
    const std::optional<QueueState> state = response->history.value_or(KeyHistory()).queue_state;
    if (state && state->has_committing_predecessor) co_return false;
    if (response->highest_tag > highest_tag) {
      highest_tag = response->highest_tag;
      holder = slot;
      holder_count = 0;
    }
    holder_count += response->is_synced && response->highest_tag == highest_tag ? 1 : 0;
  }
  // Every read finds a version that more owners have.
  if (!highest_tag || holder_count > kSlotCount - kReadQuorum) co_return true;
  count_rare_path("ordered write finishes a partial commit");
  Result<ReadResponse> response = co_await client.call(
      route.holders[holder].address, ReadRequest{route.make_header(holder), key, kEmptyRange},
      kReadRequestTimeout);
  if (has_error_code(response, ErrorCode::kStaleEpoch)) co_return false;
  if (!response) {
    co_return make_error(ErrorCode::kUnavailable, "cannot read the commit of a stalled write: {}",
                         response.error().message);
  }
  if (!response->record) co_return true;
  const Status status = co_await write_back_record(
      connection, route, {.record = std::move(*response->record), .is_repeated = true},
      make_write_round_options(connection, route, WriteLane::kSmall),
      /*has_confirmed_pieces=*/false);
  if (has_error_code(status, ErrorCode::kStaleEpoch)) co_return false;
  co_return status.map([] { return true; });
}

}  // namespace dodeca
