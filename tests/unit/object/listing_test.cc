#include "object/list/listing.h"

#include "fake_cluster.h"
#include "node/services/version_scan.h"
#include "object/multipart/upload_expiry.h"

namespace dodeca {

std::ostream& operator<<(std::ostream& stream, const ListEntry& entry) {
  return stream << testing::PrintToString(entry.name) << " etag=" << entry.etag;
}

namespace {

using Model = std::map<std::string, ListEntry>;  // The live keys.

ListPage list_model(const Model& model, const ListQuery& query) {
  ListPage page;
  for (auto [name, entry] : model) {
    if (!name.starts_with(query.prefix)) continue;
    const std::size_t position = name.find(query.delimiter, query.prefix.size());
    if (!query.delimiter.empty() && position != std::string::npos) {
      entry = {name.substr(0, position + query.delimiter.size()), true};
    }
    if (entry.name <= (page.entries.empty() ? query.start_after : page.entries.back().name))
      continue;
    page.is_truncated = page.entries.size() == query.max_entry_count;
    if (page.is_truncated) break;
    page.entries.push_back(entry);
  }
  return page;
}

Result<ListPage> run_list(FakeCluster& cluster, ListQuery query) {
  query.bucket = kBucket;
  return cluster.run_task(list_objects(*cluster.connection, *cluster.client, std::move(query)));
}

std::string draw_name(Random& random, int min_length, int max_length) {
  constexpr std::string_view kAlphabet("ab//\0\xff", 6);
  std::string name(random.draw_between(min_length, max_length), ' ');
  for (char& character : name) character = random.draw_element(kAlphabet);
  return name;
}

// Each version is on a write quorum, so the other two owners may have an outdated one.
Model insert_random_versions(FakeCluster& cluster) {
  Random& random = cluster.simulator.get_random();
  const double delete_probability = random.draw_between(1, 9) / 10.0;
  Model model;
  for (std::uint64_t count = random.draw_below(1500); count > 0; --count) {
    const std::string name = draw_name(random, 1, 5);
    SlotSet slots = SlotSet::make_full();
    for (auto index = random.draw_below(3); index > 0; --index) slots.erase(random.draw_below(12));
    const bool is_delete = random.draw_bool(delete_probability);
    const std::vector<std::string> parts(is_delete ? 0 : 1, std::string(count % 3, 'x'));
    const WriteRecord record =
        cluster.insert_version({kBucket, name}, parts, slots, random.draw_bool(0.5));
    model[name] = {name, false, record.get_object_size(), record.version->attributes.etag};
    if (is_delete) model.erase(name);
  }
  return model;
}

TEST(ListingTest, MatchesAModelWithFourFaultyNodes) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    FakeCluster cluster({.seed = seed, .node_count = seed % 2 == 0 ? 12 : 30, .group_count = 16});
    Random& random = cluster.simulator.get_random();
    const Model model = insert_random_versions(cluster);
    cluster.insert_version({BucketId{2}, "a"}, {""});
    if (random.draw_bool(0.5)) cluster.nodes[0].kill_process();
    if (random.draw_bool(0.5)) cluster.nodes[1].process->pause();
    for (const int index : {2, 3}) {
      cluster.nodes[index].is_synced = random.draw_bool(0.5);
      if (!cluster.nodes[index].is_synced) cluster.nodes[index].records.clear();
    }
    for (int index = 0; index < 25; ++index) {
      if (random.draw_bool(0.1)) cluster.fence_groups();
      const ListQuery query{kBucket, draw_name(random, 0, index % 3), draw_name(random, 0, 2),
                            draw_name(random, 0, index % 2 * 4),
                            1 + random.draw_below(1ULL << random.draw_below(11))};
      const Result<ListPage> page = run_list(cluster, query);
      const ListPage expected = list_model(model, query);
      ASSERT_THAT(page, Succeeds());
      ASSERT_EQ(page->entries, expected.entries);
      ASSERT_EQ(page->is_truncated, expected.is_truncated);
    }
  }
}

TEST(ListingTest, WritesBackWhatItReportsOfACrashedWriter) {
  FakeCluster cluster;
  for (int slot = 8; slot < kSlotCount; ++slot) cluster.nodes[slot].kill_process();
  const WriteRecord record = cluster.insert_version(kKey, {"content"}, make_slots(0, 1));
  EXPECT_THAT(run_list(cluster, {}).value().entries, testing::SizeIs(1));
  EXPECT_EQ(cluster.count_holders(record.id), kReadQuorum);
}

TEST(ListingTest, WritesBackAnUnsavedTombstoneThatHidesEveryLiveVersion) {
  FakeCluster cluster;
  for (int slot = 8; slot < kSlotCount; ++slot) cluster.nodes[slot].kill_process();
  cluster.insert_version(kKey, {"content"}, make_slots(4, 12));
  const WriteRecord tombstone = cluster.insert_version(kKey, {}, make_slots(4, 8));
  EXPECT_THAT(run_list(cluster, {.delimiter = "e"}).value().entries, testing::IsEmpty());
  EXPECT_EQ(cluster.count_holders(tombstone.id), kReadQuorum);
}

