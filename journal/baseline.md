# The baseline

The tag `baseline` is commit 5c24af68aaf31e27e8ba662a1c9a6841d93f5478. It is the first whole Dodeca
whose tests all pass on a fresh Debian 12 machine (`./dev test`, 11.5 minutes on 32 cores), and no speed work
precedes it. Later versions are measured against it.

## Figures

`./dev bench maintenance-cycle`, seeds 1, 2 and 3, on a 32-vCPU AMD EPYC virtual machine with one ext4 disk.
All are measured. Every run counted: no error, nothing rebuilt, 98% or more of the plan moved, audit passed.

| Commit | Nodes, requests/s | Worst window p99, ms | Longest wait, ms | Back to 12 pieces, s | Preload, objects/s | Wait for the host's CPUs, s |
|---|---|---|---|---|---|---|
| baseline | 36, 2,000 | 135, 160, 31 | 198, 226, 69 | 2.3, 3.1, 1.1 | 2,296, 2,809, 3,602 | 577, 625, 58 |
| baseline | 240, 500 | 133, 88, 44 | 209, 203, 70 | 1.0, 1.0, 0.7 | 949, 769, 1,001 | 147, 287, 159 |
| 5f34384 | 36, 2,000 | 18, 16, 15 | 29, 32, 38 | 0.8, 0.8, 0.9 | 4,328, 3,888, 4,449 | 20, 104, 22 |
| 5f34384 | 240, 500 | 51, 36, 24 | 132, 80, 57 | 0.8, 0.8, 0.6 | 1,142, 1,185, 1,107 | 143, 60, 33 |

5f34384 was the first candidate; one of its tests failed under UBSan. It lacks the scrub, the nodes' map
journal and the detection of isolated nodes. The two commits were measured at different times, and the host
was much busier for the baseline, so the rows cannot be compared. Rerun the baseline alternately with any
candidate instead of quoting them.

A shorter cycle (`--workload demo --duration 30`, 36 nodes, 2,000 requests/s), run alternately on a quiet host,
showed no regression: the worst window p99 was 12.5, 11.0 and 15.9 ms at 5f34384, and 12.3, 12.9 and 15.9 ms at
the baseline. That points to the host for the 36-node rows. The 240-node rows were not compared this way.
