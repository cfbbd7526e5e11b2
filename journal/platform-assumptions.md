# What the code assumes about Linux, RocksDB, ISA-L and OpenSSL

## Problem

The simulator tests the code against our own model of a disk and an index. A wrong belief about the real ones is
in both, so no seed finds it. An audit read the code against these sources:

| Subject | Source |
|---|---|
| ext4, direct I/O | Debian's Linux 6.1.197 and 6.12.124: `fs/ext4/{fsync,file,inode,sysfs}.c`, `fs/iomap/direct-io.c` |
| System calls | man-pages 6.03: `fsync(2)`, `sendfile(2)`, `epoll(7)` |
| RocksDB 7.8.3 | `db_impl_compaction_flush.cc`, `error_handler.cc`, `sst_file_manager_impl.cc` |
| ISA-L 2.30 | Its headers and x86 kernels, and the release notes up to 2.32.1 |
| OpenSSL 3.0 | `SSL_get_error`, `SSL_shutdown`, `SSL_key_update`, `SSL_CTX_set_psk_client_callback` |

The product uses neither io_uring, AIO nor a compaction filter.

## A sync on ext4 without a journal

[The write journal](group-commit.md) assumed that there every `fdatasync` ends with a flush of the disk's cache. In
6.12, `ext4_fsync_nojournal` does that. **In 6.1, Debian 12's kernel, it returns early for a clean inode, with no
flush.** A scratch program under QEMU counted a virtio disk's flushes per 100 operations:

| Operation | 6.1, no journal | 6.12, no journal | Either, with a journal |
|---|---|---|---|
| Direct overwrite, `fdatasync` of the top directory | **0** | 100 | Not used |
| Direct overwrite, `fdatasync` of the file | **0** | 100 | 100 |
| Append, `fdatasync` | 100 | 100 | 200 |
| Rename, `fsync` of the directory | **0** | 100 | 200 |

The first idea was to sync the journal itself on old kernels. The second row shows that this changes nothing, and
the last that the Raft log and RocksDB are affected too. A summary of Linux commit 1308255bbf84 (February 2026)
adds that a sync could leave the inode unwritten. 6.12.124 has that fix, but a release name does not reveal it.

| Option | Verdict |
|---|---|
| Probe the device's flush counter | Another process's flush would pass for ours |
| `syncfs` after each sync | Not built. It writes every dirty page of the file system |
| Refuse that file system before Linux 7.1 | Chosen. No sync gets slower, and `tune2fs` adds a journal |

7.1 is a cautious bound from the date of that commit; the first mainline release with it was not confirmed. That bound then stopped four machines with 6.18.44,
so 6.12.124 and 6.18.21 are accepted too, with their successors: the stable history has the fix in 6.18.21. The flush of
6.18 was not counted; 6.12 and 7.3 have it. A daemon on loopback only warns, so that a trial runs anywhere.

The source of the test machine's kernel, 7.3, was not available, so `test_power_loss.py` tests it. A node runs on a
loop device over a FUSE file that keeps writes in memory until a flush. Every write needs that node's acknowledgement,
and afterwards every read needs its piece.

| Run | Result |
|---|---|
| ext4, ext4 without a journal, XFS | Nothing lost |
| The same under 4 writers, keeping a random half of the unflushed pages, 10 cuts each (not committed) | Nothing lost |
| Planted: `nobarrier`, on both kinds of ext4 | The test fails |
| Planted: `fdatasync` of the top directory does nothing, as in 6.1 | It fails without a journal only |

A later kernel could drop the flush again. That test would notice, but the product would not.

## Other faults

Each regression test fails without its fix.

| Assumption | Fact | Fix |
|---|---|---|
| An index flush completes or fails | It waits while one more file would stall writes, and a compaction without room is retried forever. On a 12 MiB tmpfs, the 40th flush hung. Deleting a segment needs a flush | No stall on compactions; 100 flushes then completed. The cost: level 0 grows while compaction lags |
| The reserve file suffices for a start | With a capacity of 1 GiB it had 2 MiB, and the journal can need 4 MiB | It is at least the journal's size plus 512 KiB |
| A torn Raft record is garbage | A file system that does not order data before sizes can expose blocks of the replaced file, whose records had the same salt | A new salt for each file |
| OpenSSL renews TLS 1.3 keys | Only on `SSL_key_update`. RFC 8446 allows about 24 million full records, or 390 GB | An update every 131,072 records. boto3 and Go each read 2.5 GiB across one |
| A certificate that fails to load is invalid | Without a free descriptor, a renewal was never loaded | The load is repeated |
| Unauthenticated connections are few | Only the descriptor limit bounded them | At most 2,048; the oldest is replaced |

`map.journal`, `monitor-identity`, `owner` and `scrub-progress` had no format version, and a `log.journal` of an unknown
version counted as empty, which would have dropped its entries. Each is [checked](../docs/storage-format.md#format-versions) now.

A directory is now synced with `fsync`, as its manual page requires. No test can tell that from `fdatasync` on ext4.

ThreadSanitizer's suppression hid every report with a RocksDB frame. Without it, the index tests gave 9 reports, all
between `MemTable::Add` and a reader of the memtable. Only that function is suppressed now.

## Found correct

- A failed sync is never retried, and a start rewrites the pages that it may have left clean.
- ext4's buffered fallback of a direct write waits for its pages, so the flush covers them.
- A short read exhausts a stream socket for edge-triggered epoll. Receivers verify the bytes of `sendfile`.
- Index batches reach RocksDB in order, and a flush includes the pending one.
- ISA-L's Cauchy matrix is invertible for all 495 choices, which a test enumerates. `ec_encode_data` takes any
  length and alignment, and the CRC matches the check value of CRC-32C.
- OpenSSL's error queue is cleared before each call that is followed by `SSL_get_error`. The BIO accepts every write
  whole. A handshake without the pre-shared key is rejected at both ends.

## Left as it is

- That buffered fallback drops a write error, which the top directory's `fdatasync` does not report. It needs a failed
  page invalidation and a failed write together.
- Nodes keep the S3 secrets, because a monitor recovery takes the keys from them.
- TLS handshakes have no rate limit. No `close_notify` was sent [until later](gateway-defaults-and-dependencies.md).
