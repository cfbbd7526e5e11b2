// Randomized model of conditional writes (docs/protocol.md), for one key on 12 owners.
//
// Build: clang++-19 -std=c++20 -O2 conditional_writes.cpp -o conditional_writes
// Usage: conditional_writes SEED_COUNT
//
// It has unconditional and conditional PUTs and DELETEs, reads with write-back, message loss and
// delay, gateway pauses and crashes, stale maps, the epoch fence, the write horizon, checkpoints
// and lazy collection. It checks linearizability without using tags. It omits pieces, lost disks
// and moves. Exit status 1 means that the variant "correct" has a violation.
#include <algorithm>
#include <array>
#include <coroutine>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <functional>
#include <map>
#include <optional>
#include <random>
#include <set>
#include <utility>
#include <vector>

constexpr int kOwnerCount = 12, kWriteQuorum = 10, kReadQuorum = 8, kOperationCount = 14;
constexpr int kAbsent = 0, kUnconditional = -1, kNever = 1 << 30;

enum Variant {
  kCorrect,
  kNoPromiseCheck,
  kNoCompletion,
  kNoReacceptance,
  kFreshTag,
  kZeroRoot,
  kNoGuard,
  kUnorderedGuards,
  kRaiseUnsettled,
  kCompleteCollected,
  kKeepCollectable,
  kCompleteExpired,
  kNoRenewedGuard,
  kVariantCount
};
constexpr std::array kVariantNames = {
    "correct",         "no_promise_check",   "no_completion",    "no_reacceptance",
    "fresh_tag",       "zero_root",          "no_guard",         "unordered_guards",
    "raise_unsettled", "complete_collected", "keep_collectable", "complete_expired",
    "no_renewed_guard"};

struct Tag {
  int epoch = 0, counter = 0, write_id = 0, generation = 0, record_id = 0;
  int guard_epoch = 0, copy_id = 0;  // Of a guard or of a renewed proposal.
  auto operator<=>(const Tag&) const = default;
};
struct Version {
  Tag tag;
  int begin_epoch = 0, value = kAbsent;
};
struct Record : Version {
  std::optional<Version> proposal;  // In the acceptance register.
  std::vector<int> record_ids;      // Of all proposals up to that one.
};
enum Key { kObject, kPromise, kAcceptance };
struct Map {
  int epoch = 1, changed_epoch = 1, write_horizon = 0, checkpoint_horizon = 0;
};
struct Owner {
  Map map;
  int collected_horizon = 0;
  std::array<std::map<Tag, Record>, 3> records;
};
enum Outcome { kSucceeded, kRejected, kUnknown };
struct Access {
  bool is_write = false;
  int value = kAbsent, expected_value = kUnconditional, start_time = 0, end_time = kNever;
  Outcome outcome = kUnknown;
};

template <class T>
struct Task {
  struct promise_type {
    struct Resumer : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().caller;
      }
    };
    Task get_return_object() {
      return Task(std::coroutine_handle<promise_type>::from_promise(*this));
    }
    std::suspend_always initial_suspend() { return {}; }
    Resumer final_suspend() noexcept { return {}; }
    void return_value(T result) { value = std::move(result); }
    void unhandled_exception() { std::abort(); }
    T value{};
    std::coroutine_handle<> caller = std::noop_coroutine();
  };
  explicit Task(std::coroutine_handle<promise_type> value) : handle(value) {}
  Task(Task&& other) noexcept : handle(std::exchange(other.handle, {})) {}
  ~Task() {
    if (handle) handle.destroy();
  }
  bool await_ready() { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) {
    handle.promise().caller = caller;
    return handle;
  }
  T await_resume() { return std::move(handle.promise().value); }
  std::coroutine_handle<promise_type> handle;
};

struct Model {
  Model(int seed, Variant selected) : variant(selected), random(seed) {}

