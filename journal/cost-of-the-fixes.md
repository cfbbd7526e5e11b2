# What the correctness fixes cost

This compares release 0.2.0 (5931e3a) with ba2318a, which has the fixes. The last three sections have later commits.

- **The maintenance cycle had a higher p99 at 491ce59:** the median of the worst window was 414 ms against 287 ms. The ranges
  overlap, the disk was slow, and five of the six runs do not count, including all three of 491ce59. So these runs neither establish nor
  exclude a regression. No request failed. The earlier ba2318a showed no regression, with two of three runs counting for each commit.
- **Peak throughput was lower at e33b288:** the median by 9% for small-put and by 6% for large-get, in three runs each. The ranges of
  large-get overlap. The medians were lower by 10% and 14% at ba2318a, and by 6% and 0% at caf3193. No profile was taken, and no
  single fix was measured.

## Method

The machine is a virtual one with 32 AMD EPYC vCPUs, 128 GiB and an ext4 disk, which every process shares. It ran nothing else, but
its host has other tenants. The commits ran alternately, in the order of the tables, without a warm-up. Each run was:

```sh
./dev bench maintenance-cycle --nodes-per-rack 20 --rate 35000 --seed 31 --output cycle.json
./dev bench throughput --no-gateway-cache --duration 10 --workload small-put
./dev bench throughput --no-gateway-cache --duration 10 --workload large-get
```

`./dev bench maintenance-cycle --help` built each commit beforehand. "Steal" is the time for which the vCPUs, summed, waited for the
host during all commands of a run. "Probe sync" is an independent probe's mean sync time in its slowest 10 s window.

## The maintenance cycle

In all six runs, none of the 3,150,000 requests failed or returned wrong or stale data, 0 bytes were rebuilt and the audit passed.
No run kept the p99 within 50 ms in every window.

| Run | Commit | Worst window p99, ms | Longest wait, ms | Leases granted, s | Unsafe lease refused, ms | Plan moved | Back to 12 pieces, s | Counts | Probe sync, ms | Steal, s |
|--:|---|--:|--:|---|--:|--:|--:|---|--:|--:|
| 1 | 5931e3a | 2,720 | 2,891 | 1.71; 1.38 | 89 | 53.1% | 17.1 | no | 63.1 | 162 |
| 2 | ba2318a | 234 | 312 | 1.38; 1.33 | 49 | 58.3% | 12.7 | no | 16.1 | 2 |
| 3 | 5931e3a | 95 | 261 | 1.33; 1.34 | 45 | 99.4% | 13.1 | yes | 3.2 | 7 |
| 4 | ba2318a | 81 | 180 | 1.34; 1.34 | 58 | 99.5% | 14.9 | yes | 3.4 | 16 |
| 5 | 5931e3a | 84 | 278 | 1.41; 1.39 | 51 | 99.4% | 14.2 | yes | 3.1 | 19 |
| 6 | ba2318a | 92 | 155 | 1.39; 1.33 | 43 | 99.4% | 13.6 | yes | 2.8 | 2 |

Runs 1 and 2 do not count because the rebalance moved less than 90% of its plan. In both, the window with the worst p99 is
the one with the slowest probe sync.

## Throughput

These are closed loops on 12 nodes: PUTs of 4 KiB, and GETs of 16 MiB. No request failed. Run 6 omitted both, to stay within the
time allotted on the machine. CPU time is in us per request, for the gateway, the nodes and the load generator.

