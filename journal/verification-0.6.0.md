# Verification of release 0.6.0

A model that wrote none of the product code ran this check on real processes. It used three checkers:

- `factd verify`, with the rules of [docs/verification.md](../docs/verification.md#rules).
- The [exact models](../experiments/verification/README.md), named below by their scenarios.
- A black-box checker outside the repository. It records concurrent histories over raw gRPC, and shares no code with factd. For this release it gained zones, TLS, rolling restarts and a rolling upgrade.

## Promises and their checks

| Promise | Source | Check |
| --- | --- | --- |
| P1: an acknowledged write, definition or commit survives the loss of a minority | Brief | `P1_DURABILITY`. Black box: each read equals the state at its revision. `records`: each node's copy is exact after restarts and wipes. |
| P2: no lookup is VALID after an acknowledged change of its closure | Brief | `P2_FRESHNESS`. Black box and `model`: each VALID value equals a recomputation. |
| P3: no commit with superseded evidence or an expired lease, and one for each version set | Brief | `P3_COMMIT`, with commits that must be rejected. Black box: paused workers, late results, increasing tokens. |
| P4: each commit has a notice, and a later lookup has that version or a newer one | Brief | `P4_NOTICE`. Black box: shared, relayed, lagging and late subscriptions. `model`: a copy that only follows notices is exact. |
| P5: the minority refuses writes and leases, and is never wrongly VALID | Brief | `P5_MINORITY`. Black box: no service in any partition, that of a zone included. |
| P6: a node with an old or empty disk catches up first | Guarantees | `P6_REJOIN`. Black box: such a node beside lagging and paused voters. |
| Storms, zombie writers and churn end with every fact VALID | Brief | The convergence and the lasting faults of `factd verify`. Black box: two keys at 50 writes a second, and workers that are paused past their leases. |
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

