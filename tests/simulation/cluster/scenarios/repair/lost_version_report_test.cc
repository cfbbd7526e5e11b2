// The audit, the status and the manifest name exactly the versions whose bytes are lost.

#include "map/key_description.h"
#include "object/tails/linked_copy.h"
#include "object/tails/reencoding.h"
#include "object/versioning/version_listing.h"
#include "record/tail_key.h"
#include "record/version_history.h"
#include "simulation/cluster/harness/scripted_cluster.h"
#include "support/known_bug.h"

namespace dodeca {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::UnorderedElementsAreArray;

constexpr std::size_t kObjectSize = 4 * kRowSize;

Task<> store_audit(ClusterConnection& connection, AuditOptions options,
                   std::optional<Result<AuditReport>>& report) {
  report = co_await audit_cluster(connection, options);
}

class LostVersionReportTest : public testing::Test {
 protected:
  explicit LostVersionReportTest(ClusterOptions options = {.group_count = 1})
      : cluster_(std::move(options)) {
    cluster_.simulator.run_for(5s);
  }

  template <class T>
  T run_task(Task<T> task) {
    return cluster_.simulator.run_task(*machine_.process, std::move(task));
  }
  WriteRecord get_record(const ObjectKey& key) { return run_task(client_.get_record(key)).value(); }
  ObjectKey get_latest_version_key() {
    return make_version_key(key_, get_version_id(*get_record(key_).version->extension));
  }
  void enable_versioning() {
    VersionClient versions(*machine_.connection, client_);
    ASSERT_TRUE(run_task(versions.set_versioning({key_.bucket, true})));
  }
  // Leaves the bytes in the group of the key "source".
  void write_head(const ObjectKey& key) {
    ASSERT_TRUE(cluster_.put_object("source", kObjectSize));
    const WriteRecord source = get_record(cluster_.make_key("source"));
    ASSERT_TRUE(run_task(write_linked_copy(*machine_.process, client_, source, {key})));
    ASSERT_TRUE(cluster_.delete_object("source"));
    cluster_.simulator.run_for(3s);
  }
  void destroy_first_row() {
    cluster_.simulator.run_for(3s);
    for (int index = 0; index <= kParitySlotCount; ++index)
      cluster_.get_nodes()[index]->disk->flip_bit("segment-000000000001", kMaxBlockSize / 2);
  }
  void lose_five_nodes(const MachineList& nodes) {
    for (int index = 0; index <= kParitySlotCount; ++index)
      cluster_.destroy_machine(*nodes.at(index));
    cluster_.simulator.run_for(8s);
    for (int index = 0; index <= kParitySlotCount; ++index)
      ASSERT_TRUE(cluster_.change_node(NodeAction::kDeclareLost, *nodes[index]));
    cluster_.simulator.run_for(30s);
  }

