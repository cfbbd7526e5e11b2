#pragma once

#include "protocol/witness_protocol.h"

namespace dodeca {

// The position of a follower in the feed of one monitor, and the latest announcements before it.
class FeedWindow {
 public:
  // Remembers at least `capacity` announcements.
  explicit FeedWindow(std::size_t capacity);

  FeedCursor get_end() const { return end_; }
  // Returns whether `response` lacks announcements after the end, or is of another process.
  bool is_discontinuous(const PollFeedResponse& response) const {
    return response.cursor.process_id != end_.process_id ||
           response.cursor.position > end_.position;
  }
  // Returns the announcements of `response` that are new. They end at get_end(). The feed starts
  // anew if `response` is discontinuous. Responses may overlap, and arrive in any order.
  std::span<const KeyHash> append_response(const PollFeedResponse& response);

  // Returns whether the follower has received every announcement from `cursor` to the end.
  bool has_followed_since(FeedCursor cursor) const {
    return cursor.process_id == end_.process_id && cursor.position >= start_position_;
  }
  // Returns whether none of those is of `key_hash`, and false if that is unknown.
  bool is_clean_since(FeedCursor cursor, KeyHash key_hash) const;

 private:
  // Announcements are numbered from 1 across all starts of the feed.
  struct Announcement {
    KeyHash key_hash = 0;
    std::uint64_t previous_number = 0;  // In its bucket.
  };

  FeedCursor end_;
  std::uint64_t start_position_ = 0;
  std::uint64_t last_number_ = 0;
  std::size_t index_mask_;
  std::vector<Announcement> announcements_;  // A ring, by number.
  std::vector<std::uint64_t> last_numbers_;  // By bucket.
};

}  // namespace dodeca
