#include "monitor/state/archived_records.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

TEST(ArchivedRecordsTest, MapRestoresAReturnUnderALeaseThatIsNewerThanTheBackup) {
  MonitorState backup;
  backup.map.nodes.resize(2);
  backup.node_records.resize(2);
  MonitorState state = backup;
  state.get_record(NodeId{1}).has_returned_under_lease = true;
  archive_node_records(state);

  backup.map = state.map;
  restore_node_records(backup);
  EXPECT_FALSE(backup.get_record(NodeId{0}).has_returned_under_lease);
  EXPECT_TRUE(backup.get_record(NodeId{1}).has_returned_under_lease);
}

}  // namespace
}  // namespace dodeca
