# Failed seeds of the final check of 0.7.0

The seeds from 70,000,000 ran on cdb9e385a. A developer (a model) traced each failure.

| Seed | Failure | Cause |
| --- | --- | --- |
| 70001662 | Stall in a recovery | A product bug: [a repeated recovery waits for a heartbeat](repeated-recovery-awaits-heartbeat.md) |
| 70002677 | Stall during `KILL_NODE` | The simulation caused a known outage |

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
