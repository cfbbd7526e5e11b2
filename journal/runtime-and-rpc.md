# Runtime and RPC

## Problem

260 node processes share one 32-core machine, with about 150,000 connections between them. Wake-ups
and system calls dominate the cost of a small request. The same code must also run in a
deterministic simulator that can crash a process at any suspension point.

## Decisions

The alternatives in this section were rejected by reasoning. Only the chosen designs were built.

**Own `Task` and `TaskScope`, not Asio awaitables.** Asio cancels cooperatively: a cancelled coroutine
resumes and can still act. A simulated crash must run no further code, so here cancellation destroys
the coroutine frames, and every wait list is intrusive and unlinks itself. The core is about 200
lines and keeps Asio's templates out of every translation unit (an earlier experiment took 4 s to
compile a small Asio file, and 26 s with Beast). The cost: a task must not destroy its own scope, and
a blocking call must own its buffers because its caller may disappear.

**Boost.PFR serialization, not protobuf.** The domain structs, with their strong id types, are the
messages, so there is no schema compiler and no conversion layer. `Buffer` fields are referenced on
send and sliced on receive. Structs evolve by appending fields. The cost: no generated code for other
languages, and no tool notices a reordered field. Speed was not the reason: protobuf encoded 9 fields
in 52 ns in an earlier experiment.

**Plain edge-triggered epoll, not Asio's reactor.** Asio's completion handlers need extra state to
outlive a destroyed coroutine. With epoll, a descriptor is registered once and a short read counts as
drained, which saves the read that returns `EAGAIN`. The exception is a hang-up that arrives with the
last bytes: no further event follows, so the descriptor stays readable.

**Writes wait for an empty ready queue.** A writer that is merely appended to the ready queue misses
the tasks that become ready behind it. `wait_for_ready_tasks` is a second queue of lower priority.

**Input before timers.** After a pause of the process, a reply that has arrived beats its timeout.

**One receive buffer per thread.** A read of 16 KiB or more is a slice of a shared 256 KiB allocation.
A smaller one is copied, so that a retained heartbeat does not keep 256 KiB alive. A frame that spans
reads is copied once more, into its own allocation.

**The server rejects per method instead of pausing the connection.** With one budget per connection,
parked long polls would block other methods, and a connection that is not read cannot answer a ping.

**Pings on demand.** Periodic pings on 150,000 connections cost CPU while idle. Silence alone cannot
tell a long poll from a half-open connection, so a timeout sends a ping, which needs no handler. The
limit: a peer whose disk is stalled answers pings, so callers still have to hedge.

**Threads for blocking disk calls, not io_uring,** which some kernels and containers disable. A
directory starts up to 6 write threads and 2 read threads on demand, and an index one flush thread.
Cached reads run inline with `RWF_NOWAIT`. Closing a directory joins its threads before it releases
the lock, so a cancelled write cannot land after the next open.

**TLS with a pre-shared key** needs no certificates or rotation of them. `encrypts_loopback` is off
because loopback traffic never leaves the machine; the table shows what it costs.

## Measurements

A scratch program forks an echo server. Its client keeps N calls in flight for 2 s and compares every
reply. Loopback, clang-19 `-O2`, 32-core AMD EPYC virtual machine with other load (load average 3 to
8). Ranges of three runs; CPU time is from `getrusage`.

| Payload | In flight | Variant | Calls/s | Client CPU per call | Server CPU per call |
|---|---|---|---|---|---|
| 100 B | 1 | | 9,900-11,800 | 33-43 us | 39-42 us |
| 100 B | 1 | both on one core | 44,000-44,700 | 11.4-11.6 us | 11.0-11.2 us |
| 100 B | 64 | | 366,000-383,000 | 1.3-1.4 us | 1.1-1.2 us |
| 100 B | 64 | jemalloc | 398,000-401,000 | 1.2-1.3 us | 1.0 us |
| 100 B | 64 | TLS | 309,000-358,000 | 1.4-1.6 us | 1.2-1.4 us |
| 1 MiB | 8 | | 1,020-1,100 | 850-950 us | 760-860 us |
| 1 MiB | 8 | jemalloc | 1,160-1,390 | 720-820 us | 630-670 us |
| 1 MiB | 8 | TLS | 420-440 | 1,800-2,400 us | 1,900-2,400 us |

- `strace -c` of the client at 64 in flight: 206,400 calls took 3,227 `sendmsg`, 3,226 `recvfrom` and
  3,227 `epoll_wait`, with no `EAGAIN`. That is one of each per batch.
- An unbatched call costs about 30 times the CPU of a batched one, and 3 times more across two idle
  cores than on one. Batch size and wake-ups will decide the cluster's throughput.
- 2,000 idle connections hold 7.1 kB of heap each, both ends and the client object together, or 44 kB
  with TLS. Extrapolated to 150,000 plain connections: 1.1 GB, without the kernel's share.

## Failures and wrong guesses

- `SSL_VERIFY_PEER` on the shared context made every handshake fail, although both keys matched. It
  belongs on the client only. The wrong-key tests passed throughout; the transfer tests found it.
- A payload that began exactly at a read boundary was copied. A test of buffer addresses found it.
- We guessed that glibc returning memory to the kernel dominated the 1 MiB case. Disabling that gave
  1,290-1,320 calls/s against 1,090-1,200, so it is a minor part. The remainder is not profiled.
