#include "cluster/write_flow_control.h"

#include <boost/container/flat_map.hpp>

#include "common/rare_path.h"

namespace dodeca {
namespace {

// Without replies, only time changes the state of a window.
constexpr Duration kGrantInterval = 100ms;

void update_average(Duration& average, Duration sample) { average += (sample - average) / 16; }

}  // namespace

WriteFlowControl::Waiter::~Waiter() {
  for (OwnerWindow* window : windows) {
    if (window != nullptr && has_credit) window->release_credit(charge);
  }
}

bool WriteFlowControl::has_credit(const GroupRoute& route, SlotSet slots, WriteLane lane) {
  if (!waiters_[to_integer(lane)].empty() ||
      find_blocking_window(get_windows(route, slots), lane, runtime_.get_time()) != nullptr) {
    return false;
  }
  update_average(latencies_.credit, 0s);
  return true;
}

Task<> WriteFlowControl::wait_for_credit(const GroupRoute& route, SlotSet slots,
                                         WriteCharge charge) {
  count_rare_path("write waits for credit");
  Waiter waiter;
  waiter.windows = get_windows(route, slots);
  waiter.charge = charge;
  waiter.start_time = runtime_.get_time();
  waiters_[to_integer(charge.lane)].push_back(waiter);
  if (scope_.empty()) scope_.spawn(run_grants());
  changed_.notify_all();
  while (!waiter.has_credit) co_await waiter.granted.wait();
  update_average(latencies_.credit, runtime_.get_time() - waiter.start_time);
}

SlotSet WriteFlowControl::get_overflowing_slots(const GroupRoute& route, WriteLane lane) {
  SlotSet slots;
  const TimePoint now = runtime_.get_time();
  for (int slot = 0; slot < kSlotCount; ++slot) {
    if (get_window(route.holders[slot].node).is_overflowing(lane, now)) slots.insert(slot);
  }
  return slots;
}

void WriteFlowControl::record_quorum(const GroupRoute& route, WriteCharge charge,
                                     TimePoint start_time) {
  const TimePoint now = runtime_.get_time();
  update_average(latencies_.round, now - start_time);
  for (int slot = 0; slot < kSlotCount; ++slot) {
    get_window(route.holders[slot].node).record_quorum(charge, now - start_time, now, latencies_);
  }
}

void WriteFlowControl::record_omissions(const GroupRoute& route, SlotSet slots) {
  for (int slot = 0; !slots.empty() && slot < kSlotCount; ++slot) {
    if (slots.contains(slot) && route.holders[slot].is_up)
      get_window(route.holders[slot].node).record_omission(runtime_.get_time());
  }
}

std::vector<NodeId> WriteFlowControl::list_slow_nodes() const {
  std::vector<NodeId> nodes;
  const TimePoint now = runtime_.get_time();
  for (std::size_t index = 0; index < windows_.size(); ++index) {
    if (windows_[index].is_persistently_slow(now) || windows_[index].is_persistently_omitted(now))
      nodes.push_back(NodeId(index));
  }
  return nodes;
}

void WriteFlowControl::confirm_slow_nodes(const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    if (to_integer(node) < windows_.size()) get_window(node).confirm_delay(runtime_.get_time());
  }
}

OwnerWindow& WriteFlowControl::get_window(NodeId node) {
  DODECA_CHECK(node != kNoNode);
  if (to_integer(node) >= windows_.size()) windows_.resize(to_integer(node) + 1);
  return windows_[to_integer(node)];
}

WriteFlowControl::Windows WriteFlowControl::get_windows(const GroupRoute& route, SlotSet slots) {
  Windows windows{};
  for (int slot = 0; slot < kSlotCount; ++slot) {
    if (slots.contains(slot)) windows[slot] = &get_window(route.holders[slot].node);
  }
  return windows;
}

// A stalled owner blocks no write: the round decides whether the write can do without it.
OwnerWindow* WriteFlowControl::find_blocking_window(const Windows& windows, WriteLane lane,
                                                    TimePoint now) const {
  OwnerWindow* full_window = nullptr;
  int open_count = 0;
  for (OwnerWindow* window : windows) {
    if (window == nullptr) continue;
    if (!window->is_full(lane)) {
      ++open_count;
    } else if (window->is_pacing(now)) {
      return window;
    } else if (window->get_stall_duration(now) < scale_timeout(kRetryTimeout)) {
      full_window = window;
    }
  }
  return open_count < kWriteQuorum ? full_window : nullptr;
}

void WriteFlowControl::record_reply(OwnerWindow& window, WriteCharge charge, TimePoint send_time,
                                    std::optional<ErrorCode> error_code) {
  const TimePoint now = runtime_.get_time();
  const bool was_full = window.is_full(charge.lane);
  window.record_reply(charge, error_code, now - send_time, now, latencies_);
  if (was_full && !window.is_full(charge.lane)) changed_.notify_all();
}

Task<> WriteFlowControl::run_grants() {
  while (!waiters_[0].empty() || !waiters_[1].empty()) {
    co_await changed_.wait_until(runtime_, runtime_.get_time() + kGrantInterval);
    // The replies and arrivals of one iteration of the event loop share a scan.
    co_await wait_for_ready_tasks();
    for (UnlinkingList<Waiter>& waiters : waiters_) grant_credits(waiters);
  }
}

void WriteFlowControl::grant_credits(UnlinkingList<Waiter>& waiters) {
  const TimePoint now = runtime_.get_time();
  struct WaitQueue {
    TimePoint start_time;  // Of its oldest waiter.
    std::uint64_t cost = 0;
  };
  boost::container::flat_map<OwnerWindow*, WaitQueue> queues;
  OwnerWindow* previous_window = nullptr;
  for (auto position = waiters.begin(); position != waiters.end();) {
    Waiter& waiter = *position++;
    if (OwnerWindow* window = find_blocking_window(waiter.windows, waiter.charge.lane, now)) {
      if (std::exchange(previous_window, window) != window) {
        window->record_wait(now - waiter.start_time, now, latencies_);
      }
      queues.try_emplace(window, WaitQueue{waiter.start_time}).first->second.cost +=
          waiter.charge.cost;
      continue;
    }
    for (OwnerWindow* window : waiter.windows) {
      if (window != nullptr) window->reserve_credit(waiter.charge);
    }
    waiter.has_credit = true;
    waiter.unlink();
    waiter.granted.notify_all();
  }
  for (const auto& [window, queue] : queues) {
    window->record_wait_queue(queue.cost, now - queue.start_time, now);
  }
}

}  // namespace dodeca
