# Placement planner

## Problem

Adding a 13th rack to 240 nodes must move at most 1.02 times the minimum and leave each node within 2% of its share.
The constraint is tight: the new rack needs a slot in 3,781 of 4,096 groups and may have only one in each. Racks and
nodes may be unequal, there may be fewer than 12 racks, and 1,000 nodes must plan in well under a second.

## Options

| Option | Outcome |
|---|---|
| Hashing (rendezvous or CRUSH) | Not built. A node's 189 slots would have a standard deviation of about 7% (calculated) |
| Exact minimum-cost flow: group, (group, rack), node | Built only as a throwaway reference. The graph has groups x nodes edges, 16 million at full size, and cannot express the parity ratio or the spread of sources |
| Greedy moves from the fullest to the emptiest node | Enough for equal racks, but not in general: see below |
| Greedy moves, then augmenting paths on the implicit flow graph | Chosen |

## Design

- **Shares** come from two nested bisections: capacity-proportional, clamped per rack to the piece counts of an even
  spread and per node to one slot per group. A rack has a lower bound too; otherwise 5 racks could hold 3+3+3+3+0.
- **The first table** uses systematic sampling over the remaining quotas. One mechanism gives the rack spread, distinct
  nodes and exact quotas, with no repair pass.
- **A rebalance** treats a group as a set of nodes, and each newcomer as one move. Forced moves come first. Then come
  chains that add no move, direct moves, and chains that add moves. The search counts a saved move as 0 instead of -1
  and uses each group once per chain, so it is not provably optimal.
- **Any order is safe** because a group's moves are paired within racks at the end: no rack both gains and loses.
- **Lost slots** are planned as if they moved and are then dropped from the plan, so that the shares leave room for
  the rebuild.

## Measurements

Release build, one core of an AMD EPYC virtual machine with other load, one run each, by a throwaway program on the
helpers of `planner_test.cc`. The random clusters are 300 seeds of its generator with 64 groups: 1 to 16 racks of
unequal nodes, then 1 to 4 additions, drains or capacity changes. The last two columns are for 12 x 20 + 20 nodes.

| Variant | Random clusters left unbalanced | Balanced, but above the exact minimum | Sources per new node | Largest parity error |
|---|---|---|---|---|
| As built | 0 | 0 (33,130 moves in both) | 122 to 143 | 1 slot |
| No chains | 46 | 54 | 122 to 143 | 1 slot |
| No noise in the tie-break | 0 | 0 | 19 to 22 | 1 slot |
| No preference for data or parity | 0 | 0 | 122 to 143 | 13 slots |

| Change, 16,384 groups | Moves | Time |
|---|---|---|
| 49 x 20 plus one rack | 3,920 | 28 ms |
| 50 x 20, drain one rack | 3,933 | 21 ms |
| 50 x 20, rebuild one rack | 3,933 | 21 ms |
| 25 x 20 plus 25 racks | 98,108 | 277 ms |
| 6 x 80 plus 6 racks | 98,304 | 220 ms |

The largest parity error seen was 3.3 slots, where nearly every group has to move one piece (11 racks plus one, and an
oversized 13th rack). Chains ignore the kind of slot.

## Adding one rack

These figures predate the spread over hosts. The minimum is the new rack's share. Times are single runs of the release build on one
core of an AMD EPYC virtual machine with other load. `build/release/map_test --gtest_filter='Rebalance*'` checks the
bounds on moves and balance.

| Racks x nodes, before | Groups | Moves | Minimum | Largest deviation from a share | First table | Rebalance plan |
|---|---|---|---|---|---|---|
| 12 x 20 | 4,096 | 3,780 | 3,780.9 | 0.50% | 8 ms | 6 ms |
| 12 x 3 | 4,096 | 3,780 | 3,780.9 | 0.05% | 3 ms | 4 ms |
| 12 x 3 | 256 | 234 | 236.3 | 0.98% | under 1 ms | under 1 ms |
| 12 x 1 | 4,096 | 3,780 | 3,780.9 | 0.02% | 3 ms | 5 ms |
| 49 x 20 | 16,384 | 3,920 | 3,932.2 | 0.31% | 34 ms | 28 ms |

Moves are below the minimum because new nodes stop at their share rounded down. The deviation is under one slot, so
staying within 2% needs 50 slots per node: choose at least 4.2 groups per node of the largest expected cluster.

## Hosts within a rack

With 4 racks of 3 hosts with 3 disks, some groups had 3 pieces on one host, so one host's failure stopped their writes.

| Option | Outcome |
|---|---|
| Tell operators to name each host a rack | Not enough: a real rack could then hold more than its 3 pieces once there are over 12 hosts |
| A lower and an upper piece count per host, as for racks | Not built. The lower bound adds moves and does not change the worst host |
| Only an upper count per host, the lowest at which the rack reaches its own | Chosen. It never binds with 12 or more racks |

The shares got a third bisection, and the sampler a third level. Both reduce to the former ones if a rack is one host, or if each
node is. Moves are paired within hosts before racks. 800 random clusters with 1 to 6 hosts per rack all end balanced, and
repairing a table of 4 x 9 nodes that ignored hosts takes exactly one move per excess piece. A rebuild only prefers an unused
host: after the loss of a whole host, 12 pieces with two on one host are safer than 11.

## Wrong guesses

- An oversized new rack was expected to take all 4,096 groups. It takes 4,080: its 40 nodes are within one slot of
  their share of 102.4 at 102, and further moves would buy nothing.
- The first version computed the spread from the eligible nodes alone. With one of 12 racks out, that allows two pieces
  per rack, so a rebalance could have done what only an operator may order. Such moves are now dropped.
