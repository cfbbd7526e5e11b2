#include "node/services/proposal_table.h"

#include <gtest/gtest.h>

#include "record/index_name.h"

namespace dodeca {
namespace {

TEST(ProposalTableTest, OnlyACommitOfTheObjectEndsItsProposal) {
  const ObjectKey object{BucketId{1}, "key"};
  const ObjectKey upload = make_upload_key(object, {{1, 1}, 1});
  for (const ObjectKey& key : {object, upload, make_part_key(upload, 1)}) {
    ProposalTable table;
    const auto stage_write = [&](WriteId id) {
      const PutWriteRequest request{.record = {.id = id, .key = object},
                                    .proposal = TagProposal{.epoch = 1, .time_ms = 1000}};
      return table.begin_update(request).concurrent_proposal;
    };
    stage_write({2, 0});
    const Version version{.tag = {.epoch = 1, .counter = 2000}};
    table.finish_update(
        table.begin_update({.record = {.id = {3, 0}, .key = key, .version = version}}));
    EXPECT_EQ(stage_write({4, 0}).has_value(), key != object);
  }
}

}  // namespace
}  // namespace dodeca
