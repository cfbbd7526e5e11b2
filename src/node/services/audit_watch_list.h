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
  // It lowers the next cursor if there are too many.
  void finish_page(std::uint64_t watch_id, AuditResponse& response);

 private:
  struct Writes {
    void add_write(const ObjectKey& key, WriteId id);
    void add_omitted_id(WriteId id);

    std::map<ObjectKey, WriteId> min_ids;
    std::optional<WriteId> min_omitted_id;  // The scan must continue there, if it has passed it.
  };
  struct Watch {
    std::uint64_t id = 0;
    GroupId group{};
    std::optional<WriteId> cursor;       // Of the last request.
    std::optional<WriteId> next_cursor;  // Of its response, once that exists.
    TimePoint expiry_time;
    Writes new_writes;
    Writes reported_writes;  // In that response, which may be lost.
  };

  std::list<Watch> watches_;
  std::uint64_t watch_count_ = 0;
};

}  // namespace dodeca
