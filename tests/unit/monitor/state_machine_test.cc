#include "monitor/state_machine.h"

#include <gtest/gtest.h>

#include "support/simulator.h"

namespace dodeca {
namespace {

class StateMachineTest : public testing::Test {
 protected:
  template <class Batch = CommandBatch>
  Result<BatchResult> apply_entry(const Batch& batch) {
    return state_machine_.apply_command(Buffer(serialize(batch))).and_then([](const Buffer& reply) {
      return deserialize<BatchResult>(reply);
    });
  }
  const MapHeader& get_header() const { return state_machine_.get_state().map.header; }

  Simulator simulator_{1};
  SimulatedProcess process_{simulator_, "monitor", make_host(1)};
  MonitorStateMachine state_machine_{process_};
};

TEST_F(StateMachineTest, FailsForAnUnknownCommand) {
  struct LaterBatch {
    WallTime time;
    std::vector<std::pair<std::size_t, EmptyResponse>> commands;
  };
  EXPECT_FALSE(apply_entry(LaterBatch{.commands = {{std::variant_size_v<Command>, {}}}}));
}

TEST_F(StateMachineTest, FailsForALaterFeatureVersionWithoutPublishingIt) {
  EXPECT_FALSE(
      apply_entry({.commands = {command::RaiseFeatureVersion{kLatestFeatureVersion + 1}}}));
  EXPECT_EQ(state_machine_.get_map_history().get_map()->epoch, 0);
  EXPECT_FALSE(decode_monitor_state(state_machine_.save_snapshot()));
}

TEST_F(StateMachineTest, StoresASettingThatTheLeaderHasValidatedEvenIfItIsUnknown) {
  EXPECT_FALSE(apply_entry({.commands = {command::SetSetting{"later", "1", false}}})->error);
  EXPECT_EQ(get_header().settings.at("later"), "1");
  EXPECT_FALSE(apply_entry({.commands = {command::SetSetting{"later", "0", true}}})->error);
  EXPECT_TRUE(get_header().settings.empty());
}

TEST_F(StateMachineTest, ValidatesOtherSettingsByTheRulesOfVersion1) {
  EXPECT_TRUE(apply_entry({.commands = {command::SetSetting{"later", "1"}}})->error);
  EXPECT_TRUE(apply_entry({.commands = {command::SetSetting{"scrub_period", "0s"}}})->error);
  EXPECT_FALSE(apply_entry({.commands = {command::SetSetting{"scrub_period", "30d"}}})->error);
  EXPECT_TRUE(get_header().settings.empty());
}

}  // namespace
}  // namespace dodeca
