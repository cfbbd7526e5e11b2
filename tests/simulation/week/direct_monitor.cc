#include "simulation/week/direct_monitor.h"

namespace dodeca {
namespace {

constexpr Duration kCommitLatency = 2ms;
constexpr Duration kElectionDuration = 1200ms;

}  // namespace

DirectLog::DirectLog(Runtime& runtime, MonitorStateMachine& state_machine)
    : runtime_(runtime), state_machine_(state_machine) {
  std::vector<RaftMember> members;
  for (std::uint32_t id = 1; id <= 5; ++id) {
    member_ids_.push_back(MonitorId{id});
    members.push_back({MonitorId{id}, fmt::format("mon{}", id), fmt::format("r{:02}", id),
                       Address{make_host(id), 7000}});
  }
  state_machine_.apply_membership(members);
}

void DirectLog::change_leader() {
  ++term_;
  election_end_time_ = runtime_.get_time() + kElectionDuration;
}

Task<Result<Buffer>> DirectLog::propose_command(Buffer command) {
  DODECA_CO_RETURN_IF_ERROR(co_await confirm_leadership());
  co_return state_machine_.apply_command(command);
}

Task<Status> DirectLog::confirm_leadership() {
  co_await runtime_.sleep_for(kCommitLatency);
  if (get_status().is_leader) co_return {};
  co_return make_error(ErrorCode::kNotLeader, "term={} has no leader yet", term_);
}

RaftStatus DirectLog::get_status() const {
  if (runtime_.get_time() < election_end_time_) return {.term = term_};
  return {term_, member_ids_[term_ % member_ids_.size()], true, true, member_ids_};
}

Task<Error> DirectLog::wait_for_failure() {
  Notifier never_notified;
  while (true) co_await never_notified.wait();
}

Task<Status> DirectLog::refuse_membership_change() {
  co_return make_error(ErrorCode::kFailedPrecondition, "the membership of DirectLog is fixed");
}

DirectMonitor::DirectMonitor(Simulator& simulator) : process(simulator, "monitor", make_host(1)) {
  state_machine.get_map_history().set_observer([this](const MapChange& /*change*/) {
    if (map_observer) map_observer();
    context.changed.notify_all();
    leader.request_scheduling();
  });
  process.spawn(leader.run_schedulers());
}

}  // namespace dodeca
