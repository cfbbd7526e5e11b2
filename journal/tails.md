# Tails: copies without bytes, and re-encoding

## Problem

A blob lay in the group of its key. A copy rewrote every byte, at 123 MB/s on modelled disks, and a video of 500 GB filled 12 disks. Parts of 8 MiB
give runs of only 1 MiB, which halves the viewers ([long runs](long-runs.md)).

## Options

| Option | Verdict |
|---|---|
| [A link per write, and a durable queue of releases](blob-links-model.md) | Not built. Every derived record needs links of its own: revisions, a ballot's copies, date corrections, and the versions and heads of versioned buckets. A site that forgets them loses data. The queue is a new state in the log, the index and the pull |
| The manifest in the attributes | A revision takes the attributes of the latest version and the blobs of its stage, so a race with a re-encoding would pair tails with the wrong anchor |
| The head's stage instead of a pin | A stage that lasts for the hours of a re-encoding keeps the key from the cache, and delays other writes |
| **A local anchor blob, tails as ordinary objects, and a poll** | Chosen. The existing link count of a blob decides when the tails may go, so no derived record, index row or pull changes |

The rules of the earlier model map as follows.

| Rule | Now |
|---|---|
| R1, a link per write | A tail per anchor. Derived writes share it by linking the anchor |
| R2, stage before link | The pin precedes the tail |
| R3 to R5 | A tail is a saved version that links its blobs, and precedes its head |
| R6, release on proof | All 12 owners lack the anchor, twice |
| R7 and R8, durable release and tombstone | Unnecessary: each pass finds every orphan again |
| R9 | As modelled, with the verification of all 12 pieces |

The price: the poll costs one request per stored tail and pass. At 50 per second, 3 PB in tails of 256 MiB take 16 minutes per pass (calculated). A read of a head
takes one more round. Space returns minutes later, and not while an owner of the head is down.

## Checks

Writing the proof showed that one round of the poll is not enough: a late head can restore the anchor on the owners that have answered, from those that have not.
Spin finds that trace with `WITHOUT_SECOND_ROUND`. No simulation reaches it, nor the rule on former owners, which the model also lacks. `AnchorCheckTest` scripts the owners' answers for both, and fails without either.

Over 200 random seeds with `TailWorkload` had no violation. Each row below removes one rule from the code.

| Removed | Fails |
|---|---|
| The collector heeds an owner that has the anchor | Random seeds: a visible head has lost a tail |
| The collector deletes | Random seeds: a tail belongs to no head |
| A retained anchor is in use | One scenario of `TailTest` |
| A revision continues on a re-encoded version | Random seeds and `TagChangeAtAnyStepOfAReencodingTakesEffect`: a revision is lost |
| A revision needs the latest blobs; a pending re-encoding is not void | Nothing at first. Now that scenario, which checks the blobs too, and a case of `KeyPaxosTest` |

A revision at first continued on any head with its ETag. It could then change a later copy, for which it was not authorized.

At first only 7% of the re-encodings in the random seeds reached their commit, because they require all 12 owners. The workload now accepts 10.

## Results

| | Before | After |
|---|---|---|
| Copy of 4.0 GB in 760 parts, measured 5 times on a saturated machine (`./dev bench large-object`) | Not run; 32 s at the modelled rate | Median 0.18 s, at most 0.33 s |
| Fullest of 240 nodes above the mean, with videos of 500 GB as 90% of 3 PB. Calculated from 3 random placements in 4,096 groups | 15.0 to 17.7% | 1.0 to 1.1% |

A source of 10 GB did not fit on the disk. The time follows the number of parts and not their bytes.

## Not done

- **UploadPartCopy still moves its bytes**, and the AWS CLI uses it above 8 MiB. A part's ETag is the MD5 of its range, which a completed object does not keep. Opaque ETags would give a
  renamed object another ETag than its source. So the early status 200 stays.
- **Versioned buckets are not re-encoded.** That needs `ReencodingCommand` on the version's key, followed by a refresh of the head, as in `VersionClient::revise_version`.
- A re-encoding reads and writes as a client does, outside the budget of disk time. At 8 MiB/s it takes about a fifth of each disk (calculated). It starts again after a restart of its node.
- A copy of an object with short runs is re-encoded by itself, and then no longer shares its bytes.
- Each copy adds an entry to the link list of every blob of its source. Thousands of copies of one object were not measured.
- [G18](bug-G18-drains-end-a-download.md) is unchanged.
