# The quiet windows became slower

**Problem.** [Aligned sends](aligned-sends.md), [batched writes](node-write-path.md) and [read copies](read-copies.md) were each chosen by CPU time per request, mostly on a busy machine.
The first whole cycles on an idle one showed that together they raise the p99, which is the score.

| 35,000 requests/s, one gateway, seeds 71 to 73, alternating | 4c48f4f | 4b671971 |
|---|---|---|
| Worst window p99, ms | 573; 598; 307 | 471; 492; 1,024 |
| Best window's p99 of writes, ms | 46; 48; 49 | 70; 66; 68 |
| Best window's p99 of reads, ms | 27; 22; 23 | 35; 36; 35 |
| Plan moved | 80%; 59%; 79% | 60%; 46%; 46% |
| Back to 12 pieces, s | 16.6; 14.2; 14.1 | 8.1; 7.4; 8.0 |
| CPU us per request, whole machine | 685; 626; 628 | 614; 586; 596 |
| Disk MB/s | 414; 414; 429 | 468; 459; 454 |

No run of either counts. 4c48f4f also has the sync shortcut for this machine's ext4 without a journal, which saves a third of the disk requests.

## Which change costs what

`./dev bench steady-load --rate 35000 --duration 40` on another idle 32-core machine, with one line changed per rule, in turns. Each entry is one run, and a p99 is that of its best window.
The last rows have too few runs for a claim.

| Build | Read p99, ms | Write p99, ms | Gateway us | Node us | Stolen cores |
|---|---|---|---|---|---|
| 9a00ba7f, before the changes | 19; 21; 20 | 51; 50; 46 | 158; 165; 164 | 293; 301; 293 | 0.3; 0.3; 0.1 |
| 7ce033ff | 38; 35; 35 | 78; 71; 61 | 165; 159; 166 | 280; 270; 276 | 3.0; 0.6; 1.1 |
| 7ce033ff without aligned sends and the gateway's ticks | 28; 27; 25 | 56; 61; 52 | 177; 176; 166 | 279; 276; 258 | 0.1; 0.3; 0.1 |
| The same, and without inline commits and commits on the grid | 27; 30 | 55; 71 | 193; 198 | 311; 312 | 0.2; 2.5 |
| 7ce033ff without inline commits | 35 | 80 | 157 | 289 | 2.1 |
| The same, and without the hysteresis of the poll interval | 33 | 71 | 155 | 278 | 0.5 |

**With one gateway, aligned sends add about 8 ms to the p99 of reads and 15 ms to that of writes, and save it about 10 us.** With four gateways they save about 100 us, so removing them is a trade-off.
The rest of the reads' increase is not attributed. Our first guesses were the inline commits and the hysteresis, but removing them did not help in one run each.

**Not built.** A relay thread could align its sends only while it exceeds its budget of messages. Such changes should be judged by the p99 of whole cycles, since CPU time alone hid this.
The rebalance slows down when the clients' latency rises, which may explain the smaller share of the plan.
