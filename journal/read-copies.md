# Read copies

## Problem

Each gateway has its own cache, so four gateways missed 14 to 34% of their reads, and each miss cost 8 calls and, on hard disks, 8 seeks.
[The model](read-copies-model.md) has the rules by which the witness vouches for a copy on one node.