  int draw_below(int limit) { return random() % limit; }
  int draw_delay() { return 1 + draw_below(draw_below(pause_period) == 0 ? 600 : 6); }
  void schedule_event(int delay, std::function<void()> event) {
    events.emplace(time + delay, std::move(event));
  }
  auto sleep_for(int delay) {
    struct Awaiter : std::suspend_always {
      void await_suspend(std::coroutine_handle<> caller) { model.schedule_event(delay, caller); }
      Model& model;
      int delay;
    };
    return Awaiter{{}, *this, delay};
  }
  static bool is_collectable(const Version& version, int horizon) {
    return version.value == kAbsent && version.begin_epoch < horizon && version.tag.epoch < horizon;
  }
  void collect_garbage(Owner& owner) {
    const int horizon = owner.collected_horizon = owner.map.checkpoint_horizon;
    for (auto& records : owner.records) {
      auto last = std::find_if(records.rbegin(), records.rend(),
                               [&](auto& entry) { return entry.second.begin_epoch < horizon; });
      if (last != records.rend()) records.erase(records.begin(), std::prev(last.base()));
      std::erase_if(records, [&](auto& entry) { return is_collectable(entry.second, horizon); });
    }
  }
  bool admit_request(Owner& owner, const Map& route) {
    if (owner.map.changed_epoch < route.changed_epoch || draw_below(8) == 0) owner.map = map;
    if (owner.collected_horizon < owner.map.checkpoint_horizon && draw_below(4) == 0)
      collect_garbage(owner);
    return owner.map.changed_epoch == route.changed_epoch;
  }
  static std::optional<Record> find_highest(const Owner& owner, Key key) {
    if (owner.records[key].empty()) return std::nullopt;
    return owner.records[key].rbegin()->second;
  }

  struct Round {
    bool has_quorum = false;
    std::optional<Record> highest;
  };
  // Stores `record`, if any, and returns the highest record of `key` among `quorum` replies.
  Task<Round> run_round(Map route, Key key, int quorum, std::optional<Record> record = {},
                        bool is_write_back = false) {
    const auto deliver = [=, this](int index) {
      Owner& owner = owners[index];
      if (!admit_request(owner, route)) return false;
      if (record && !is_write_back && record->begin_epoch < owner.map.write_horizon) return false;
      if (record && record->tag != Tag()) owner.records[key].emplace(record->tag, *record);
      return true;
    };
    std::array<int, kOwnerCount> order{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11};
    std::ranges::shuffle(order, random);
    const int interruption_count = draw_below(interruption_period) == 0 ? draw_below(3) : -1;
    Round round;
    int reply_count = 0;
    for (const int index : order) {
      if (reply_count == interruption_count)
        co_await sleep_for(draw_below(2) == 0 ? kNever : draw_below(600));
      if (reply_count >= quorum) {
        if (record && draw_below(2) == 0) schedule_event(draw_delay(), [=] { deliver(index); });
        continue;
      }
      if (draw_below(4) == 0) co_await sleep_for(draw_delay());
      if (!deliver(index)) continue;
      ++reply_count;
      const std::optional<Record> highest = find_highest(owners[index], key);
      if (highest && (!round.highest || highest->tag > round.highest->tag)) round.highest = highest;
    }
    round.has_quorum = reply_count >= quorum;
    co_return round;
  }
  Task<Round> read_key(Map route, Key key) {
    Round round = co_await run_round(route, key, kReadQuorum);
    if (round.has_quorum && round.highest)
      round.has_quorum =
          (co_await run_round(route, key, kReadQuorum, round.highest, true)).has_quorum;
    co_return round;
  }
  Task<bool> put_record(Map route, Key key, Record record) {
    co_return (co_await run_round(route, key, kWriteQuorum, record)).has_quorum;
  }

  Task<Outcome> run_read(Access& access) {
    for (int attempt = 0; attempt < 4; ++attempt) {
      const Round round = co_await read_key(map, kObject);
      if (round.highest) access.value = round.highest->value;
      if (round.has_quorum) co_return kSucceeded;
      access.value = kAbsent;
    }
    co_return kUnknown;
  }

  Task<Outcome> run_write(Access& access) {
    Version version{{}, map.epoch, access.value};
    co_await sleep_for(draw_delay());
    for (int attempt = 0; attempt < 4; ++attempt) {
      const Map route = map;
      const Round stage =
          co_await run_round(route, kObject, kWriteQuorum, Record{{{}, version.begin_epoch}});
      if (!stage.has_quorum) continue;
      const Tag highest = stage.highest.value_or(Record()).tag;
      if (version.tag == Tag())
        version.tag = {std::max(route.epoch, highest.epoch), highest.counter + 1, ++last_id};
      if (co_await put_record(route, kObject, {version})) co_return kSucceeded;
    }
    co_return kUnknown;
  }

