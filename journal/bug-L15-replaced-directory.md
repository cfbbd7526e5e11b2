# L15: a replaced directory acknowledged writes

## How it showed

An independent model-run test of known leads replaced a running node's directory. The node acknowledged 49 more PUTs within 0.29 s, and the first had 9 pieces.

## Cause

The log wrote through open descriptors, and the path of `identity` was checked only at each heartbeat and new segment.

## Fix

The log checks it after each batch is durable, and before it acknowledges the batch.

## Tests

`StoreReadErrorTest.ReplacedDirectoryAcknowledgesNoWrite`.

## Cost

Two `stat` calls per batch and directory, on the event loop.
