# The independent audit

## Problem

The simulator and the cluster tests were written together with the product, so they can share its wrong
assumptions. The audit was written from the promises and the manual by a model that wrote none of the code and did
not read the other recorders and checkers. [audit.md](../docs/audit.md) lists its checks.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Who says which requests may fail? | The checker derives it from the recorded faults, leases and statuses. The same rules then judge a directed schedule, a random one and faults applied from outside | Expectations in each schedule: they excuse whatever their author expects to fail |
| Does a refused lease request excuse a failed write? | No. That reading found the second defect below | Counting a pending lease as an impairment, as the protocol does |
| How is a history with deletes checked? | A sweep over sets of states, with three exchange arguments. It agrees with an exhaustive search on 20,000 random histories | Interval tests for unique values: all deletes write the same value |
| How is a conditional write checked? | As one step, by a search over all orders of the pending writes. A 412 is a read of any other object. On 20,000 random histories it accepts each valid one, and agrees with an exhaustive search wherever every outcome is known | A read plus a write, which lets two writers replace one version. An exact treatment of failed writes, each of which could double the states for the rest of the run |
| How are 12 pieces verified without trusting `dodeca audit`? | Every key is read without 4 racks, and then without 4 others | Parsing the segments, which would repeat the product's code |
| Which clock? | The monotonic one of the recording machine. An outside fault is noted before and after its injection and its revert, and the uncertain spans never blame the product | The times of the fault injector's machine |

The fault budget counts racks, because the CLI does not print the placement table. So two nodes of one rack count
once, and single nodes of three racks excuse every write, although most groups are then writable.

## Defects found

All three are fixed, each with a unit test. None lost data or gave a wrong read.

1. **A lease could cost the monitors their majority (P3).** With two monitors killed, a lease on a third
   monitor's rack was granted 0.28 s later. The leader counted every monitor that had replied within 1.2 s, and the
   barrier is shorter than that. The existing test waited 5 s after the kill. A monitor now counts only once it
   has acknowledged a Raft round that began after the request.
2. **A request that was going to be refused stopped writes.** With one rack leased and a node just killed, a request
   for a further rack became pending, since the map still showed the node as up. That left 9 counted owners, and
   writes got 503 for 3 s. Beside a frozen node they waited for up to 2.8 s instead. A lease now begins only when it
   is safe without the nodes that have sent no heartbeat since the request. This adds up to one heartbeat interval,
   0.5 s, to a grant; during a rebalance it overlaps the wait for running switches. Letting the gateway wait for the
   withdrawal would only have turned the errors into a stall. A request that waited behind another barrier still
   used the heartbeats of its arrival, so they now expire after 0.75 s. Requiring new ones after each barrier would
   have added up to 0.5 s to every queued grant.
3. **A truncated segment could pass for complete.** Seed 5 of `random` halved the segments of a killed node. The
   write journal then restored the end of the newest one, which brought the file back to its size with a hole in
   it. The node reported 12 available pieces while it lacked 291. The start now treats a gap before a restored entry
   as a truncation. A second crash during that start still hid the damage, because the restored size, or the size that
   the replay had put in the index, outlived the discards. The index now marks the segment before either changes.
   The test for that, which crashes the start at each millisecond, found one more case without any second crash: the newest
   segment was cut inside a record's blocks, so its scan looked complete, and 26 of 27 lost pieces still counted.

## Does the checker find faults?

`audit/test_checker.py` edits a real record in 30 ways. Six broken builds, which are not committed, were also run
once each on 24 nodes:

| Defect in the build | Schedule | Violations |
|---|---|---|
| A write ignores the majority probe | `partitions` | 74 `minority_write` |
| A write needs 9 owners | `outages` | 612 `nine_node_write`, 1 `linearizable_key` |
| The cache never validates | `quick` | 35 `linearizable_key` |
| Block checksums are not verified | `disks` | 263 `exact_content`, 59 `read_with_eight_pieces` |
| A lease may leave 9 pieces | `outages` | 1 `unsafe_lease` |
| No grace period after a lease | `timers` | 1 `rebuild_time`, 4 `rebuild_traffic` |

