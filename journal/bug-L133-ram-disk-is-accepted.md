# L133: a node accepted a file system on a RAM disk

**Found by** a model's reading of [the checks at the start](storage-defaults.md), which examined only the file system and its mount.

**Fix.** A deployed node or monitor also refuses a `brd` or `zram` device, a partition of one, and a volume that has one below it.
A model-run review found that this missed Btrfs, whose files have an anonymous device, and a loop device whose file is in memory. The check now follows both.

**Test.** The cases `zram` and `volume-on-ram-disk` of `test_unsafe_mounts.py`. They replace `/sys/dev/block` in a private namespace, so no real RAM disk was tested.
`loop-on-tmpfs` is real. Btrfs on a loop device was run once, and was refused on tmpfs and accepted on a disk; the tests have no `mkfs.btrfs`.

**Not detected.** A device that ignores flushes answers like one with a protected cache. The file below a loop device is not examined if it was deleted or is in another mount namespace.
