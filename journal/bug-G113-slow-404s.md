# G113: two slow 404s that fixes have introduced (open)

**Found by** model-run reviews. Neither has a test, and the earlier bugs were worse.

| Trigger | Outcome | Cause |
|---|---|---|
| Another program keeps the nodes' file systems full | DeleteBucket deletes the bucket, and gets `NoSuchBucket` after seconds, in 2 of 2 runs | Since the fix of M34, the reply waits until the nodes have stored the map. The repetition after that failure finds no bucket |
| The monitors have no majority, and the removal of a delete marker was interrupted | A GET takes 3 s for the right 404, for 27 of 40 keys | Since the fix of [L136](bug-L136-head-after-an-interrupted-change.md), it tries to refresh the head |