## Results

### Release 0.2.0

A model-made audit, by a model that wrote none of the code. The binary was commit d6111f5 with the change of 2d18a9b. No run found a
wrong answer, a lost write, an unsafe lease or a missed time limit. One run failed a check that was stricter than the manual.

| New promise | How the audit checks it |
|---|---|
| A cached read that the monitors validate is linearizable | `linearizable_key`, with bursts of 16 reads, the schedule `monitors` and the gateways' counters |
| A conditional write is atomic, also against other writes, and one that gets 412 or 404 has no effect | `linearizable_key`, on 3 keys, for PUT, DELETE and multipart completions. Not for copies or `If-Match: *` |
| A conditional write needs only the owners of any write, except at a checkpoint or after its gateway failed | `write_within_budget` and `checkpoint_interruption`. The second exception did not occur, and the checker does not excuse it |
| An upgrade from 0.1.0 fails no request, and can be undone until the feature version rises | One manual run, described below |
| Load marks no node down, and fails no write that makes progress | Only by `write_within_budget` on a saturated machine. The clients did not overload a gateway |
| Fast directories, quotas, leases of machines, key scopes and the rotation of secrets | Not checked |

Each row is one run of `python3 -m audit --schedule NAME --seed N` on 24 nodes. Up to four clusters ran beside the project's CI on one
32-core machine, whose load average was between 34 and 135. The last column counts the cached reads that the monitors validated.

| Schedule, seed | Faults; during a rebalance | Requests | Acknowledged writes; conditional | Failed | Slowest owed request, s | Slowest recovery, s | At the monitors |
|---|---|---|---|---|---|---|---|
| `maintenance`, 31001 | 9; 7 | 75,361 | 8,407; 590 | 758 | 0.88 | 2.4 | 1,862 |
| `partitions`, 31002 | 7; 5 | 89,642 | 10,512; 731 | 766 | 1.57 | 6.4 | 4,243 |
| `disks`, 31003 | 9; 6 | 70,039 | 8,026; 438 | 5 | 5.33 | 3.1 | 4,855 |
| `timers`, 31004 | 6; 4 | 112,566 | 13,831; 804 | 0 | 2.10 | 2.1 | 8,056 |
| `outages`, 31005 | 9; 0 | 57,019 | 4,609; 267 | 1,426 | 1.27 | 2.7 | 2,163 |
| `random`, 31006 | 26; 24 | 84,290 | 9,477; 565 | 2,830 | 1.84 | 3.2 | 5,648 |
| `random`, 31010 | 32; 28 | 92,855 | 10,471; 782 | 4,680 | 2.61 | 4.7 | 4,388 |
| `monitors`, 31013 | 32; 30 | 91,982 | 11,882; 1,056 | 1,805 | 0.33 | 4.4 | 479 |
| Upgrade, 31007 | 17; 15 | 93,117 | 11,239; 173 | 720 | 2.46 | 3.1 | 1,959 |
| A draft of `monitors`, 31008, busy | 31; 28 | 59,006 | 7,236; 409 | 234 | 1.49 | 6.8 | 193,380 |
| `random`, 31009, busy | 31; 28 | 78,021 | 8,152; 487 | 8,945 | 1.27 | 11.8 | 299,674 |
| `partitions`, 31011, busy | 7; 5 | 83,467 | 9,878; 774 | 785 | 0.66 | 6.3 | 267,656 |

One more busy run used commit a46cbf0 on 240 nodes: `random` with seed 31014 and 48 clients. No check failed. It had 27 faults, 24 of them
during the rebalance. Of 89,892 requests, 10,680 were acknowledged writes, and 959 of those were conditional. 9,742 failed, each beyond the
fault budget or through an impaired gateway, and the slowest owed request took 0.60 s. The monitors validated 286,088 reads. The slowest recovery,
17.1 s, includes a second stop of the same rack for 14.8 s.

