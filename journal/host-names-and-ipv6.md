# Host names and IPv6: a design, not built

**Problem.** Every address must be a static IPv4 address. `Address` has a 32-bit host, which is in the map, the Raft configuration, backups and `map.journal`. Only the address of a client
behind a [proxy](gateways-behind-proxies.md) can be IPv6.

## IPv6

Append a 16-byte field to `Address`, which is empty for IPv4. The encoding skips appended fields, so old bytes keep their meaning. An older process would read the host 0, so the leader must refuse such an address
before feature version 4. The work is in the uses of `Address::host` as an integer: the source host of connections, the grouping of processes into machines, the report of outdated clients, `is_loopback`, which decides
on TLS, and the simulated network. Give them one `Host` type first, in a commit without a change of behavior. `IpAddress` in `http/ip_network.h` can become that type.

The S3 listener can come first, since its address is in no stored format.

## Host names

| Option | Verdict |
|---|---|
| Resolve a name when the config is read | Small, but a daemon cannot start while DNS is down, a monitor's new address is never noticed, and Debian resolves a machine's own name to 127.0.1.1 |
| Names in the map, resolved for each connection | A DNS outage becomes an outage of the cluster, and 1,000 nodes resolve each other after a restart |
| **Names in the config, addresses in the map** | Chosen |

A node resolves its own name at its start, refuses a loopback result unless the monitors are on loopback, and registers the address, which may already change at a restart. If the lookup fails, it uses the address in its
`map.journal`. The names of the monitors in `cluster.toml` are only the first contact: a process resolves them on a worker thread, again whenever no monitor answers, and otherwise follows the map.

A monitor whose address has changed needs a change of the Raft configuration that keeps its id. If a majority changes at once, as in a restart of all containers, no quorum can commit that. So the monitors, and only they,
must also resolve each other's names when a connection fails. The handshake does not prove which monitor answers, but each Raft message names its receiver.
