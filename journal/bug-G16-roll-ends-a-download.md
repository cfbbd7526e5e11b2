# G16: a fast roll ended the download of a large, overwritten object

**Found by** an independent model-run test of the clients, in 3 of 3 runs. Its script passed once with the fix.

**Symptom.** A GET of 10 GiB closed after 45 MiB when its key was overwritten and a roll restarted one node per second.

**Cause.** A restart dropped the retained blobs, and the gateway could not restore 1.25 GiB per node in that time.

| Option | Outcome, by reading |
|---|---|
| A lease waits for restorations | The monitors would need a report from every gateway, and one download would slow each wave |
| Log the retention | A record per overwrite, and a new format |
| A clean stop enters the retained blobs into the index, as unlinked blobs of epoch 0 | Chosen. Release 0.2 reads such rows too |

**Fix.** After the start, the collection frees these blobs, which retains them again. A stop keeps at most 32,768: the renewed ones, and then those of 8 or more rows.
A gateway renews as soon as it learns of the overwrite, which the first restart makes it check. After a crash or a move, it still restores the rows itself.

**Test.** `LongTransferTest.DownloadOfAnOverwrittenObjectSpansAStopOfAllOwners`. Its first version stopped the owners before the notice of the overwrite, so
nothing was freed and the download passed without the fix.

**Cost.** One index lookup per such blob during a stop. Their bytes count as live until the owner has synced.
Each clean restart also gives a large blob another 30 s without a reader: in an independent model-run test, a node that restarted every 20 s still had the piece of a deleted object after 80 s.
Each clean restart also begins their 30 s of retention again. In an independent model-run test, a node that restarted every 20 s still had its pieces of an unread, deleted object after 80 s.
