# Durable tickets

**Problem.** A [rebase](rebase.md) voids a failed write in its version key, whose id is the write's ticket. Owners forgot that at a restart, so the write could still become the latest version
([L101](bug-L101-failed-write-replaces-a-later-one.md)). The likeliest trigger is a power loss during PUTs, after which 2 nodes return late.

**Decision.** With versioning enabled, the stage stores its ticket, and owners index those by the name. A raised ticket is a second staged record. `docs/protocol/rebase.md` has the rules.

## Options

Only the last was built. The others are reasoning.

| Option | Why not |
|---|---|
| A chosen interval of void ids | Reads of version keys, listings, lifecycle and the usage must all apply it, and the checkpoint must do so before it collects the interval |
| A withdrawal by write id that a commit cannot replace | It needs its own disputes, and a new state in the summary hash |
| Ask all 12 owners if a ticket is forgotten | After one rolling restart, a key with a refused PUT could not be tagged while any node is down |
| Store a ticket once its write has stalled | A power loss comes before that |
| A raise updates the stage | The summary hash does not cover it, so a new owner could pull the first ticket and never the second |
| **Immutable records with a ticket** | Pulls, checkpoints and the rebase need no new rule |

## The model

[`rebase_versions.py`](models/rebase_versions.py) now assumes that the owners know a ticket only from its stage. It fails without the stored ticket, and also if only a writer that has found a ticket refreshes the head,
because a commit replaces its stage. It has no removals; only the simulator checks their rule.

## Wrong guesses

- A revision first compared the head with the versions inside its ballot. That read found its own version disputed, and the settlement preempted the ballot, 64 times. It now compares after it has taken its ticket.
- A PUT counted as stalled while it stored its raised ticket. With syncs of 700 ms, a tag change so refused 25 of 96 PUTs, which a model-run review found. It now sends queries meanwhile.
- A link that voids each uncovered ticket at once would refuse a PUT that is merely slower than a later one and its removal. It waits for a ticket of the last 3 s.

## Cost

By counting. Buckets without enabled versioning store and send nothing more. With it:

| Who | Pays |
|---|---|
| Each PUT or DELETE | About 25 bytes and one allocation per stage, and an index key that the commit usually cancels in memory |
| One that raises its ticket, as beside concurrent writers of its key | One durable round, one query and one notice |
| A conditional write or revision whose head is a link | 2 or 3 read rounds |
| The removal of the latest version | 1 read round, and a rebase per uncovered ticket. It waits up to 3 s for a stalled write, which then gets 503 |

Each ticket of a failed PUT costs such a removal, or the next ordered write after a restart, one rebase; 16 run at once. A model-run review measured 22 s after 1,500 cancelled PUTs of a key.
A PUT that fails between its stage and its commit now withdraws that stage, unless the key has no version. The record of a raised ticket then remains.
