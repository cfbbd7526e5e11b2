# G3: a cancelled conditional write stayed pending

**Found by** a model's reading of the code, and reproduced in the simulator.

**Symptom.** The client of a conditional copy or completion disconnected after the proposal. Reads showed the old state for any length of time. The key's next
conditional write then committed the proposal, and failed its own condition, which it had just read to hold.

**Cause.** A write passed its proposal to the gateway's finisher only when it returned an error. A cancelled task never returns.

**Fix.** The write's destructor does so, unless the write is saved. If the gateway dies, the proposal still waits for the next ballot, as the manual says.

**Test.** `ReadShowsTheOutcomeOfACancelledWriteSoon`.

**Cost.** None.
