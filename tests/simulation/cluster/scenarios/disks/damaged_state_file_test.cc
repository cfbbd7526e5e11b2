// The files of a node that are outside its store become unreadable or corrupt.

#include "simulation/cluster/harness/scripted_cluster.h"

namespace dodeca {
namespace {

// The parameter is the name of the file.
class DamagedStateFileTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(cluster_.put_object("key", 1000));
    cluster_.simulator.run_for(1min);
  }
  Task<Result<Buffer>> read_file() {
    const std::unique_ptr<Directory> directory = node_.disk->open_directory(*node_.process);
    co_return co_await read_whole_file(*directory, GetParam());
  }
  void check_report_and_repair() {
    cluster_.simulator.run_for(2min);
    EXPECT_EQ(cluster_.get_health_check("DISK_ERRORS").code, "DISK_ERRORS");
    EXPECT_EQ(node_.node->get_store().get_read_error_count(), 1);
    EXPECT_TRUE(cluster_.simulator.run_task(*node_.process, read_file()));
  }

  ScriptedCluster cluster_{{.group_count = 1, .settings = {{"scrub_period", "60s"}}}};
  Machine& node_ = *cluster_.get_nodes()[0];
};

TEST_P(DamagedStateFileTest, StartReportsAndReplacesAnUnreadableFile) {
  cluster_.crash_machine(node_, CrashMode::kKill);
  node_.disk->make_page_unreadable(GetParam(), 0);
  cluster_.start_machine(node_);
  check_report_and_repair();
}

TEST_P(DamagedStateFileTest, ScrubReportsAndReplacesAnUnreadableFile) {
  node_.disk->make_page_unreadable(GetParam(), 0);
  check_report_and_repair();
}

TEST_P(DamagedStateFileTest, ScrubReplacesAFileThatIsCorruptBelowThePageCache) {
  const Buffer header = node_.disk->read_file(GetParam()).get_slice(0, 8);
  node_.disk->flip_bit_under_cache(GetParam(), 0);
  cluster_.simulator.run_for(2min);
  cluster_.crash_machine(node_, CrashMode::kPowerLoss);
  EXPECT_EQ(node_.disk->read_file(GetParam()).get_slice(0, 8), header);
}

TEST_P(DamagedStateFileTest, ScrubReplacesADeletedFile) {
  const std::unique_ptr<Directory> directory = node_.disk->open_directory(*node_.process);
  ASSERT_TRUE(cluster_.simulator.run_task(*node_.process, directory->remove_file(GetParam())));
  cluster_.simulator.run_for(2min);
  EXPECT_TRUE(cluster_.simulator.run_task(*node_.process, read_file()));
}

INSTANTIATE_TEST_SUITE_P(, DamagedStateFileTest, testing::Values("owner", "map.journal"));

}  // namespace
}  // namespace dodeca