  ScriptedCluster cluster_;
  Machine& machine_ = cluster_.get_operator();
  ObjectClient& client_ = *machine_.client;
  const ObjectKey key_ = cluster_.make_key("key");
};

TEST_F(LostVersionReportTest, NamesEveryVersionOfAnAbandonedGroup) {
  ASSERT_TRUE(cluster_.put_object(key_.name, 100));
  std::vector<ObjectKey> expected_keys{get_latest_version_key()};
  enable_versioning();
  for (int count = 0; count < 2; ++count) {
    ASSERT_TRUE(cluster_.put_object(key_.name, 100));
    expected_keys.push_back(get_latest_version_key());
  }
  ASSERT_TRUE(cluster_.delete_object(key_.name));
  lose_five_nodes(cluster_.get_nodes());
  EXPECT_THAT(cluster_.run_audit().lost_keys, UnorderedElementsAreArray(expected_keys));
}

TEST_F(LostVersionReportTest, NamesNoncurrentNullVersion) {
  ASSERT_TRUE(cluster_.put_object(key_.name, kObjectSize));
  enable_versioning();
  ASSERT_TRUE(cluster_.put_object(key_.name, 100));
  destroy_first_row();
  EXPECT_THAT(cluster_.run_audit().lost_keys, ElementsAre(make_version_key(key_, kNullVersionId)));
  cluster_.simulator.run_for(30s);
  EXPECT_THAT(cluster_.get_health_check("OBJECTS_LOST").message, HasSubstr("version null of"));
}

TEST_F(LostVersionReportTest, NamesTheVersionOfALostTail) {
  enable_versioning();
  write_head(key_);
  const ObjectKey head_key = get_latest_version_key();
  ASSERT_TRUE(cluster_.put_object(key_.name, 100));
  destroy_first_row();
  std::set<ObjectKey> keys = cluster_.run_audit().lost_keys;
  EXPECT_EQ(std::erase_if(keys, [](const ObjectKey& key) { return key.name == "source"; }), 1);
  EXPECT_THAT(keys, ElementsAre(head_key));
}

TEST_F(LostVersionReportTest, LostTailOfAReplacedObjectIsNoLossOfItsKey) {
  write_head(key_);
  const ObjectKey tail_key = make_tail_key(key_, get_record(key_).blobs.at(0), 0);
  ASSERT_TRUE(cluster_.put_object(key_.name, 100));
  destroy_first_row();
  EXPECT_THAT(cluster_.run_audit().lost_keys, IsEmpty());
  EXPECT_THAT(describe_key(cluster_.get_map(), tail_key), HasSubstr("present or former version"));
}

TEST_F(LostVersionReportTest, NamesHeadWithoutTail) {
  write_head(key_);
  ASSERT_TRUE(
      run_task(client_.delete_object(make_tail_key(key_, get_record(key_).blobs.at(0), 0))));
  const AuditReport report = cluster_.run_audit();
  EXPECT_FALSE(report.is_clean());
  EXPECT_THAT(report.lost_keys, ElementsAre(key_));
}

class LostVersionChangeTest : public LostVersionReportTest,
                              public testing::WithParamInterface<bool> {
 protected:
  LostVersionChangeTest() {
    const bool is_null_version = GetParam();
    if (!is_null_version) enable_versioning();
    EXPECT_TRUE(cluster_.put_object(key_.name, kObjectSize));
    lost_key_ = get_latest_version_key();
    enable_versioning();
    EXPECT_TRUE(cluster_.put_object(key_.name, 100));
    latest_key_ = get_latest_version_key();
    destroy_first_row();
    EXPECT_THAT(cluster_.run_audit().lost_keys, ElementsAre(lost_key_));
  }

  bool set_label(const std::string& label) {
    const auto update = [&](ObjectAttributes& attributes) {
      attributes.metadata["label"] = label;
      return true;
    };
    return run_task(versions_.revise_version(lost_key_, update)).has_value();
  }

  VersionClient versions_{*machine_.connection, client_};
  ObjectKey lost_key_;
  ObjectKey latest_key_;
};

TEST_P(LostVersionChangeTest, LostVersionBlocksNoOtherChange) {
  ASSERT_TRUE(set_label("noncurrent"));
  ASSERT_TRUE(run_task(versions_.remove_version(latest_key_)));
  EXPECT_EQ(get_record(key_).version->attributes.metadata["label"], "noncurrent");
  ASSERT_TRUE(set_label("current"));
  EXPECT_EQ(get_record(key_).version->attributes.metadata["label"], "current");
  EXPECT_TRUE(has_error_code(cluster_.read_object(key_.name), ErrorCode::kUnavailable));
  EXPECT_THAT(cluster_.run_audit().lost_keys, ElementsAre(lost_key_));
  EXPECT_TRUE(run_task(versions_.remove_version(lost_key_)));
  EXPECT_TRUE(has_error_code(cluster_.read_object(key_.name), ErrorCode::kNotFound));
  EXPECT_THAT(cluster_.run_audit().lost_keys, IsEmpty());
}

TEST_P(LostVersionChangeTest, AlertOutlastsAChangeOfTheVersion) {
  const auto has_alert = [&] { return !cluster_.get_health_check("OBJECTS_LOST").code.empty(); };
  ASSERT_TRUE(cluster_.wait_until(has_alert, 1min));
  ASSERT_TRUE(set_label("noncurrent"));
  EXPECT_KNOWN_BUG("O116", !cluster_.wait_until([&] { return !has_alert(); }, 20s));
  EXPECT_TRUE(cluster_.wait_until(has_alert, 1min));
}

TEST_P(LostVersionChangeTest, ChangedVersionIsReadableWhenItsPiecesReturn) {
  ASSERT_TRUE(set_label("noncurrent"));
  ASSERT_TRUE(run_task(versions_.remove_version(latest_key_)));
  cluster_.simulator.run_for(2 * kBlobRetention);
  destroy_first_row();  // Flips the same bits back.
  cluster_.simulator.run_for(5min);
  EXPECT_EQ(cluster_.read_object(key_.name).value_or(0), kObjectSize);
  EXPECT_TRUE(cluster_.run_audit().is_clean());
}

TEST_P(LostVersionChangeTest, LostVersionIsNotRestoredAsANewOne) {
  const auto is_allowed = [](const ConditionSubject* /*object*/) { return true; };
  EXPECT_FALSE(run_task(versions_.restore_version(get_record(lost_key_), is_allowed)));
  EXPECT_EQ(cluster_.read_object(key_.name).value(), 100);
}

INSTANTIATE_TEST_SUITE_P(NullVersion, LostVersionChangeTest, testing::Bool());

class SpreadTailReportTest : public LostVersionReportTest {
 protected:
  SpreadTailReportTest() : LostVersionReportTest({.node_count = 24, .group_count = 16}) {}
};

TEST_F(SpreadTailReportTest, AnchorIsEncodedAgainAfterFiveLosses) {
  const MachineList tail_owners = cluster_.list_owners(cluster_.make_key("source"));
  ObjectKey key;
  MachineList nodes;
  for (int index = 0; nodes.size() <= kParitySlotCount; ++index) {
    ASSERT_LT(index, 100);
    key = cluster_.make_key(std::to_string(index));
    nodes = cluster_.list_owners(key);
    std::erase_if(nodes, [&](Machine* node) { return std::ranges::count(tail_owners, node) > 0; });
  }
  write_head(key);
  lose_five_nodes(nodes);
  EXPECT_EQ(cluster_.get_health_check("OBJECTS_LOST").message, "");
  const AuditReport report = cluster_.run_audit();
  EXPECT_THAT(report.lost_keys, IsEmpty());
  EXPECT_TRUE(report.is_clean());
}

// The audit takes one shard at a time, and is paused within a group for the re-encodings.
TEST_F(SpreadTailReportTest, ManifestCountsThePiecesOfAnObjectThatIsReencodedMeanwhile) {
  constexpr int kObjectCount = 24;
  for (int index = 0; index < kObjectCount; ++index)
    ASSERT_TRUE(cluster_.put_object(std::to_string(index), kObjectSize));
  cluster_.simulator.run_for(3s);
  std::vector<int> piece_counts;
  FixityCollector collector(
      [&](const ObjectFixity& object) { piece_counts.push_back(object.count_verified_pieces()); });
  Machine& auditor = *cluster_.get_gateways()[0];
  std::optional<Result<AuditReport>> report;
  auditor.process->spawn(
      store_audit(*auditor.connection, {.max_concurrent_shards = 1, .fixity = &collector}, report));
  ASSERT_TRUE(
      cluster_.simulator.run_until([&] { return piece_counts.size() >= kObjectCount / 3; }, 1min));
  cluster_.simulator.run_for(3ms);
  cluster_.set_paused(auditor, true);
  ASSERT_FALSE(report);
  for (int index = 0; index < kObjectCount; ++index) {
    ASSERT_TRUE(run_task(reencode_object(*machine_.connection,
                                         get_record(cluster_.make_key(std::to_string(index))),
                                         {BlobLayout{1}, 2 * kRowSize})));
  }
  cluster_.set_paused(auditor, false);
  ASSERT_TRUE(cluster_.wait_until([&] { return report.has_value(); }, 1min));
  EXPECT_TRUE(report->value().is_clean());
  EXPECT_EQ(piece_counts, std::vector<int>(kObjectCount, kSlotCount));
}

}  // namespace
}  // namespace dodeca