**The monitors' path.** With the bursts alone, the monitors validated between 2% and 33% of the cache hits, and least when the machine was
least loaded. A delay on the loopback device would have raised that at no cost, but the kernel lacks `netem`. So in the busy runs,
`s3load` also sent 6,000 HEAD requests per second for another bucket to the two caching gateways. The share then was 52% to 84%. Those counts
include its requests, which are not in the record.

**The run that failed.** In `disks`, 5 conditional writes got 503 within the fault budget, with the message "a checkpoint has passed its
proposal". The nodes' logs show a checkpoint of the key's group during each of them. The manual states this exception, and the first
version of the new check lacked it. The run was not repeated. Its record passes `checkpoint_interruption`, which accepts only that
message, and only as often as checkpoints can occur. The exception is likely on a contended key: 4 of the 8 checkpoints of the 3 groups
failed a write. By default, a group has at most one checkpoint in 6 hours.

**Contended conditional writes are slow.** In the same run, 24 clients sent about 5 conditional writes per second to each key. Their PUTs took
0.12 s at the median, 2.0 s at p99 and at most 5.3 s. The other PUTs took 0.04, 0.14 and 0.40 s. No promise bounds that time.

**The upgrade.** A script that is not committed started 0.1.0 and drove the audit's clients and checker, during a rebalance:

1. It restarted one gateway and 6 racks with the new binary, two leased racks at a time, and then killed the leader and a rack.
2. It took 2 racks, one with a monitor, back to 0.1.0, and then upgraded all racks and gateways.
3. It ran `dodeca cluster upgrade`, killed the leader and a rack at once, and later killed every process.

180 requests could not connect to a gateway that was restarting, and 540 failed when every process was killed. No other failed. The 1,085
conditional writes that got 501, all before the feature version rose, were removed from the record. A read of one would
have failed `known_version`.

### Commit 955d21d

A model-made audit, by a model that wrote none of the code. On one machine, each schedule ran once with the options of the
next section, and no check failed.

| Schedule | Faults; during a rebalance | Requests | Acknowledged writes | Failed | Slowest owed request, s | Slowest recovery, s |
|---|---|---|---|---|---|---|
| `maintenance` | 9; 7 | 63,562 | 9,623 | 976 | 0.31 | 2.8 |
| `partitions` | 7; 5 | 81,157 | 13,117 | 950 | 0.22 | 13.0 |
| `disks` | 9; 6 | 68,602 | 11,735 | 0 | 0.26 | 2.3 |
| `timers` | 6; 4 | 73,857 | 12,683 | 0 | 0.26 | 2.1 |
| `outages` | 9; 0 | 48,853 | 5,928 | 1,770 | 0.19 | 2.5 |
| `random --seed 6008` | 29; 26 | 57,812 | 9,023 | 5,085 | 0.13 | 8.0 |

The fault suite passed its 6 tests on 240 nodes in one run. Its 79,588 operations were linearizable, and 19,009 writes were
acknowledged. 82 requests failed in the three partition tests, 1,674 in the test beyond the fault budget, and none in the other two.

**The first run on separate machines is incomplete, and its record fails the checker.**
The auditor's machine time ran out after 2 of the 9 faults: the leader's rack was partitioned both ways, and everything lost
power once. The recoveries took 9.8 and 4.6 s.

- `read_back`, `twelve_pieces` and `rebalance_share` fail, because they need the end of a run.
- `known_version` has 183 violations and `linearizable_key` has 6. The record was archived under load, so its client files end
  between 864.07 and 867.79 s, and the longer ones have reads from a span whose writes the shorter ones lack. The first
  violation is at 864.44 s.
- The 463,990 requests that began before 864.0 s, which is 10 s after the restart, violate neither check. They include 90,369
  acknowledged writes. 1,597 failed, each beyond the fault budget or through an impaired gateway.

**A second, smaller run on separate machines is complete, and no check failed.** Another model that wrote none of the code ran
it once, on 5 virtual machines of one core: 26 nodes in 13 racks, 5 monitors and 3 gateways, with TLS between the daemons.

