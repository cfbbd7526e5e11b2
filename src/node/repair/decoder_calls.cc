#include "node/repair/decoder_calls.h"

#include "common/rare_path.h"
#include "node/repair/repair_calls.h"
#include "node/services/piece_source.h"

namespace dodeca {
namespace {

// Also covers the last call of the decoder to a source, and the transfer of the response.
constexpr Duration kDecodeTimeout = kDecodeDuration + 2 * PieceSource::kRequestTimeout;
constexpr int kMaxFailureCount = 3;

// The attempts of one batch. Each has a reservation of its own.
class DecoderCalls {
 public:
  DecoderCalls(RepairContext& context, const BlockBatch& batch,
               RepairWindow::Reservation& reservation)
      : context_(context), batch_(batch), reservation_(reservation) {}

  Task<std::optional<Result<GetPiecesResponse>>> receive_response() {
    std::optional<Result<GetPiecesResponse>> result;
    start_attempt(std::move(reservation_));
    while (calls_.get_pending_count() > 0) {
      auto reply = co_await calls_.receive_reply(get_time() + kSilenceCheckInterval);
      if (!reply) {
        check_attempts();
        continue;
      }
      RepairWindow::Reservation reservation =
          std::move(attempts_.extract(reply->first).mapped().reservation);
      reservation.set_overdue(false);
      result = std::move(reply->second);
      if (*result || ++failure_count_ == kMaxFailureCount) {
        reservation_ = std::move(reservation);
        break;
      }
      count_rare_path("a decoder fails");
      cancel_replacement();
      if (attempts_.empty()) start_attempt(std::move(reservation));
    }
    co_return result;
  }

 private:
  struct Attempt {
    Holder decoder;
    TimePoint start_time;
    // A congested link delays pings too, so it grows with the latency of the earlier replies.
    Duration max_silence{};
    RepairWindow::Reservation reservation;
  };

  TimePoint get_time() const { return context_.runtime.get_time(); }

  Duration get_silence(const Holder& decoder) const {
    return context_.connection.get_rpc_client().get_unresponsive_duration(decoder.address);
  }

  // Returns the slot of a source outside this node's rack that has not been asked.
  std::optional<SlotIndex> select_decoder(const GroupRoute& route) const {
    const MapPointer map = context_.connection.get_map();
    // A former owner of the slot has the blocks, which then need no decoding.
    const auto former_owners =
        std::span(route.holders.data(), route.holders.size()).subspan(kSlotCount);
    if (map->header.feature_version < kFeatureVersion4 ||
        std::ranges::any_of(
            former_owners,
            [&](const Holder& holder) {
              return holder.is_up && holder.slot == batch_.shard.slot;
            })) {
      return std::nullopt;
    }
    std::vector<SlotIndex> slots = list_source_slots(batch_);
    std::erase_if(slots, [&](SlotIndex slot) {
      return !route.available_slots.contains(slot) || asked_slots_.contains(slot) ||
             map->get_node(route.holders[slot].node).rack ==
                 map->get_node(context_.table.get_node_id()).rack;
    });
    if (slots.empty()) return std::nullopt;
    // The batches of one blob use all of its sources as decoders, for their memory and their links.
    const std::size_t source_count = std::min<std::size_t>(slots.size(), kDataSlotCount);
    std::rotate(slots.begin(), slots.begin() + context_.runtime.generate_random() % source_count,
                slots.begin() + source_count);
    // The count of pending calls keeps a slow decoder from collecting the whole window. A
    // replacement prefers the one that has just answered, because an idle one may be frozen too.
    return std::ranges::min(slots, {}, [&](SlotIndex slot) {
      const Holder& owner = route.holders[slot];
      return std::tuple(get_silence(owner) > kMaxSilence, window_.is_slow(owner.node),
                        !asked_slots_.empty() && owner.node != window_.get_last_answering_node(),
                        window_.get_pending_call_count(owner.node));
    });
  }

  // Without a further decoder, the batch gets `reservation` back if no call is pending.
  void start_attempt(RepairWindow::Reservation reservation) {
    const GroupRoute route = make_route(*context_.connection.get_map(), batch_.shard.group);
    const std::optional<SlotIndex> slot = select_decoder(route);
    if (!slot) {
      if (attempts_.empty()) reservation_ = std::move(reservation);
      return;
    }
    const Holder& decoder = route.holders[*slot];
    asked_slots_.insert(*slot);
    attempts_[*slot] = {decoder, get_time(), std::max(kMaxSilence, calls_.get_expected_latency()),
                        std::move(reservation)};
    calls_.add_call(*slot, decoder.node,
                    context_.connection.get_rpc_client().call(
                        decoder.address, DecodePiecesRequest{route.make_header(*slot), batch_},
                        kDecodeTimeout));
  }

  // A decoder that answers pings is replaced only if later calls show that this node's link works.
  bool is_overdue(const Attempt& attempt) const {
    return get_silence(attempt.decoder) > attempt.max_silence ||
           (window_.has_reply_to_later_call(attempt.start_time) &&
            get_time() - attempt.start_time >
                std::max(kLongBatchHedgeDelay, 2 * calls_.get_expected_latency()));
  }

  void check_attempts() {
    if (!std::ranges::all_of(attempts_,
                             [&](const auto& entry) { return is_overdue(entry.second); })) {
      cancel_replacement();
    } else if (!std::exchange(is_replacement_waiting_, true)) {
      for (const auto& [slot, attempt] : attempts_) window_.record_timeout(attempt.start_time);
      replacement_.spawn(replace_overdue_decoder());
    }
    for (auto& [slot, attempt] : attempts_) attempt.reservation.set_overdue(is_overdue(attempt));
  }

  void cancel_replacement() {
    replacement_.cancel_all();
    is_replacement_waiting_ = false;
  }

  Task<> replace_overdue_decoder() {
    RepairWindow::Reservation reservation =
        co_await window_.acquire_bytes(reserved_bytes_, /*is_replacement=*/true);
    is_replacement_waiting_ = false;
    count_rare_path("a repair replaces an overdue decoder");
    start_attempt(std::move(reservation));
  }

  RepairContext& context_;
  const BlockBatch& batch_;
  RepairWindow::Reservation& reservation_;  // Empty while an attempt has it.
  RepairWindow& window_ = reservation_.get_window();
  const std::uint64_t reserved_bytes_ = reservation_.get_byte_count();
  SlotSet asked_slots_;
  int failure_count_ = 0;
  std::map<std::size_t, Attempt> attempts_;  // The pending ones, by slot.
  RepairCalls calls_{reservation_, batch_.count_bytes()};
  bool is_replacement_waiting_ = false;
  TaskScope replacement_;
};

}  // namespace

Task<std::optional<Result<GetPiecesResponse>>> call_decoders(
    RepairContext& context, const BlockBatch& batch, RepairWindow::Reservation& reservation) {
  DecoderCalls calls(context, batch, reservation);
  co_return co_await calls.receive_response();
}

}  // namespace dodeca
