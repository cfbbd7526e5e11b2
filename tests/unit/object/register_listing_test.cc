#include <gtest/gtest.h>

#include "node/services/version_scan.h"
#include "record/register_key.h"

namespace dodeca {
namespace {

// `stored_keys` are in index order, and each has an unsaved tombstone.
ListResponse scan_uploads(const std::vector<ObjectKey>& stored_keys) {
  const IndexScanner scanner = [&](std::string_view, const VersionVisitor& visitor) {
    for (const ObjectKey& key : stored_keys) {
      if (key.kind != KeyKind::kUpload) continue;
      if (!visitor(GroupId{0}, {.index_name = make_index_name(key), .is_tombstone = true}, false))
        break;
    }
    return Status{};
  };
  ClusterMap map;
  map.groups.push_back({});
  return scan_index(map, {GroupId{0}}, {.max_version_count = 10, .kind = KeyKind::kUpload}, scanner)
      .value();
}

TEST(RegisterListingTest, NodeReportsTheUnsavedTombstoneOfAnUploadAndNoRegister) {
  const ObjectKey key{.name = "key"};
  const ObjectKey upload = make_upload_key(key, {{1, 1}, 1});
  const ListResponse response =
      scan_uploads({make_register_key(key, Register::kPromise),
                    make_register_key(key, Register::kAcceptance), upload});
  ASSERT_EQ(response.versions.size(), 1);
  EXPECT_EQ(response.versions[0].name, make_index_name(upload));
}

}  // namespace
}  // namespace dodeca
