#pragma once

#include <deque>
#include <memory>

#include "runtime/synchronization.h"

namespace dodeca {

// Yields the replies of concurrent calls in order of arrival, each with the label of its call.
template <class Label, class Reply>
class ReplyQueue {
 public:
  void add_call(Label label, const Future<Reply>& call) {
    ++pending_count_;
    call.set_callback([state = state_, label](Reply reply) {
      state->replies.emplace_back(label, std::move(reply));
      state->arrived.notify_all();
    });
  }

  int get_pending_count() const { return pending_count_; }

  // Returns nothing at `deadline`, or if no call is pending.
  Task<std::optional<std::pair<Label, Reply>>> receive_reply(Runtime& runtime,
                                                             TimePoint deadline = kNoDeadline) {
    while (state_->replies.empty()) {
      if (pending_count_ == 0 || runtime.get_time() >= deadline) co_return std::nullopt;
      co_await state_->arrived.wait_until(runtime, deadline);
    }
    std::pair<Label, Reply> reply = std::move(state_->replies.front());
    state_->replies.pop_front();
    --pending_count_;
    co_return reply;
  }

 private:
  struct State {
    std::deque<std::pair<Label, Reply>> replies;
    Notifier arrived;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
  int pending_count_ = 0;
};

}  // namespace dodeca
