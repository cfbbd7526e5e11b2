# Multipart uploads

All figures were measured on a shared 32-core machine at a load of 60 to 80, or in virtual time.

## Records

An upload and a part are keys with a kind, in the object's placement group, so they get tags, write-backs,
reconciliation and checkpoints from the code for objects. Each kind has its own index prefix.

- One record per upload with the list of its parts was rejected: concurrent parts need read-modify-write,
  which the quorum protocol does not have.
- The upload id includes the begin epoch of the open record. The rule "drop the parts of an upload begun
  before the horizon whose open record is gone" needs that epoch exactly when the record is gone.
- The store indexes part writes in every state, not only versions. Otherwise an owner that missed a commit
  keeps the staged part after the tombstone, the others refuse it, and the root hashes never agree.
- The 7 bytes that the key gained made a full-disk test of the store fail. The cause was older: a burst
  could consume the reserve during the 50 ms pause between reclamation passes. The pause now ends when the
  disk becomes nearly full.

## Completion

The parts are listed first and the upload is read second. In the other order, a duplicate completion can see
an open upload and then no parts, and answers `InvalidPart` for an upload that succeeded.

A completion of 10,000 parts takes 161 ms at a round trip of 20 ms in the simulator, which charges no CPU
time. An owner links, and later drops, all parts in one mutation. That pause of its event loop is not measured.

An owner that lacks linked blobs may need longer than any request timeout. One long request would be lost
at each fence, and repeating it would run the same repair twice. The owner therefore repairs 4 blobs at a
time for 2 s and reports progress, which renews the gateway's deadline. In a test with an empty disk and
1,500 parts, the completion succeeds after 39 s of virtual time.

If a blob was freed before its link, the repair either restores it from the 30 s retention or proves it
lost. Only a loss before any commit lists the parts again and can end in a 4xx; after a commit the answer
is 503, because the object may still appear. The random simulation first never reached this path, since
the retention hid every race. Completions that use an old listing reach it 65 times in 128 seeds.

## Reads

The record of a 10,000-part object has about 300 KB, and a read asks 8 owners.

| Option | Network bytes for a 100-byte range |
|---|---|
| Each owner sends the record | About 2.4 MB (computed) |
| Owners send only the blobs of the range | Not built: an open-ended range needs the whole tail, and a write-back the whole record |
| Owners omit the list; the gateway fetches it once and caches it by write id | 433,320 on a miss, 3,145 on a hit, with background traffic |

An owner still copies the record out of its index cache for each read, and decodes it after a cache miss.

## Expiry

Gateways run it, because they have the client and an abort is idempotent. The age counts from the latest
part, so a slow upload survives.

The first version compared wall-clock times, and guarded only against a forward jump of the sweeping
gateway's clock. A gateway that started days ahead aborted live uploads, and one that was days behind
wrote parts that looked abandoned. Now the leader appends the present epoch to the map's `epoch_ages` 16
times per timeout, and adds its elapsed monotonic time to the earlier entries. An upload is abandoned if
its begin epoch and the tag epochs of its parts precede an entry as old as the timeout. This costs an idle
cluster one epoch per 10.5 hours.

Rejected: a timer per upload in each gateway, or a single step as for the write horizon. Both start again
at a restart, so weekly restarts would prevent every expiry.

## Random simulation

Of 4,000 seeds, half with multipart operations, none violated a multipart check. They had 37,686 successful
completions, and 1,851 that lost a part and listed again. Four seeds failed on ordinary objects;
[cluster-simulation.md](cluster-simulation.md) has their causes.

## 20 GiB

`DODECA_LARGE_OBJECT_MIB=20480 pytest tests/cluster/test_multipart.py -k large_object` uploads 1,280 parts
from 8 threads and downloads them in one GET, each through a leased and stopped rack, a killed node and a
rebalance. It ran once: 212 s with the final audit, a gateway peak of 103 MiB, and 2,560 MiB moved.