| Machine | Racks | Monitors | Also |
|---|---|---|---|
| A | 1 | 1 | A gateway |
| B | 1, leased | 0 | |
| C | 6, with the destination of the rebalance | 2 | A gateway |
| D | 5 | 2, with the first leader | The gateway without a cache |
| E | 0 | 0 | The recorder, with 18 clients and at most 150 requests/s; it reached both sides of each partition |

The lease and a rebalance, throttled to 1 KiB/s, lasted through all 7 faults:

| Fault, in order | Duration, s | Failed requests | Recovery, s |
|---|---|---|---|
| Partition of D, with the leader | 16.8 | 210, through all gateways | 4.1 |
| Partition of A, both ways | 13.6 | 53, through A's gateway | 2.3 |
| Partition of A, outbound | 13.7 | 48, through A's gateway | 2.8 |
| Partition of A, inbound | 14.0 | 51, through A's gateway | 2.2 |
| Power loss of A | 10.2 | 307, through A's gateway | 2.2 |
| Power loss of B | 9.7 | 0 | 2.4 |
| Power loss of A to D | 6.3 | 607, through all gateways | 6.9 |

Then the lease was released, the rebalance finished its 472 moves without the throttle, and the recorder read every written key
back. Of 39,596 requests, 6,866 were acknowledged writes. 1,276 failed, each beyond the fault budget or through an impaired
gateway, and the slowest owed request took 0.66 s. Nothing was rebuilt, and no daemon exited by itself.

The partition of the leader also removed 5 racks, which is beyond the fault budget. It therefore tests the election, the refusal
of writes and the recovery, but not that writes continue during a leader change.

### Commit 7441148

