#pragma once

// The lifecycle rules of a bucket, and what expires under them. Pure functions.

#include <functional>
#include <span>

#include "bucket/configuration.h"

namespace dodeca {

using TagMap = std::map<std::string, std::string>;

// An object must satisfy every field.
struct LifecycleFilter {
  // The element in which the client has stated the fields, and in which it reads them back.
  enum class Form : std::uint8_t { kRule, kFilter, kAnd };

  Form form = Form::kFilter;
  std::optional<std::string> prefix;
  std::vector<std::pair<std::string, std::string>> tags;
  std::optional<std::uint64_t> size_greater_than;
  std::optional<std::uint64_t> size_less_than;
};

struct LifecycleRule {
  bool expires_objects() const { return days || date; }
  bool expires_markers() const { return expires_objects() || removes_expired_markers == true; }

  std::string id;
  bool is_enabled = false;
  LifecycleFilter filter;
  // Of the current version. At most one of these three is set.
  std::optional<std::uint32_t> days;
  std::optional<WallTime> date;
  std::optional<bool> removes_expired_markers;
  std::optional<std::uint32_t> noncurrent_days;
  std::optional<std::uint32_t> kept_noncurrent_count;
  std::optional<std::uint32_t> upload_days;
};

struct Lifecycle {
  std::vector<LifecycleRule> rules;
  std::string transition_min_size;  // Has no effect. Clients compare it with what they have sent.
};

struct LifecycleSection {
  using Value = Lifecycle;
  static constexpr std::string_view kName = "lifecycle";
  static constexpr std::size_t kMaxSize = 128 << 10;
};

// What the rules see of an object, a version or an upload.
struct LifecycleSubject {
  std::string_view name;
  std::uint64_t size = 0;
  WallTime modification_time;
  const TagMap* tags = nullptr;  // If null, the tags of every filter count as present.
};

struct Expiration {
  WallTime time;
  std::string_view rule_id;
};

// Each function returns the earliest expiration under the enabled rules, if one applies. A period
// ends at the first midnight UTC at or after its last day.
class LifecycleEvaluator {
 public:
  // `rules` must outlive the object and its results.
  LifecycleEvaluator(std::span<const LifecycleRule> rules, Duration day_length)
      : rules_(rules), day_length_(day_length) {}

  std::optional<Expiration> find_object_expiration(const LifecycleSubject& object) const;
  // `newer_count` noncurrent versions follow `version`, and the next version has `successor_time`.
  std::optional<Expiration> find_noncurrent_expiration(const LifecycleSubject& version,
                                                       WallTime successor_time,
                                                       std::size_t newer_count) const;
  // For a delete marker that is the only version of its name.
  std::optional<Expiration> find_marker_expiration(const LifecycleSubject& marker) const;
  std::optional<Expiration> find_upload_expiration(const LifecycleSubject& upload) const;

 private:
  using TimeFinder = std::function<std::optional<WallTime>(const LifecycleRule&)>;

  std::optional<Expiration> find_earliest(const LifecycleSubject& subject,
                                          const TimeFinder& find_time) const;
  std::optional<WallTime> add_days(WallTime time, std::optional<std::uint32_t> days) const;

  std::span<const LifecycleRule> rules_;
  Duration day_length_;
};

}  // namespace dodeca
