#pragma once

// The kStagedTicket keys of the index; see WriteRecord::ticket.

#include "store/index/index_tables.h"

namespace dodeca::store {

// Does nothing unless `record` is a stage with a ticket.
void set_staged_ticket_present(IndexTables& tables, GroupId group, const WriteRecord& record,
                               bool is_present);
// The result includes the tickets of any other key that has the same 64-bit hash.
std::vector<VersionId> query_staged_tickets(IndexTables& tables, GroupId group,
                                            const ObjectKey& key, const VersionId& min_ticket);

}  // namespace dodeca::store
