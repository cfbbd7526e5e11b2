#pragma once

#include <list>

#include "protocol/node_protocol.h"

namespace dodeca {

// An audit scans a shard by write id. It would miss a key whose version is replaced before the scan
// reaches it, by a write with a lower id or from after the last page was listed. This collects the
// keys of such writes for each running audit.
class AuditWatchList {
 public:
  void observe_write(GroupId group, const WriteRecord& record);

  // Returns the id of the watch. `cursor` is that of the request.
  std::uint64_t begin_page(GroupId group, std::optional<WriteId> cursor, TimePoint now);
  // Adds a record without a version to `response` for each key that its later pages can miss.
  void finish_page(std::uint64_t watch_id, AuditResponse& response);

 private:
  struct Watch {
    std::uint64_t id = 0;
    GroupId group{};
    std::optional<WriteId> cursor;
    TimePoint expiry_time;
    std::map<ObjectKey, WriteId> min_ids;  // Of the writes since the previous page.
  };

  std::list<Watch> watches_;
  std::uint64_t watch_count_ = 0;
};

}  // namespace dodeca
