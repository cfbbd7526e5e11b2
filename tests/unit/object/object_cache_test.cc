#include "object/cache/object_cache.h"

#include <gtest/gtest.h>

#include <thread>

namespace dodeca {
namespace {

constexpr std::size_t kCapacityBytes = 4 << 20;
constexpr std::size_t kObjectSize = 8 << 10;
constexpr std::uint64_t kObjectCapacity = kCapacityBytes / kObjectSize;

// Reads a blob as the client does, and returns whether it was cached.
bool read_blob(ObjectCache& cache, std::uint64_t number) {
  const BlobReference blob{{number, 0}, kObjectSize};
  const Buffer content(std::string(kObjectSize, static_cast<char>(number)));
  if (const std::optional<BufferChain> bytes = cache.find_bytes(blob.id, {0, blob.size})) {
    EXPECT_TRUE(join_buffers(*bytes) == content);
    return true;
  }
  if (cache.admit_row(blob, 0)) cache.insert_row(blob, 0, {&content, 1});
  return false;
}

std::uint64_t count_hits(ObjectCache& cache, std::uint64_t first_number, std::uint64_t count) {
  std::uint64_t hit_count = 0;
  for (std::uint64_t index = 0; index < count; ++index) {
    hit_count += read_blob(cache, first_number + index);
  }
  return hit_count;
}

WriteRecord make_record(std::uint64_t counter) {
  const WriteId id{counter, 0};
  return {.id = id,
          .key = {BucketId{1}, "key"},
          .blobs = {{id, kObjectSize}},
          .version = Version{{1, counter, id}}};
}

TEST(ObjectCacheTest, ScanKeepsTheHotSetAndTheBound) {
  ObjectCache cache(kCapacityBytes);
  constexpr std::uint64_t kHotCount = kObjectCapacity / 2;
  EXPECT_EQ(count_hits(cache, 0, kHotCount), 0);
  EXPECT_EQ(count_hits(cache, 0, kHotCount), kHotCount);
  EXPECT_EQ(count_hits(cache, 1'000'000, 20 * kObjectCapacity), 0);
  EXPECT_LE(cache.get_used_bytes(), kCapacityBytes);
  EXPECT_EQ(count_hits(cache, 0, kHotCount), kHotCount);
}

TEST(ObjectCacheTest, NewWorkingSetReplacesTheOldOne) {
  ObjectCache cache(kCapacityBytes);
  for (int pass = 0; pass < 3; ++pass) count_hits(cache, 0, kObjectCapacity * 9 / 10);
  constexpr std::uint64_t kNewCount = kObjectCapacity / 2;
  for (int pass = 0; pass < 5; ++pass) count_hits(cache, 1'000'000, kNewCount);
  EXPECT_GT(count_hits(cache, 1'000'000, kNewCount), kNewCount * 9 / 10);
}

TEST(ObjectCacheTest, RefusesARowThatExceedsTheCapacity) {
  ObjectCache cache(kObjectSize / 2);
  EXPECT_EQ(count_hits(cache, 0, 1) + count_hits(cache, 0, 1), 0);
  EXPECT_EQ(cache.get_used_bytes(), 0);
}

TEST(ObjectCacheTest, CopiesARowOnceAndServesSlicesOfTheCopy) {
  ObjectCache cache(kCapacityBytes);
  const BufferChain parts = {Buffer("abcd"), Buffer("efg padding")};
  cache.insert_row({{}, 7}, 0, parts);
  const Buffer whole = cache.find_bytes({}, {0, 7}).value().at(0);
  EXPECT_EQ(whole.get_view(), "abcdefg");
  EXPECT_EQ(cache.find_bytes({}, {2, 5}).value().at(0).data(), whole.data() + 2);
  EXPECT_FALSE(cache.find_bytes({}, {0, 8}));
}

TEST(ObjectCacheTest, StoresLargeRowsThroughTheCopierOrElseOnTheHeap) {
  constexpr std::size_t kSize = ObjectCache::kMinLargeRowSize;
  const Buffer content(std::string(kSize, 'x'));
  const Buffer only_copy = Buffer::copy_from(content.get_view());
  Buffer free_copy = only_copy;
  ObjectCache cache(kCapacityBytes, [&](std::span<const Buffer>, std::size_t) {
    return std::exchange(free_copy, {});
  });
  for (std::uint64_t number = 0; const std::size_t size : {kSize - 1, kSize, kSize}) {
    const BlobId blob{++number, 0};
    cache.insert_row({blob, size}, 0, {&content, 1});
    const Buffer row = cache.find_bytes(blob, {0, size}).value().at(0);
    EXPECT_TRUE(row == content.get_slice(0, size));
    EXPECT_EQ(row.data() == only_copy.data(), number == 2);
  }
}

TEST(ObjectCacheTest, HigherVersionReplacesTheLowerOneAndItsRow) {
  ObjectCache cache(kCapacityBytes);
  cache.insert_version(make_record(2));
  read_blob(cache, 2);
  cache.insert_version(make_record(1));
  EXPECT_EQ(*cache.find_version(make_record(0).key).record, make_record(2));
  EXPECT_TRUE(read_blob(cache, 2));
  cache.insert_version(make_record(3));
  EXPECT_EQ(*cache.find_version(make_record(0).key).record, make_record(3));
  EXPECT_FALSE(read_blob(cache, 2));
  EXPECT_EQ(cache.find_version({BucketId{2}, "key"}).record, nullptr);
}

TEST(ObjectCacheTest, ThreadsShareIt) {
  ObjectCache cache(kCapacityBytes);
  std::vector<std::jthread> threads;
  threads.reserve(4);
  for (int index = 0; index < 4; ++index) {
    threads.emplace_back([&cache] {
      for (std::uint64_t counter = 1; counter <= 2 * kObjectCapacity; ++counter) {
        cache.insert_version(make_record(counter));
        count_hits(cache, counter, 3);
        const CachedVersion version = cache.find_version(make_record(0).key);
        if (version.record) cache.report_outdated_version(*version.record);
      }
    });
  }
  threads.clear();
  EXPECT_LE(cache.get_used_bytes(), kCapacityBytes);
}

}  // namespace
}  // namespace dodeca
