# Random histories through S3

**Problem.** CI passed on 0.4.0, although testers found lost writes within an hour. No random run read tags or ACLs, knew the order of arrival, or sent copies, completions and batches.

| Option | Verdict |
|---|---|
| The S3 layer in the simulator | Repeatable, but the gateway's sockets and arrival times, where several bugs are, would be simulated away |
| The testers' recorder, with one rule per symptom | Finds what its rules name. A copy that undoes a deletion needed a further rule |
| **Real processes, and a search for one order that explains every response** | Chosen. The model of a key has about 150 lines, and takes its values only from requests |

The order of arrival is a constraint of that search: no write changes the latest version after an acknowledged one that arrived 300 ms later.
Each round uses new keys, so a history has at most a few hundred operations, and the slowest search took 0.1 s. Each client draws one or two kinds of write, and one client writes only once, during the fault. Otherwise later writes would hide a loss.

**On 0.4.0,** four runs of 42 rounds (96,675 operations) failed for 66 of 2,688 keys, besides wrong dates for most. Among those that were read:

| Bug | Example |
|---|---|
| L101 | A PUT in a gateway that is cut off replaces a conditional PUT that began 0.5 s later |
| L102 | After a gateway's kill, a tag change gets 200, and the tags are those of the interrupted one |
| L103 | A DELETE over a link with 450 ms of delay undoes a later write |
| L106 | A copy to the same key undoes a completion, or a deletion |
| L109 | A read with `versionId` shows new tags, and a later one without it the old. This needs no crash, which no report had said |

**What the model permits.** A failed write can take effect at any later time, and in an enabled bucket below the latest version. A change of the latest version that overlaps a write may reach the version before it. A plain write counts as overwritten if another began during it; the first checker lacked that, and flagged one right history. A restore can have any time and one of three ACLs.
