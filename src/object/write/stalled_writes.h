#pragma once

#include <set>

#include "cluster/cluster_connection.h"
#include "protocol/node_protocol.h"

namespace dodeca {

inline Tag convert_to_tag(const Ticket& ticket) {
  return {ticket.epoch, ticket.counter, ticket.id};
}

// The unconditional writes of a name that precede an ordered write, and may have a commit.
struct EarlierWrites {
  Ticket max_ticket;
  std::set<Ticket> stalled_tickets;  // See QueueState.
};

// Afterwards each of `writes` has taken effect, or never does. `key` is that of the ordered write,
// and `begin_epoch` is at most the epoch of its ticket. See docs/protocol/rebase.md.
Task<Status> void_stalled_writes(ClusterConnection& connection, ObjectKey key, EarlierWrites writes,
                                 Epoch begin_epoch);

// Precedes a link from the head with `head_tag` to the earlier version `latest_id`, if any.
// Afterwards each write between those two has entered the history of `key`, or never does.
Task<Status> void_superseded_writes(ClusterConnection& connection, ObjectKey key,
                                    std::optional<VersionId> latest_id, Tag head_tag);

}  // namespace dodeca
