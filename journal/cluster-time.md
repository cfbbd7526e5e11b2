# The clock that dates objects

## Problem

A retention and a lifecycle period ended by the median clock of 8 owners, but began at a date from the writer's own clock. See [L116](bug-L116-one-clock-dates-objects.md).
A writer's clock reaches a key in three ways: the date, the counter of the proposed tag, and the timestamp of the write id. The last two are sent with the stage, and each
bounds the dates of all successors. So the time must be right before the stage.

## Options

None but the last was built. The costs are counted, not measured.

| Option | Cost for each write | Why not |
|---|---|---|
| Read the owners' clocks before each write | A third round | It slows every PUT for a rare fault |
| Take the median of the stage's responses | 10 bytes for each response | The id and the proposal of a clock that is ahead are already stored |
| Take the monitors' clocks from the majority probe | None | The probe follows the stage too, and a quorum of 3 monitors is 2, which has no median |
| Sample the nodes periodically | None | A suspended virtual machine stops both of its clocks, so its first writes would use an old sample |
| Refuse the writes of a wrong gateway | None | It turns a wrong clock into an outage, and a node must still expire its groups |
| **Keep the median as an offset from the monotonic clock, update it from each stage, and read it first only when the local clock or a monitor's disagrees** | 10 bytes for each response to a stage or a probe; one round for each write of a wrong clock | Chosen |

A sample bounds the offset by the start and the end of its round. The estimate moves only as far as those bounds require, so a paused process or a slow round adds no error.

## Wrong guesses

- The first draft read 8 clocks, as the end of a retention did. Four owners in the gateway's failure domain are half of those, so it reads 9.
- The first draft only corrected the date that the caller had passed. A step of the clock between the caller's read and the check would have been stored, so the write now dates itself.
- It first used the local clock while that was within 0.5 s of the median. A restore compares dates with its own start, and would have missed the writes of that half second.
- It first trusted a median of any age while the local clock agreed. A model-run tester set all clocks 5 days ahead, and corrected all but one gateway's. That one's next write had the right date, but its id and tag dated the
  successors. A maximum age would add a round to every write of a quiet gateway. Such a write already follows a majority probe, so the monitors' replies now carry their times, and one that differs causes the round.
  For 1 s after such a correction, a write can still use the former time.
- It first read the owners before each thread's first writes, and asked only 9 of them, so a frozen one cost 20 ms. It now asks all, and two monitors that agree with the local clock replace that round.
  The round had also changed the schedule of every simulation, and showed that three tests depend on their seed. Without it, over 12 seeds: a premise of `ContendedKeyTest` failed twice, a witness test once, because it awaited only 3 feeds,
  and `SaturatingWriterTest.NodesAtHalfSpeedKeepUpAndALeaseIsGranted` 3 times. The last is a weakness of the flow control: a sample of 10 s ends after the backlog of a slow owner has overflowed.
