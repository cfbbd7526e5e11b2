#include "object/list/listing.h"

#include "cluster/backoff.h"
#include "cluster/group_route.h"
#include "object/bucket_deletion.h"
#include "object/list/list_round.h"
#include "record/version_history.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxConcurrentReadCount = 32;
constexpr double kMaxScaleGrowth = 32;
constexpr double kMaxScale = 1e6;

// A key that at least one owner has reported.
struct Candidate {
  std::string name;
  bool is_disputed = false;  // No quorum agrees on its highest version, or it may be void.
  bool is_live_on_any_owner = false;
  bool is_delete_marker = false;
  Result<std::optional<ListEntry>> entry;  // Empty if the key is deleted.
};

// `versions` are those of one key, by descending tag.
Candidate make_candidate(std::span<ListedVersion> versions, std::size_t quorum_size,
                         bool includes_history_id) {
  ListedVersion& highest = versions.front();
  Candidate candidate{
      .name = highest.name,
      .is_disputed = versions.size() < quorum_size ||
                     versions[quorum_size - 1].tag != highest.tag ||
                     std::ranges::any_of(versions, &ListedVersion::is_disputed),
      .is_live_on_any_owner = !std::ranges::all_of(versions, &ListedVersion::is_tombstone),
      .is_delete_marker = highest.extension->is_delete_marker};
  if (!highest.is_tombstone) {
    std::optional<VersionId> history_id;
    if (includes_history_id) history_id = get_history_id(highest.tag, *highest.extension);
    candidate.entry = std::optional(ListEntry{highest.name, false, highest.size,
                                              std::move(highest.etag), highest.modification_time,
                                              std::move(highest.extension), history_id});
  }
  return candidate;
}

class PageBuilder {
 public:
  PageBuilder(ClusterConnection& connection, ObjectClient& client, ListQuery query)
      : connection_(connection), client_(client), query_(std::move(query)) {
    position_ = std::max(query_.prefix, query_.start_after + '\0');
    if (!query_.start_after.starts_with(query_.prefix)) return;
    if (const auto prefix = find_prefix(query_.start_after)) position_ = get_prefix_end(*prefix);
  }

  Task<Result<ListPage>> build_page() {
    // The versions that a node of every group returns for each entry. It is 1 for plain keys, and
    // larger for common prefixes, which most nodes report.
    double scale = query_.delimiter.empty() ? 1 : 2;
    while (position_ && position_->starts_with(query_.prefix) && get_missing_count() > 0) {
      const double missing_count = get_missing_count();
      Result<ListRoundResult> round = co_await run_round(missing_count * scale);
      DODECA_CO_RETURN_IF_ERROR(round);
      const Result<bool> is_exhausted = co_await consume_versions(round->versions);
      DODECA_CO_RETURN_IF_ERROR(is_exhausted);
      if (!*is_exhausted) continue;
      if (position_ && (!round->end_name || round->end_name > position_)) {
        position_ = std::move(round->end_name);
      }
      const double added_count = missing_count - get_missing_count();
      scale *= std::clamp(1.5 * missing_count / (added_count + 1), 1.0, kMaxScaleGrowth);
      scale = std::min(scale, kMaxScale);
    }
    if (!entries_.empty() && query_.kind != KeyKind::kUpload &&
        query_.mark_policy == DeletionMarkPolicy::kWait) {
      const Status status = co_await wait_for_deletion_outcome(connection_, query_.bucket);
      if (has_error_code(status, ErrorCode::kNotFound)) co_return ListPage{};
      DODECA_CO_RETURN_IF_ERROR(status);
    }
    const bool is_truncated = get_missing_count() == 0;
    if (is_truncated) entries_.pop_back();
    co_return ListPage{std::move(entries_), is_truncated};
  }

 private:
  // One entry beyond the page shows that it is truncated.
  std::size_t get_missing_count() const { return query_.max_entry_count + 1 - entries_.size(); }

  std::optional<std::string_view> find_prefix(std::string_view name) const {
    return find_common_prefix(get_object_name(query_.kind, name), query_.prefix, query_.delimiter);
  }

  Task<Result<ListRoundResult>> run_round(double version_count) {
    Runtime& runtime = connection_.get_runtime();
    const TimePoint deadline = runtime.get_time() + kRetryTimeout;
    DODECA_CO_RETURN_IF_ERROR(co_await wait_for_placement(connection_, deadline));
    const ListRequest request{0, query_.bucket, query_.prefix, query_.delimiter, *position_,
                              0, query_.kind};
    for (Backoff backoff(2ms, 200ms);; co_await runtime.sleep_for(backoff.take_delay())) {
      Result<ListRoundResult> round =
          co_await run_list_round(connection_, request, version_count, deadline, query_.group);
      if (round || runtime.get_time() >= deadline) co_return round;
    }
  }

  // Returns false if it stopped before the end of `versions`.
  Task<Result<bool>> consume_versions(std::span<ListedVersion> versions) {
    while (!versions.empty()) {
      std::vector<Candidate> candidates = take_candidates(versions);
      TaskScope scope;
      for (Candidate& candidate : candidates) {
        if (needs_read(candidate)) scope.spawn(resolve_candidate(candidate));
      }
      co_await scope.join_all();
      for (Candidate& candidate : candidates) {
        DODECA_CO_RETURN_IF_ERROR(candidate.entry);
        if (!add_candidate(candidate)) co_return false;
      }
    }
    co_return true;
  }

