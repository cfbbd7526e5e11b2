#include "simulation/cluster/scripted_cluster.h"
#include "support/known_bug.h"

namespace dodeca {
namespace {

constexpr std::size_t kObjectSize = 256 << 10;

// A tombstone is as large as the record of an empty object, so deleting these frees nothing.
class EarlyHorizonTest : public testing::Test {
 protected:
  static std::string make_name(int index) { return fmt::format("{:0900}", index); }
  void fill_and_delete_objects() {
    int object_count = 0;
    while (cluster_.put_object(make_name(object_count), 0)) ++object_count;
    ASSERT_TRUE(has_error_code(cluster_.put_object("new", kObjectSize), ErrorCode::kNoSpace));
    for (int index = 0; index < object_count; ++index)
      ASSERT_TRUE(cluster_.delete_object(make_name(index))) << "index=" << index;
  }

  ScriptedCluster cluster_{{.group_count = 1, .node_capacity_bytes = 1 << 20}};
};

TEST_F(EarlyHorizonTest, WritesResumeAfterTheDeletionOfEmptyObjects) {
  ASSERT_NO_FATAL_FAILURE(fill_and_delete_objects());
  cluster_.simulator.run_for(150s);
  EXPECT_KNOWN_BUG("H1", cluster_.put_object("new", kObjectSize));
}

}  // namespace
}  // namespace dodeca
