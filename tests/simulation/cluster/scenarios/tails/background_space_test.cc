// Re-encodings and read copies leave clients their space.

#include "object/tails/reencoding.h"
#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

Task<Status> write_object(ObjectClient& client, ObjectKey key, std::size_t size) {
  const auto writer = client.begin_write(std::move(key));
  DODECA_CO_RETURN_IF_ERROR(co_await writer->append(Buffer(std::string(size, 'x'))));
  co_return co_await writer->commit({});
}

Task<> run_reencoding(Machine& machine, ObjectKey key, Duration delay,
                      std::vector<Result<Version>>& results) {
  Runtime& runtime = *machine.process;
  co_await runtime.sleep_for(delay);
  WriteRecord record = (co_await machine.client->get_record(std::move(key))).value();
  const ReencodingOptions options{.layout = BlobLayout{1}, .pace_bytes = [&](std::uint64_t size) {
                                    return runtime.sleep_for(size * 1us);
                                  }};
  results.push_back(co_await reencode_object(*machine.connection, std::move(record), options));
}

TEST(BackgroundSpaceTest, ReencodingsThatDoNotFitTogetherLeaveTheSpaceToTheFirst) {
  constexpr int kObjectCount = 5;
  constexpr std::uint64_t kCapacity = 16 << 20;
  ScriptedCluster cluster({.group_count = 8, .node_capacity_bytes = kCapacity});
  Machine& machine = cluster.get_operator();
  const auto run_write = [&](const std::string& name, std::size_t size) {
    return cluster.simulator.run_task(*machine.process,
                                      write_object(*machine.client, cluster.make_key(name), size));
  };
  // Each takes an eighth of every node.
  for (int index = 0; index < kObjectCount; ++index)
    ASSERT_TRUE(run_write(std::to_string(index), kCapacity));

  std::vector<Result<Version>> results;
  for (int index = 0; index < kObjectCount; ++index) {
    machine.process->spawn(
        run_reencoding(machine, cluster.make_key(std::to_string(index)), index * 1s, results));
  }
  while (results.size() < kObjectCount) {
    cluster.simulator.run_for(500ms);
    ASSERT_TRUE(run_write("note", 1000));
    for (const Machine* node : cluster.get_nodes())
      ASSERT_LT(node->node->get_store().get_usage().used_bytes, kCapacity / 100 * 82);
  }
  EXPECT_TRUE(results.back());
  EXPECT_TRUE(has_error_code(results.front(), ErrorCode::kNoSpace));
}

TEST(BackgroundSpaceTest, ReadCopiesLeaveTheFlashToAGrowingIndex) {
  constexpr std::uint64_t kFastCapacity = 4 << 20;
  ScriptedCluster cluster({.node_capacity_bytes = 128 << 20,
                           .fast_capacity_bytes = kFastCapacity,
                           .copy_cache_bytes = 128 << 10});
  for (Machine* node : cluster.get_nodes())
    node->disk->get_options().capacity_bytes = kFastCapacity;
  Machine& gateway = *cluster.get_gateways()[0];
  // Without any copy, the flash holds the index of 2,300 such objects.
  for (int index = 0; index < 1600; ++index) {
    const ObjectKey key = cluster.make_key(fmt::format("{:0200}", index));
    const Status status =
        cluster.simulator.run_task(*gateway.process, write_object(*gateway.client, key, 40'000));
    ASSERT_TRUE(status) << index << ": " << status.error().message;
    cluster.simulator.run_for(20ms);
  }
}

}  // namespace
}  // namespace dodeca
