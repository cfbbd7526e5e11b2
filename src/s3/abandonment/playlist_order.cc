#include "s3/abandonment/playlist_order.h"

#include "http/text.h"
#include "s3/abandonment/client_profile.h"

namespace dodeca::s3 {

// Below feature version 5, contention can refuse a conditional write.
bool PlaylistOrder::is_required(const OperationContext& context) {
  const std::string& key = context.request.key;
  return (key.ends_with(".m3u8") || key.ends_with(".mpd")) && context.exchange.is_first_request() &&
         find_client_profile(context.request.http).closes_after_request &&
         context.backend.get_map()->header.feature_version >= kFeatureVersion5;
}

Task<std::optional<PlaylistOrder>> PlaylistOrder::create(OperationContext& context) {
  const std::optional<TimePoint> arrival_time = context.exchange.get_first_input_time();
  if (!arrival_time) co_return std::nullopt;
  const std::optional<OwnerTime> time =
      co_await context.backend.convert_to_owner_time(context.get_object_key(), *arrival_time);
  if (!time) co_return std::nullopt;
  co_return PlaylistOrder(context.runtime, *arrival_time, *time);
}

void PlaylistOrder::store_time(Metadata& metadata) const {
  metadata[kUploadTimeField] =
      fmt::format("{} {}", to_integer(time_.node), time_.min_time.time_since_epoch() / 1us);
}

WriteCondition PlaylistOrder::make_condition() const {
  return [this](const ObjectAttributes* attributes) {
    if (attributes == nullptr) return true;
    const auto field = attributes->metadata.find(kUploadTimeField);
    if (field == attributes->metadata.end()) return true;
    std::string_view text = field->second;
    if (parse_unsigned(take_token(text, ' ')) != to_integer(time_.node)) return true;
    const std::uint64_t min_time_us = parse_unsigned(text).value_or(0);
    const Duration max_time = time_.max_time.time_since_epoch();
    // A time that has not come yet precedes a step of the owner's clock.
    const Duration present_time = max_time + (runtime_->get_time() - arrival_time_);
    return std::cmp_less_equal(min_time_us, max_time / 1us) ||
           std::cmp_greater(min_time_us, present_time / 1us);
  };
}

}  // namespace dodeca::s3