| Run | Commit | small-put/s | p99, ms | CPU time | large-get/s | p99, ms | CPU time |
|--:|---|--:|--:|---|--:|--:|---|
| 1 | 5931e3a | 22,731 | 20.5 | 256; 498; 79 | 793 | 62.0 | 14,728; 7,759; 7,727 |
| 2 | ba2318a | 21,550 | 20.5 | 285; 523; 82 | 702 | 72.7 | 16,795; 8,342; 8,426 |
| 3 | 5931e3a | 21,171 | 21.8 | 274; 522; 84 | 721 | 68.6 | 16,155; 8,308; 8,118 |
| 4 | ba2318a | 19,370 | 25.1 | 311; 573; 89 | 657 | 76.8 | 17,779; 8,636; 8,534 |
| 5 | 5931e3a | 23,095 | 19.7 | 252; 481; 78 | 789 | 59.9 | 14,887; 7,858; 7,660 |

| Change of the median | small-put | large-get |
|---|--:|--:|
| Requests/s | -10% | -14% |
| Gateway's CPU time | +16% | +16% |
| Nodes' CPU time | +10% | +8% |
| Load generator's CPU time | +8% | +10% |

The load generator's code is the same in both commits, and the rates of 5931e3a alone vary by 9 to 10%, so the host may account for
part of the difference. For small-put, however, the gateway used 3.5 times the load generator's CPU time in both runs with the fixes,
and 3.2 to 3.3 times without them. For large-get, that ratio was 2.0 to 2.1 against 1.9 to 2.0.

## Throughput of caf3193

The two `throughput` commands ran again, alternately and three times each, on the same kind of machine. No request failed.

| Workload | 5931e3a, requests/s | caf3193, requests/s | Change of the median |
|---|---|---|--:|
| small-put | 18,736 (37 s of steal); 23,108; 24,075 | 20,625; 21,751; 22,150 | -6% |
| large-get | 774; 813; 801 | 799; 797; 813 | 0% |

So the host probably caused the earlier difference of large-get.

## Throughput of e33b288

The two `throughput` commands ran again, alternately and three times each. No request failed.

| Workload | 5931e3a, requests/s | e33b288, requests/s | Change of the median |
|---|---|---|--:|
| small-put | 22,170; 20,991; 22,078 | 19,991; 20,170; 20,406 | -9% |
| large-get | 714; 678; 705 | 665; 662; 750 | -6% |

## The maintenance cycle of 491ce59

The `maintenance-cycle` command ran again, without `--output`, alternately and three times each. In all six runs, none of the
3,150,000 requests failed or returned wrong or stale data, 0 bytes were rebuilt and the audit passed. No run kept the p99 within
50 ms in every window.

| Run | Commit | Worst window p99, ms | Longest wait, ms | Leases granted, s | Unsafe lease refused, ms | Plan moved | Back to 12 pieces, s | Counts | Probe sync, ms | Steal, s |
|--:|---|--:|--:|---|--:|--:|--:|---|--:|--:|
| 1 | 5931e3a | 287 | 435 | 1.66; 1.67 | 84 | 41.9% | 17.4 | no | 25.0 | 54 |
| 2 | 491ce59 | 270 | 332 | 1.17; 1.43 | 90 | 49.7% | 15.4 | no | 19.1 | 41 |
| 3 | 5931e3a | 295 | 387 | 1.38; 1.41 | 81 | 91.0% | 14.5 | yes | 10.1 | 267 |
| 4 | 491ce59 | 500 | 576 | 1.40; 1.42 | 62 | 80.5% | 15.2 | no | 14.1 | 81 |
| 5 | 5931e3a | 260 | 331 | 1.38; 2.07 | 42 | 55.8% | 12.5 | no | 19.7 | 15 |
| 6 | 491ce59 | 414 | 492 | 1.45; 1.51 | 58 | 41.9% | 14.3 | no | 34.3 | 45 |

Only run 3 counts: in the others, the rebalance moved less than 90% of its plan. Over all runs, the median of the worst window p99
was 414 ms for 491ce59 and 287 ms for 5931e3a (+44%), and the ranges overlap. The probe sync was 10 to 34 ms, against about 3 ms in the
earlier runs that count, in which 5931e3a had a worst window p99 of 84 and 95 ms. These runs neither establish nor exclude a regression.
