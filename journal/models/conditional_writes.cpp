// Randomized model of conditional writes (docs/protocol/README.md), for one key on 12 owners.
//
// Build: clang++-19 -std=c++20 -O2 conditional_writes.cpp -o conditional_writes
// Usage: conditional_writes SEED_COUNT [VARIANT_INDEX]
//
// It has unconditional and conditional PUTs and DELETEs, completions of one multipart upload, reads
// with write-back, message loss and delay, gateway pauses and crashes, stale maps, the epoch fence,
// the write horizon, checkpoints, lazy collection, pieces, and disks that are replaced and return.
// It checks linearizability without using tags, that the upload takes effect at most once, and that
// no gateway commits a write with fewer than 8 pieces. It omits revisions and moves. Exit status 1
// means that the variant "correct" has a violation.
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
  kNoPieceCheck,
  kNoCancellation,
  kCloseAfterCommit,
  kInferFromProposal,
  kBallotAcrossCheckpoint,
  kVariantCount
};
constexpr std::array kVariantNames = {
    "correct",         "no_promise_check",   "no_completion",    "no_reacceptance",
    "fresh_tag",       "zero_root",          "no_guard",         "unordered_guards",
    "raise_unsettled", "complete_collected", "keep_collectable", "complete_expired",
    "no_renewed_guard", "no_piece_check", "no_cancellation", "close_after_commit", "infer_from_proposal", "across_checkpoint"};

