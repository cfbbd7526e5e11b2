#include "object/rounds/notice_round.h"

namespace dodeca {

void send_record(ClusterConnection& connection, const GroupRoute& route, WriteRecord record) {
  notify_owners(connection, route, PutWriteRequest{.record = std::move(record)});
}

void send_saved_notice(ClusterConnection& connection, const GroupRoute& route, WriteRecord record) {
  record.is_saved = true;
  send_record(connection, route, std::move(record));
}

}  // namespace dodeca
