# Metrics, events and the dashboard

## Metrics

No registry and no atomics: each event loop keeps plain counters, and a scrape copies them, on a gateway by a
callback to each thread. A request costs two clock reads and a search of 20 bounds. A gateway thread sets its report
timer only after a request, so an idle one sends nothing.

Only the leader exports cluster metrics. Followers have no heartbeats, and five copies would need a `max` in
every query. The alerts aggregate over `instance`, so a leader change does not restart their delays.

## Access

| Option | Verdict |
|---|---|
| Open `/metrics`, as most exporters have | Breaks the rule that every administrative connection is authenticated. |
| The cluster secret as the password | Gives Prometheus and every browser all rights. |
| Tokens in the map | Revocable at once, but a daemon without a map, which most needs watching, could not be scraped. |
| A token derived from the secret | Chosen. Nothing to distribute; replacing it takes a restart. |

## Events

They are derived in the state machine from the difference of two maps. Recording in each handler was rejected: a
repeated or rejected command would need its own care, and a new handler could forget it. The limit is per code, because
one flapping node would otherwise evict a year of operator actions. The Raft entry of a membership change has no room
for an actor or a time, so an ordinary command announces them first.

## Dashboard

It is rendered in C++ and reloads itself. A script would give smooth countdowns, at the cost of a second language, its
linters and a JSON endpoint. The page lists at most 10 rows per table and draws one 15 px cell per node: 1,000 nodes
take 1,500 px at a width of 1,440. The first version listed each rack with its count of safe nodes, which at 50 racks was
48 labels of nearly all "0"; those racks now share one line.

The safe nodes cost a few passes over the placement table per rack, so the leader yields between racks.

Measured over loopback, 260 nodes under 3,500 requests/s on a busy 32-core machine, three requests each:

| Response | Size | Time |
|---|---|---|
| Dashboard, through a follower | 27 kB | 62 to 157 ms |
| `/metrics` of the leader | 13 kB | 4 to 11 ms |
| `/metrics` of a node | 3 kB | 0.5 to 1.1 ms |

Prometheus 2.42 scraped a local cluster, and a gateway over TLS with the example configuration; every query of the
Grafana dashboard returned series. Grafana itself has not displayed it.
