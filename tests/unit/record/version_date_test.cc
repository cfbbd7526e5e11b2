#include "record/version_date.h"

#include <gtest/gtest.h>

#include "record/tag_revision.h"
#include "support/known_bug.h"

namespace dodeca {
namespace {

constexpr std::chrono::sys_seconds kDate{1'700'000'000s};
constexpr Duration kEndOfSecond = 1s - 1ns;

Version make_version(std::uint64_t counter, WallTime time) {
  return {.tag = {1, counter, {counter, counter}}, .attributes = {.modification_time = time}};
}

TEST(VersionDateTest, ConditionsHaveTheSameOutcomeInFormat3) {
  const struct {
    Duration superseded_offset;
    std::chrono::seconds condition_offset;
    bool is_modified;
    bool is_unmodified;
  } cases[] = {{-1s, -1s, true, false}, {-1s, 0s, false, true}, {-1s, 1s, false, true},
               {0s, -1s, true, false},  {0s, 0s, true, true},   {0s, 1s, false, true},
               {5s, 0s, true, true},    {5s, 1s, true, false},  {5s, 5s, true, false},
               {5s, 6s, false, true}};
  for (const auto& [superseded_offset, condition_offset, is_modified, is_unmodified] : cases) {
    Version version = make_version(2, kDate + 300ms);
    ObjectAttributes& attributes = version.attributes;
    attributes.superseded_date =
        compute_superseded_date(version, make_version(1, kDate + superseded_offset + 100ms));
    for (const bool is_packed : {false, true}) {
      SCOPED_TRACE(testing::Message() << superseded_offset / 1s << " " << condition_offset / 1s
                                      << " is_packed=" << is_packed);
      if (is_packed) pack_superseded_date(attributes);
      EXPECT_EQ(is_modified_since(attributes, kDate + condition_offset), is_modified);
      EXPECT_EQ(is_unmodified_since(attributes, kDate + condition_offset), is_unmodified);
      EXPECT_EQ(std::chrono::floor<std::chrono::seconds>(attributes.modification_time), kDate);
    }
    EXPECT_EQ(attributes.superseded_date, WallTime());
  }
}

TEST(VersionDateTest, OverwriteInTheSameSecondFailsIfUnmodifiedSince) {
  Version version = make_version(2, kDate + 300ms);
  version.attributes.superseded_date = compute_superseded_date(version, make_version(1, kDate));
  EXPECT_KNOWN_BUG("U4", !is_unmodified_since(version.attributes, kDate));
}

TEST(VersionDateTest, DateCorrectionOfFormat3KeepsItsDateAndPassesItOn) {
  const Version source = make_version(1, kDate);
  const WallTime corrected_time = kDate + 30s + kEndOfSecond;
  Version correction = make_version(1, corrected_time);
  const auto time_us = static_cast<std::uint64_t>(corrected_time.time_since_epoch() / 1us);
  correction.tag = replace_last_revision(source.tag, {0, {time_us, 0}});
  EXPECT_EQ(compute_superseded_date(correction, source), WallTime());
  EXPECT_TRUE(is_modified_since(correction.attributes, kDate + 30s));
  EXPECT_TRUE(is_unmodified_since(correction.attributes, kDate + 30s));
  EXPECT_FALSE(is_modified_since(correction.attributes, kDate + 31s));

  Version overwrite = make_version(compute_successor_counter(correction.tag, kDate), kDate);
  assign_date_after_tag(correction.tag, overwrite);
  Version successor = make_version(0, kDate);
  assign_date_after_base(correction, successor);
  for (const Version& version : {overwrite, successor}) {
    EXPECT_EQ(version.attributes.modification_time, kDate + 30s);
    EXPECT_TRUE(is_modified_since(version.attributes, kDate + 30s));
  }
}

}  // namespace
}  // namespace dodeca
