#include "store/index/blob_links.h"

#include "store/index/obsolete_stages.h"

namespace dodeca::store {
namespace {

constexpr std::size_t kMaxListedLinkCount = 8;

NumericKey make_link_key(GroupId group, const WriteRecord& record, std::size_t blob_index) {
  const BlobReference& blob = record.blobs[blob_index];
  // A record can have one blob several times.
  return NumericKey(KeyPrefix::kLink, to_integer(group), blob.id.timestamp_us, blob.id.random,
                    std::uint64_t{blob_index} << 32 | get_row_count(blob.size),
                    record.id.timestamp_us, record.id.random);
}

}  // namespace

bool may_have_link_rows(const IndexTables& tables, const WriteRecord& record) {
  return !may_have_obsolete_stages(record.key) &&
         tables.index_header.format_version >= kFeatureVersion5;
}

void add_blob_link(IndexTables& tables, GroupId group, const WriteRecord& record,
                   std::size_t blob_index, BlobEntry& blob) {
  const BlobReference& reference = record.blobs[blob_index];
  if (blob.links.size() < kMaxListedLinkCount || reference.id == record.id ||
      !may_have_link_rows(tables, record)) {
    blob.links.push_back({record.id, get_row_count(reference.size)});
    return;
  }
  tables.id_sets.set_membership(make_link_key(group, record, blob_index), true);
  ++blob.link_row_count;
}

void remove_blob_link(IndexTables& tables, GroupId group, const WriteRecord& record,
                      std::size_t blob_index, BlobEntry& blob) {
  const auto link = std::ranges::find(blob.links, record.id, &BlobLink::write);
  if (link != blob.links.end()) {
    blob.links.erase(link);
  } else if (blob.link_row_count > 0) {
    tables.id_sets.set_membership(make_link_key(group, record, blob_index), false);
    --blob.link_row_count;
  }
}

std::vector<BlobLink> query_link_rows(IndexTables& tables, GroupId group, const BlobId& blob) {
  std::vector<BlobLink> links;
  const auto make_bound = [&](std::uint64_t number) {
    return NumericKey(KeyPrefix::kLink, to_integer(group), blob.timestamp_us, blob.random, number);
  };
  tables.id_sets.scan_range({make_bound(0), make_bound(UINT64_MAX)}, [&](std::string_view key) {
    const std::string_view prefix = key.substr(0, key.size() - sizeof(WriteId));
    links.push_back({parse_trailing_id(key), static_cast<RowIndex>(parse_trailing_number(prefix))});
    return true;
  });
  return links;
}

}  // namespace dodeca::store
