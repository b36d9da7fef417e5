# A class for requested inputs slowed the lookups that wait for a repair

**Found by** a model, in alternating runs of `fulwood-small.json` against an earlier build.

**Symptom.** The stale-hit p99 of the first storm rose from 143-184 to 300-376 ms. Comparisons of single commits put most of it at `be3cdc2b` (168-238 before, 283-310 after).

**Cause.** That commit moved the facts for which another repair waits into a class of their own. The storm's other facts thus kept their turn, and could request further inputs while earlier ones were unrepaired.
That explanation fits the runs, but was not traced. The slowest hits began in a storm's first 200 ms.

**Designs.** One build had a switch for each. The table has the p99 in ms of three alternating runs on 32 cores, with storms at 10 and 15 s. The host withheld 163, 337 and 2 s in the first series, and 35, 2 and 2 s in the second.

| Series | Design | First storm | Second storm |
| --- | --- | --- | --- |
| 1 | A class for inputs, with twice a storm's weight | 572, 668, 307 | 298, 393, 109 |
| 1 | That class always before the storm | 328, 325, 259 | 177, 138, 89 |
| 1 | One class for all single changes, as in 0.6.0 | 181, 302, 190 | 87, 150, 91 |
| 2 | The same | 274, 178, 179 | 117, 86, 109 |
| 2 | Small changes and storms; inputs first, in order of arrival | 244, 191, 247 | 126, 86, 92 |
| 2 | **The same, in order of depth** | 187, 199, 171 | 101, 80, 104 |

**Fix.** The last design, which keeps a storm's share beside a backlog of small changes. It was timed with a fixed weight of 3 against 4. The committed one has that weight only for requested facts, so both earlier shares remain.

With all fixes up to `9f0be505`, a new seed (4417) and three alternating runs against `ef6abe49`, the first storm had 227, 194 and 160 ms against 334, 157 and 142. The second had 106, 107 and 110 against 126, 116 and 79.
The host withheld 42, 29 and 1 s against 69, 36 and 8 s. So the quiet runs are still somewhat slower, as the [read-ahead and the search](../saturation.md#all-changes-together) were before.

**Cost.** Requested facts no longer overtake other storms. The change was not run at full size.

**Test.** `RepairPolicyTest.requestedFactsComeFirstInTheirStormInOrderOfDepth`, which replaces the test of the deleted class.
