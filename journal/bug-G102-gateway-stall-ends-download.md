# G102: a gateway's stall of 30 s ended the download of a replaced version

**Found by** a model-run tester of large objects, on 0.4.0.

**Symptom.** An object was overwritten or re-encoded during its download, and the gateway was then paused for 30 s. The download hung for 60 s, and was closed after 14 of 96 MiB. It got no wrong bytes.

**Cause.** The old blobs live only by the gateway's renewals, and the owners took a silent gateway for one without downloads. A move did the same, which was a part of [G18](bug-G18-drains-end-a-download.md).

**Fix.** One rule for both: the time in which a connected gateway is silent does not count toward a blob's retention, or toward the wait for its first renewal.
A gateway already pings every node. The ping now names its process and its interval, and a node measures the longest silence.

| Option | Outcome, by reading except for the last two |
|---|---|
| Keep a renewed blob for longer | It misses a stall before the first renewal |
| Keep every freed blob for minutes | Each deletion would hold its space that long |
| A download holds and releases its version on the owners | 24 further messages for each download of over 1 MiB |
| A download stages a record that links its blobs | Durable, but a read would need 10 owners and a sync, and would void the caches of its key |
| Reopen a re-encoded key at the consumed offset | It does not cover an overwrite |
| Stop the clock while a gateway's connection is open and silent | 15 seeds of `TailRunTest` failed, because tails were not collected. A machine that loses power closes no connection |
| The same, and a new process replaces a silent one of its name | Chosen |

**Tests.** The former expected failures `test_download_keeps_its_overwritten_version` and `DownloadOfALargeBlobSpansFiveDrainsWhileItsGatewayIsPaused`. New in `LongTransferTest` are a stall of 9 minutes,
a partition, drains late in a stall, and the end of the extension. The tester's script passes for an overwrite and a re-encoding.

**Cost.** Three more fields in each ping, and nothing in a request. While a gateway is silent, every freed blob stays, whether or not it is being downloaded, and moves copy those blobs.
The loss of a gateway's machine has that effect for 10 minutes, or until its restart.

**Limits.** A stall of over 10 minutes still ends the download. So does one of 30 s if 5 owners are 7/8 full, restart during it, or have each freed 262,144 later blobs.
