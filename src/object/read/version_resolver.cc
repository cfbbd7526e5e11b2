#include "object/read/version_resolver.h"

#include "cluster/owner_round.h"
#include "common/rare_path.h"
#include "object/rounds/write_back_round.h"
#include "record/record_validation.h"
#include "record/version_date.h"
#include "record/version_history.h"

namespace dodeca {
namespace {

bool is_valid_version(const WriteRecord& record, const ObjectKey& key) {
  return record.version && belongs_to_key(record, key) && check_record_support(record) &&
         std::ranges::all_of(record.blobs, [](const BlobReference& blob) {
           return blob.size > 0 && blob.size <= kMaxBlobSize;
         });
}

}  // namespace

VersionResolver::VersionResolver(ReadContext& context, const GroupRoute& route,
                                 const ObjectKey& key, BlobReader& blob_reader)
    : context_(context),
      route_(route),
      key_(key),
      blob_reader_(blob_reader),
      deadline_(context.connection.get_runtime().get_time() + kRetryTimeout) {}

Task<Status> VersionResolver::collect_records(SlotSet initial_slots) {
  const ByteRange range = blob_reader_.get_range();
  auto send = [this, request = ReadRequest{.key = key_,
                                           .range = range,
                                           .max_row_count = get_first_row_count(range),
                                           .max_blob_count = BlobListCache::kMaxUncachedBlobCount,
                                           .accepts_stored_runs = true}](HolderIndex slot) mutable {
    request.header = route_.make_header(slot);
    return context_.connection.get_rpc_client().prepare_call(route_.holders[slot].address, request,
                                                             kReadRequestTimeout);
  };
  const auto handle = [this](HolderIndex slot, ReadResponse& response) {
    if (response.record && !is_valid_version(*response.record, key_))
      return ReplyOutcome::kExhausted;
    blob_reader_.take_blocks(slot, response);
    has_dispute_ |= response.is_disputed;
    responses_[slot] = std::move(response);
    return responses_[slot].is_synced ? ReplyOutcome::kAccepted : ReplyOutcome::kRetry;
  };
  return run_owner_round(context_.connection, route_,
                         {.initial_slots = initial_slots,
                          .hedge_policy = &context_.first_round_policy,
                          .retry_deadline = deadline_},
                         std::move(send), handle);
}

WriteRecord* VersionResolver::choose_record() {
  for (ReadResponse& response : responses_) {
    if (!response.is_synced || !response.record) continue;
    if (record_ == nullptr || response.record->version->tag > record_->version->tag) {
      record_ = &*response.record;
      lacks_blob_list_ = response.omits_blob_list;
    }
  }
  for (int slot = 0; slot < kSlotCount && record_ != nullptr; ++slot) {
    ReadResponse& response = responses_[slot];
    // Every lower version that a client has seen is on 8 owners, of which some have responded.
    if (response.is_synced && response.record && key_.kind == KeyKind::kObject) {
      record_->version->attributes.superseded_date =
          compute_superseded_date(*record_->version, *response.record->version);
    }
    if (!response.record || response.record->version->tag != record_->version->tag) {
      blob_reader_.discard_blocks(slot);
      continue;
    }
    if (response.has_pieces) piece_slots_.insert(slot);
    if (!response.is_synced) continue;
    record_slots_.insert(slot);
    is_saved_ |= response.record->is_saved;
  }
  return record_;
}

Task<Status> VersionResolver::restore_blob_list() {
  if (const std::vector<BlobReference>* blobs = context_.blob_lists.find_blobs(record_->id)) {
    record_->blobs = *blobs;
    co_return Status{};
  }
  const auto send = [this](HolderIndex slot) {
    return context_.connection.get_rpc_client().prepare_call(
        route_.holders[slot].address, ReadRequest{route_.make_header(slot), key_, kEmptyRange},
        kReadRequestTimeout);
  };
  // An owner that has a higher version by now makes the read start again.
  const auto handle = [this](HolderIndex slot, ReadResponse& response) {
    if (!response.record || !is_valid_version(*response.record, key_))
      return ReplyOutcome::kExhausted;
    if (response.record->version->tag > record_->version->tag) superseding_slots_.insert(slot);
    if (response.record->id != record_->id) return ReplyOutcome::kExhausted;
    record_->blobs = std::move(response.record->blobs);
    return ReplyOutcome::kAccepted;
  };
  DODECA_CO_RETURN_IF_ERROR(co_await run_owner_round(
      context_.connection, route_,
      {.quorum_size = 1, .eligible_slots = record_slots_, .retry_deadline = deadline_}, send,
      handle));
  context_.blob_lists.insert_blobs(record_->id, record_->blobs);
  co_return Status{};
}

// The 8 blocks of one row prove 8 pieces only for an object of one row. For a larger one, the
// owners that count here must also report their whole pieces.
Task<Status> VersionResolver::write_back() {
  count_rare_path("read writes a record back");
  ClusterConnection& connection = context_.connection;
  const bool has_confirmed_pieces =
      piece_slots_.size() >= kDataSlotCount ||
      (record_->blobs.size() <= 1 && record_->get_object_size() <= kRowSize);
  const SlotSet accepted_slots =
      has_confirmed_pieces ? record_slots_ : record_slots_ & piece_slots_;
  return write_back_record(
      connection, route_, {.record = *record_},
      {.accepted_slots = accepted_slots,
       .initial_slots = get_responsive_slots(connection, route_, kStalledDuration) - accepted_slots,
       .retry_deadline = deadline_},
      has_confirmed_pieces, [this](SlotIndex slot, const PutWriteResponse& response) {
        has_dispute_ |= response.is_disputed;
        if (response.highest_tag > record_->version->tag) superseding_slots_.insert(slot);
      });
}

}  // namespace dodeca