TEST(ListingTest, NeedsEightSyncedOwnersAndWaitsForNoOthers) {
  FakeCluster cluster;
  cluster.insert_version(kKey, {"content"});
  for (int slot = 0; slot < 4; ++slot) cluster.nodes[slot].process->pause();
  EXPECT_THAT(run_list(cluster, {}).value().entries, testing::SizeIs(1));
  EXPECT_LT(cluster.elapsed_time, 10ms);
  cluster.nodes[4].is_synced = false;
  EXPECT_THAT(run_list(cluster, {}), HasErrorCode(ErrorCode::kUnavailable));
  cluster.simulator.schedule_event(1s, [&] { cluster.nodes[0].process->resume(); });
  EXPECT_THAT(run_list(cluster, {}).value().entries, testing::SizeIs(1));
}

// 7 owners reply before the map changes, and 4 after it. The last one answers only pings.
TEST(ListingTest, DoesNotWaitForAStalledOwnerAfterAFence) {
  for (const bool is_map_published : {false, true}) {
    FakeCluster cluster;
    cluster.insert_version(kKey, {"content"});
    for (int slot = 7; slot < 11; ++slot) cluster.nodes[slot].delay = 100ms;
    cluster.nodes[11].delay = 1min;
    cluster.simulator.schedule_event(50ms, [&] {
      cluster.fence_groups();
      if (is_map_published) cluster.commit_map();
    });
    const Result<ListPage> page = run_list(cluster, {});
    ASSERT_THAT(page, Succeeds());
    EXPECT_THAT(page->entries, testing::SizeIs(1));
    EXPECT_LT(cluster.elapsed_time, 2s);
  }
}

TEST(ListingTest, DoesNotRepeatASlowRoundForAMapThatChangesNoGroup) {
  FakeCluster cluster({.node_count = kSlotCount});
  for (FakeNode& node : cluster.nodes) node.delay = 3s;
  cluster.nodes[0].delay = 100ms;
  cluster.nodes[0].is_synced = false;
  cluster.simulator.schedule_event(50ms, [&] { cluster.commit_map(); });
  EXPECT_THAT(run_list(cluster, {}), Succeeds());
  EXPECT_EQ(cluster.count_requests<ListRequest>(), kSlotCount);
}

TEST(ListingTest, ContinuesPastALongRunOfTombstones) {
  FakeCluster cluster;
  for (int index = 0; index < 5000; ++index) {
    cluster.insert_version({kBucket, fmt::format("deleted/{}", index)}, {}, SlotSet::make_full(),
                           true);
  }
  cluster.insert_version({kBucket, "live/key"}, {""});
  EXPECT_THAT(run_list(cluster, {.delimiter = "/"}).value().entries,
              testing::ElementsAre(ListEntry{"live/", true}));
  EXPECT_EQ(cluster.count_requests<ReadRequest>(), 0);
}

TEST(ListingTest, ScansInProportionToThePageOn240Nodes) {
  FakeCluster cluster({.node_count = 240, .group_count = 1024});
  for (int index = 0; index < 20'000; ++index) {
    cluster.insert_version({kBucket, fmt::format("{:03}/{}", index % 100, index)}, {""});
  }
  const struct {
    ListQuery query;
    std::size_t expected_entry_count;
    std::uint64_t max_scanned_key_count;
  } cases[] = {{{.start_after = "050"}, 1000, 2 * 1000 * kSlotCount},
               {{.max_entry_count = 10}, 10, 10 * 240},
               {{.delimiter = "/"}, 100, 100 * 240}};
  for (const auto& [query, expected_entry_count, max_scanned_key_count] : cases) {
    EXPECT_EQ(run_list(cluster, query).value().entries.size(), expected_entry_count);
    cluster.simulator.run_for(1s);
    const std::uint64_t scanned_key_count = cluster.sum_over_nodes(
        [](FakeNode& node) { return std::exchange(node.scanned_key_count, 0); });
    EXPECT_LE(scanned_key_count, max_scanned_key_count);
    RecordProperty(fmt::format("scanned_for_{}", expected_entry_count), scanned_key_count);
  }
  EXPECT_EQ(cluster.count_requests<ListRequest>(), std::size(cases) * 240);
  EXPECT_EQ(cluster.count_requests<ReadRequest>(), 0);
}

TEST(ListingTest, UploadExpiryListsEachBucketOncePerCutoff) {
  FakeCluster cluster({.node_count = kSlotCount});
  cluster.map.buckets["bucket"].id = kBucket;
  cluster.map.header.settings["abandoned_upload_timeout"] = "20s";
  cluster.gateway.spawn(run_upload_expiry(*cluster.connection, *cluster.client));
  for (const std::uint64_t sweep_count : {1, 2}) {
    cluster.map.header.epoch_ages.push_back({cluster.map.epoch, 1min});
    cluster.commit_map();
    cluster.simulator.run_for(1min);
    EXPECT_EQ(cluster.count_requests<ListRequest>(), sweep_count * kSlotCount);
  }
}

TEST(ScanIndexTest, RejectsAVersionCountOutOfRange) {
  for (const std::uint32_t count : {0U, kMaxListedVersionCount + 1}) {
    EXPECT_THAT(scan_index({}, {}, {.max_version_count = count}, nullptr),
                HasErrorCode(ErrorCode::kInvalidArgument));
  }
}

}  // namespace
}  // namespace dodeca
