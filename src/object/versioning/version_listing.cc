#include "object/versioning/version_listing.h"

#include "protocol/list_protocol.h"

namespace dodeca {
namespace {

// What the listings of the heads and of the versions show of one name or common prefix.
struct NameHistory {
  std::optional<ListEntry> head;  // Unless it is a delete marker or a tombstone.
  std::vector<ListEntry> versions;
};

class VersionPageBuilder {
 public:
  VersionPageBuilder(VersionClient& client, ListFunction list, VersionQuery query)
      : client_(client), list_(std::move(list)), query_(std::move(query)) {}

  Task<Result<VersionPage>> build_page() {
    // One entry beyond the page shows that it is truncated.
    while (entries_.size() <= query_.max_entry_count) {
      const Result<bool> is_finished = co_await run_pass();
      DODECA_CO_RETURN_IF_ERROR(is_finished);
      if (*is_finished) break;
    }
    const bool is_truncated = entries_.size() > query_.max_entry_count;
    if (is_truncated) entries_.resize(query_.max_entry_count);
    co_return VersionPage{std::move(entries_), is_truncated};
  }

 private:
  // Adds the next entries, and advances the start of `query_`. Returns whether they were the last.
  Task<Result<bool>> run_pass() {
    names_.clear();
    DODECA_CO_RETURN_IF_ERROR(co_await continue_null_version());
    ListQuery query{.bucket = query_.bucket,
                    .prefix = query_.prefix,
                    .delimiter = query_.delimiter,
                    .start_after = query_.start_after_name,
                    .max_entry_count = query_.max_entry_count + 2 - entries_.size(),
                    .includes_history_ids = true,
                    .counts_delete_markers = true};
    // In this order, a head that has a history is followed by the rows of that history.
    Result<ListPage> heads = co_await list_(query);
    DODECA_CO_RETURN_IF_ERROR(heads);
    query.kind = KeyKind::kVersion;
    query.counts_delete_markers = false;
    if (!query_.start_after_name.empty())
      query.start_after = make_index_name(
          make_key(query_.start_after_name, query_.start_after_id.value_or(VersionId())));
    Result<ListPage> versions = co_await list_(query);
    DODECA_CO_RETURN_IF_ERROR(versions);

    // The last name and position that both listings cover.
    std::optional<std::string> last_name;
    std::optional<VersionId> last_id;
    for (ListEntry& entry : versions->entries) {
      if (!entry.is_common_prefix)
        entry.name = std::string(get_object_name(KeyKind::kVersion, entry.name));
      names_[entry.name].versions.push_back(entry);
    }
    if (versions->is_truncated) {
      const ListEntry& last = versions->entries.back();
      last_name = last.name;
      if (!last.is_common_prefix) last_id = get_version_id(*last.extension);
    }
    if (heads->is_truncated && (!last_name || heads->entries.back().name < *last_name)) {
      last_name = heads->entries.back().name;
      last_id.reset();
    }
    // The key of a null version precedes the others of its name, so none of them is covered yet.
    if (last_id == kNullVersionId) last_id = kAboveHistory;
    for (ListEntry& entry : heads->entries) {
      if (!entry.is_deleted) names_[entry.name].head = entry;
    }
    for (auto& [name, history] : names_) {
      if (last_name && name > *last_name) break;
      DODECA_CO_RETURN_IF_ERROR(
          co_await add_history(name, history, name == last_name ? last_id : std::nullopt));
    }
    if (!last_name) co_return true;
    query_.start_after_name = std::move(*last_name);
    query_.start_after_id = last_id;
    co_return false;
  }

  // Adds the null version of the name at which the listing continues, unless it was listed.
  Task<Status> continue_null_version() {
    const std::string& name = query_.start_after_name;
    if (!query_.start_after_id || !name.starts_with(query_.prefix) ||
        find_common_prefix(name, query_.prefix, query_.delimiter)) {
      co_return Status{};
    }
    const Result<WriteRecord> record =
        co_await client_.get_object_client().get_record(make_key(name, kNullVersionId));
    if (!has_error_code(record, ErrorCode::kNotFound)) DODECA_CO_RETURN_IF_ERROR(record);
    // The position of a deleted one is unknown, and a repeated entry is safer than a missing one.
    if (query_.start_after_id == kNullVersionId)
      query_.start_after_id = record ? get_history_id(*record->version) : kAboveHistory;
    if (record && get_history_id(*record->version) < *query_.start_after_id)
      names_[name].versions.push_back(make_list_entry(name, *record, /*includes_history_id=*/true));
    co_return Status{};
  }

  // `last_id` is the lowest position that the listing of the versions has covered, unless it has
  // all.
  Task<Status> add_history(const std::string& name, NameHistory& history,
                           std::optional<VersionId> last_id) {
    std::vector<ListEntry>& versions = history.versions;
    const std::optional<ListEntry>& head = history.head;
    if (versions.empty() && head && (head->is_common_prefix || head->extension.is_default())) {
      entries_.push_back({*head, !head->is_common_prefix});
      co_return Status{};
    }
    std::ranges::sort(versions, std::greater(), &ListEntry::history_id);
    if (last_id)
      std::erase_if(versions, [&](const ListEntry& entry) { return entry.history_id < last_id; });
    if (last_id && versions.empty()) co_return Status{};
    const bool is_continued = name == query_.start_after_name;
    bool has_latest = versions.empty() || !versions.front().is_common_prefix;
    if (has_latest && is_continued && query_.start_after_id != kAboveHistory) {
      const Result<bool> is_latest = co_await resumes_at_latest_version(name, versions);
      DODECA_CO_RETURN_IF_ERROR(is_latest);
      has_latest = *is_latest;
    }
    const bool has_object = !versions.empty() && !versions.front().extension->is_delete_marker;
    // The listing of the heads omits the name at which it begins.
    if (has_latest &&
        (is_continued || (has_object ? !head || head->history_id != versions.front().history_id
                                     : head.has_value())))
      DODECA_CO_RETURN_IF_ERROR(co_await client_.refresh_head({query_.bucket, name}));
    for (std::size_t index = 0; index < versions.size(); ++index)
      entries_.push_back({std::move(versions[index]), has_latest && index == 0});
    co_return Status{};
  }

  // The versions of `name` that earlier pages have listed may have been removed since.
  Task<Result<bool>> resumes_at_latest_version(const std::string& name,
                                               const std::vector<ListEntry>& versions) {
    if (versions.empty() || (!entries_.empty() && entries_.back().name == name)) co_return false;
    const auto head =
        co_await client_.get_object_client().get_highest_version({query_.bucket, name});
    DODECA_CO_RETURN_IF_ERROR(head);
    co_return *head && !(*head)->is_tombstone &&
        get_history_id(**head) == versions.front().history_id;
  }

  ObjectKey make_key(const std::string& name, const VersionId& id) const {
    return make_version_key({query_.bucket, name}, id);
  }

  // Its key follows that of the null version, and precedes those of the other versions.
  static constexpr VersionId kAboveHistory{UINT64_MAX};

  VersionClient& client_;
  ListFunction list_;
  VersionQuery query_;
  std::map<std::string, NameHistory> names_;
  std::vector<VersionEntry> entries_;
};

}  // namespace

Task<Result<VersionPage>> list_versions(VersionClient& client, ListFunction list,
                                        VersionQuery query) {
  VersionPageBuilder builder(client, std::move(list), std::move(query));
  co_return co_await builder.build_page();
}

}  // namespace dodeca
