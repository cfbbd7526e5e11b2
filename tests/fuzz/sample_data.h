#pragma once

#include "codec/erasure_code.h"
#include "monitor/state/commands.h"

namespace dodeca::fuzz {

inline constexpr WriteId kSampleWriteId{1000, 1};
inline const ObjectKey kSampleKey{BucketId{1}, "key"};

inline WriteRecord make_sample_record(Epoch epoch) {
  return {kSampleWriteId,
          epoch,
          kSampleKey,
          {{kSampleWriteId, 16}},
          Version{{epoch, 1, kSampleWriteId}, false, {"etag", {}, {{"name", "value"}}}}};
}

inline Block make_sample_block() {
  return encode_row(kSampleWriteId, 0, Buffer(std::string(16, 'x')))[0];
}

inline RegisterNodeRequest make_sample_registration(std::uint32_t index) {
  return {fmt::format("n{}", index),
          fmt::format("r{}", index),
          {index + 1, 7100},
          1 << 30,
          DiskId{index},
          BootId{index}};
}

// An active placement of 2 groups on the first 12 of 14 nodes.
inline MonitorState make_sample_state() {
  MonitorState state{.map = {.header = {.monitors = {{MonitorId{1}, "mon1", "r1", {100, 7000}}}}}};
  CommandBatch batch;
  command::InitializePlacement placement{{{}, {}}, PlacementId{1}};
  for (std::uint32_t index = 0; index < kSlotCount + 2; ++index) {
    batch.commands.emplace_back(command::RegisterNode{make_sample_registration(index)});
    if (index >= kSlotCount) continue;
    for (auto& owners : placement.owners_by_group) owners[index] = NodeId(index);
  }
  batch.commands.emplace_back(placement);
  for (std::uint32_t index = 0; index < kSlotCount + 2; ++index) {
    batch.commands.emplace_back(command::ReportGroups{{NodeId(index), BootId{index}}, 1});
  }
  batch.commands.emplace_back(command::CreateBucket{"bucket", BucketId{1}});
  DODECA_CHECK(!apply_batch(state, batch).error);
  return state;
}

}  // namespace dodeca::fuzz
