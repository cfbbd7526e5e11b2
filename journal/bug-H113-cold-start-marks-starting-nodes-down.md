# H113: a cold start on a slow network marked starting nodes down

**Found by** `LimitedPacketRateTest.PowerLossOfAllDaemonsMarksNoNodeDown`, after an unrelated change had shifted its random draws. With seeds 1 to 16, it failed 5 times, with 2 to 36 of 60 nodes marked down.

**Cause.** A new leader gives each node `heartbeat_timeout` from the election. When all nodes start at once, their admission and registration take longer.

**Fix.** A node that has requested its admission stays up until 10 s after the election. All 16 seeds pass.

**A wrong guess.** We blamed the wait for 8 owners, and exempted only the nodes that had waited for it. That changed no seed: it ends within 1.2 s, and the late nodes ask afterwards.

**Cost.** A node that dies between that request and its registration is marked down up to 7 s later.