  Task<bool> accept_value(Map route, Record ballot, Record value) {
    static_cast<Version&>(value) = ballot;
    if (!co_await put_record(route, kAcceptance, value)) co_return false;
    if (variant == kNoPromiseCheck) co_return true;
    const Round promise = co_await read_key(route, kPromise);
    co_return promise.has_quorum&& promise.highest&& promise.highest->tag == ballot.tag;
  }

  Task<bool> put_guard(Map route, Tag tag, int begin_epoch) {
    if (variant == kNoGuard || tag.guard_epoch >= begin_epoch) co_return true;
    tag.guard_epoch = variant == kUnorderedGuards ? 0 : begin_epoch;
    tag.copy_id = ++last_id;
    co_return co_await put_record(route, kObject, {{tag, begin_epoch}});
  }

  Task<Outcome> run_conditional_write(Access& access) {
    const int id = ++last_id, begin_epoch = map.epoch;
    std::optional<Version> proposal;
    int settled_horizon = 0;
    Tag highest_ballot;
    for (int attempt = 0; attempt < 12; ++attempt) {
      co_await sleep_for(draw_delay() + draw_below(1 + 40 * attempt));
      const Map route = map;
      const int horizon = route.checkpoint_horizon;
      if (!co_await put_record(route, kObject, {{{}, begin_epoch}})) continue;
      const Record ballot{{{std::max(route.epoch, highest_ballot.epoch),
                            std::max(time, highest_ballot.counter + 1), ++last_id},
                           begin_epoch}};
      const Round promise = co_await run_round(route, kPromise, kWriteQuorum, ballot);
      if (!promise.has_quorum || !promise.highest ||
          (highest_ballot = promise.highest->tag) != ballot.tag)
        continue;
      const Round acceptance = co_await read_key(route, kAcceptance);
      const Round object = co_await read_key(route, kObject);
      if (!acceptance.has_quorum || !object.has_quorum) continue;
      Record value = acceptance.highest.value_or(Record());
      const Version current = object.highest.value_or(Record());
      const bool has_record =
          object.highest && (variant == kKeepCollectable || !is_collectable(current, horizon));

      std::optional<Version>& last = value.proposal;
      bool is_pending = last && current.tag < last->tag &&
                        (has_record || variant == kCompleteCollected) &&
                        (last->begin_epoch >= horizon || variant == kCompleteExpired);
      if (variant == kNoCompletion && last && last->tag.record_id != id) is_pending = false;
      if (is_pending && last->begin_epoch < route.write_horizon && variant != kCompleteExpired) {
        if (current.value == kAbsent && variant != kNoRenewedGuard &&
            !co_await put_guard(route, current.tag, begin_epoch))
          continue;
        last->tag.copy_id = ++last_id;
        last->begin_epoch = begin_epoch;
        ++renewal_count;
      }
      const bool must_settle = has_record && current.value == kAbsent &&
                               current.tag.epoch < horizon && settled_horizon != horizon &&
                               variant != kRaiseUnsettled;
      if (is_pending || proposal || must_settle) {
        if (variant != kNoReacceptance && !co_await accept_value(route, ballot, value)) continue;
        if (is_pending && !(co_await run_round(route, kObject, kWriteQuorum, Record{*last},
                                               variant == kCompleteExpired))
                               .has_quorum)
          continue;
        if (std::ranges::count(value.record_ids, id) > 0) co_return kSucceeded;
        settled_horizon = horizon;
        proposal.reset();
        continue;
      }

      if (current.value != access.expected_value) co_return kRejected;
      Tag tag = current.tag;
      if (current.value == kAbsent) {
        if (variant != kZeroRoot) tag = std::max(tag, Tag{horizon});
        if (!co_await put_guard(route, tag, begin_epoch)) continue;
      }
      if (variant == kFreshTag) tag = {route.epoch, tag.counter + 1, id};
      tag = {tag.epoch, tag.counter, tag.write_id, tag.generation + 1, id};
      last = proposal = Version{tag, begin_epoch, access.value};
      value.record_ids.push_back(id);
      if (co_await accept_value(route, ballot, value) &&
          co_await put_record(route, kObject, {*proposal}))
        co_return kSucceeded;
    }
    co_return kUnknown;
  }

