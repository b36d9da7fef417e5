# Verification runs of release 0.3.0

## Results

At commit `742314e`: `bin/factd verify --seed N --duration 120`, each run on its own 8 cores. The second row adds
`--faults add_node,remove_node,wipe_node,rollback_node,kill_node,partition`. The third repeats the seeds that had failed on earlier commits or on 2 cores, with their faults.

| Seeds | Node and outbox faults | Worker and subscriber faults | Operations checked | Violations | Passed |
| --- | --- | --- | --- | --- | --- |
| 2201 to 2228 | 369 | 504 | 22,652,191 | 0 | 28 of 28 |
| 2301 to 2320 | 226 | 360 | 16,653,451 | 0 | 20 of 20 |
| 2, 905, 914, 1115, 1121 | 51 | 90 | 3,567,131 | 0 | 5 of 5 |

Seeds 2206, 2212, 2306 and 2312 had `--replicas 5`, 2227 the barrier `read-index`, and 2228 `read-lease`.
Each of the 19 fault types occurred at least 7 times. [The journal](history-checker.md#earlier-runs) has the runs on earlier commits.

## Mutations

The simulation catches [every mutation](../docs/simulation.md#mutations). `factd verify` also ran once, for 120 s, on each of the 19 that change
the default server, at commit `df72b1b`:

| Result | Mutations |
| --- | --- |
| The checker reported violations | 9, of rules 3, 5, 7, 8, 10 and 11 |
| A node exited or a request failed, before the check | All 3 of rule 9 |
| The run passed | 6: three of rule 6, and one each of rules 3, 5 and 8 |
| No result: the run failed for another cause | 1 of rule 6 |

## Rolling upgrade

Three secured nodes of 0.2.0 were upgraded to `742314e` one at a time, under the storms and churn of a 150 s `factd bench` with the SDKs of 0.2.0.
A node was added after the first upgrade and removed after the second. All 3,404,840 operations were checked, with no violation and no refused lookup.
An upgrade from 0.1.0 to 0.2.0 passed such a run too.

## Separate machines

`workloads/machine-faults.json` runs a storm every 3 s, churn and 10,000 lookups/s for 150 s. Five servers of 4 cores,
the coordinator and three client machines ran it as [separate commands](../docs/benchmark.md#separate-machines), on the
hardware in [scaling](../docs/scaling.md). The faults came from outside, one after another apart from the clock skew:

- Power loss, which drops unsynced writes: twice on all five servers at once, and once on one.
- A partition of two root voters from the three other servers, and a one-way partition of one.
- A disk limited to 40 operations a second, until a power loss.
- A root voter's machine destroyed, and replaced with an empty one, which at first reaches only one other voter.
- Wall clocks set up to 3 hours apart on the servers.

At commit `742314e`:

| Seed | Server options | Operations checked | Constrained lookups (of about 1.5 million) | Violations | Converged |
| --- | --- | --- | --- | --- | --- |
| 535 | `--snapshot-log-bytes 1048576` | 12,082,788 | 1,276,529 | 0 | yes |
| 536 | defaults | 11,571,841 | 1,290,927 | 0 | yes |

No notice was missing. The empty voter's partition left no majority for over 30 s, longer than the SDK's timeout; 9.9% and 8.9% of the lookups were refused.
The last power loss came as the load ended. Monotonic clocks were not skewed; the simulation covers that.

P5 and P6 were checked with 34 HTTP writes, 34 reads and 34 lookups to each server. In the partition of two voters, the three other servers refused all
of them, while the two served every write and read. In the empty voter's partition, all five refused all of them.

## Checker speed

On synthetic histories with two subscribers, on a 32-core machine with a 16 GiB heap:

| Facts | Commits | Lookups | History | Check |
| --- | --- | --- | --- | --- |
| 2.5 million | 10 million | 10 million | 1.5 GiB | 6.3 s |
| 40 million | 40 million | 50 million | 6.6 GiB | 23.7 s |
