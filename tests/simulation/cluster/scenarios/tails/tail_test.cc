// Linked copies and re-encoded objects.

#include "object/bucket_deletion.h"
#include "object/tails/head_writer.h"
#include "object/tails/linked_copy.h"
#include "object/tails/reencoding.h"
#include "record/group_range.h"
#include "record/tail_key.h"
#include "simulation/cluster/checkers/garbage_checker.h"
#include "simulation/cluster/harness/scripted_cluster.h"
#include "simulation/cluster/workloads/multipart_workload.h"

namespace dodeca {
namespace {

const ReencodingOptions kShortTails{BlobLayout{1}, 2 * kRowSize};

class TailTest : public testing::Test {
 protected:
  void SetUp() override {
    const std::unique_ptr<ObjectWriter> writer = client_.begin_write(source_);
    ASSERT_TRUE(run_task(writer->append(Buffer(content_))));
    ASSERT_TRUE(run_task(writer->commit({.etag = "etag", .metadata = {{"name", "value"}}})));
    cluster_.simulator.run_for(1s);
  }

  template <class T>
  T run_task(Task<T> task) {
    return cluster_.simulator.run_task(*machine_.process, std::move(task));
  }
  WriteRecord get_record(const ObjectKey& key) { return run_task(client_.get_record(key)).value(); }
  Result<Version> copy_record(const WriteRecord& source, const ObjectKey& key) {
    return run_task(write_linked_copy(*machine_.process, client_, source, {key}));
  }
  Result<Version> reencode_key(const ObjectKey& key,
                               const ReencodingOptions& options = kShortTails) {
    return run_task(reencode_object(*machine_.connection, get_record(key), options));
  }
  void delete_key(const ObjectKey& key) { ASSERT_TRUE(run_task(client_.delete_object(key))); }
  void expect_content(const ObjectKey& key, ByteRange range = {}) {
    const auto reader = run_task(client_.open_object(key, range));
    ASSERT_TRUE(reader) << reader.error().message;
    EXPECT_TRUE(run_task(read_content(**reader)) == content_.substr(*range.offset, range.length));
  }
  // Returns the bytes of all pieces, in units of one object's.
  double count_stored_objects() {
    std::uint64_t size = 0;
    for (const Machine* node : cluster_.get_nodes()) {
      if (node->node == nullptr) continue;
      Store& store = node->node->get_store();
      for (const ShardId shard : store.list_shards())
        size += store.find_shard(shard.group)->piece_bytes;
    }
    return std::round(100.0 * size / (1.5 * content_.size())) / 100;
  }
  void wait_for_collection() {
    cluster_.simulator.run_for(2 * kBlobRetention);
    cluster_.wait_until([this] { return check_no_garbage(cluster_).has_value(); }, 120s);
    const Status status = check_no_garbage(cluster_);
    ASSERT_TRUE(status) << status.error().message;
  }

