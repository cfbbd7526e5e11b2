#include "store/index/staged_expiry_set.h"

#include "record/staged_expiry.h"
#include "store/index/index_queries.h"

namespace dodeca::store {

void set_staged_expiry_present(IndexTables& tables, GroupId group, const WriteRecord& record,
                               bool is_present) {
  if (record.version || !is_expiry(record)) return;
  tables.id_sets.set_membership(make_id_key(KeyPrefix::kStagedExpiry, group, record.id),
                                is_present);
}

std::vector<WriteRecord> query_staged_expiries(IndexTables& tables, GroupId group,
                                               BucketId bucket) {
  std::vector<WriteId> ids;
  tables.id_sets.scan_range(make_id_range(KeyPrefix::kStagedExpiry, group, {}),
                            [&](std::string_view key) {
                              ids.push_back(parse_trailing_id(key));
                              return true;
                            });
  std::vector<WriteRecord> stages;
  for (const WriteId& id : ids) {
    std::optional<StoredWrite> write = query_write(tables, group, id);
    if (write && write->record.key.bucket == bucket) stages.push_back(std::move(write->record));
  }
  return stages;
}

}  // namespace dodeca::store
