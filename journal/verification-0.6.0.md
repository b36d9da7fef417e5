# Verification of release 0.6.0

A model that wrote none of the product code ran this check on real processes. It used three checkers:

- `factd verify`, with the rules of [docs/verification.md](../docs/verification.md#rules).
- The [exact models](../experiments/verification/README.md), named below by their scenarios.
- A black-box checker outside the repository. It records concurrent histories over raw gRPC, and shares no code with factd. For this release it gained zones, TLS, rolling restarts and a rolling upgrade.

## Promises and their checks

| Promise | Source | Check |
| --- | --- | --- |
| P1: an acknowledged write, definition or commit survives the loss of a minority | Requirements | `P1_DURABILITY`. Black box: each read equals the state at its revision. `records`: each node's copy is exact after restarts and wipes. |
| P2: no lookup is VALID after an acknowledged change of its closure | Requirements | `P2_FRESHNESS`. Black box and `model`: each VALID value equals a recomputation. |
| P3: no commit with superseded evidence or an expired lease, and one for each version set | Requirements | `P3_COMMIT`, with commits that must be rejected. Black box: paused workers, late results, increasing tokens. |
| P4: each commit has a notice, and a later lookup has that version or a newer one | Requirements | `P4_NOTICE`. Black box: shared, relayed, lagging and late subscriptions. `model`: a copy that only follows notices is exact. |
| P5: the minority refuses writes and leases, and is never wrongly VALID | Requirements | `P5_MINORITY`. Black box: no service in any partition, that of a zone included. |
| P6: a node with an old or empty disk catches up first | Guarantees | `P6_REJOIN`. Black box: such a node beside lagging and paused voters. |
| Storms, zombie writers and churn end with every fact VALID | Requirements | The convergence and the lasting faults of `factd verify`. Black box: two keys at 50 writes a second, and workers that are paused past their leases. |
| A write is atomic, conditional on request, and applied once | Java SDK | `writes`: old retries, and writes of up to 40,000 keys. Black box: compare-and-set, overlapping writes. |
| A consistent lookup holds at one revision | Guarantees | `P2_FRESHNESS`, black box, `writes` |
| A failed repair is withdrawn, with a notice | Guarantees | `P4_NOTICE`, black box, `model` |
| A wait ends only when the write's dependents are repaired; a listing has each match | Repairs | `waits`, `model`, black box |
| In a rollout, each fact has its bucket's version, through pauses, aborts and failures | Rollouts | `model`, `kafka` |
| No record expires early, a renewal keeps its version, and an expiry makes the dependents stale | Freshness | `freshness` |
| A stale age is an upper bound, and no value exceeds the requested age | Freshness | `freshness` |
| The sink keeps each key's version order, and ends in the current state | Kafka | `kafka`: pauses and kills of two sinks and the broker, and deleted subscriptions |
| No VALID fact has part of a transaction, and a new source fences the old one | PostgreSQL | `postgres` |
| A zone loss, a rolling restart, a rolling upgrade and new certificates keep all of the above | Operations, security | The black box and the scenarios, with those faults |
| After `--force-members`, no fact is VALID through a lost write, no version repeats, earlier waits and subscriptions are refused, and a dropped node exits | Operations | `recovery`, and the recoveries of `factd verify`, which also cover `--trust-disk` |
| Directories and backups of earlier releases open whole | Operations, backup | `upgrade` |

## The final check

`release_check.py --first-seed 6060000` ran on a clone of `b44eba4f`, with the black-box histories and `upgrade` as extra jobs. Each run had a new seed and 80 s of faults.
No run found a wrong answer or lost data. Two of the 63 failed, as described below.

| Checker | Runs | Passed | Coverage |
| --- | --- | --- | --- |
| `factd verify`, seeds 6060000 to 6060029 | 30 | 28 | 14,148,819 operations, 558 faults of all 33 types and of workers and subscribers, 76 lasting faults, 30 recoveries |
| Black box, seeds 6060200 to 6060213, on 3 to 8 nodes | 14 | 14 | 38,950 writes, 675,604 lookups, 89,303 commits, 221,285 notices, 3,968 waits. The 72 faults include 8 zone outages, 2 rolling restarts and a rolling upgrade. Two runs had TLS. |
| Exact models, seeds 6060100 to 6060117, and `upgrade` from 0.5.0 | 19 | 19 | 56 node faults, among them 5 zone outages, 3 rolling restarts and 2 rolling upgrades. 13 rollout steps, 172 expiries, 692 stale ages, and two runs of each connector. Five runs had TLS. |

**The machine was overloaded.** The check had 11 of 32 cores, but the simulation's seeds, CI and the reproductions ran on them too, and once left it only 5.4. The highest load average of a run was 122 to 214, and
the check took 62 minutes. So each run had few faults, some scenarios only one, and both runs of `recovery` happened to lose no write. Most nodes ran with `-XX:TieredStopAtLevel=1`; every fifth run of `factd verify` had the default compilers.

### The failed runs

`factd verify --seed 6060011` reported seven commits under expired leases. That was a false alarm of the benchmark. It had paused a worker that was dead,
and recorded the pause because the worker's successor was alive at its end. The successor was never stopped, and its leases have timestamps from inside the recorded pause.
The benchmark now records a pause only if one process lived throughout. A workload that pauses a worker between its kill and its restart had 4 such reports before the fix, and none after it.

`factd verify --seed 6060022`, with five nodes and the default compilers, timed out before its first node fault, and so checked no history. A subscription got `no reachable leader` for 20 s.
Its cores had no idle time, the nodes had been launched only after 43 s, a write took 2 to 3 s, and one shard had reached term 10. That points to elections under CPU starvation, but it was not traced.

One diagnostic run of that seed on free cores loaded in 9 s instead of 53, had no timeout, and converged. It is not counted above. It reported 13 commits under expired leases, and the ten that it printed were of one paused worker.
The four that were read have lease timestamps from inside the pause, so the worker was running, and were accepted within 0.5 s of them. The shell that had started the run in the background exited in the last second of that pause.
Linux sends SIGCONT to a process group that is orphaned while a member is stopped, which a separate test confirmed. So keep the parent of a fault test alive; `release_check.py` does.
A second diagnostic run of that seed, whose parent stayed alive, had no timeout and no violation in 2,893,688 operations. It ran after the last fixes, and is not counted either.

### After the last fixes

Two fixes followed `b44eba4f`: that of the benchmark above, and [one of `Rejoin`](bugs/trusted-move-has-two-only-voters.md), which applies only to a group's single voter with `--trust-disk`. These runs had both:

| Run | Result |
| --- | --- |
| `factd verify`, seeds 6061003 and 6061007, with both recoveries | Passed: 694,114 operations and 42 faults |
| `recovery`, seed 6061001, with one survivor | Passed, and lost two writes as intended |
| `--trust-disk` with one replica, before and after a shard's move to a second node | Passed. Two earlier attempts failed through errors of the script: it compared the versions of different shards, and repeated the flag without deleting `recovery-flag`. |

Only the simulation reproduces the bug itself, which needs a disk from during the move.

### Checks by others

These ran on the same product code, and are reported by the models that ran them.

| Check | Result |
| --- | --- |
| `upgrade` from 0.3.0, 0.4.0 and 0.5.0, with two seeds each | 6 of 6 passed. |
| The conformance tests of 0.5.0 with its SDKs, against a secured cluster | Java 23 of 23, Python 23 of 23. Its fault tests were not run. |
| The tutorial of 0.5.0 with its SDK and programs | All 27 expected lines |
| 102 million facts on 6 separate machines, with the restart of a node and of a zone | No violation in 466,920,674 operations |
| The demo in a fresh clone, with a warm Maven cache | Passed |
| The release archive outside the checkout: the tutorial, the pipeline example and `smoke.json` | Passed, with no violation in 155,599 operations |

The reproductions of known bugs passed 29 of 30. The other is the power cycle with a missing node, which needs `factd node trust-disks`, and had recovered 7 s after it.
The regression scripts passed 96 of 98. The other two fail in their set-up, and [pass once that is adjusted](overlapping-failures.md#regression-scripts-whose-set-up-no-longer-works).
The seven scripts that use `--trust-disk` passed again after the fix of `Rejoin`.

[The simulation's seeds](raft-gate.md) and [the runs at peak traffic](overlapping-failures.md#at-peak-traffic) have their own entries.

## Earlier builds

The new scenarios and faults were tried on the builds that preceded the final one, with most attention on the new loading of snapshots and the new path of puts.
There were 10 runs of `factd verify`, 9 black-box histories and 21 scenario runs.

Four runs were flagged. None was a wrong answer.

| Run | Report | Cause |
| --- | --- | --- |
| Black box 442205 and 442208 | A wait got `FAILED_PRECONDITION`. | Another version had replaced the awaited function version, and the checker predated that documented error. It now accepts the error only if the history has both writes at the named revisions. The recorded histories then passed. |
| `recovery` 442113 | A new subscription needed a resynchronization. | After `--force-members`, every name must be deleted once. The error said so, but the manual said so only of a restore. |
| Black box 442211, with 8 nodes on about 2.5 cores | 25 leases arrived from the minority, 0.55 to 0.58 s after the partition began. The checker allows 0.5 s. | The node was seconds behind: it logged a peer timeout of 4 s just before. No lease arrived in the other 3.3 s, and the minority accepted no commit. That fits [a leadership check from before the partition](bugs/paused-leader-grants.md), but a grant has no timestamp, so this is an inference. Alone on 5 cores, the same cluster had 8 partitions without such a lease. The check was not changed. |

To show that the new scenarios can fail, they ran on mutants. `freshness` caught times to live that were 5% short, and stale ages that were 20% low. `recovery` caught reused versions, and facts that stayed VALID.

## Changes of tests

Every change of an existing test, oracle or checker since `c1c830da` was read. None loosened an assertion, a timeout or a bound. These followed a failure:

| Change | Why it was accepted |
| --- | --- |
| `RecoveryTest` waits until the layout has recorded the end of an accepted loss (`a0ab9a8e`). | It is a precondition of the next step, whose assertions are unchanged. Until then, `--accept-loss` still applies to the shard, also across a restart. |
| The oracle ignores notices from before a restore in a later recovery (`845303b7`). | It had demanded withdrawals from before the subscription existed. |
| The simulated operator admits an empty node beside the only other voter, if that has not joined (`f1b8a556`). | That wait and its remedy are documented. A wait beside a voter that serves is still a stall. |
| The injector counts a demoted replica's old disk as damaged until it has caught up (`798b9c3a`). | It had damaged two of three disks at once, which P1 excludes. A demoted node with a current disk still does not count. |
| The new seeds with 7 to 12 nodes have a relay fanout of 2 (`fb86a10e`). | A fanout of 1 gave up to 11 levels of relays; the default is 12. The bound on the latency is unchanged. |
| The simulated storage reports its real size if a download takes over 1 s (`d2f8694a`). | The production storage always does. |
| The set-up of `VoterChangeTest` lets one rejection through (`6898ad0e`). | Its assertions are unchanged. |

## Not tested

- Power loss on the final build, skewed wall clocks, and network faults below the transport, such as packet loss.
- An upgrade to a build that really differs. The second build only has a higher feature level and wire version, on which no message depends.
- Any bound on time, such as how late a record expires: the machine was saturated.
- HTTP, limited tokens, define on read, `--accept-loss`, a backup during faults, and the counts of a rollout. Only the tests of `bin/test` cover those.
- The connectors across a recovery or a restore, and with TLS to PostgreSQL or Kafka.
- More than 60,000 facts or 400,000 records, or more than 8 nodes, with an exact model.
