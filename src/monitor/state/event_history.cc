#include "monitor/state/event_history.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <ranges>

#include "bucket/cors_section.h"
#include "common/units.h"
#include "map/id_ranges.h"
#include "map/settings.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxSubjectCount = 32;
constexpr std::size_t kMaxTextSize = 255;
constexpr Duration kSubjectMergeInterval = 5s;
constexpr Duration kSlotMergeInterval = 1h;

// Only events of one epoch, or slot counts, are searched beyond the last event, so that the order
// of the events of a subject holds.
ClusterEvent* find_merge_target(std::vector<ClusterEvent>& events, const ClusterEvent& event) {
  const bool has_slots = event.slot_count > 0;
  for (ClusterEvent& earlier : std::views::reverse(events)) {
    if (event.time - earlier.time > (has_slots ? kSlotMergeInterval : kSubjectMergeInterval)) break;
    if (std::tie(earlier.code, earlier.origin, earlier.detail) ==
        std::tie(event.code, event.origin, event.detail)) {
      const bool accepts_subject =
          !event.subjects.empty() && earlier.subjects.size() < kMaxSubjectCount &&
          std::ranges::count(earlier.subjects, event.subjects.front()) == 0;
      return has_slots || accepts_subject ? &earlier : nullptr;
    }
    const bool is_other_subject = !event.subjects.empty() &&
                                  std::ranges::count(earlier.subjects, event.subjects.front()) == 0;
    if (has_slots ? earlier.slot_count == 0 : earlier.epoch != event.epoch || !is_other_subject) {
      break;
    }
  }
  return nullptr;
}

// Requires: `event` has at most one subject.
void append_event(std::vector<ClusterEvent>& events, ClusterEvent event) {
  for (std::string* text : {&event.origin.actor, &event.origin.reason}) {
    text->resize(std::min(text->size(), kMaxTextSize));
  }
  if (ClusterEvent* target = find_merge_target(events, event)) {
    std::ranges::move(event.subjects, std::back_inserter(target->subjects));
    std::ranges::sort(target->subjects);
    target->slot_count += event.slot_count;
    return;
  }
  if (std::cmp_greater_equal(std::ranges::count(events, event.code, &ClusterEvent::code),
                             kMaxEventsPerCode)) {
    events.erase(std::ranges::find(events, event.code, &ClusterEvent::code));
  }
  events.push_back(std::move(event));
}

class EventRecorder {
 public:
  EventRecorder(const ClusterMap& previous_map, const CommandBatch& batch, MonitorState& state)
      : previous_map_(previous_map), map_(state.map), batch_(batch), state_(state) {}

  void compare_maps() {
    for (const NodeId id : get_node_ids(map_)) {
      if (to_integer(id) >= previous_map_.nodes.size()) {
        add_event("NODE_ADDED", map_.get_node(id).name, "rack " + map_.get_node(id).rack,
                  {"node", "its first start"});
      } else if (previous_map_.get_node(id) != map_.get_node(id)) {
        compare_liveness(id);
        compare_lease(id);
        compare_membership(id);
        if (has_command<command::RenameRack>()) {
          add_event("RACK_RENAMED", map_.get_node(id).name, "to " + map_.get_node(id).rack,
                    batch_.origin);
        }
      }
    }
    compare_slots();
    compare_header();
    compare_buckets();
    compare_entries(&ClusterMap::access_keys, "KEY_CREATED", "KEY_REVOKED", batch_.origin);
    compare_identities();
  }

  void compare_throttle(std::uint64_t previous_rate) {
    const std::uint64_t rate = state_.throttle_bytes_per_second;
    if (rate == previous_rate) return;
    add_event("THROTTLE_CHANGED", "",
              rate == RebalanceStatus::kUnlimitedRate ? "unlimited" : format_rate(rate),
              batch_.origin);
  }

  void record_restores() {
    for (const Command& command : batch_.commands) {
      if (const auto* restore = std::get_if<command::RecordRestore>(&command))
        add_event("BUCKET_RESTORE_STARTED", restore->bucket_name, restore->detail, batch_.origin);
    }
  }

