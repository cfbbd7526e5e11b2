#include "bucket/section_cache.h"

#include <gtest/gtest.h>

namespace dodeca {
namespace {

struct NumberSection {
  using Value = std::uint64_t;
  static constexpr std::string_view kName = "number";
  static constexpr std::size_t kMaxSize = 10;
};

class SectionCacheTest : public testing::Test {
 protected:
  SectionCacheTest() { map_->buckets["photos"] = {BucketId{1}}; }

  void store_document(std::string document) {
    ++map_->epoch;
    ASSERT_TRUE(apply_section_change({"photos", BucketId{1}, "number", Buffer(std::move(document))},
                                     *map_, configurations_));
  }
  template <class Section = NumberSection>
  Result<SectionCache::Pointer<Section>> find_section(const std::string& bucket = "photos") {
    return cache_.find_section<Section>(map_, configurations_, bucket);
  }

  std::shared_ptr<ClusterMap> map_ = std::make_shared<ClusterMap>();
  BucketConfigurations configurations_;
  SectionCache cache_;
};

TEST_F(SectionCacheTest, DecodesEachRevisionOnceAndEvictsTheOldOnes) {
  EXPECT_EQ(find_section().value(), nullptr);
  for (std::uint64_t number = 0; number < 100; ++number) {
    store_document(serialize(number));
    const auto value = find_section().value();
    EXPECT_EQ(*value, number);
    EXPECT_EQ(find_section().value(), value);
    EXPECT_EQ(find_section<CorsSection>().value(), nullptr);
    EXPECT_LE(cache_.get_entry_count(), 4);
  }
  EXPECT_EQ(find_section("absent").value(), nullptr);
}

TEST_F(SectionCacheTest, MalformedOrMissingDocumentIsAnError) {
  store_document("\xff");
  EXPECT_TRUE(has_error_code(find_section(), ErrorCode::kCorruption));
  configurations_.clear();
  EXPECT_TRUE(has_error_code(find_section(), ErrorCode::kUnavailable));
}

TEST_F(SectionCacheTest, FindsCorsRulesBeforeAndAfterTheirMigration) {
  const std::vector<CorsRule> rules = {{.id = "rule", .origins = {"*"}, .max_age_s = 3}};
  map_->epoch = 7;
  map_->buckets["photos"].cors_rules = rules;
  EXPECT_EQ(*find_section<CorsSection>().value(), rules);
  migrate_cors_rules(*map_, configurations_);
  EXPECT_TRUE(map_->buckets["photos"].cors_rules.empty());
  EXPECT_EQ(*find_section<CorsSection>().value(), rules);
}

}  // namespace
}  // namespace dodeca
