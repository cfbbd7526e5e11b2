#include "object/versions/version_listing.h"

#include "protocol/list_protocol.h"

namespace dodeca {
namespace {

// Where a page starts among the versions of the object ListQuery::start_after.
struct PageStart {
  VersionId rank;                            // Exclusive. The default follows all versions.
  std::optional<VersionEntry> null_version;  // If it is below `rank`.
  std::optional<VersionId> latest_id;
};

Task<Result<PageStart>> find_page_start(ObjectClient& client, const VersionQuery& query) {
  const ListQuery& objects = query.objects;
  const ObjectKey key{objects.bucket, objects.start_after};
  if (!query.start_after_version || !key.name.starts_with(objects.prefix) ||
      find_common_prefix(key.name, objects.prefix, objects.delimiter)) {
    co_return PageStart();
  }
  // If a null version that marks the start is gone, repeating versions is safer than omitting them.
  const bool starts_after_null = query.start_after_version->is_null();
  PageStart start{starts_after_null ? kMaxVersionId : *query.start_after_version};
  const Result<WriteRecord> record = co_await client.get_record(make_version_key(key, {}));
  if (!has_error_code(record, ErrorCode::kNotFound)) {
    DODECA_CO_RETURN_IF_ERROR(record);
    const Version& version = *record->version;
    const VersionEntry entry{{key.name, false, record->get_object_size(), version.attributes.etag,
                              version.attributes.modification_time, version.tag.epoch}};
    if (starts_after_null) start.rank = entry.get_rank();
    if (entry.get_rank() < start.rank) start.null_version = entry;
  }
  const Result<WriteRecord> latest = co_await client.get_record(key);
  if (!has_error_code(latest, ErrorCode::kNotFound)) {
    DODECA_CO_RETURN_IF_ERROR(latest);
    start.latest_id = get_version_id(latest->key);
  }
  co_return start;
}

Task<> store_page(Task<Result<ListPage>> listing, Result<ListPage>& page) {
  page = co_await listing;
}

// A truncated input has as many entries as the result, so the result has no gap.
VersionPage merge_pages(const ListQuery& query, PageStart start, ListPage null_versions,
                        ListPage versions) {
  VersionPage page{.is_truncated = null_versions.is_truncated || versions.is_truncated};
  std::vector<VersionEntry>& entries = page.entries;
  if (start.null_version) entries.push_back(std::move(*start.null_version));
  for (ListEntry& entry : null_versions.entries) entries.push_back({std::move(entry)});
  for (ListEntry& entry : versions.entries) {
    VersionId id;
    if (!entry.is_common_prefix) {
      const ObjectKey key = parse_index_name(query.bucket, KeyKind::kVersion, entry.name);
      id = get_version_id(key);
      entry.name = key.name;
    }
    entries.push_back({std::move(entry), id});
  }
  std::ranges::sort(entries, [](const VersionEntry& left, const VersionEntry& right) {
    return left.name != right.name ? left.name < right.name : left.get_rank() > right.get_rank();
  });
  const auto is_same_prefix = [](const VersionEntry& left, const VersionEntry& right) {
    return left.is_common_prefix && left.name == right.name;
  };
  entries.erase(std::ranges::unique(entries, is_same_prefix).begin(), entries.end());
  if (entries.size() > query.max_entry_count) {
    entries.resize(query.max_entry_count);
    page.is_truncated = true;
  }
  const std::string* previous_name = &query.start_after;
  for (VersionEntry& entry : entries) {
    entry.is_latest = entry.name == query.start_after ? entry.id == start.latest_id
                                                      : entry.name != *previous_name;
    previous_name = &entry.name;
  }
  return page;
}

}  // namespace

Task<Result<VersionPage>> list_versions(KeyLister list_keys, ObjectClient& client,
                                        VersionQuery query) {
  Result<PageStart> start = co_await find_page_start(client, query);
  DODECA_CO_RETURN_IF_ERROR(start);
  ListQuery null_query = query.objects;
  null_query.kind = KeyKind::kObject;
  null_query.lists_null_versions = true;
  ListQuery version_query = query.objects;
  version_query.kind = KeyKind::kVersion;
  if (!query.objects.start_after.empty()) {
    version_query.start_after =
        make_index_name(make_version_key({.name = query.objects.start_after}, start->rank));
  }
  Result<ListPage> null_versions;
  Result<ListPage> versions;
  TaskScope scope;
  scope.spawn(store_page(list_keys(std::move(null_query)), null_versions));
  scope.spawn(store_page(list_keys(std::move(version_query)), versions));
  co_await scope.join_all();
  DODECA_CO_RETURN_IF_ERROR(null_versions);
  DODECA_CO_RETURN_IF_ERROR(versions);
  co_return merge_pages(query.objects, std::move(*start), std::move(*null_versions),
                        std::move(*versions));
}

Task<Result<VersionPage>> list_versions(ClusterConnection& connection, ObjectClient& client,
                                        VersionQuery query) {
  return list_versions(
      [&](ListQuery keys) { return list_objects(connection, client, std::move(keys)); }, client,
      std::move(query));
}

}  // namespace dodeca
