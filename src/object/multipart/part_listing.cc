#include "object/multipart/part_listing.h"

#include "cluster/owner_round.h"
#include "object/read/quorum_read.h"
#include "record/index_name.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxConcurrentReadCount = 16;

// The highest version of a part that a synced owner has reported.
struct Candidate {
  // As in a read, a version may be returned only if no later read can miss it.
  bool is_disputed() const { return !version.is_saved && slots.size() < kReadQuorum; }

  PartVersion version;
  SlotSet slots;
};

// The listing of at most kMaxPartRangeSize part numbers.
class RangeListing {
 public:
  RangeListing(ReadContext& context, const ObjectKey& upload_key, PartRange range)
      : context_(context), request_{.upload_key = upload_key, .range = range} {}

  Task<> read_versions() {
    const TimePoint deadline = context_.connection.get_runtime().get_time() + kRetryTimeout;
    status_ = co_await retry_while_fenced(
        context_.connection, request_.upload_key, deadline,
        [&](const GroupRoute& route) { return run_attempt(route, deadline); });
    Semaphore concurrent_reads(kMaxConcurrentReadCount);
    TaskScope scope;
    for (auto& [number, candidate] : candidates_) {
      if (!status_) break;
      if (!candidate.is_disputed()) continue;
      scope.spawn(resolve_candidate(candidate, co_await concurrent_reads.acquire()));
    }
    co_await scope.join_all();
  }

  Status take_versions(std::vector<PartVersion>& output) {
    for (auto& [number, candidate] : candidates_) {
      if (!candidate.slots.empty()) output.push_back(std::move(candidate.version));
    }
    return status_;
  }

 private:
  Task<Status> run_attempt(const GroupRoute& route, TimePoint deadline) {
    candidates_.clear();
    synced_slots_ = {};
    DODECA_CO_RETURN_IF_ERROR(co_await run_round(route, {.retry_deadline = deadline}));
    const std::size_t disputed_count = std::ranges::count_if(
        candidates_, [](const auto& entry) { return entry.second.is_disputed(); });
    if (disputed_count > kMaxConcurrentReadCount) {
      // An owner has missed many parts. Of any 10 owners, 8 hold each acknowledged part. After a
      // failure, the reads resolve the disputes.
      std::ignore =
          co_await run_round(route, {.quorum_size = kWriteQuorum, .accepted_slots = synced_slots_});
    }
    co_return Status{};
  }

  Task<Status> run_round(const GroupRoute& route, RoundOptions options) {
    const auto send = [this, &route](HolderIndex slot) {
      request_.header = route.make_header(slot);
      return context_.connection.get_rpc_client().call(route.holders[slot].address, request_,
                                                       kReadRequestTimeout);
    };
    const auto handle = [this](HolderIndex slot, ListPartsResponse& response) {
      if (!response.is_synced) return ReplyOutcome::kRetry;
      for (PartVersion& version : response.parts) add_version(slot, std::move(version));
      synced_slots_.insert(slot);
      return ReplyOutcome::kAccepted;
    };
    return run_owner_round(context_.connection, route, std::move(options), send, handle);
  }

  void add_version(SlotIndex slot, PartVersion version) {
    if (version.number < request_.range.first || version.number > request_.range.last) return;
    Candidate& candidate = candidates_[version.number];
    if (candidate.slots.empty() || version.tag > candidate.version.tag) {
      candidate = {std::move(version)};
    } else if (version.tag == candidate.version.tag) {
      candidate.version.is_saved |= version.is_saved;
    } else {
      return;
    }
    candidate.slots.insert(slot);
  }

  Task<> resolve_candidate(Candidate& candidate, Semaphore::Permit /*permit*/) {
    const ObjectKey key = make_part_key(request_.upload_key, candidate.version.number);
    const Result<ReadResult> result = co_await read_latest_version(context_, key, kEmptyRange);
    if (result) {
      candidate.version = make_part_version(result->record);
    } else if (has_error_code(result, ErrorCode::kNotFound)) {
      candidate.slots = {};
    } else {
      status_ = Failure(result.error());
    }
  }

  ReadContext& context_;
  ListPartsRequest request_;
  std::map<std::uint32_t, Candidate> candidates_;
  SlotSet synced_slots_;
  Status status_;
};

}  // namespace

Task<Result<std::vector<PartVersion>>> read_part_versions(ReadContext& context,
                                                          ObjectKey upload_key, PartRange range) {
  std::deque<RangeListing> listings;
  TaskScope scope;
  for (std::uint32_t first = range.first; first <= range.last; first += kMaxPartRangeSize) {
    const PartRange subrange{first, std::min(range.last, first + kMaxPartRangeSize - 1)};
    scope.spawn(listings.emplace_back(context, upload_key, subrange).read_versions());
  }
  co_await scope.join_all();
  std::vector<PartVersion> parts;
  for (RangeListing& listing : listings) DODECA_CO_RETURN_IF_ERROR(listing.take_versions(parts));
  co_return parts;
}

}  // namespace dodeca