struct Tag {
  int epoch = 0, counter = 0, write_id = 0, generation = 0, record_id = 0;
  int guard_epoch = 0, copy_id = 0;  // Of a guard or of a renewed proposal.
  auto operator<=>(const Tag&) const = default;
};
struct Version {
  Tag tag;
  int begin_epoch = 0, value = kAbsent;
  bool closes_upload = false;
};
struct Record : Version {
  std::optional<Version> proposal;  // In the acceptance register.
  std::vector<int> record_ids;      // Of all proposals up to that one.
};
enum Key { kObject, kPromise, kAcceptance };
struct Map {
  int epoch = 2, changed_epoch = 2, write_horizon = 0, checkpoint_horizon = 0;
};
struct Owner {
  Map map;
  int collected_horizon = 0;
  std::array<std::map<Tag, Record>, 3> records;
  std::set<int> pieces;  // By value.
  bool is_upload_closed = false;
  int checkpoint_mark = 0;
};
enum Outcome { kSucceeded, kRejected, kUnknown };
struct Access {
  bool is_write = false;
  int value = kAbsent, expected_value = kUnconditional, start_time = 0, end_time = kNever;
  Outcome outcome = kUnknown;
  bool is_completion = false;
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
    bool has_quorum = false, is_upload_closed = false;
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
      if (record && record->tag == Tag()) owner.pieces.insert(record->value);
      if (record)
        owner.is_upload_closed |= record->closes_upload;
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
      round.is_upload_closed |= owners[index].is_upload_closed;
      const std::optional<Record> highest = find_highest(owners[index], key);
      if (highest && (!round.highest || highest->tag > round.highest->tag)) round.highest = highest;
    }
    round.has_quorum = reply_count >= quorum;
    co_return round;
  }
  Task<Round> read_key(Map route, Key key) {
    Round round = co_await run_round(route, key, kReadQuorum);
    if (round.highest && !is_decodable(round.highest->value)) co_return Round();
    if (round.has_quorum && round.highest)
      round.has_quorum =
          (co_await run_round(route, key, kReadQuorum, round.highest, true)).has_quorum;
    co_return round;
  }
  Task<bool> put_record(Map route, Key key, Record record) {
    co_return (co_await run_round(route, key, kWriteQuorum, record)).has_quorum;
  }

  bool is_decodable(int value) const {
    return value == kAbsent || std::ranges::count_if(owners, [&](const Owner& owner) {
                                 return owner.pieces.contains(value);
                               }) >= kReadQuorum;
  }
  // A ballot continues through each fence that is no checkpoint.
  Map refresh_route(const Map& route) const {
    const bool continues =
        map.checkpoint_horizon == route.checkpoint_horizon || variant == kBallotAcrossCheckpoint;
    return continues ? map : route;
  }
  Task<Round> read_upload(Map route) {
    Round round = co_await run_round(route, kObject, kReadQuorum);
    if (round.has_quorum && round.is_upload_closed)
      round = co_await run_round(route, kObject, kReadQuorum, Record{{.closes_upload = true}}, true);
    co_return round;
  }
  // The stage check and the commit have one changed_epoch.
  Task<bool> commit_chosen(Map route, Version version) {
    if (variant != kNoPieceCheck && !is_decodable(version.value)) co_return false;
    has_committed_lost_write |=
        route.changed_epoch == map.changed_epoch && !is_decodable(version.value);
    const bool closes_later = variant == kCloseAfterCommit && std::exchange(version.closes_upload, false);
    const Round round = co_await run_round(route, kObject, kWriteQuorum, Record{version},
                                           variant == kCompleteExpired);
    if (!round.has_quorum || !closes_later) co_return round.has_quorum;
    co_return co_await put_record(route, kObject, {{{}, version.begin_epoch, kAbsent, true}});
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
          co_await run_round(route, kObject, kWriteQuorum, Record{{{}, version.begin_epoch, version.value}});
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
    if (!co_await put_record(refresh_route(route), kAcceptance, value)) co_return false;
    if (variant == kNoPromiseCheck) co_return true;
    const Round promise = co_await read_key(refresh_route(route), kPromise);
    co_return promise.has_quorum&& promise.highest&& promise.highest->tag == ballot.tag;
  }

  Task<bool> put_guard(Map route, Tag tag, int begin_epoch) {
    if (variant == kNoGuard || tag.guard_epoch >= begin_epoch) co_return true;
    tag.guard_epoch = variant == kUnorderedGuards ? 0 : begin_epoch;
    tag.copy_id = ++last_id;
    co_return co_await put_record(refresh_route(route), kObject, {{tag, begin_epoch}});
  }

  // Returns whether the owners prove that none has a commit of `version`.
  Task<bool> confirm_absence(Map route, Version version) {
    const Round round = co_await run_round(route, kObject, kOwnerCount);
    co_return round.has_quorum && (!round.highest || round.highest->tag < version.tag);
  }

  Task<Outcome> run_conditional_write(Access& access) {
    const int id = ++last_id, begin_epoch = map.epoch;
    std::optional<Version> proposal;
    int settled_horizon = 0, write_number = 0;
    Tag highest_ballot;
    bool is_staged = false;
    for (int attempt = 0; attempt < 12; ++attempt) {
      co_await sleep_for(draw_delay() + draw_below(1 + 40 * attempt));
      const Map route = map;
      const int horizon = route.checkpoint_horizon;
      const Record staged_write{{{}, begin_epoch, is_staged ? kAbsent : access.value}};
      if (!co_await put_record(route, kObject, staged_write)) continue;
      is_staged = true;
      if (proposal) {
        // The proposals up to a committed one are final.
        const Round object = co_await read_key(refresh_route(route), kObject);
        const Round acceptance = co_await read_key(refresh_route(route), kAcceptance);
        if (!acceptance.has_quorum || !object.has_quorum) continue;
        const Version current = object.highest.value_or(Record());
        const std::vector<int> ids = acceptance.highest.value_or(Record()).record_ids;
        auto position = std::ranges::find(ids, current.tag.record_id);
        if (variant == kInferFromProposal && !ids.empty()) position = ids.end() - 1;
        if (position != ids.end() && current.begin_epoch >= horizon && current.tag.copy_id == 0 &&
            position - ids.begin() + 1 >= write_number) {
          ++inference_count;
          if (std::ranges::count(ids, -id) > 0) co_return kUnknown;
          if (std::ranges::count(ids, id) > 0) co_return kSucceeded;
          proposal.reset();
        }
      }
      const Record ballot{{{std::max(route.epoch, highest_ballot.epoch),
                            std::max(time, highest_ballot.counter + 1), ++last_id},
                           begin_epoch}};
      const Round promise = co_await run_round(refresh_route(route), kPromise, kWriteQuorum, ballot);
      if (!promise.has_quorum || !promise.highest ||
          (highest_ballot = promise.highest->tag) != ballot.tag)
        continue;
      const Round acceptance = co_await read_key(refresh_route(route), kAcceptance);
      const Round object = co_await read_key(refresh_route(route), kObject);
      const Round upload = co_await read_upload(refresh_route(route));
      if (!acceptance.has_quorum || !object.has_quorum || !upload.has_quorum) continue;
      Record value = acceptance.highest.value_or(Record());
      if (is_collectable(value, horizon)) value = {};
      const Version current = object.highest.value_or(Record());
      const bool has_record =
          object.highest && (variant == kKeepCollectable || !is_collectable(current, horizon));

      std::optional<Version>& last = value.proposal;
      const bool is_cancelled = last && value.record_ids.back() < 0;
      const bool is_covered =
          last && (current.tag >= last->tag ||
                   (is_cancelled && current.tag.record_id == last->tag.record_id));
      bool is_pending = last && !is_covered &&
                        (last->begin_epoch >= horizon || variant == kCompleteExpired);
      if (is_pending && !has_record && last->tag.epoch < horizon && variant != kCompleteCollected) {
        if (last->tag.generation == 0 && !co_await confirm_absence(refresh_route(route), *last))
          continue;
        is_pending = false;
      }
      if (variant == kNoCompletion && last && last->tag.record_id != id) is_pending = false;
      if (is_pending && !is_decodable(last->value) && variant != kNoPieceCheck) {
        ++cancellation_count;
        value.record_ids.back() = -std::abs(value.record_ids.back());
        if (last->tag.generation == 0 || variant == kNoCancellation) {
          last.reset();
        } else {
          last = Version{last->tag, begin_epoch, current.value};
          last->tag.guard_epoch = 1;
          last->tag.copy_id = ++last_id;
          if (current.value == kAbsent && !co_await put_guard(route, current.tag, begin_epoch))
            continue;
        }
      } else if (is_pending && last->begin_epoch < route.write_horizon &&
                 variant != kCompleteExpired) {
        if (current.value == kAbsent && variant != kNoRenewedGuard &&
            !co_await put_guard(route, has_record ? current.tag : Tag{horizon}, begin_epoch))
          continue;
        last->tag.copy_id = ++last_id;
        last->begin_epoch = begin_epoch;
        ++renewal_count;
      }
      const bool must_settle = has_record && current.value == kAbsent &&
                               current.tag.epoch < horizon && settled_horizon != horizon &&
                               variant != kRaiseUnsettled;
      const bool must_close = is_covered && last && last->closes_upload && !upload.is_upload_closed;
      if (is_pending || proposal || must_settle || must_close) {
        if (variant != kNoReacceptance && !co_await accept_value(route, ballot, value)) continue;
        if (is_pending && last && !co_await commit_chosen(refresh_route(route), *last)) continue;
        if (must_close && !co_await put_record(refresh_route(route), kObject, {{{}, begin_epoch, kAbsent, true}}))
          continue;
        if (std::ranges::count(value.record_ids, -id) > 0) co_return kUnknown;
        if (std::ranges::count(value.record_ids, id) > 0) co_return kSucceeded;
        settled_horizon = horizon;
        proposal.reset();
        continue;
      }

      Tag tag = current.tag;
      if (access.is_completion) {
        if (upload.is_upload_closed) co_return kRejected;
        tag = {std::max(route.epoch, tag.epoch), tag.counter + 1, id, 0, id};
      } else {
        if (current.value != access.expected_value) co_return kRejected;
        if (current.value == kAbsent) {
          if (variant != kZeroRoot) tag = std::max(tag, Tag{horizon});
          if (!co_await put_guard(route, tag, begin_epoch)) continue;
        }
        if (variant == kFreshTag) tag = {route.epoch, tag.counter + 1, id};
        tag = {tag.epoch, tag.counter, tag.write_id, tag.generation + 1, id};
      }
      last = proposal = Version{tag, begin_epoch, access.value, access.is_completion};
      value.record_ids.push_back(id);
      write_number = value.record_ids.size();
      if (co_await accept_value(route, ballot, value) &&
          co_await commit_chosen(refresh_route(route), *proposal))
        co_return kSucceeded;
    }
    co_return kUnknown;
  }

  void pull_records(Owner& owner, const Owner& source) {
    for (const Key key : {kObject, kPromise, kAcceptance})
      owner.records[key].insert(source.records[key].begin(), source.records[key].end());
    owner.is_upload_closed |= source.is_upload_closed;
  }
  // Restarts the first `count` owners. Each syncs from 7 others, and repairs what is decodable.
  void sync_owners(int count) {
    map.changed_epoch = ++map.epoch;
    for (Owner& owner : owners) {
      owner.map = map;
      collect_garbage(owner);
    }
    for (int index = 0; index < count; ++index) {
      owners[index].checkpoint_mark = std::max(owners[index].checkpoint_mark, map.checkpoint_horizon);
      for (int source = count; source < count + kReadQuorum - 1; ++source) {
        pull_records(owners[index], owners[source]);
        for (const int value : owners[source].pieces)
          if (is_decodable(value)) owners[index].pieces.insert(value);
      }
    }
  }
  Task<bool> run_disk_faults() {
    for (int step = draw_below(4); step > 0; --step) {
      co_await sleep_for(draw_below(start_period));
      const int count = 1 + draw_below(4);
      std::vector<Owner> old_disks;
      for (int index = 0; index < count; ++index)
        old_disks.push_back(std::exchange(owners[index], {}));
      sync_owners(count);
      if (draw_below(2) == 0) continue;
      co_await sleep_for(draw_below(start_period / 2));
      for (int index = 0; index < count; ++index) {
        owners[index].pieces.merge(old_disks[index].pieces);
        if (old_disks[index].checkpoint_mark >= map.checkpoint_horizon)
          pull_records(owners[index], old_disks[index]);
      }
      sync_owners(count);
    }
    co_return true;
  }

  Task<bool> run_operation(Access& access) {
    co_await sleep_for(draw_below(start_period));
    const int kind = draw_below(10);
    access.is_write = kind >= 3;
    if (access.is_write && draw_below(kind < 5 ? 3 : 1) == 0 && kind != 9) access.value = ++last_id;
    access.is_completion = has_upload && (kind == 5 || kind == 6);
    if (kind >= 5 && !access.is_completion) {
      const std::optional<Record> latest = find_highest(owners[draw_below(kOwnerCount)], kObject);
      access.expected_value = latest ? latest->value : kAbsent;
    }
    access.start_time = ++sequence_number;
    access.outcome = co_await (kind < 3   ? run_read(access)
                               : kind < 5 ? run_write(access)
                                          : run_conditional_write(access));
    // A closed upload says nothing of the object.
    if (access.is_completion && access.outcome == kRejected) access = {};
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
        for (const Owner& source : owners) pull_records(owner, source);
        owner.checkpoint_mark = horizon;
      }
      const int changed_epoch = map.changed_epoch;
      co_await sleep_for(draw_below(start_period / 6));
      if (map.changed_epoch != changed_epoch) continue;
      map.checkpoint_horizon = horizon;
      map.changed_epoch = ++map.epoch;
    }
    co_return true;
  }

  bool can_linearize(unsigned done_bits, int value) {
    if (!visited.emplace(done_bits, value).second) return false;
    int first_end_time = kNever;
    bool is_completed = false;
    for (int index = 0; index < kOperationCount; ++index) {
      is_completed |= (done_bits >> index & 1) != 0 && history[index].is_completion;
      if ((done_bits >> index & 1) == 0)
        first_end_time = std::min(first_end_time, history[index].end_time);
    }
    if (first_end_time == kNever) return true;
    for (int index = 0; index < kOperationCount; ++index) {
      const Access& access = history[index];
      if ((done_bits >> index & 1) != 0 || access.start_time > first_end_time) continue;
      if (access.is_completion && is_completed) continue;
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
    tasks.push_back(run_disk_faults());
    for (Access& access : history) tasks.push_back(run_operation(access));
    for (Task<bool>& task : tasks) task.handle.resume();
    while (!events.empty() && events.begin()->first < kNever) {
      auto event = events.extract(events.begin());
      time = event.key();
      event.mapped()();
    }
    return !has_committed_lost_write && can_linearize(0, kAbsent);
  }

  Variant variant;
  std::minstd_rand random;
  int pause_period = 10 << draw_below(4), interruption_period = 8 << draw_below(4),
      start_period = 400 << draw_below(4);
  int time = 0, sequence_number = 0, last_id = 0;
  int renewal_count = 0, cancellation_count = 0, inference_count = 0;
  bool has_upload = draw_below(2) == 0, has_committed_lost_write = false;
  std::multimap<int, std::function<void()>> events;
  Map map;
  std::array<Owner, kOwnerCount> owners;
  std::array<Access, kOperationCount> history;
  std::set<std::pair<unsigned, int>> visited;
};

int main(int argument_count, char** arguments) {
  const int seed_count = argument_count > 1 ? std::atoi(arguments[1]) : 10000;
  for (int variant = 0; variant < kVariantCount; ++variant) {
    if (argument_count > 2 && variant != std::atoi(arguments[2])) continue;
    long success_count = 0, renewal_count = 0, cancellation_count = 0, inference_count = 0;
    int seed = 1;
    for (; seed <= seed_count; ++seed) {
      Model model(std::mt19937(seed)() >> 1, Variant(variant));
      if (!model.run_seed()) break;
      renewal_count += model.renewal_count;
      cancellation_count += model.cancellation_count;
      inference_count += model.inference_count;
      for (const Access& access : model.history)
        success_count += access.expected_value != kUnconditional && access.outcome == kSucceeded;
    }
    std::printf("%-18s first_violation=%d conditional_successes=%ld renewed=%ld cancelled=%ld inferred=%ld\n",
                kVariantNames[variant], seed > seed_count ? 0 : seed, success_count, renewal_count, cancellation_count, inference_count);
    std::fflush(stdout);
    if (variant == kCorrect && seed <= seed_count) return 1;
  }
}
