#include "object/tails/linked_copy.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

// CopyObject copies the bytes after kFailedPrecondition.
TEST(CopyFallbackTest, SourceWithoutAWriteQuorumCannotBeLinked) {
  constexpr std::size_t kDownCount = kSlotCount - kWriteQuorum + 1;
  ScriptedCluster cluster({.node_count = 24, .group_count = 16});
  Machine& machine = cluster.get_operator();
  const ObjectKey source_key = cluster.make_key("source");
  ASSERT_TRUE(cluster.put_object(source_key.name, kRowSize));
  ObjectKey copy_key;
  MachineList nodes;
  for (int index = 0; nodes.size() < kDownCount; ++index) {
    ASSERT_LT(index, 100);
    copy_key = cluster.make_key(std::to_string(index));
    const MachineList copy_owners = cluster.list_owners(copy_key);
    nodes = cluster.list_owners(source_key);
    std::erase_if(nodes, [&](Machine* node) { return std::ranges::count(copy_owners, node) > 0; });
  }
  cluster.simulator.run_for(3s);
  nodes.resize(kDownCount);
  for (Machine* node : nodes) cluster.crash_machine(*node, CrashMode::kKill);

  const WriteRecord source =
      cluster.simulator.run_task(*machine.process, machine.client->get_record(source_key)).value();
  const Result<Version> copy = cluster.simulator.run_task(
      *machine.process, write_linked_copy(*machine.process, *machine.client, source, {copy_key}));
  EXPECT_TRUE(has_error_code(copy, ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(has_error_code(cluster.read_object(copy_key.name), ErrorCode::kNotFound));
}

}  // namespace
}  // namespace dodeca
