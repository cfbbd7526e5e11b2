# L134: a pause between two readings of the clock dated a write too late

**Found** by a model-run tester, who looked for the cause of one undone write among 256 in a run of paused gateways on an overloaded machine.

**Symptom.** A debugger paused an unchanged gateway for 1.5 s, directly after it had read the age of a PUT. That PUT then undid one that another gateway had acknowledged meanwhile, in 4 of 4 trials. With the pause just before the reading, none did.

**Cause.** `WriteRequester::finish_request` read the age of the request's last byte, and then the clock. A pause between the two moved the arrival forward by its length.

**Fix.** `sample_age` reads the clock before and after the age, and repeats a sample that took over 1 ms. Swapping the two readings would be wrong: a write that is dated too early can count as overwritten by a version that preceded it.

**Test.** `AgeSampleTest`. It tests the function, not the gateway, because the simulator cannot pause between two statements. Under the debugger, the paused PUT now gets 503.

**Not shown.** The window is tens of nanoseconds, so this is unlikely to explain the one undone write, which was seen before [the rebase](rebase.md). A gateway that is paused after the first messages of its commit
undid a conditional PUT in 3 of 507 trials before the rebase, and in none of 1,069 with it. That is the probable cause; the original scenario did not fail again. `ReadDelayTracker::observe_read` has a similar pair of readings, which only matters in a second pause within one request.
