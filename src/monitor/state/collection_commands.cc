#include <algorithm>

#include "map/settings.h"
#include "monitor/state/command_handlers.h"

namespace dodeca {

Status execute_command(CommandContext context, const command::AdvanceWriteHorizon& command) {
  MapHeader& header = context.map.header;
  if (command.horizon != header.next_write_horizon) {
    return make_error(ErrorCode::kFailedPrecondition, "horizon={} is not next_write_horizon={}",
                      command.horizon, header.next_write_horizon);
  }
  header.write_horizon = std::exchange(header.next_write_horizon, context.map.epoch);
  return {};
}

Status execute_command(CommandContext context, const command::AdvanceEarlyHorizon& command) {
  ClusterMap& map = context.map;
  if (!map.contains_shard({command.group}) || command.horizon >= map.epoch ||
      command.horizon <= get_write_horizon(map, command.group)) {
    return make_error(ErrorCode::kInvalidArgument, "invalid early horizon: group={} horizon={}",
                      to_integer(command.group), command.horizon);
  }
  map.get_group(command.group).early_write_horizon = command.horizon;
  return {};
}

Status execute_command(CommandContext context, const command::AdvanceEpochAges& command) {
  MapHeader& header = context.map.header;
  if (command.last_epoch != header.get_last_aged_epoch() || command.elapsed_time < 0s) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "last_epoch={} must be {}, and elapsed_time={}ms must not be negative",
                      command.last_epoch, header.get_last_aged_epoch(), command.elapsed_time / 1ms);
  }
  std::vector<EpochAge>& ages = header.epoch_ages;
  for (EpochAge& entry : ages) {
    entry.age += std::min(command.elapsed_time, Duration::max() - std::max(entry.age, 0ns));
  }
  ages.push_back({context.map.epoch});
  const Duration timeout = parse_settings(header).abandoned_upload_timeout;
  while (ages.size() > 1 && ages[1].age >= timeout) ages.erase(ages.begin());
  return {};
}

Status execute_command(CommandContext context, const command::CommitCheckpoint& command) {
  ClusterMap& map = context.map;
  const auto [epoch, horizon] = command.checkpoint;
  if (!map.contains_shard({command.group}) || epoch >= map.epoch ||
      horizon > get_write_horizon(map, command.group)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid checkpoint: group={} epoch={} horizon={}", to_integer(command.group),
                      epoch, horizon);
  }
  // This also refuses a repetition, because a commit advances changed_epoch.
  if (const Epoch changed_epoch = get_changed_epoch(map, command.group); changed_epoch > epoch) {
    return make_error(ErrorCode::kStaleEpoch,
                      "epoch={} of the checkpoint is below changed_epoch={}", epoch, changed_epoch);
  }
  PlacementGroup& group = map.get_group(command.group);
  group.checkpoint = command.checkpoint;
  group.min_changed_epoch = map.epoch;
  return {};
}

}  // namespace dodeca
