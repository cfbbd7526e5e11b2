#pragma once

#include <gtest/gtest.h>

#include "raft/core.h"

namespace dodeca::raft {

inline constexpr MonitorId kOwnId{1};
inline constexpr BootId kOwnBootId{101};

inline Membership make_membership(std::uint32_t member_count) {
  Membership members;
  for (std::uint32_t id = 1; id <= member_count; ++id) {
    members.push_back({.id = MonitorId{id}, .address = {id, 1}});
  }
  return members;
}

inline std::vector<LogEntry> make_commands(std::initializer_list<Term> terms) {
  std::vector<LogEntry> entries;
  for (const Term term : terms) entries.push_back({term, Buffer("command")});
  return entries;
}

template <class Body>
std::vector<Body> select_bodies(const std::vector<Message>& messages) {
  std::vector<Body> bodies;
  for (const Message& message : messages) {
    if (const auto* body = std::get_if<Body>(&message.body)) bodies.push_back(*body);
  }
  return bodies;
}

// Drives member 1 with scripted messages. Member i has boot id 100 + i.
class CoreTest : public testing::Test {
 protected:
  void SetUp() override { start_core(3); }

  void start_core(std::uint32_t member_count, PersistentState state = {}) {
    disk_ = state;
    core_ =
        std::make_unique<Core>(kOwnId, kOwnBootId, std::move(state), make_membership(member_count));
  }

  static Message make_message(std::uint32_t source, Term term, Message::Body body) {
    return {MonitorId{source}, kOwnId, term, BootId{100 + source}, false, std::move(body)};
  }

  void deliver_message(std::uint32_t source, Term term, Message::Body body,
                       bool is_recovering = false) {
    Message message = make_message(source, term, std::move(body));
    message.is_recovering = is_recovering;
    const Status status = core_->handle_message(std::move(message));
    ASSERT_TRUE(status) << status.error().message;
  }

  // Completes all writes, applies the committed entries and returns the messages.
  std::vector<Message> flush_outputs() {
    while (std::optional<Write> write = core_->take_write()) {
      EXPECT_TRUE(apply_write(disk_, std::move(*write)));
      core_->complete_write();
    }
    core_->take_snapshot_to_load();
    while (core_->take_committed_entry()) continue;
    return core_->take_messages();
  }

  void advance_ticks(int tick_count) {
    for (int i = 0; i < tick_count; ++i) core_->handle_tick();
  }

  void grant_votes(bool is_pre_vote) {
    flush_outputs();
    const Term term = core_->get_term();
    const std::size_t member_count = core_->get_log().get_membership().size();
    for (std::uint32_t id = 2; id <= member_count; ++id) {
      deliver_message(id, term, Vote{is_pre_vote, kOwnBootId});
    }
  }

  void become_candidate() {
    for (int i = 0; i < kMaxElectionTicks && core_->get_role() == Role::kFollower; ++i) {
      core_->handle_tick();
    }
    grant_votes(/*is_pre_vote=*/true);
    ASSERT_EQ(core_->get_role(), Role::kCandidate);
  }

  void become_leader() {
    become_candidate();
    grant_votes(/*is_pre_vote=*/false);
    ASSERT_EQ(core_->get_role(), Role::kLeader);
    flush_outputs();
  }

  void acknowledge_index(std::initializer_list<std::uint32_t> sources, LogIndex index) {
    for (const std::uint32_t source : sources) {
      deliver_message(source, core_->get_term(), AppendReply{true, index});
    }
  }

  // Leads a group of 3 in term 1, with 2 committed entries.
  void become_recovered_leader() {
    become_leader();
    acknowledge_index({2, 3}, 2);
    flush_outputs();
    ASSERT_FALSE(core_->is_recovering());
    flush_outputs();  // Writes the committed founding id.
  }

  LogIndex get_last_index() const { return core_->get_log().get_last_index(); }
  LogIndex propose_command() { return core_->propose_command(Buffer("command")).value().index; }

  PersistentState disk_;
  std::unique_ptr<Core> core_;
};

}  // namespace dodeca::raft
