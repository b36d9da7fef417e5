# Verification of the evidence path, the waits and the smaller engine

A model that wrote none of them tested each change on real processes soon after it landed, on four cores of a machine whose load average was 70 or more. So no run measures a time.
[`experiments/verification`](../experiments/verification/README.md) has the exact models. The black-box histories use a checker outside the repository.

| What | How | Result |
| --- | --- | --- |
| P1 to P6 | 18 black-box histories on 3 to 7 nodes: 178 faults, 883,117 lookups, 50,024 writes, 90,165 commits. 2 runs of `factd verify`. | No violation |
| Retries and atomic writes | 18 runs of `writes`: 679,971 writes, 332,548 retries of old ones, 3,972 atomic writes of up to 40,000 keys | Each retry got its first response. No read had part of a write. |
| The filter of changed keys | In those runs, 5,601 writes to a key that a run had just read for the first time | Every dependent was repaired without a lookup. |
| The evidence table | 3 runs of `records`, with at least 790,000 changes and 330,000 records each | Exact after every fault |
| The engine | 20 runs of `model`, 398 rounds, on 3 and 5 nodes; one with heaps of 200 MB | Exact |
| Waits | 12 passing runs of `waits`, 325 rounds | See below for the failing runs. |
| Upgrades | 9 runs on the directories and backups of three nodes of 0.3.0, 0.4.0 and 0.5.0, with their Java workers | Every value and version was kept. |
| The connectors | 3 runs of `kafka`, with deleted subscriptions, and 3 of `postgres` after its fix | In order, exact, and no part of a transaction |

Most runs were on intermediate builds. The last round, on `8632a7c0`, had two histories, every scenario, all three upgrades and a run of `node trust-disks` on old disks.

## What failed

| Finding | How it was found | State |
| --- | --- | --- |
| `--force-members` and a restore went ahead beside a paused majority. | The known issue had been argued to be inherent. That holds behind a partition, but its test paused the nodes, and a paused process accepts TCP connections while a dead one refuses them. | Fixed; the partition remains. |
| The PostgreSQL source kept a renamed enum label, and `export` made expiring records permanent. | Reading the manual for documented wrong answers | Fixed |
| A second wait for a revision missed the dependents since the first, and their failures. Release 0.5.0 has this too. | The first fix of the early wait had documented it as a limit. | Fixed |
| A wait ended before the end of a chain whose missing input a redefinition had created, in 7 of 35 rounds with a broken link. | `waits`, after both earlier fixes | Fixed: 0 of 115 rounds |

The earlier exact model had checked no wait after a first definition. With chains, slow links and a slow last level, `waits` showed the original bug within 40 s.

## Wrong guesses of the checks

- A wait covers no fact before its first run, and none that was repaired before a later delete. Three early reports were such errors of the new scenarios.
- One wait ended before the last of eight first runs. The scenario had not checked that this fact was blocked yet; a run that waits for a running input is no dependent of what that input reads.
  That cause was inferred, not traced. The scenario now requires each reader in the listing of dependents, and has not failed since.
- The black-box seed that had timed out beside another test suite passed every repetition.

## Changes of tests

Every change of an existing test, oracle or checker since `4627add6` was read. One hid a bug: a simulated restore waited until the clock had passed a recovery's epoch, after six seeds had applied a retry twice.
It was reverted, and the product was fixed. Two checks of the new upgrade and `trust-disks` seeds became looser after a failure, and were restored too:

- The wait for readiness after an upgrade started only when the rollouts have ended (seed 3026000).
- `RecoveryPhase.hasShardEpoch` ignored every shard that splits off during the phase, although its reason covers only an unfinished import (seed 711264).

## Not tested

Zones, TLS under faults, a rolling upgrade, `--force-members`, the Java publisher on a slow link, and the Python SDK of 0.5.0. No graph had more than 40,000 facts.