 private:
  void add_event(std::string code, std::string subject, std::string detail, ChangeOrigin origin) {
    ClusterEvent event{map_.epoch, batch_.time, std::move(code), std::move(origin),
                       std::move(detail)};
    if (!subject.empty()) event.subjects.push_back(std::move(subject));
    append_event(state_.events, std::move(event));
  }

  // Returns the first command of the batch that has this type and satisfies `predicate`, or null.
  template <class Type, class Predicate>
  const Type* find_command(Predicate predicate) const {
    for (const Command& command : batch_.commands) {
      if (const Type* value = std::get_if<Type>(&command); value && predicate(*value)) return value;
    }
    return nullptr;
  }

  template <class Type>
  bool has_command() const {
    return find_command<Type>([](const Type&) { return true; }) != nullptr;
  }

  // Returns the origin of the batch if an operator sent it.
  ChangeOrigin select_origin(std::string automatic_reason) const {
    return batch_.origin.actor.empty() ? ChangeOrigin{"", std::move(automatic_reason)}
                                       : batch_.origin;
  }

  void compare_liveness(NodeId id) {
    const NodeInfo& previous = previous_map_.get_node(id);
    const NodeInfo& node = map_.get_node(id);
    if (node.disk_id != previous.disk_id) {
      add_event("DISK_REPLACED", node.name, "", {"node", "it started on another disk"});
    } else if (node.boot_id != previous.boot_id) {
      add_event("NODE_STARTED", node.name, "", {"node"});
    } else if (node.is_up && !previous.is_up) {
      add_event("NODE_UP", node.name, "", {"", "its heartbeats have resumed"});
    } else if (const auto* command = find_command<command::SetLiveness>(
                   [&](const command::SetLiveness& value) { return value.process.node == id; });
               command != nullptr && previous.is_up && !node.is_up) {
      add_event("NODE_DOWN", node.name, "", {"", command->reason});
    }
  }

  void compare_lease(NodeId id) {
    const std::optional<Lease>& previous = previous_map_.get_node(id).lease;
    const NodeInfo& node = map_.get_node(id);
    const bool was_granted = previous && previous->state == LeaseState::kGranted;
    if (node.lease) {
      const std::string duration = "for " + format_duration(node.lease->duration);
      if (!previous) {
        add_event("LEASE_REQUESTED", node.name, duration,
                  {batch_.origin.actor, node.lease->reason});
      }
      if (!was_granted && node.lease->state == LeaseState::kGranted) {
        add_event("LEASE_GRANTED", node.name, duration,
                  {"", "other nodes hold at least 10 pieces"});
      } else if (was_granted && node.lease->epoch != previous->epoch) {
        add_event("LEASE_EXTENDED", node.name, duration, batch_.origin);
      }
    } else if (was_granted && batch_.origin.actor.empty()) {
      add_event("LEASE_EXPIRED", node.name, "", {"", "it was not released or extended in time"});
    } else if (was_granted) {
      add_event("LEASE_RELEASED", node.name, "", batch_.origin);
    } else if (previous) {
      add_event("LEASE_WITHDRAWN", node.name, "",
                select_origin("the other nodes did not confirm 10 pieces"));
    }
  }

  void compare_membership(NodeId id) {
    const NodeInfo& previous = previous_map_.get_node(id);
    const NodeInfo& node = map_.get_node(id);
    if (node.membership == previous.membership) {
      if (node.is_declared_lost && !previous.is_declared_lost) {
        add_event("NODE_DECLARED_LOST", node.name, "", batch_.origin);
      }
      return;
    }
    constexpr std::array kCodes = {"NODE_IN", "NODE_DRAINING", "NODE_OUT", "NODE_REMOVED"};
    const char* reason = node.is_up       ? "it is up again"
                         : previous.lease ? "it is down after lease_grace_period"
                                          : "it is down after down_out_timeout";
    add_event(kCodes.at(to_integer(node.membership)), node.name, "", select_origin(reason));
  }