  ScriptedCluster cluster_{{.group_count = 8, .settings = {{"max_write_duration", "10s"}}}};
  Machine& machine_ = cluster_.get_operator();
  ObjectClient& client_ = *machine_.client;
  const ObjectKey source_ = cluster_.make_key("source");
  const ObjectKey copy_ = cluster_.make_key(std::string(1024, 'c'));
  const std::string content_ = Random(1).draw_bytes(7 * kRowSize + 1001);
};

TEST_F(TailTest, CopiesShareTheBytesUntilTheLastIsDeleted) {
  const ObjectKey second_copy = cluster_.make_key("second");
  ASSERT_TRUE(copy_record(get_record(source_), copy_));
  ASSERT_TRUE(copy_record(get_record(copy_), second_copy));
  EXPECT_EQ(count_stored_objects(), 1);
  EXPECT_THAT(cluster_.list_names().value(), testing::SizeIs(3));
  delete_key(source_);
  delete_key(copy_);
  wait_for_collection();
  expect_content(second_copy);
  EXPECT_TRUE(cluster_.run_audit().is_clean());
  delete_key(second_copy);
  wait_for_collection();
  EXPECT_EQ(count_stored_objects(), 0);
}

TEST_F(TailTest, CopyOutlivesTheBucketOfItsSourceAndTheLossOfEveryDisk) {
  ASSERT_TRUE(cluster_.call_leader(CreateBucketRequest{"other", 2}));
  const ObjectKey copy{BucketId{2}, "copy"};
  ASSERT_TRUE(copy_record(get_record(source_), copy));
  delete_key(source_);
  ASSERT_TRUE(run_task(delete_bucket(*machine_.connection, source_.bucket)));
  for (Machine* node : cluster_.get_nodes()) {
    cluster_.replace_disk(*node, {});
    cluster_.start_machine(*node);
    cluster_.simulator.run_for(5s);
    ASSERT_TRUE(cluster_.wait_for_all_pieces(60s));
  }
  wait_for_collection();
  expect_content(copy);
}

TEST_F(TailTest, CopyOfManyTailsLinksEachOfThem) {
  ASSERT_TRUE(reencode_key(source_, {BlobLayout{}, kMaxBlockSize}));
  ASSERT_TRUE(copy_record(get_record(source_), copy_));
  EXPECT_EQ(get_record(copy_).blobs.at(0).manifest->tails.size(), 57);
  delete_key(source_);
  wait_for_collection();
  EXPECT_EQ(count_stored_objects(), 1);
  expect_content(copy_);
}

TEST_F(TailTest, CopyOfAFreedSourceFailsWithoutAnEffect) {
  ASSERT_TRUE(copy_record(get_record(source_), copy_));
  const std::array records = {get_record(source_), get_record(copy_)};
  delete_key(source_);
  delete_key(copy_);
  wait_for_collection();
  cluster_.simulator.run_for(2 * kBlobRetention);
  for (const WriteRecord& record : records)
    EXPECT_TRUE(has_error_code(copy_record(record, copy_), ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(has_error_code(run_task(client_.get_record(copy_)), ErrorCode::kNotFound));
  wait_for_collection();
}

TEST_F(TailTest, HeadFailsAfterItsPinHasExpired) {
  const WriteRecord source = get_record(source_);
  HeadWriter head(*machine_.process, client_, copy_,
                  {{{compute_placement_hash(source_), content_.size()}}});
  ASSERT_TRUE(run_task(head.create_pin()));
  ASSERT_TRUE(run_task(client_.link_blobs(head.get_tail_key(0), source.blobs, {})));
  wait_for_collection();
  EXPECT_TRUE(has_error_code(run_task(client_.link_blobs(copy_, {head.get_anchor()}, {})),
                             ErrorCode::kFailedPrecondition));
}

TEST_F(TailTest, TailsStayWhileAnOwnerOfTheirHeadIsDown) {
  ASSERT_TRUE(copy_record(get_record(source_), copy_));
  const ObjectKey tail_key = make_tail_key(copy_, get_record(copy_).blobs.front(), 0);
  Machine& owner = *cluster_.list_owners(tail_key)[5];
  cluster_.crash_machine(owner, CrashMode::kKill);
  delete_key(copy_);
  cluster_.simulator.run_for(4 * kBlobRetention);
  EXPECT_TRUE(run_task(client_.get_record(tail_key)));
  cluster_.start_machine(owner);
  wait_for_collection();
}

TEST_F(TailTest, SlowDownloadOfADeletedHeadReachesItsLastTail) {
  ASSERT_TRUE(reencode_key(source_));
  auto reader = run_task(client_.open_object(source_, {})).value();
  delete_key(source_);
  cluster_.simulator.run_for(10 * kBlobRetention);
  EXPECT_TRUE(run_task(read_content(*reader)) == content_);
  reader.reset();
  wait_for_collection();
  EXPECT_EQ(count_stored_objects(), 0);
}

TEST_F(TailTest, ReencodingSpreadsTheBytesAndKeepsTheAttributes) {
  const WriteRecord original = get_record(source_);
  ASSERT_TRUE(reencode_key(source_));
  wait_for_collection();
  const WriteRecord head = get_record(source_);
  ObjectAttributes attributes = head.version->attributes;
  attributes.superseded_date = original.version->attributes.superseded_date;
  EXPECT_EQ(attributes, original.version->attributes);
  std::set<GroupId> groups;
  for (std::size_t index = 0; index < 4; ++index) {
    groups.insert(
        get_group_of_key(cluster_.get_map(), make_tail_key(source_, head.blobs[0], index)));
  }
  EXPECT_GT(groups.size(), 1);
  EXPECT_EQ(count_stored_objects(), 1);
  expect_content(source_);
  expect_content(source_, {2 * kRowSize - 1, 2});
  expect_content(source_, {content_.size() - 1});
}

TEST_F(TailTest, ReencodingKeepsTheOldBlobsUnlessEachNewPieceIsVerified) {
  const WriteRecord original = get_record(source_);
  ReencodingOptions options = kShortTails;
  Machine& node = *cluster_.get_nodes()[3];
  options.pace_bytes = [&](std::uint64_t /*size*/) {
    cluster_.simulator.schedule_event(0s, [&] { cluster_.set_free_bytes(node, 0); });
    return machine_.process->yield_to_event_loop();
  };
  EXPECT_FALSE(reencode_key(source_, options));
  EXPECT_EQ(get_record(source_).blobs, original.blobs);
  cluster_.set_free_bytes(node, std::nullopt);
  wait_for_collection();
  EXPECT_EQ(count_stored_objects(), 1);
}

Task<> add_label(ObjectClient& client, WriteRecord base, std::string label, Duration delay,
                 Runtime& runtime) {
  co_await runtime.sleep_for(delay);
  const auto update = [&](ObjectAttributes& attributes) {
    attributes.metadata["label"] = label;
    return true;
  };
  EXPECT_TRUE(co_await client.revise_version(std::move(base), RevisionKind::kTags, update));
}

// The update authorizes the change, so it must see the version that it changes.
TEST_F(TailTest, LateTagChangeIsCheckedAgainstACopyWithTheSameEtag) {
  ASSERT_TRUE(copy_record(get_record(source_), copy_));
  run_task(add_label(client_, get_record(copy_), "first", 0s, *machine_.process));
  const WriteRecord base = get_record(copy_);
  ASSERT_TRUE(copy_record(get_record(source_), copy_));
  const auto has_label = [](ObjectAttributes& object) { return object.metadata.contains("label"); };
  EXPECT_TRUE(has_error_code(run_task(client_.revise_version(base, RevisionKind::kTags, has_label)),
                             ErrorCode::kConditionFailed));
}

TEST_F(TailTest, TagChangeAtAnyStepOfAReencodingTakesEffect) {
  ASSERT_TRUE(cluster_.put_object("source", 100));
  const TimePoint start_time = cluster_.simulator.get_time();
  ASSERT_TRUE(reencode_key(source_));
  const Duration duration = cluster_.simulator.get_time() - start_time;
  const Machine& gateway = *cluster_.get_gateways()[0];
  for (int step = 0; step < 120; ++step) {
    const WriteRecord base = get_record(source_);
    gateway.process->spawn(add_label(*gateway.client, base, std::to_string(step),
                                     duration * step / 100, *gateway.process));
    const bool is_reencoded = reencode_key(source_).has_value();
    cluster_.simulator.run_for(2s);
    if (is_reencoded) ASSERT_NE(get_record(source_).blobs, base.blobs) << step;
    ASSERT_EQ(get_record(source_).version->attributes.metadata["label"], std::to_string(step));
  }
  wait_for_collection();
  EXPECT_EQ(cluster_.read_object("source"), 100);
}

Task<> delete_object(ObjectClient& client, ObjectKey key) {
  EXPECT_TRUE(co_await client.delete_object(std::move(key)));
}

TEST_F(TailTest, ReencodingUndoesNoDeletion) {
  ReencodingOptions options = kShortTails;
  std::uint64_t paced_size = 0;
  options.pace_bytes = [&](std::uint64_t size) {
    paced_size += size;
    return paced_size == content_.size() ? delete_object(client_, source_)
                                         : machine_.process->yield_to_event_loop();
  };
  EXPECT_TRUE(has_error_code(reencode_key(source_, options), ErrorCode::kNotFound));
  EXPECT_TRUE(has_error_code(run_task(client_.get_record(source_)), ErrorCode::kNotFound));
  wait_for_collection();
  EXPECT_EQ(count_stored_objects(), 0);
}

}  // namespace
}  // namespace dodeca
