# Flow control, and load that looked like a failure

## Problems

| Input | Result | Cause |
|---|---|---|
| Uploads saturate healthy disks | Every node was marked down, and one was rebuilt | The stall rule measured the age of the oldest queued record |
| Leases while disks are slow | 15 of 96 PUTs got 503 | The second fence after 5 s ended a write |
| More uploads than the nodes' queues hold | 6 of 1,885 succeeded | A write retried `kOverloaded` for 5 s, and its retries filled the queues |
| Two nodes are slower than the others | They fell behind for good | A write never waited for the 11th and 12th owner |
| An upload spans 5 drains; a roll spans the download of an overwritten object | The transfer failed | Nodes move and keep only the blobs that a record links |

The simulator and the audit missed all of them. Simulated disks had a latency but no limit of throughput, so no
queue ever grew, and no simulated transfer lasted longer than one operator action. `flow_control_test.cc` now
saturates modelled devices, and `long_transfer_test.cc` holds a transfer open across drains, swaps and a roll.

## The 503 of the video cycle

Its message was not recorded, so the cause cannot be proved. Uploads took up to 27 s in that cycle, and it has
at least four fences. We found four ways in which a write that makes progress failed under these conditions:

1. A second fence after the 5 s deadline. The limit is now 32 fences in a row.
2. A first fence that an owner reported after the deadline. The round failed before the newer map had arrived.
3. `kOverloaded` or the 15 s request timeout after the deadline. The round now asks again while the owner is up and
   has completed a write of this thread within 60 s. The request timeout grows with the measured latency.
4. A first response after the deadline that did not count, such as a stage that had overtaken rejected blocks. It
   got no retry. We found this one only through the test of the third.

`WriteTest.SurvivesFencesOnOwnersThatAreSlowerThanTheRetryTimeout` and `WaitsForOwnersThatAreUpAndOverloaded`
reproduce them.

## Stalls

A disk is stalled when no batch, or no read, has completed for 5 s. A read of under 100 ms is no evidence, because the
page cache answers it for a dead disk too. A single sync of more than 5 s still counts as a stall.

## Which owners a writer waits for

Waiting for an owner hides the speed of its peers, because they then all complete the same writes. So the decision
needs a time in which nobody waits. `OwnerWindow` has four states:

| State | Entered when | Writers |
|---|---|---|
| Keeping up | There is no recent sign of being behind: a full window, a rejection, or a reply 2 s later than twice the quorum's | Wait only if their quorum needs the owner |
| Observed | After such a sign | The same, for one sample. It compares the owner's completions with the quorums' |
| Pacing | The owner completed at least a quarter, and its backlog has grown | Wait while its window is full. The window shrinks to 250 ms of its completions, and at least 1 MiB |
| Slow | It completed less, or writers' waits kept growing | Leave it out beyond twice its window, and report it |

A short pause of an owner therefore delays no write. The price is that an owner can miss writes during the
sample, and repairs them afterwards.

Options that we rejected by reasoning, without building them:

- A fixed number of credits from each owner. The sum over all gateway threads overflows a node's queue, and the lag in
  seconds depends on the disk.
- The share of time for which a writer waits for one owner. Threads whose bursts alternate each see the whole speed of the
  peers and a share of the slow owner's, so a half-speed node looks like an outlier.
- A utilization that the node reports. Group commit keeps every disk busy all the time.

Wrong guesses, all found in the simulator:

- Samples of a fixed second. A node completes its requests in batches, so half-speed nodes measured between 0 and 12 times
  their peers' speed and changed state every second. A sample now spans four gaps between completions, from 1 to 10 s.
- Late replies alone started the pacing. A disk with a constant latency of 700 ms per operation then paced a light load, and
  writes took 593 ms. The owner's backlog must now also have grown by half.
- One bad sample ended the pacing. The repair of the missed writes caused such a sample, the next observation missed more
  writes, and a lease was refused. It now takes two.

A gateway measures an owner against the writes that its peers complete, not against their unused capacity. If requests
arrive at a fixed rate that only the slow owner cannot sustain, writers wait for it until their wait has twice exceeded two
samples, and then leave it out for a minute. That is a real cost. In the simulator, a disk of 0.7 MB/s at a sixth of its peers'
speed delayed writes by up to 15 s, and was reported after 57 s. Leaving it out after the first timeout did not shorten the
delay. A [later rule](bug-U6-freed-stages-return.md#the-delay-at-a-fixed-rate) did.

With large objects and two disks of 2 MB/s, the pacing began after 10 s, and the repairs from that time lasted until 46 s. A lease
at 40 s was refused, after it had been granted before unrelated changes. The test now lets its first request wait, and adds a second
that must not.

That does not show that these nodes keep up. A model-made review ran the same load for 130 s without a lease, and sampled the map
each second. With large objects, nodes had incomplete groups from 31 to 52 s, and again in 12 of the last 38 samples, after the
test's end. With small objects, they had none after 24 s. [Their cause](bug-M13-slower-nodes-miss-writes.md) was found later.

## Cost

`./dev bench throughput --duration 2 --no-gateway-cache` on 12 nodes and 32 cores, one run each. The second binary also has all
other changes since the release up to this one, so only large differences would mean anything.

| Workload | 0.1.0 | With flow control, admission control and download windows |
|---|---|---|
| `small-put` | 18,734/s | 17,392/s |
| `large-put` | 1,072 MB/s | 1,287 MB/s |
| `medium-get`, 300 objects | 11,750 MB/s | 11,467 MB/s |
| `large-get`, 32 objects | 12,457 MB/s | 12,488 MB/s |

With 120 uploaders that overwrite 32 keys on disks of 4 MB/s, no request failed and no node was marked down. But nodes repaired
about a tenth of the bytes, and in one of two runs some groups showed 8 or 9 available pieces, although the traced run left out no owner.
We suspect that a node pulls a staged record, which it has already superseded, from a peer that is seconds behind.
That was [confirmed and fixed](bug-U6-freed-stages-return.md).

## Pieces that no record links

The gateway restores them, which needs no change of the protocol or of the store. Staging a record for the sent part of an upload
would make the moves wait for it. But that record would keep the blob for 6 to 12 hours after an overwrite, and would slow the validation
of the key. A node could also store its list of retained blobs, but that does not help after a drain. The restored pieces of a superseded
version stay until the write horizon passes them.
