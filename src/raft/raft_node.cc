#include "raft/raft_node.h"

#include "common/log.h"
#include "raft/core.h"
#include "raft/storage.h"

namespace dodeca {
namespace raft {
namespace {

constexpr Duration kMessageTimeout = 10s;
constexpr Duration kRefusalLogInterval = 10s;
constexpr Duration kMembershipChangeTimeout = 60s;
// Large commands trigger a snapshot before RaftOptions::entries_per_snapshot does.
constexpr std::size_t kCommandBytesPerSnapshot = 32 << 20;
constexpr std::size_t kMaxPeerAddresses = 1024;

// Carries one message. The reply to the message is a separate request in the other direction.
struct DeliverMessageRequest {
  static constexpr MethodId kMethod = MethodId::kDeliverMessage;
  using Response = EmptyResponse;

  Address source_address;  // The log of a new or rolled-back member may not list the sender.
  Message message;
};

// Connects a Core to the clock, the disk, the network and the state machine.
class Driver final : public RaftNode {
 public:
  Driver(Runtime& runtime, RpcClient& client, RaftStateMachine& state_machine,
         const RaftOptions& options, Storage storage, PersistentState state)
      : runtime_(runtime),
        client_(client),
        state_machine_(state_machine),
        id_(options.id),
        entries_per_snapshot_(options.entries_per_snapshot),
        storage_(std::move(storage)),
        core_(id_, BootId{runtime.generate_random()}, std::move(state), options.initial_members) {}

  Status join_group(RpcServer& server) {
    DODECA_RETURN_IF_ERROR(apply_committed_entries());
    addresses_[id_] = server.get_address();
    server.register_handler<DeliverMessageRequest>(scope_, [this](DeliverMessageRequest request) {
      return handle_request(std::move(request));
    });
    scope_.spawn(run_tick_loop());
    scope_.spawn(run_write_loop());
    scope_.spawn(run_output_loop());
    return {};
  }

  Task<Result<Buffer>> propose_command(Buffer command) override {
    DODECA_CO_RETURN_IF_ERROR(check_leader_of_term(core_.get_term()));
    const Result<LogPosition> position = core_.propose_command(std::move(command));
    DODECA_CO_RETURN_IF_ERROR(position);
    const Future<Result<Buffer>> result = proposals_[*position];
    input_notifier_.notify_all();
    co_return co_await result;
  }

  Task<Status> confirm_leadership() override {
    const Result<ReadRequest> request = core_.start_read();
    DODECA_CO_RETURN_IF_ERROR(request);
    input_notifier_.notify_all();
    co_return co_await wait_as_leader(kNoDeadline,
                                      [&] { return core_.is_read_complete(*request); });
  }

  Task<Status> add_member(RaftMember member) override {
    const MonitorId id = member.id;
    co_return co_await change_membership(
        [&] { return core_.add_learner(member); },
        [&](const Membership& members) { return is_voter(members, id); });
  }

  Task<Status> remove_member(MonitorId id) override {
    co_return co_await change_membership(
        [&] { return core_.remove_member(id); },
        [&](const Membership& members) { return find_member(members, id) == nullptr; });
  }

  void resign_leadership() override {
    core_.resign_leadership();
    input_notifier_.notify_all();
  }

  void set_campaign_deferred(bool is_deferred) override {
    core_.set_campaign_deferred(is_deferred);
  }

  const LatencyHistogram& get_write_latency() const override { return write_latency_; }

  RaftStatus get_status() const override {
    if (failure_) return {.term = core_.get_term()};
    return {.term = core_.get_term(),
            .leader = core_.get_leader(),
            .is_leader = core_.is_established_leader(),
            .is_recovered = !core_.is_recovering(),
            .active_members = core_.get_active_voters(),
            .is_log_applied = core_.get_applied_index() == core_.get_log().get_last_index(),
            .next_round = core_.get_round() + 1,
            .applied_index = core_.get_applied_index(),
            .lacks_committed_entries = core_.lacks_committed_entries()};
  }

  std::optional<std::vector<Buffer>> list_unapplied_commands(
      std::size_t max_entry_count) const override {
    const Log& log = core_.get_log();
    const LogIndex applied_index = core_.get_applied_index();
    if (failure_ || applied_index < log.get_snapshot_index() ||
        applied_index < log.get_membership_index() ||
        log.get_last_index() - applied_index > max_entry_count) {
      return std::nullopt;
    }
    std::vector<Buffer> commands;
    for (LogIndex index = applied_index + 1; index <= log.get_last_index(); ++index) {
      const auto* command = std::get_if<Buffer>(&log.get_entry(index).payload);
      if (command != nullptr) commands.push_back(*command);
    }
    return commands;
  }

  std::vector<MonitorId> list_active_members(std::uint64_t min_round) const override {
    return failure_ ? std::vector<MonitorId>() : core_.get_active_voters(min_round);
  }

