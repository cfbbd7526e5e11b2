# Versioning, object lock and lifecycle

[The model](versioning-model.md) gave twelve rules. This file has what was built, where it differs, and why.
[The protocol](../docs/protocol/versioning.md) has the result. Options that are not marked as measured were compared by reasoning.

## Records

| Option | Verdict |
|---|---|
| The gateway commits two records, the version and then the head | No change of the store. But a PUT has three rounds and twice the records, a crash leaves a version above every head, and the gateway must copy the null version before its first overwrite |
| **One record, which the index enters under two keys** | Chosen. A PUT keeps two rounds, and each entry follows the existing supersession. Pulls, moves, repairs and the audit see ordinary records |

The null version needs no rewrite. The entry of a head gets a flag with its first versioned record, and the unversioned records are then entered under the
null version's key. All 720 orders of six records give the same index (`version_history_test.cc`).

## Differences from the model

The model was not changed, so these variants are argued, and checked only by the simulation.

| The model | Built | Reason |
|---|---|---|
| Rules 2 to 4: a durable floor, in every commit reply | A PUT that sees a higher tag refreshes the head. A read that does so starts again if the name has a promise. The ballot first writes its base to 10 owners | A floor above a tag implies a higher tag, which every reply has already. No new stored state, and none to sync or collect. The refresh usually ends after two reads, so the model's objection to the promise does not apply |
| One Paxos instance per name, with removals and locks as entries | One per version key, and the name's instance only for links | The existing driver then orders locks and removals unchanged, rule 8 is free, and removals of different versions do not contend. The removal of the latest version takes two ballots |
| Rule 5: the scan ignores the versions above its base | The ballot reads the head again after its scan | History ids of conditional writes are not comparable with tags |
| Rule 7: the history tag directly follows that of the base | It follows at a random distance of up to 2^40 in the id | Otherwise the id of a deleted conditional write is used again |
| Rule 12: a null version is locked only after a checkpoint | Its revision takes a new tag, and a null write that ends under object lock gets 503 | A checkpoint can be hours away, or never come |

## What the simulation found

`KeepsVersions` checks each name against a stack by exhaustive search, with at most 20 operations per name. In its first 200 seeds:

| Finding | Fix |
|---|---|
| In a suspended bucket, a conditional write and the removal of the null version both succeeded on one base. The two Paxos instances gave them the same successor tag | The removal's tag skips 2^32 successors, and the link follows it |
| A removed version came back. Its gateway had failed before the link, and a checkpoint collected the removal while the head kept the record. A new owner entered that record under its version key again | A removal is no garbage while the head has its version |
| Owners never converged on the superseded date of a removal, which only heads merge | Records of version keys have none |
| The event loop waited for an index row of the null version | `load_history` |

The first fix was wrong for a removal with a condition, as lifecycle uses: it would have deleted a conditional successor that the condition had never seen. Reading found that, and no test.
Such a removal is now a revision of its version, so both it and a concurrent conditional write could succeed. [L44](bug-L44-removal-of-the-null-version.md) ended that.

A depth-first search needed over 16 GB for seed 165, in which one name has 14 failed writes. It now admits one more failed operation per iteration.

The random runs are weak on the narrow races. Each of these rules was turned off in turn, for 7 to 12 minutes of seeds on one core:

| Without | Detected |
|---|---|
| A conditional write's history id following its base | At seed 0 |
| The refresh by an overtaken PUT | Not by the seeds. `PausedWriteIsTheLatestAfterTheRemovalOfALaterOne` was written for it, and fails without it |
| The restart of an overtaken read (`check_not_overtaken`) | No |
| The ballot's read of the last write's version (`read_last_version`) | No |
| The settlement before a refresh | No |

The audit found no violation of its version checks in one run each of `quick`, `disks` and `random`.

## Lifecycle