  // A slot counts when its new owner has verified the pieces.
  void compare_slots() {
    std::uint32_t moved_count = 0;
    std::uint32_t rebuilt_count = 0;
    for (const Command& command : batch_.commands) {
      const auto* release = std::get_if<command::ReleaseSlot>(&command);
      if (release == nullptr || !previous_map_.contains_shard(release->ownership.shard)) continue;
      const SlotAssignment& previous = previous_map_.get_slot(release->ownership.shard);
      if (previous.previous_holder != kNoNode &&
          map_.get_slot(release->ownership.shard).previous_holder == kNoNode) {
        ++(previous.is_rebuild ? rebuilt_count : moved_count);
      }
    }
    const auto add_slots = [&](const char* code, const char* reason, std::uint32_t count) {
      if (count == 0) return;
      append_event(state_.events, {map_.epoch, batch_.time, code, {"", reason}, "", {}, count});
    };
    add_slots("SLOTS_MOVED", "a rebalance", moved_count);
    add_slots("SLOTS_REBUILT", "their node is lost", rebuilt_count);
  }

  void compare_buckets() {
    const bool has_origin = !batch_.origin.actor.empty();
    compare_entries(&ClusterMap::buckets, "BUCKET_CREATED", "BUCKET_DELETED",
                    has_origin ? batch_.origin : ChangeOrigin{"gateway"});
    if (!has_origin) return;
    for (const Command& command : batch_.commands) {
      if (const auto* value = std::get_if<command::SetBucketConfiguration>(&command)) {
        compare_bucket_section(value->change.bucket_name, value->change.section_name);
      } else if (const auto* cors = std::get_if<command::SetBucketCors>(&command)) {
        compare_bucket_section(cors->name, CorsSection::kName);
      } else if (const auto* change = std::get_if<command::SetBucketVersioning>(&command);
                 change != nullptr && previous_map_.versioned_buckets != map_.versioned_buckets) {
        add_event(change->object_lock ? "BUCKET_OBJECT_LOCK_CHANGED" : "BUCKET_VERSIONING_CHANGED",
                  find_bucket_name(map_, change->bucket), "", batch_.origin);
      }
    }
  }

  void compare_bucket_section(const std::string& bucket_name, std::string_view section_name) {
    const auto previous = previous_map_.buckets.find(bucket_name);
    const auto present = map_.buckets.find(bucket_name);
    if (previous == previous_map_.buckets.end() || present == map_.buckets.end() ||
        *previous == *present)
      return;
    add_event(fmt::format("BUCKET_{}_CHANGED", boost::to_upper_copy(std::string(section_name))),
              bucket_name, "", batch_.origin);
  }

  void compare_identities() {
    compare_entries(&ClusterMap::identities, "IDENTITY_CREATED", "IDENTITY_DELETED", batch_.origin);
    for (const auto& [name, identity] : map_.identities) {
      if (identity.revision == map_.epoch && previous_map_.identities.contains(name))
        add_event("IDENTITY_CHANGED", name, "", batch_.origin);
    }
  }

  void compare_header() {
    const MapHeader& previous = previous_map_.header;
    if (previous_map_.groups.size() != map_.groups.size()) {
      add_event("PLACEMENT_CREATED", "", fmt::format("{} groups", map_.groups.size()),
                batch_.origin);
    }
    for (const SettingDefinition& definition : get_setting_definitions()) {
      const std::string_view previous_value = get_setting_value(previous, definition);
      const std::string_view value = get_setting_value(map_.header, definition);
      if (value == previous_value) continue;
      add_event("SETTING_CHANGED", std::string(definition.name),
                fmt::format("from {} to {}", previous_value, value), batch_.origin);
    }
    if (previous.feature_version != map_.header.feature_version &&
        has_command<command::RaiseFeatureVersion>()) {
      add_event("CLUSTER_UPGRADED", "",
                fmt::format("to feature version {}", map_.header.feature_version), batch_.origin);
    }
    if (has_command<command::AcceptLoss>()) {
      add_event("LOSS_ACCEPTED", "", fmt::format("{} groups", map_.header.reopening_groups.size()),
                batch_.origin);
    }
    compare_rebalance(previous.rebalance_state, map_.header.rebalance_state);
  }

