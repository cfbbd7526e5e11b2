# G7: with flash, empty objects exceeded the quota

## How it showed

An independent model-run test of the store took a node with a fast directory to 127% of `capacity` with empty objects.

## Cause

The admission compared the total of both directories with `capacity` only for records with blocks.

## Fix

It does so for every record, with the same exceptions as without flash. The same input now ends at 96%.

## Tests

`StoreTest.EmptyObjectsStayWithinTheCapacityBesideAFastDirectory`.

## Cost

None.
