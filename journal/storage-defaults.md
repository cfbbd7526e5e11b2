# The storage defaults and RocksDB: verdicts on a review

A model-made design review of 4c48f4f listed caveats of the manual, and suspected mismatches with libraries. These are its points about a node's disk.

## Mounts that lose synced data

Only ext4 without a journal was refused. A deployed node or monitor now also refuses tmpfs, ramfs, `nobarrier` and a volatile overlay.

| Source of the options | Outcome |
|---|---|
| `/proc/self/mountinfo` alone | Rejected by reading: ext4 omits the defaults of its superblock there, which `tune2fs -o nobarrier` sets |
| `/proc/fs/ext4/DEVICE/options` for ext4, and `mountinfo` by mount id for the others | Chosen |

16 of the 24 cases of `test_unsafe_mounts.py` fail with release 0.3.0; the others are controls and ext4 without a journal. Btrfs and F2FS are not tested. A RAM disk, or a device that
ignores flushes, is not detected.

## The sync through the top directory

[That shortcut](group-commit.md) served only ext4 without a journal, which no deployed daemon accepts. It is deleted, so local clusters sync as deployed ones do. `test_power_loss.py`
still passes on that file system.

These are microseconds of CPU time per record from `store_bench store`, in three alternating runs. The machine had 32 virtual cores, ext4 without a journal and a load average of 43.

| | With the shortcut | Without |
|---|---|---|
| New key: event loop; other threads | 5.5 to 6.4; 5.9 to 6.5 | 5.0 to 5.7; 5.8 to 6.2 |
| Cold new key: event loop; other threads | 173 to 203; 264 to 308 | 174 to 195; 298 to 317 |

No difference exceeds the noise. That benchmark shows no latency, and other programs' writes drowned a direct timing of the two calls: their medians were 0.1 to 2.8 ms each, in either order.
The earlier measurement on an idle machine stands: with 240 nodes on one such file system, the median PUT took 42 ms instead of 31.

## RocksDB 7.8.3

| Point | Its source says | Verdict |
|---|---|---|
| `is_read_error` matches message text | `IOError` in `env/io_posix.cc` keeps `errno` only as text, except for `ENOSPC`, `ENOENT` and `ESTALE` | No other way exists. The list lacked the failures of `stat`, `opendir` and `readdir`, after which a node exited at every start instead of rebuilding its index. **Fixed** |
| An empty value counts as a cache miss | `options.h` promises `Incomplete`, but `TableCache::Get` returns success with an empty value for a file that is not open. Pull request 12443 corrected that in 2024 | The code is right, and is needed |
| Level 0 is unbounded | `GetWriteStallConditionAndCause` stops writes at the trigger until a compaction has run | Kept. On a full file system that never happens, and the store frees space only after a flush; see [the audit](platform-assumptions.md#other-faults). It costs read time, and no answer |
| `max_open_files` is 2,048 under a limit of 1,024 | `SanitizeOptions` reduces it to the whole limit, and the table cache takes all but 10 | Confirmed: from about 50 GiB of index (calculated), the node would run out of descriptors and exit. **Fixed**: a quarter of the limit |

## Caveats of the manual

| Caveat | By default | Verdict |
|---|---|---|
| Collection is not logged, so `accept_unverified_indexes` can revive deleted keys | The setting is off, and a group whose 12 indexes are all lost stays closed | Kept. A logged horizon would not help: the rebuild lacks the compacted tombstone that made a version obsolete |
| `dodeca audit` has no rate limit | It slows clients, and only when an operator runs it | Kept; it belongs to a budget of disk time |
| One closed group fails every listing | A listing fails, instead of omitting keys | Right as it is |
| One stopped owner blocks its groups' checkpoints | Tombstones wait until it returns or is rebuilt. They are what corrects its old versions | Right as it is |
| A disk that misses 4,096 bucket deletions keeps older records | **Worse than documented.** In the simulator, the returning owner spread them to all 12. The others had freed the pieces, so the health was critical and the audit failed, for a lost object that no request can delete | **Fixed** |

Once the map's list is full, a node drops the stored buckets that the latest map does not name, and pulls no old record of them. `ForgottenBucketTest` covers it. Its first version
made the 4,096 deletions, which took 76 s of CPU time, so it now edits the monitors' state.

| Option | Outcome, by reading |
|---|---|
| Always drop the buckets that the map lacks | Monitors that were recovered from an old map would make the nodes erase the newer buckets |
| The monitors keep an entry until every node has dropped its bucket | It needs a report from each node and a new feature version, and a dead node makes the map grow |
| Only refuse to pull such records | The hashes of the owners would differ forever |
