# K66: writes are held for the whole backlog behind a total (open)

**Found by** the developers (models), in overload runs.

**Symptom.** A total reads 1,000 quotes, which take 12.5 s on all slots. Writes of their rate are held for that long.

**Why no shorter hold works.** The total's commit needs all quotes at one value of the rate, which takes 12.5 s from the time at which that value is known. Each design for that time breaks a promise:

| Design | What it breaks |
| --- | --- |
| End the hold after 8 s | The total never commits while the writes go on. |
| Acknowledge writes, and publish them later | P2: a lookup after the acknowledgement gets the old quote as VALID. |
| Commit the total at the old value | P3 |
| Compute with a held value, and acknowledge later writes as overwritten by it | Nothing, but that one write is held for 12.5 s. |

A hold ends at the commit, so it is no longer than the repair. A single write's timeout of 20 s covers it. A publisher's last value can wait for two holds, and then time out.

**Considered and not built.** Publishing the writes of the first 100 ms after a long hold would end those timeouts. It would also supersede the run that has just started, so a chain on a single slot would lose that hold.

**Test.** `StarvationTest.overloadBehindATotalHoldsNoWriteForMoreThanEightSeconds` is expected to fail.
