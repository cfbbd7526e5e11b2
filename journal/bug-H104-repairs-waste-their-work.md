# H104: repairs waste their work

**Open. Found by** model-run testers of repairs and of large objects, on 0.4.0.

| How it shows | Suspected cause |
|---|---|
| One full node with a backlog of 130 MiB makes an idle cluster move 340 to 400 MB/s without end. No throttle or counter sees it | `BlockTransfer::start_batch` fetches before anything checks for space, and every group repeats that after 3 s |
| With a bucket deletion every 2 s, the drain of a hard disk moves 48 of 320 MiB in 76 s, and reads 2.8 GiB | Each deletion fences all groups, and `PieceSource` discards what it has read for a stale request |
| With 400 linked copies of an object, moving 7.5 MiB reads 3 GiB | The read-back verifies a blob once for each record that links it |
| A node returns from a lease, and decodes all pieces of a bucket that was renamed by copies meanwhile | It frees the deleted bucket before it has pulled the tails that link its blobs |

**Test.** `test_move_reads_a_linked_piece_once` is an expected failure: the nodes read 189 MiB to move 4 MiB. The other three have none.
