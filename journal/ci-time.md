# The time of CI

**Problem.** The stages ran one after the other, and every run linted every source.

| Change | Measured on 32 cores |
|---|---|
| The stages run concurrently, and clang-tidy's results are cached by the hash of a source's inputs | 19 min, without caches |
| Unit tests compile at `-O0` | One file under ASan takes 7.3 s instead of 17.3 s; `-O1` takes 17.0 s |
| Both, with a fifth more tests and mostly warm caches | 14 min, of which the ASan stage takes 13 |

**Rejected: simulation scenarios at `-O0`.** They compile as much faster, but the linker then prefers their unoptimized copies of the inline functions. Eight seeds took 20.5 s instead of 12.6 s.

**Not adopted: a precompiled header.** It saved about a quarter of the product's compile time, but it hides missing includes, which then broke several builds without it.
