#pragma once

#include <boost/circular_buffer.hpp>

#include "monitor/leader/leader_context.h"
#include "protocol/witness_protocol.h"

namespace dodeca {

// Keeps the latest announcements of writes in memory, and passes them on to the gateways.
class WitnessService {
 public:
  // `context` must outlive the service.
  WitnessService(const LeaderContext& context, MonitorId id, std::size_t announcement_capacity);

  void record_announcements(std::span<const KeyHash> key_hashes);
  FeedCursor get_feed_end() const { return end_; }
  Task<Result<PollFeedResponse>> handle_request(PollFeedRequest request);

 private:
  // The map that results if the unapplied `commands` commit on top of the map of `base_epoch`.
  struct TentativeMap {
    Epoch base_epoch = 0;
    std::vector<Buffer> commands;
    ClusterMap map;
  };

  bool confirm_map(const PollFeedRequest& request);
  const ClusterMap* find_map_at_end_of_log();

  const LeaderContext& context_;
  MonitorId id_;
  FeedCursor end_;
  boost::circular_buffer<KeyHash> key_hashes_;
  TentativeMap tentative_;
};

}  // namespace dodeca