  Task<bool> run_operation(Access& access) {
    co_await sleep_for(draw_below(start_period));
    const int kind = draw_below(10);
    access.is_write = kind >= 3;
    if (access.is_write && draw_below(kind < 5 ? 3 : 1) == 0 && kind != 9) access.value = ++last_id;
    if (kind >= 5) {
      const std::optional<Record> latest = find_highest(owners[draw_below(kOwnerCount)], kObject);
      access.expected_value = latest ? latest->value : kAbsent;
    }
    access.start_time = ++sequence_number;
    access.outcome = co_await (kind < 3   ? run_read(access)
                               : kind < 5 ? run_write(access)
                                          : run_conditional_write(access));
    if (access.outcome != kUnknown) access.end_time = ++sequence_number;
    co_return true;
  }

  Task<bool> run_monitor() {
    for (int step = 0; step < 12; ++step) {
      const int horizon = ++map.epoch;
      co_await sleep_for(draw_below(start_period / 3));
      if (draw_below(4) == 0) map.changed_epoch = ++map.epoch;
      if (draw_below(3) == 0) continue;
      map.write_horizon = horizon;
      ++map.epoch;
      if (draw_below(2) == 0)
        co_await sleep_for(draw_below(start_period / 3));  // An owner is down.
      for (Owner& owner : owners) {
        owner.map = map;
        if (owner.collected_horizon < map.checkpoint_horizon) collect_garbage(owner);
      }
      for (Owner& owner : owners) {
        for (const Owner& source : owners) {
          for (const Key key : {kObject, kPromise, kAcceptance})
            owner.records[key].insert(source.records[key].begin(), source.records[key].end());
        }
      }
      co_await sleep_for(draw_below(start_period / 6));
      map.checkpoint_horizon = horizon;
      map.changed_epoch = ++map.epoch;
    }
    co_return true;
  }

  bool can_linearize(unsigned done_bits, int value) {
    if (!visited.emplace(done_bits, value).second) return false;
    int first_end_time = kNever;
    for (int index = 0; index < kOperationCount; ++index) {
      if ((done_bits >> index & 1) == 0)
        first_end_time = std::min(first_end_time, history[index].end_time);
    }
    if (first_end_time == kNever) return true;
    for (int index = 0; index < kOperationCount; ++index) {
      const Access& access = history[index];
      if ((done_bits >> index & 1) != 0 || access.start_time > first_end_time) continue;
      const bool holds = access.expected_value == kUnconditional || access.expected_value == value;
      const bool writes = access.is_write && access.outcome != kRejected;
      const bool is_possible = access.is_write ? holds == writes : access.value == value;
      if (is_possible && can_linearize(done_bits | 1U << index, writes ? access.value : value))
        return true;
    }
    return false;
  }

  bool run_seed() {
    std::vector<Task<bool>> tasks;
    tasks.push_back(run_monitor());
    for (Access& access : history) tasks.push_back(run_operation(access));
    for (Task<bool>& task : tasks) task.handle.resume();
    while (!events.empty() && events.begin()->first < kNever) {
      auto event = events.extract(events.begin());
      time = event.key();
      event.mapped()();
    }
    return can_linearize(0, kAbsent);
  }

  Variant variant;
  std::minstd_rand random;
  int pause_period = 10 << draw_below(4), interruption_period = 8 << draw_below(4),
      start_period = 400 << draw_below(4);
  int time = 0, sequence_number = 0, last_id = 0, renewal_count = 0;
  std::multimap<int, std::function<void()>> events;
  Map map;
  std::array<Owner, kOwnerCount> owners;
  std::array<Access, kOperationCount> history;
  std::set<std::pair<unsigned, int>> visited;
};

int main(int argument_count, char** arguments) {
  const int seed_count = argument_count > 1 ? std::atoi(arguments[1]) : 10000;
  for (int variant = 0; variant < kVariantCount; ++variant) {
    long success_count = 0, renewal_count = 0;
    int seed = 1;
    for (; seed <= seed_count; ++seed) {
      Model model(std::mt19937(seed)() >> 1, Variant(variant));
      if (!model.run_seed()) break;
      renewal_count += model.renewal_count;
      for (const Access& access : model.history)
        success_count += access.expected_value != kUnconditional && access.outcome == kSucceeded;
    }
    std::printf("%-18s first_violation=%d conditional_successes=%ld renewed=%ld\n",
                kVariantNames[variant], seed > seed_count ? 0 : seed, success_count, renewal_count);
    std::fflush(stdout);
    if (variant == kCorrect && seed <= seed_count) return 1;
  }
}
