#include "node/services/latest_versions.h"

#include <deque>

namespace dodeca {
namespace {

// A seek costs as much as reading this many keys.
constexpr std::size_t kBatchSize = 32;

// Iterates over the keys of one kind, except the saved tombstones.
class KeyCursor {
 public:
  struct Entry {
    std::string name;  // Of the object.
    VersionId rank;
    GroupId group{};
    VersionSummary summary;
  };

  KeyCursor(Store& store, BucketId bucket, KeyKind kind, std::string_view first_name)
      : store_(store), bucket_(bucket), kind_(kind), next_name_(first_name) {}

  // Returns null at the end.
  Result<Entry*> peek_entry() {
    if (entries_.empty() && next_name_) DODECA_RETURN_IF_ERROR(read_batch());
    return entries_.empty() ? nullptr : &entries_.front();
  }

  // Returns the number of the object's entries that had been read.
  std::size_t skip_object(const std::string& name) {
    std::size_t count = 0;
    for (; !entries_.empty() && entries_.front().name == name; ++count) entries_.pop_front();
    return count;
  }

 private:
  // Each batch starts with a new object, and so omits the remaining versions of the last one.
  Status read_batch() {
    const std::string first_name = *std::exchange(next_name_, std::nullopt);
    return store_.scan_version_summaries(
        bucket_, kind_, first_name, [this](GroupId group, VersionSummary&& summary) {
          if (summary.is_tombstone && summary.is_saved) return true;
          const ObjectKey key = parse_index_name(bucket_, kind_, summary.index_name);
          const VersionId rank = get_version_rank(get_version_id(key), summary.tag.epoch);
          entries_.push_back({key.name, rank, group, std::move(summary)});
          if (entries_.size() < kBatchSize) return true;
          next_name_ = key.name + (kind_ == KeyKind::kVersion ? '\1' : '\0');
          return false;
        });
  }

  Store& store_;
  BucketId bucket_;
  KeyKind kind_;
  std::optional<std::string> next_name_;
  std::deque<Entry> entries_;
};

// Returns the entry of the lower name, or else of the higher rank. Either may be null.
KeyCursor::Entry* select_first_entry(KeyCursor::Entry* left, KeyCursor::Entry* right) {
  if (left == nullptr || right == nullptr) return left != nullptr ? left : right;
  return std::tie(left->name, right->rank) < std::tie(right->name, left->rank) ? left : right;
}

}  // namespace

Result<std::optional<VersionCandidate>> find_local_candidate(
    Store& store, const FindLatestVersionRequest& request) {
  const ObjectKey& key = request.key;
  std::optional<VersionCandidate> latest;
  // Returns false if the record is excluded.
  const auto offer_candidate = [&](VersionCandidate candidate) {
    if (std::ranges::count(request.excluded_records, candidate.tag.get_record_id()) > 0) {
      return false;
    }
    if (!latest || candidate.get_rank() > latest->get_rank()) latest = std::move(candidate);
    return true;
  };
  Result<KeyState> null_version = store.find_key_state(request.header.shard, key);
  DODECA_RETURN_IF_ERROR(null_version);
  if (null_version->highest_tag) offer_candidate({{}, std::move(*null_version->highest_tag)});
  DODECA_RETURN_IF_ERROR(store.scan_object_versions(key, [&](GroupId, VersionSummary&& summary) {
    if (summary.is_tombstone && summary.is_saved) return true;
    const ObjectKey found = parse_index_name(key.bucket, KeyKind::kVersion, summary.index_name);
    return found.name != key.name ||
           !offer_candidate({get_version_id(found), std::move(summary.tag)});
  }));
  return latest;
}

Status scan_latest_versions(Store& store, const RecentRemovals& removals, BucketId bucket,
                            std::string_view first_name, const VersionVisitor& visitor) {
  KeyCursor null_versions(store, bucket, KeyKind::kObject, first_name);
  // A listing continues at NAME and a zero byte, which is where the versions of NAME begin.
  std::string first_version_name(first_name.substr(0, first_name.find('\0')));
  if (first_version_name.size() < first_name.size()) first_version_name += '\1';
  KeyCursor versions(store, bucket, KeyKind::kVersion, first_version_name);
  auto removal = removals.get_removals().lower_bound({bucket, std::string(first_name)});
  while (true) {
    const Result<KeyCursor::Entry*> null_version = null_versions.peek_entry();
    DODECA_RETURN_IF_ERROR(null_version);
    const Result<KeyCursor::Entry*> version = versions.peek_entry();
    DODECA_RETURN_IF_ERROR(version);
    KeyCursor::Entry* latest = select_first_entry(*null_version, *version);
    KeyCursor::Entry undecided;
    if (removal != removals.get_removals().end() && removal->first.bucket == bucket &&
        (latest == nullptr || removal->first.name <= latest->name)) {
      undecided = {removal->first.name, {}, removal->second.group, {.is_tombstone = true}};
      latest = &undecided;
      ++removal;
    }
    if (latest == nullptr) return {};

    const std::string name = latest->name;
    const GroupId group = latest->group;
    VersionSummary summary = std::move(latest->summary);
    summary.index_name = name;
    summary.is_saved = false;
    summary.is_tombstone |= summary.etag == kDeleteMarkerEtag;
    if (!visitor(group, std::move(summary))) return {};
    for (auto count = null_versions.skip_object(name) + versions.skip_object(name); count > 1;
         --count) {
      if (!visitor(group, {.index_name = name + '\0', .is_saved = true, .is_tombstone = true})) {
        return {};
      }
    }
  }
}

}  // namespace dodeca