A model-made audit of the final code, by a model that wrote none of it. Each schedule ran once, and no check failed.
Every failed request was beyond the fault budget or went through an impaired gateway. The first six rows are
`./dev audit --nodes 240 --rate 1000 --clients 48 --schedule NAME`, two clusters at a time on one shared 32-core machine.
The last has the machines and the faults [described below](#first-run-on-separate-machines), plus a power loss of the
leased rack, with 54 clients on a 3-core machine and at most 700 requests/s.

| Schedule | Faults; during a rebalance | Requests | Acknowledged writes | Failed | Slowest owed request, s | Slowest recovery, s |
|---|---|---|---|---|---|---|
| `maintenance` | 9; 7 | 62,890 | 9,530 | 989 | 0.26 | 2.7 |
| `partitions` | 7; 5 | 72,494 | 11,720 | 907 | 0.25 | 6.7 |
| `disks` | 9; 2 | 66,363 | 11,342 | 0 | 0.21 | 2.2 |
| `timers` | 6; 4 | 83,856 | 14,412 | 0 | 0.31 | 2.0 |
| `outages` | 9; 0 | 48,720 | 5,925 | 1,729 | 0.32 | 2.6 |
| `random --seed 14756` | 24; 11 | 72,039 | 11,651 | 2,606 | 0.25 | 2.9 |
| Separate machines, 39 nodes | 9; 9 | 192,335 | 33,352 | 4,397 | 0.87 | 15.7 |

In `disks` and `random`, fewer faults overlapped the rebalance than in the earlier runs. No check requires that overlap.

On separate machines, a rack was leased during all 9 faults, and nothing was rebuilt. The power loss of that rack failed no
request. Its 3 nodes kept their leases, registered in one epoch and had caught up 3.9 s after their start. The recovery of
15.7 s is that of the second power loss of everything, and includes the third, which followed 1 s after the restart. Every
other recovery took at most 5.9 s.

A first setup on those machines was abandoned before any fault. The clients saturated their one-core machine, and the
timeout of a setup command terminated the recorder. Its 31,643 requests had no failure and no wrong response. That
incomplete record fails `read_back`, `twelve_pieces` and `rebalance_share`, which need the end of a run. The run in the
table began on empty disks.

The project's own fault suite also passed its 6 tests on 240 nodes, in one run of
`DODECA_TEST_NODES_PER_RACK=20 python3 -m pytest -n2 tests/cluster/test_fault_suite.py`. Its 82,938 operations were
linearizable, and 20,152 writes were acknowledged. 72 requests failed in the three partition tests, 1,653 in the test
beyond the fault budget, and none in the other two.

### Commit 9270f1e

Repeated after the last fixes by another model that wrote none of the code. Each schedule ran once, and no check failed.
Every failed request was beyond the fault budget or went through an impaired gateway. The first six rows are
`./dev audit --nodes 240 --rate 1000 --clients 48 --schedule NAME`, two clusters at a time on one shared 32-core machine.
The last has the machines and the faults [described below](#first-run-on-separate-machines), with 54 clients and at most
700 requests/s.

| Schedule | Faults; during a rebalance | Requests | Acknowledged writes | Failed | Slowest owed request, s | Slowest recovery, s |
|---|---|---|---|---|---|---|
| `maintenance` | 9; 7 | 63,902 | 9,244 | 1,254 | 0.90 | 4.8 |
| `partitions` | 7; 5 | 73,850 | 11,756 | 969 | 0.45 | 12.7 |
| `disks` | 9; 6 | 76,247 | 12,915 | 0 | 0.71 | 2.4 |
| `timers` | 6; 4 | 72,968 | 12,476 | 0 | 0.32 | 2.1 |
| `outages` | 9; 0 | 48,458 | 5,816 | 1,748 | 0.35 | 2.5 |
| `random --seed 18984` | 23; 20 | 61,784 | 10,294 | 497 | 1.55 | 3.9 |
| Separate machines, 39 nodes | 8; 8 | 160,420 | 28,443 | 2,071 | 0.50 | 5.6 |

On separate machines, a rack was leased during all 8 faults, and nothing was rebuilt.

The project's own fault suite also passed its 6 tests on 240 nodes, in one run of
`DODECA_TEST_NODES_PER_RACK=20 python3 -m pytest -n2 tests/cluster/test_fault_suite.py`. Its 85,867 operations were
linearizable, and 21,132 writes were acknowledged. 75 requests failed in the three partition tests, 1,537 in the test
beyond the fault budget, and none in the other two.

### First runs on one machine

Measured with all three fixes, one run each, with the same options and three clusters at a time. No check failed. Every
failed request was beyond the fault budget or went through an impaired gateway.

| Schedule | Faults; during a rebalance | Requests | Acknowledged writes | Failed | Slowest owed request, s | Slowest recovery, s |
|---|---|---|---|---|---|---|
| `maintenance` | 9; 7 | 60,388 | 8,784 | 1,077 | 1.66 | 3.8 |
| `partitions` | 7; 5 | 75,895 | 12,109 | 989 | 0.65 | 13.4 |
| `disks` | 9; 6 | 100,017 | 16,992 | 0 | 1.20 | 3.9 |
| `timers` | 6; 4 | 69,064 | 11,648 | 0 | 0.77 | 2.1 |
| `outages` | 9; 0 | 53,010 | 6,502 | 1,771 | 0.37 | 8.3 |
| `random` | 23; 20 | 55,868 | 8,188 | 4,439 | 0.73 | 3.7 |

Two faults of each run are those of the final read-back, and a recovery cannot measure under 2 s. Seeds 5 and 8 to 14 of
`random` also passed on 24 nodes. A seed does not replay exactly, because real processes set the timing.

### First run on separate machines

One run, with the first two fixes: 39 nodes in 13 racks on 14 virtual machines of one core, 5 monitors and 5 gateways on
five of them, and the recorder with a sixth gateway on another machine. All internal connections used TLS. One rack
was leased and a rebalance ran during all 8 faults:

- The leader's rack and its gateway were cut off for about 14 s, three times: both ways, outbound and inbound.
- One node lost power, then a rack with its monitor and gateway.
- Every node, monitor and rack gateway lost power three times, the last time 1 s after a restart.

No check failed. Of 147,216 requests, 25,961 were acknowledged writes. 1,790 failed, each through an impaired
gateway or beyond the fault budget, and the slowest request that was owed an answer took 0.51 s. Nothing was rebuilt, and
the status showed recovery at most 5.0 s after each fault, without an operator. This power loss drops unsynced buffered
writes but keeps direct ones, so it does not test the flush after a journal write.
