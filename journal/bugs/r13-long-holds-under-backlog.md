# R13: under a lasting backlog, every hold took 16 s

**Found by** a developer (a model), with 150 churning rates and 1.65 million facts on three nodes. The slowest writes took 16 s in every interval. On a machine that other work
saturated, most of a publisher's writes reached its timeout of 20 s.

**Cause.** A backlog always has [starved](n86-n87-n88-r13-starvation.md) facts, so each hold ran to its deadline, although no repair needed more than a second. A publisher's
value waits for the write before it and then for its own, which is two holds.

**Fix.** A hold ends after 8 s, unless one fact has had priority and a hold for 7 s and still has no commit.

**Failed attempt.** The holds would be unnecessary if the backlog did not request all its inputs at once. A window of waiting tasks, sized by the recent commits, with
priority but no hold for the oldest tasks, gave these figures in virtual time, on 48 slots with 50 rates (one run each):

| Facts, function, time for all | Design | Longest stale time | p90 of the holds | Commits of quotes |
| --- | --- | --- | --- | --- |
| 11,000, 50 ms, 12 s | Holds | 42 s | 4.5 s | 52,570 in 90 s |
| | Window | 30 s | 0.9 s | 53,195 |
| 8,000, 300 ms, 51 s | Holds | 97 s | 8.3 s | 24,464 in 200 s |
| | Window | Some quote had no commit | 0.9 s | 11,610 |

With holds of 1 s, a repaired input serves only one or two dependents, which halves the useful work. The window also needed rules for fairness between keys. It was removed.

**Measured.** With 165,000 facts, 750 writes a second and 24 slots on real processes, which need 27 s for all facts, the oldest repair stayed between 51 and 71 s for 220 s, and no write took over 9 s.
With 1.65 million facts and 7,500 writes a second, every fact was VALID after each phase of up to 60 s. In a phase of 300 s on a saturated machine, which committed about 20,000 facts a
second, the oldest repair was as old as the phase, and some writes timed out. [A later fix](r13-backlog-repairs-only-inputs.md) has the causes.

**Cost.** The inputs of a backlog are repaired twice as often. A fact that needs between 8 and 16 s may lose one more hold, if it starves during a short one.

**Test.** `StarvationTest.lastingBacklogHoldsNoWriteForMoreThanEightSeconds`.

**A stalling leader.** The root leader dropped a report of held keys after 1 s, so a leader that ran less often never got a hold. A report now lasts 4 s, and a new leader's first report ends its predecessor's.
`StarvationTest.everyQuoteCommitsUnderChurnOnASaturatedLeader` passes with stalls of 1.2 s. This was not run on real processes.