  Task<Error> wait_for_failure() override {
    while (!failure_) co_await failure_notifier_.wait();
    co_return *failure_;
  }

 private:
  Task<Result<EmptyResponse>> handle_request(DeliverMessageRequest request) {
    if (failure_) co_return Failure(*failure_);
    const MonitorId source = request.message.source;
    const Status status = core_.handle_message(std::move(request.message));
    if (!status) {
      if (runtime_.get_time() >= next_refusal_log_time_) {
        next_refusal_log_time_ = runtime_.get_time() + kRefusalLogInterval;
        log_warning("refused a Raft message from address={}: {}",
                    format_address(request.source_address), status.error().message);
      }
    } else if (addresses_.size() < kMaxPeerAddresses) {
      addresses_[source] = request.source_address;
    }
    input_notifier_.notify_all();
    co_return status.map([] { return EmptyResponse{}; });
  }

  // Each interval starts when the previous tick has run, so a pause of any length is one tick.
  Task<> run_tick_loop() {
    // A random phase keeps members that start together from campaigning at the same instant.
    co_await runtime_.sleep_for(Duration(runtime_.generate_random() % kTickInterval.count()));
    while (!failure_) {
      core_.handle_tick();
      input_notifier_.notify_all();
      co_await runtime_.sleep_for(kTickInterval);
    }
  }

  Task<> run_write_loop() {
    while (!failure_) {
      std::optional<Write> write = core_.take_write();
      const TimePoint start_time = runtime_.get_time();
      if (!write) {
        co_await output_notifier_.wait();
      } else if (const Status status = co_await storage_.store_write(std::move(*write)); !status) {
        stop_member(status.error());
      } else {
        write_latency_.add_sample(runtime_.get_time() - start_time);
        core_.complete_write();
        input_notifier_.notify_all();
      }
    }
  }

  // Runs after the tasks that are ready, so their inputs share one batch.
  Task<> run_output_loop() {
    while (!failure_) {
      if (const Status status = apply_committed_entries(); !status) {
        stop_member(status.error());
        break;
      }
      compact_log_if_due();
      fail_orphaned_proposals();
      for (Message& message : core_.take_messages()) send_message(std::move(message));
      log_leader_change();
      output_notifier_.notify_all();
      co_await input_notifier_.wait();
    }
  }

  Status apply_committed_entries() {
    if (const std::optional<Snapshot> snapshot = core_.take_snapshot_to_load()) {
      DODECA_RETURN_IF_ERROR(state_machine_.load_snapshot(snapshot->state));
    }
    while (const std::optional<CommittedEntry> committed = core_.take_committed_entry()) {
      const LogEntry& entry = committed->entry;
      if (const auto* members = std::get_if<Membership>(&entry.payload)) {
        state_machine_.apply_membership(*members);
      } else if (const auto* command = std::get_if<Buffer>(&entry.payload)) {
        command_bytes_since_snapshot_ += command->size();
        Result<Buffer> result = state_machine_.apply_command(*command);
        DODECA_RETURN_IF_ERROR(result);
        if (const auto proposal = proposals_.extract({entry.term, committed->index})) {
          proposal.mapped().set_value(std::move(result));
        }
      }
    }
    return {};
  }

  void compact_log_if_due() {
    const LogIndex entry_count = core_.get_applied_index() - core_.get_log().get_snapshot_index();
    const bool is_due = entry_count >= entries_per_snapshot_ || state_machine_.needs_snapshot() ||
                        command_bytes_since_snapshot_ >= kCommandBytesPerSnapshot;
    if (entry_count == 0 || !is_due) return;
    command_bytes_since_snapshot_ = 0;
    core_.compact_log(state_machine_.save_snapshot());
  }

  void fail_orphaned_proposals() {
    while (!proposals_.empty()) {
      const Status status = check_leader_of_term(proposals_.begin()->first.term);
      if (status) return;
      proposals_.extract(proposals_.begin()).mapped().set_value(Failure(status.error()));
    }
  }

  std::optional<Address> find_address(MonitorId id) const {
    if (const RaftMember* member = find_member(core_.get_log().get_membership(), id)) {
      return member->address;
    }
    const auto item = addresses_.find(id);
    return item == addresses_.end() ? std::nullopt : std::optional(item->second);
  }

  void send_message(Message message) {
    const std::optional<Address> address = find_address(message.destination);
    if (!address) return;
    const DeliverMessageRequest request{*find_address(id_), std::move(message)};
    // The core tolerates loss, but no retry overcomes another release or secret.
    client_.prepare_call(*address, request, kMessageTimeout)
        .set_callback([refused = refused_addresses_, address = *address](const auto& response) {
          if (response) refused->erase(address);
          if (has_error_code(response, ErrorCode::kPermissionDenied) &&
              refused->insert(address).second) {
            log_warning("cannot authenticate with the monitor at address={}: {}",
                        format_address(address), response.error().message);
          }
        });
  }

