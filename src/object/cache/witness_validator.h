#pragma once

#include "cluster/group_route.h"
#include "cluster/hedge_policy.h"
#include "object/cache/announcement_feeds.h"

namespace dodeca {

// A recovery seals kReadQuorum owners of every group.
inline constexpr int kSealCheckQuorum = kSlotCount - kReadQuorum + 1;

struct WitnessOptions {
  // A round costs 10 requests and saves 6 per read, so a read waits for one only while this many
  // validations run in the process, its own included.
  int min_concurrency = 4;
  // Owners that answer faster than this on average are not busy, and the wait for a round would
  // only delay the read.
  Duration min_owner_latency = 1ms;
  // Runs a callback on the thread of the validator, and is thread-safe. Null if no other thread
  // uses the feeds.
  std::function<void(std::function<void()>)> post_callback;
};

// Checks that a clean cached version is still the latest, by rounds that all reads of the process
// share. A round polls the monitors' feeds, and checks that no recovery has replaced these
// monitors. The thread whose read first needs a round sends it. docs/protocol/ has the argument.
class WitnessValidator {
 public:
  // The references must outlive the validator.
  WitnessValidator(ClusterConnection& connection, AnnouncementFeeds& feeds, WitnessOptions options);
  WitnessValidator(const WitnessValidator&) = delete;
  WitnessValidator& operator=(const WitnessValidator&) = delete;
  ~WitnessValidator() { feeds_.remove_subscriber(subscriber_); }

  bool is_worthwhile() const {
    return feeds_.count_running_validations() >= options_.min_concurrency &&
           feeds_.get_mean_owner_latency() >= options_.min_owner_latency;
  }
  // Optional: lets the round of `read` run while the caller fetches its mark.
  void begin_read(AnnouncementFeeds::Read& read);
  // Returns true only if no write of the key that was staged after the mark had sent a commit
  // before the first of these two calls. After false, the owners must validate the version.
  Task<bool> confirm_read(AnnouncementFeeds::Read& read);

 private:
  struct RoundState;

  void request_round();
  void start_round();
  void poll_monitor(const MonitorInfo& monitor, PollFeedRequest request,
                    std::shared_ptr<RoundState> state);
  Task<> check_seal(GroupRoute route, std::shared_ptr<RoundState> state);
  void handle_progress(const RoundState& state);

  ClusterConnection& connection_;
  Runtime& runtime_;
  AnnouncementFeeds& feeds_;
  const WitnessOptions options_;
  Notifier feeds_changed_;
  AnnouncementFeeds::SubscriberHandle subscriber_;
  Timer round_timer_;
  // Of the seal checks. It is kept while they pass, so that they use few connections.
  std::optional<GroupId> group_;
  HedgePolicy hedge_policy_{2ms, AnnouncementFeeds::kHedgeDelay};
  std::map<MonitorId, int> pending_poll_counts_;
  int pending_seal_check_count_ = 0;
  // A poll can complete after the validator's end, since the connection outlives it.
  std::shared_ptr<bool> lifetime_token_ = std::make_shared<bool>();
  TaskScope scope_;
};

}  // namespace dodeca
