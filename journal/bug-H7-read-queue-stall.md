# H7: a read queue marked all nodes down as stalled

## How it showed

An independent model-run test of known leads ran `key create` and 4,000 cold GETs on modelled hard disks. All 12 nodes reported `DISK_STALLED`, and a PUT got 503.

## Cause

A key change makes each node replace `map.journal` and open it again. That `open` waited in the queue of the two threads that read blocks, and the
map archive counted the wait as a write without progress.

## Fix

Opens and directory listings have threads of their own. No other step of a write uses the readers' queue.

## Tests

`DiskFaultTest.OpensAndReadsShareNoQueue`.

## Cost

Up to two more threads per directory.
