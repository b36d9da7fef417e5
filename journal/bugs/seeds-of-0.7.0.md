# Failed seeds of the final check of 0.7.0

The seeds from 70,000,000 ran on cdb9e385a. A developer (a model) traced each failure.

| Seed | Failure | Cause |
| --- | --- | --- |
| 70001662, 70008582, 70018939, 70023607, 70031449 | Stall in a recovery | A product bug: [a repeated recovery waits for a heartbeat](repeated-recovery-awaits-heartbeat.md) |
| 70002677 | Stall during `KILL_NODE` | The simulation caused a known outage |
| 70008650 | Stall during `BREAK_WORKERS` | The simulation reordered the messages of one connection |

## 70002677: a kill beside a demoted voter

| Time (s) | Event |
| --- | --- |
| 5.788 | Node 0 sends a heartbeat with `is_stopping`, in a rolling upgrade. It restarts 13 ms later. |
| 6.276 | The faults stop. The cluster then converges, with three voters in every group. |
| 7.709 | Node 2 gets that heartbeat, after a long delay. |
| 7.773 | Node 2 demotes node 0. |
| 7.857 | The lasting fault kills node 2, before the tick that would promote node 0. |

That is the known issue "one of the last two root voters fails before the demoted third votes again". The real transport refuses the frames of a
replaced process, which the simulation models only in seeds with duplicate processes.

A kill or a hung disk within 3 s of the end of the faults now waits for the promotion of a demoted voter. A later demotion without a fault still fails the seed.
Fencing in every seed would have removed the old messages, which test `core`, and changed the events of the fixed seeds.

## 70008650: reordering on the slowest link

One shard had 5,362 facts, entries of up to 1 MB, and links of 200 kB/s. Even without faults, each simulated message has its own delay, so a probe overtook its entry by under 1 ms.
The leader took the rejection for a loss. Its next probes and the second copies queued behind large entries for seconds. So it stepped down as a leader that loses entries, and its successor repeated the uncommitted repairs.
The real transport sends a group's entries and probes on one TCP connection, and reorders them only when that changes.

| Entries from the start of the storm | Shard elections | Entry bytes on all links | Of those, second copies | Result |
| --- | --- | --- | --- | --- |
| Reordered | 16 | 53.6 MB | 8.3 MB | 1,818 facts STALE after 90 s |
| In order | 0 | 13.9 MB | 0 | Repaired after 41 s |

The simulation is unchanged, since ordered messages would test less, so such a seed can stall again.