  void log_leader_change() {
    const std::optional<MonitorId> leader = core_.get_leader();
    if (std::exchange(logged_leader_, leader) == leader) return;
    log_info("Raft leader changed: id={} term={} leader={}", to_integer(id_), core_.get_term(),
             leader ? fmt::format("{}", to_integer(*leader)) : "none");
  }

  // After a failed write or sync the contents of the disk are unknown, so nothing is retried.
  void stop_member(const Error& error) {
    log_error("Raft member id={} stopped: {}", to_integer(id_), error.message);
    failure_ = error;
    fail_orphaned_proposals();
    output_notifier_.notify_all();
    failure_notifier_.notify_all();
  }

  Status check_leader_of_term(Term term) const {
    if (!failure_ && core_.is_leader_of_term(term)) return {};
    return make_error(ErrorCode::kNotLeader, "monitor id={} is not the leader of term={}",
                      to_integer(id_), term);
  }

  // Waits until `is_complete` holds, or until this member is not the leader of the present term.
  Task<Status> wait_as_leader(TimePoint deadline, std::function<bool()> is_complete) {
    const Term term = core_.get_term();
    while (true) {
      // A leader that removes itself completes the change and steps down in one step.
      if (!failure_ && is_complete()) co_return {};
      DODECA_CO_RETURN_IF_ERROR(check_leader_of_term(term));
      if (!co_await output_notifier_.wait_until(runtime_, deadline)) {
        co_return make_error(ErrorCode::kTimeout,
                             "the membership change did not commit within timeout={}s",
                             kMembershipChangeTimeout / 1s);
      }
    }
  }

  Task<Status> change_membership(std::function<Status()> start_change,
                                 std::function<bool(const Membership&)> is_final) {
    const TimePoint deadline = runtime_.get_time() + kMembershipChangeTimeout;
    DODECA_CO_RETURN_IF_ERROR(
        co_await wait_as_leader(deadline, [&] { return core_.is_membership_settled(); }));
    DODECA_CO_RETURN_IF_ERROR(start_change());
    input_notifier_.notify_all();
    co_return co_await wait_as_leader(deadline, [&] {
      return is_final(core_.get_log().get_membership_at(core_.get_applied_index()));
    });
  }

  Runtime& runtime_;
  RpcClient& client_;
  RaftStateMachine& state_machine_;
  const MonitorId id_;
  const std::uint64_t entries_per_snapshot_;
  Storage storage_;
  Core core_;

  std::map<LogPosition, Future<Result<Buffer>>> proposals_;
  std::map<MonitorId, Address> addresses_;  // For ids that the membership does not list.
  // Shared with the callbacks of calls, which can outlive this object.
  std::shared_ptr<std::set<Address>> refused_addresses_ = std::make_shared<std::set<Address>>();
  std::size_t command_bytes_since_snapshot_ = 0;
  std::optional<MonitorId> logged_leader_;
  TimePoint next_refusal_log_time_ = TimePoint::min();
  LatencyHistogram write_latency_;
  std::optional<Error> failure_;
  Notifier input_notifier_;   // The core has received an input.
  Notifier output_notifier_;  // The committed entries are applied and the messages are sent.
  Notifier failure_notifier_;
  TaskScope scope_;
};

Status validate_options(const RaftOptions& options) {
  if (options.id == MonitorId{} || options.entries_per_snapshot == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "id={} and entries_per_snapshot={} must be positive", to_integer(options.id),
                      options.entries_per_snapshot);
  }
  return options.initial_members.empty() ? Status() : validate_membership(options.initial_members);
}

}  // namespace
}  // namespace raft

Task<Result<std::unique_ptr<RaftNode>>> RaftNode::start(Runtime& runtime, Directory& directory,
                                                        RpcClient& client, RpcServer& server,
                                                        RaftStateMachine& state_machine,
                                                        RaftOptions options) {
  DODECA_CO_RETURN_IF_ERROR(raft::validate_options(options));
  raft::Storage storage(directory, static_cast<std::uint32_t>(runtime.generate_random()));
  Result<raft::PersistentState> state = co_await storage.load_state();
  DODECA_CO_RETURN_IF_ERROR(state);
  auto driver = std::make_unique<raft::Driver>(runtime, client, state_machine, options,
                                               std::move(storage), std::move(*state));
  DODECA_CO_RETURN_IF_ERROR(driver->join_group(server));
  co_return std::unique_ptr<RaftNode>(std::move(driver));
}

void stop_empty_member(RpcClient& client, const RaftMember& source, const RaftMember& destination) {
  const raft::AppendRequest append{.entries = {{0, Buffer()}}, .commit_index = 1};
  const raft::DeliverMessageRequest request{
      source.address, {.source = source.id, .destination = destination.id, .body = append}};
  std::ignore = client.call(destination.address, request, raft::kMessageTimeout);
}

}  // namespace dodeca
