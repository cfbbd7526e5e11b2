# An own Raft core with restart rules

## Problem

The monitors must not lose a committed map when one of them returns on an old or empty disk.
Debian's libraft 0.15 has reproducible safety bugs, and etcd 3.4 lets such a member vote and then
loses an acknowledged write. Neither runs in a deterministic simulator. The restart rules
(`docs/consensus.md`) came from a randomized model that had no pre-vote, snapshots, asynchronous
writes or membership changes, so those had to be designed here.

## Decisions

The alternatives in this table were rejected by reasoning; they were not built or measured.

| Question | Choice | Alternative and its drawback |
|---|---|---|
| Start entries across snapshots | The leader appends a new one after it sends a snapshot | A table of boot ids in the snapshot: more state, and a delayed reply can overwrite the right id |
| When a member is recovered | Its start entry is committed and also locally durable | At commit: a crash could put it back on the old disk contents after it reported recovery |
| Initial membership | The first leader appends it | Each founder fabricates entry 1: differing configurations would break log matching silently |
| Terms in pre-votes | Every message carries the sender's real term; a stale request gets a reply without fields | A hypothetical next term needs special cases in the term check, where libraft needed fixes |
| Storage | One file, one record per sync, replaced atomically for a snapshot | Separate vote, snapshot and log files have crash states between them. The cost of one file: appends wait for a snapshot write |
| Torn or corrupt | An invalid record is torn only if no valid record header follows | Stopping at the first bad record would silently drop the synced records after it |
| Transport | One-way messages | Replies in RPC responses halve the frames, but tie delayed replies to open calls |

## Bugs that the simulation found

1. **Unbounded start entries.** The leader appended a start entry whenever a reply had another boot
   id than the previous one. Delayed and duplicated replies from several boots alternated, and each
   entry caused more replies. No property failed: 2,000 seeds took 13 s where 300 took 0.3 s, and one
   seed had committed over 84,000 entries for 4 commands. Now a reply earns a start entry only if it
   acknowledges the previous one.
2. **Deadlock around an uncommitted promotion** (seed 147,218). Member 3 held the promotion of
   learner 4. A later leader had sent 4 a newer entry instead, then lost its disk. After a restart of
   all, 3 needed the vote of 4, which refused for its log and, as a learner, never campaigned. The
   wrong guess was that this state needs a dead member; the larger quorum of recovering members
   makes it permanent with all members up. Now a non-voter campaigns after it has refused a
   candidate. That also replaced a special rule for a leader whose own removal is uncommitted.

## Can the simulation fail?

Each rule was removed in turn from a copy of the core. The table gives the number of seeds, from
seed 0, up to the first violation (measured).

| Defect | Seeds | Property |
|---|---|---|
| A restarted member is recovered at once | 28 | electability |
| Any committed start entry recovers a member | 77 | electability |
| A heartbeat quorum recovers a member | 52,915 | electability |
| Recovering members count only among themselves | 11 | liveness |
| A plain majority elects | 167 | durability |
| A plain majority commits | 14,827 | agreement |
| A plain majority confirms a read | 17,423 | linearizability |
| Votes use the member id, not the boot id | 12,555 | election safety |
| Only the vote reply lacks the boot id | 32,282 | election safety |
| The boot id is derived from the disk contents | 3,559 | electability |
| A rejection below the match index is ignored | 23 | liveness |
| No new start entry after a snapshot | 24 | liveness |
| Recovered before the start entry is durable | not in 150,000 | has a unit test |
| An entry of an earlier term commits by counting | 3,397 | electability |
| A follower commits past the matched prefix | 66 | agreement |
| Replies do not wait for the disk | 1 | electability |
| A read needs no heartbeat round | 67 | linearizability |
| Concurrent membership changes | 37 | durability |
| A non-voter never campaigns | 11 | liveness |

The first version of the simulation had only realistic clocks and single faults. It missed a plain
commit majority, a plain read majority, both vote defects, the disk-derived boot id and commit by
counting in 40,000 seeds each. Pre-vote and check-quorum make two simultaneous leaders rare. Three
additions exposed them:

- fast follower clocks and slow leader clocks, with replays of old votes at each campaign;
- up to three faults directly after a vote, an election, an acknowledgement or a recovery;
- the electability check: at each commit and recovery, no member whose disk lacks a committed entry
  may be able to win. It does not wait for the election that would lose the entry.

Keeping the match index on a rejection, while still moving the next index back, failed no seed in
40,000 of the first version. The model also counts acknowledgements of earlier boots, so the rule
matters for catching up, not for safety. A unit test covers it.

## Result

Seeds 0 to 499,999 of the core simulation and 5,000 seeds of the node simulation pass. A core seed
takes 1.2 ms and a node seed 22 ms on one AMD EPYC core (release build, other load present). The
core run had 2.7 million elections, 22 million committed commands, 13 million confirmed reads, 1.6
million old and 0.5 million empty disks, 0.8 million lost unsynced writes, 1.5 million snapshot
transfers and 1.0 million membership changes. A real defect took 147,219 seeds to appear, so this is
evidence and not proof.

Not covered: the electability check runs only with a fixed membership, rollbacks are injected only
while there are at least 3 voters, and the node simulation changes the membership only in scripted
scenarios.
