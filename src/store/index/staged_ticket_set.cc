#include "store/index/staged_ticket_set.h"

#include "record/group_range.h"

namespace dodeca::store {
namespace {

NumericKey make_ticket_key(GroupId group, const ObjectKey& key, const VersionId& ticket) {
  return NumericKey(KeyPrefix::kStagedTicket, to_integer(group), compute_long_key_hash(key),
                    ticket.epoch, ticket.counter, ticket.write_id.timestamp_us,
                    ticket.write_id.random);
}

VersionId parse_ticket(std::string_view key) {
  const auto remove_numbers = [&](std::size_t count) {
    return key.substr(0, key.size() - count * sizeof(std::uint64_t));
  };
  return {parse_trailing_number(remove_numbers(3)), parse_trailing_number(remove_numbers(2)),
          parse_trailing_id(key)};
}

}  // namespace

void set_staged_ticket_present(IndexTables& tables, GroupId group, const WriteRecord& record,
                               bool is_present) {
  if (record.version || record.ticket.is_default()) return;
  tables.id_sets.set_membership(make_ticket_key(group, record.key, *record.ticket), is_present);
}

std::vector<VersionId> query_staged_tickets(IndexTables& tables, GroupId group,
                                            const ObjectKey& key, const VersionId& min_ticket) {
  std::vector<VersionId> tickets;
  tables.id_sets.scan_range(
      {make_ticket_key(group, key, min_ticket), make_ticket_key(group, key, kNullVersionId)},
      [&](std::string_view ticket_key) {
        tickets.push_back(parse_ticket(ticket_key));
        return true;
      });
  return tickets;
}

}  // namespace dodeca::store