  void compare_rebalance(RebalanceState previous, RebalanceState current) {
    const RebalanceProgress& progress = state_.rebalance;
    if (current != RebalanceState::kIdle && has_command<command::PlanMoves>()) {
      add_event(previous == current ? "REBALANCE_REPLANNED" : "REBALANCE_STARTED", "",
                fmt::format("{} moves, about {}", progress.total_move_count,
                            format_size(progress.total_bytes)),
                batch_.origin);
    } else if (current != previous && current != RebalanceState::kIdle) {
      add_event(current == RebalanceState::kPaused ? "REBALANCE_PAUSED" : "REBALANCE_RESUMED", "",
                "", batch_.origin);
    } else if (current != previous) {
      const bool is_cancelled =
          find_command<command::SetRebalanceState>([](const command::SetRebalanceState& value) {
            return value.state == RebalanceState::kIdle;
          }) != nullptr;
      add_event(is_cancelled ? "REBALANCE_CANCELLED" : "REBALANCE_FINISHED", "",
                format_size(progress.moved_bytes) + " moved", select_origin("no move remains"));
    }
  }

  template <class Entries>
  void compare_entries(Entries ClusterMap::* field, const char* added_code,
                       const char* removed_code, const ChangeOrigin& origin) {
    const auto add_missing = [&](const Entries& entries, const Entries& others, const char* code) {
      for (const auto& [name, entry] : entries) {
        if (!others.contains(name)) add_event(code, name, "", origin);
      }
    };
    if (previous_map_.*field == map_.*field) return;
    add_missing(previous_map_.*field, map_.*field, removed_code);
    add_missing(map_.*field, previous_map_.*field, added_code);
  }

  const ClusterMap& previous_map_;
  const ClusterMap& map_;
  const CommandBatch& batch_;
  MonitorState& state_;
};

}  // namespace

void record_batch_events(const ClusterMap& previous_map, std::uint64_t previous_throttle,
                         const CommandBatch& batch, MonitorState& state) {
  EventRecorder recorder(previous_map, batch, state);
  if (state.map.epoch == previous_map.epoch) recorder.compare_maps();
  recorder.compare_throttle(previous_throttle);
  recorder.record_restores();
}

void record_recovery_event(Epoch last_recorded_epoch, WallTime time, ChangeOrigin origin,
                           MonitorState& state) {
  append_event(state.events,
               {state.map.epoch,
                time,
                "MONITORS_RECOVERED",
                std::move(origin),
                fmt::format("events after map version {} are missing", last_recorded_epoch),
                {state.map.header.monitors.front().name}});
}

void record_monitor_events(const std::vector<MonitorInfo>& previous_monitors, MonitorState& state) {
  const auto add_missing = [&](const std::vector<MonitorInfo>& monitors,
                               const std::vector<MonitorInfo>& others, const char* code) {
    for (const MonitorInfo& monitor : monitors) {
      if (std::ranges::count(others, monitor.id, &MonitorInfo::id) > 0) continue;
      append_event(state.events, {state.map.epoch,
                                  state.monitor_change.time,
                                  code,
                                  state.monitor_change.origin,
                                  "rack " + monitor.rack,
                                  {monitor.name}});
    }
  };
  if (previous_monitors.empty()) return;  // The founding members.
  add_missing(previous_monitors, state.map.header.monitors, "MONITOR_REMOVED");
  add_missing(state.map.header.monitors, previous_monitors, "MONITOR_ADDED");
}

ListEventsRequest::Response list_events(const MonitorState& state,
                                        const ListEventsRequest& request) {
  ListEventsRequest::Response response{state.map.epoch};
  for (const ClusterEvent& event : std::views::reverse(state.events)) {
    if (!event.code.starts_with(request.code_prefix) ||
        (!request.subject.empty() && std::ranges::count(event.subjects, request.subject) == 0)) {
      continue;
    }
    response.is_truncated = response.events.size() == request.max_count;
    if (response.is_truncated) break;
    response.events.push_back(event);
  }
  std::ranges::reverse(response.events);
  return response;
}

}  // namespace dodeca
