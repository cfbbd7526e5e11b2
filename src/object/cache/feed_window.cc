#include "object/cache/feed_window.h"

#include <bit>

namespace dodeca {

FeedWindow::FeedWindow(std::size_t capacity)
    : index_mask_(std::bit_ceil(capacity) - 1),
      announcements_(index_mask_ + 1),
      last_numbers_(index_mask_ + 1) {}

std::span<const KeyHash> FeedWindow::append_response(const PollFeedResponse& response) {
  if (is_discontinuous(response)) {
    end_ = response.cursor;
    start_position_ = end_.position;
  }
  const std::span<const KeyHash> key_hashes =
      std::span(response.key_hashes)
          .subspan(std::min(end_.position - response.cursor.position, response.key_hashes.size()));
  for (const KeyHash key_hash : key_hashes) {
    ++last_number_;
    announcements_[last_number_ & index_mask_] = {
        key_hash, std::exchange(last_numbers_[key_hash & index_mask_], last_number_)};
  }
  end_.position += key_hashes.size();
  return key_hashes;
}

bool FeedWindow::is_clean_since(FeedCursor cursor, KeyHash key_hash) const {
  if (!has_followed_since(cursor)) return false;
  const std::uint64_t count = end_.position - std::min(cursor.position, end_.position);
  if (count > announcements_.size()) return false;
  for (std::uint64_t number = last_numbers_[key_hash & index_mask_];
       number > last_number_ - count;) {
    const Announcement& announcement = announcements_[number & index_mask_];
    if (announcement.key_hash == key_hash) return false;
    number = announcement.previous_number;
  }
  return true;
}

}  // namespace dodeca