| Option | Verdict |
|---|---|
| Gateways list each bucket | Each page of 1,000 keys asks every node, and gateways would have to share the work |
| A cursor over each shard's write ids, which are ordered by time | Its cost follows the writes. But a later tag, an ended lock or a version that becomes current again makes an old record due behind the cursor, so it needs full passes as well |
| **One owner per group scans its own index by name** | Chosen. No request for what stays. The cost follows the keys under the rules' prefixes, not what expires: 150 million keys take a node 50 minutes a day at the throttle (extrapolated) |

The position is not stored, so a restarted node scans again. An index of due times would remove both costs.

Filters with several predicates outside of `And` were first refused, as S3 does. Six tests of ceph/s3-tests use them, and a conjunction only narrows a rule, so they are accepted.

A first parser took `<And>logs/</And>` and `<Prefix><Value>logs/</Value></Prefix>` for empty filters, which select every object. Each element now has either text or children.

## Cost

A local cluster of 12 nodes on a loaded machine; objects of 100 bytes. 64 connections wrote 100,063 versions of one key at 793 per second without an error, and the listing had each once.
Then boto3 alternated between the buckets. Medians of 200 requests, in ms:

| Request | 100,064 versions | 1 version | No versioning |
|---|---|---|---|
| PUT | 8.7 | 8.4 | 7.5 |
| GET | 2.7 | 2.8 | 2.8 |
| GET of an old version | 2.8 | 2.9 | |
| ListObjectsV2 | 3.4 | 3.4 | 3.4 |
| ListObjectVersions, 2 entries | 5.4 | 4.9 | |
| Removal of the latest version | 46 | 45 | |

32 connections overwrite one key 679 times a second with versioning, and 1,085 times without (one run of 8 s each): overtaken writes refresh the head.

## Clients

[ceph/s3-tests](https://github.com/ceph/s3-tests) at 5b39871: 136 tests, selected by name, of versioning, object lock, GetObjectAttributes, lifecycle without transitions and
conditional deletions. With `lifecycle_day_length` at 10 s, 117 pass, and the three that compare `x-amz-expiration` with real days pass without that setting. All of object lock pass.

| Failures | Reason |
|---|---|
| 7 | A conditional deletion of an absent key or a delete marker. They are marked `fails_on_aws` |
| 5 | They write with `If-None-Match: ETAG`, which gets 501 |
| 2 | They expect `x-amz-delete-marker: false` on a 404 |
| 1 | `get_multipart_checksum_object_attributes` expects the part count after the checksum, and then the parts' checksums |
| 1 | `lifecycle_expiration_date` lists its expired object after setting the rule. The pass had removed it by then |

| Client | Seen to work |
|---|---|
| rclone | `copy --s3-version-at` after a mistaken `sync` |
| mc 2025-08-13 | `version`, `undo`, `retention`, `legalhold`, `ilm`, `rb --force` |
| OpenTofu 1.11.5, AWS provider 6.46.0 | A bucket with versioning, lock and lifecycle resources: `apply`, a `plan` without changes, `destroy`. The provider matches the text of `InvalidBucketState`, so that message is S3's |

## Open

- Each rule above whose absence no test detects needs a scripted scenario, and the model needs the built variants.
- If an owner pulls the record of a removed version from one that has missed the link, and the pull ends before the removal, it shows that version until its next pull ([L46](bug-L107-removed-version-returns.md)).
- Under contention on one name, about 90 of 3,800 tag changes and removals got the 503 of a delayed write, with no fault ([G23](bug-G23-contended-version-change-is-refused.md)).
- With two clients that keep changing the tags and the ACL of a name, a PUT and the removal of that version take 0.7 s together, against 54 ms alone.
- A 404 lacks the delete marker's headers if that marker is removed during the request: the gateway reads it separately.
- Removals need Paxos, so a full cluster can refuse them as it does conditional deletions (H1). That is untested.
- The simulation has no multipart uploads, retention dates or lifecycle under faults in the versioned bucket.
- Versioned buckets are not re-encoded into long runs. `dodeca object locate` takes no version id. Parts keep no checksums for GetObjectAttributes.