  int get_key_quorum(std::string_view name) const {
    const MapPointer map = connection_.get_map();
    return get_list_quorum(
        *map, get_group_of_key(*map, parse_index_name(query_.bucket, query_.kind, name)));
  }

  // A group that has lost 5 owners cannot be read, and its other keys are still listed.
  bool may_be_completed_upload(const Candidate& candidate) const {
    return query_.kind == KeyKind::kUpload && !query_.includes_completed_uploads &&
           candidate.entry && *candidate.entry && get_key_quorum(candidate.name) == kReadQuorum;
  }

  bool needs_read(const Candidate& candidate) const {
    return candidate.is_disputed || may_be_completed_upload(candidate);
  }

  // Removes from `versions` a batch of keys that can be read concurrently.
  std::vector<Candidate> take_candidates(std::span<ListedVersion>& versions) const {
    std::vector<Candidate> candidates;
    std::size_t read_count = 0;
    while (!versions.empty() && candidates.size() < get_missing_count() &&
           read_count < kMaxConcurrentReadCount) {
      const std::string& name = versions.front().name;
      const std::size_t count =
          std::ranges::find_if(versions, [&](const auto& other) { return other.name != name; }) -
          versions.begin();
      const std::span<ListedVersion> key_versions = versions.first(count);
      versions = versions.subspan(count);
      if (!position_ || name < *position_ || !name.starts_with(query_.prefix)) continue;
      read_count += needs_read(candidates.emplace_back(
          make_candidate(key_versions, get_key_quorum(name), query_.includes_history_ids)));
      // If this key is live, the other keys of its common prefix do not matter.
      if (find_prefix(name)) break;
    }
    return candidates;
  }

  Task<> resolve_candidate(Candidate& candidate) {
    const ObjectKey key = parse_index_name(query_.bucket, query_.kind, candidate.name);
    if (candidate.is_disputed) co_await resolve_dispute(candidate, key);
    if (!may_be_completed_upload(candidate)) co_return;
    const Result<bool> is_closed = co_await client_.is_upload_closed(key);
    if (is_closed != false)
      candidate.entry = is_closed.map([](bool) { return std::optional<ListEntry>(); });
  }

  Task<> resolve_dispute(Candidate& candidate, ObjectKey key) {
    const Result<WriteRecord> record = co_await client_.get_record(std::move(key));
    if (record) {
      candidate.entry =
          std::optional(make_list_entry(candidate.name, *record, query_.includes_history_ids));
    } else if (has_error_code(record, ErrorCode::kNotFound)) {
      candidate.entry = std::optional<ListEntry>();
    } else {
      candidate.entry = Failure(record.error());
    }
  }

  // Returns whether the rest of the round is still needed and valid.
  bool add_candidate(Candidate& candidate) {
    const std::optional<std::string_view> prefix = find_prefix(candidate.name);
    std::optional<ListEntry>& entry = *candidate.entry;
    const std::string_view name = prefix.value_or(candidate.name);
    if (deleted_entry_ && deleted_entry_->name != name) {
      entries_.push_back(*std::exchange(deleted_entry_, std::nullopt));
      if (get_missing_count() == 0) return false;
    }
    if (entry) {
      deleted_entry_.reset();
    } else if (candidate.is_delete_marker && query_.counts_delete_markers) {
      deleted_entry_ = {
          .name = std::string(name), .is_common_prefix = prefix.has_value(), .is_deleted = true};
    }
    if (entry && prefix) {
      entries_.push_back({std::string(*prefix), true});
      position_ = get_prefix_end(*prefix);
    } else {
      if (entry) entries_.push_back(std::move(*entry));
      position_ = candidate.name + '\0';
      // An owner with an outdated live version has skipped the rest of the common prefix.
      if (prefix && candidate.is_live_on_any_owner) return false;
    }
    return get_missing_count() > 0;
  }

  ClusterConnection& connection_;
  ObjectClient& client_;
  ListQuery query_;
  std::optional<std::string> position_;  // The lowest undecided name. Empty at the end.
  std::vector<ListEntry> entries_;
  std::optional<ListEntry> deleted_entry_;  // Until no live key can follow in its common prefix.
};

}  // namespace

ListEntry make_list_entry(std::string name, const WriteRecord& record, bool includes_history_id) {
  const Version& version = *record.version;
  return {std::move(name),
          false,
          record.get_object_size(),
          version.attributes.etag,
          version.attributes.modification_time,
          version.extension,
          includes_history_id ? std::optional(get_history_id(version)) : std::nullopt};
}

Task<Result<ListPage>> list_objects(ClusterConnection& connection, ObjectClient& client,
                                    ListQuery query) {
  if (query.max_entry_count == 0) co_return ListPage{};
  query.max_entry_count = std::min(query.max_entry_count, SIZE_MAX - 1);
  query.includes_history_ids |= query.kind == KeyKind::kVersion;
  PageBuilder builder(connection, client, std::move(query));
  co_return co_await builder.build_page();
}

}  // namespace dodeca
