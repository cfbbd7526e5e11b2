# The time of CI

**Problem.** The stages ran one after the other, and every run linted every source.

| Change | Measured on 32 cores |
|---|---|
| The stages run concurrently, and clang-tidy's results are cached by the hash of a source's inputs | 19 min, without caches |
| Unit tests compile at `-O0` | One file under ASan takes 7.3 s instead of 17.3 s; `-O1` takes 17.0 s |
| Both, with a fifth more tests and mostly warm caches | 14 min, of which the ASan stage takes 13 |

**Rejected: simulation scenarios at `-O0`.** They compile as much faster, but the linker then prefers their unoptimized copies of the inline functions. Eight seeds took 20.5 s instead of 12.6 s.

**Not adopted: a precompiled header.** It saved about a quarter of the product's compile time, but it hides missing includes, which then broke several builds without it.

## Tests with real timeouts run alone

Two submissions that had passed were refused, and the output ended with the linter's log. With a warm compiler cache, 64 simulations ran beside 11 clusters, and the slowest ASan cases took up to 414 s of their 900 s.

- The stages that only compute run first, concurrently. Their timeouts only end hangs: 45 minutes per test, and 10 minutes of CPU time, not of wall time, per seed. Each of the 48 seeds with tails is a test case.
- The stages with sockets and processes follow one at a time.
- The last 12 lines come from the JUnit reports, and name each failed test with its error.

## Restored tests

| Test | Restored |
|---|---|
| `start_writes_of_each_kind` | A stall of 0.5 s, not 1.1 s |
| `test_multipart_races.py` | At least 150 races, not 40. They are seeded, and go on until each side has won |
| `LeaderStaysIf*`, `LeadershipMovesOnce*` | The Raft term, besides the leaders' names |
| `ContendedUploadTest` | An abort. It needs a ballot, so it ends after the contention. A first limit of 600 ms was a guess, and it took 631 ms; the limit now follows from the pacer's rule |
