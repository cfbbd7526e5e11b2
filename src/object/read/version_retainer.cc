#include "object/read/version_retainer.h"

#include "object/read/quorum_read.h"
#include "object/write/piece_backfill.h"

namespace dodeca {
namespace {

// With more blobs than this, asking whether a renewal is needed is cheaper than the renewal.
constexpr std::size_t kMaxUncheckedRenewalCount = 2;
constexpr Duration kRetryDelay = 1s;

}  // namespace

std::shared_ptr<VersionRetainer> VersionRetainer::add_reader(ReadContext& context,
                                                             const WriteRecord& record,
                                                             ReaderInterval& reader) {
  if (!context.retainer_registry) context.retainer_registry = std::make_shared<RetainerRegistry>();
  std::weak_ptr<VersionRetainer>& entry = context.retainer_registry->retainers[record.id];
  std::shared_ptr<VersionRetainer> retainer = entry.lock();
  if (!retainer) entry = retainer = std::make_shared<VersionRetainer>(context, record);
  retainer->readers_.push_back(reader);
  return retainer;
}

VersionRetainer::VersionRetainer(ReadContext& context, WriteRecord record)
    : context_(context), registry_(context.retainer_registry), record_(std::move(record)) {
  scope_.spawn(renew_retention());
  scope_.spawn(watch_owners());
}

Task<> VersionRetainer::renew_retention() {
  Runtime& runtime = context_.connection.get_runtime();
  while (true) {
    co_await superseded_.wait_until(runtime, runtime.get_time() + kBlobRetention / 4);
    const std::vector<BlobExtent> extents = list_unread_extents();
    if (extents.size() > kMaxUncheckedRenewalCount && co_await check_superseded() == false)
      continue;
    for (const BlobExtent& extent : extents) {
      renew_blob(extent.blob.id, /*checks_owners=*/&extent == &extents.back());
      co_await runtime.yield_to_event_loop();
    }
  }
}

void VersionRetainer::renew_blob(const BlobId& blob, bool checks_owners) {
  const GroupRoute route = make_route(context_.connection, record_.key);
  for (HolderIndex holder = 0; holder < std::ssize(route.holders); ++holder) {
    if (route.holders[holder].node == kNoNode) continue;
    const auto reply = context_.connection.get_rpc_client().call(
        route.holders[holder].address, GetBlocksRequest{route.make_header(holder), blob},
        kReadRequestTimeout);
    if (checks_owners && holder < kSlotCount) scope_.spawn(check_renewal(holder, reply));
  }
}

// The retention can expire on an owner that misses renewals.
Task<> VersionRetainer::check_renewal(SlotIndex slot, Future<Result<GetBlocksResponse>> reply) {
  if (co_await reply) co_return;
  SlotSet slots;
  slots.insert(slot);
  request_restoration(slots);
}

// An owner retains a superseded blob only until its process crashes, and no rebuild copies it.
Task<> VersionRetainer::watch_owners() {
  OwnerChangeWatcher watcher(context_.connection, record_.key, OwnerChange::kNewProcess);
  while (true) {
    request_restoration(co_await watcher.wait_for_change());
    // The source of a move may itself have got the blobs after their last renewal.
    if (is_superseded_) superseded_.notify_all();
  }
}

void VersionRetainer::request_restoration(SlotSet slots) {
  unrestored_slots_ = unrestored_slots_ | slots;
  if (restoration_task_.empty()) restoration_task_.spawn(restore_superseded_pieces());
}

Task<> VersionRetainer::restore_superseded_pieces() {
  ClusterConnection& connection = context_.connection;
  while (!unrestored_slots_.empty()) {
    // A silent owner would occupy a permit for the timeout of each request.
    const SlotSet slots =
        unrestored_slots_ &
        get_responsive_slots(connection, make_route(connection, record_.key), kUnreachableDuration);
    unrestored_slots_ = unrestored_slots_ - slots;
    if (!slots.empty() && co_await restore_slots(slots)) continue;
    unrestored_slots_ = unrestored_slots_ | slots;
    co_await connection.get_runtime().sleep_for(slots.empty() ? kUnreachableDuration / 4
                                                              : kRetryDelay);
  }
}

Task<Status> VersionRetainer::restore_slots(SlotSet slots) {
  const Result<bool> is_superseded = co_await check_superseded();
  DODECA_CO_RETURN_IF_ERROR(is_superseded);
  Status status;
  if (!*is_superseded) co_return status;
  for (const BlobExtent& extent : list_unread_extents()) {
    const Semaphore::Permit permit = co_await registry_->restoration_permits.acquire();
    const Status result =
        co_await backfill_pieces(context_.connection, record_.key, extent, slots,
                                 context_.connection.get_map()->epoch, /*is_superseded=*/true);
    if (!result) status = result;
  }
  co_return status;
}

Task<Result<bool>> VersionRetainer::check_superseded() {
  if (is_superseded_) co_return true;
  const Result<ReadResult> latest =
      co_await read_latest_version(context_, record_.key, kEmptyRange);
  if (!latest && latest.error().code != ErrorCode::kNotFound) co_return Failure(latest.error());
  is_superseded_ |= !latest || latest->record.blobs != record_.blobs;
  // A move waits only briefly for the first renewal.
  if (is_superseded_) superseded_.notify_all();
  co_return is_superseded_;
}

std::vector<BlobExtent> VersionRetainer::list_unread_extents() const {
  ByteInterval interval{UINT64_MAX, 0};
  for (const ReaderInterval& reader : readers_) {
    interval = {std::min(interval.begin, reader.interval.begin),
                std::max(interval.end, reader.interval.end)};
  }
  std::vector<BlobExtent> extents;
  std::uint64_t offset = 0;
  for (const BlobReference& blob : record_.blobs) {
    const std::uint64_t begin = std::max(offset, interval.begin);
    const std::uint64_t end = std::min(offset + blob.size, interval.end);
    if (begin < end) extents.push_back({blob, {begin - offset, end - offset}});
    offset += blob.size;
  }
  return extents;
}

}  // namespace dodeca
