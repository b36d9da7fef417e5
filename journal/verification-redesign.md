# Verification of the new Raft, the new engine and the new features

A model that wrote none of them tested them on real processes, on four cores of a machine whose load average was 30 to 200. So no run measures a time. Most ran on
intermediate builds, soon after each change. [The review of the Raft core](raft-review.md) has its own entry.

| What | How | Result |
| --- | --- | --- |
| P1 to P6 | 13 black-box histories on 3 to 6 nodes: 121 faults, 1,047,157 lookups, 54,428 writes, 125,653 commits | No violation |
| | 7 runs of `factd verify`, with three and five root voters and replicas | No violation |
| Takeovers | One of those histories: 26 takeovers, with restarts of the survivor | No violation |
| The engine | 10 runs, 180 rounds, of one writer against an exact recomputation of 5,000 to 40,000 facts. They had failures, cycles, undefined inputs, redefinitions and waits, and kills, wipes, pauses, partitions and splits during the repairs. One had heaps of 160 MB. | Every value, status, notice and listing of dependents was right. No wait ended early. |
| Rollouts | Six of those runs, with the version of each fact computed from its bucket | Right. The counts of a rollout drift after a pause of a node. |
| The upgrade from 0.5.0 | Five nodes killed in a storm, with FAILED and blocked facts; three nodes and their backup; one node; a grown node | All opened whole. |
| Time to live | About 320 records, most of them renewed at their deadlines, while root leaders failed | None expired early, and none was seen over 1 s late. |
| The age of a stale value | 1,186 answers, through a lost disk and a restart of all nodes | Never too low |
| The Kafka sink | Two instances and 22,100 records, with pauses and kills of sinks, the broker and nodes | In order, with no repeat. No resynchronization happened. |
| The PostgreSQL source | 40,000 rows, with staged transactions, `TRUNCATE`, prepared transactions, key changes and TOAST values, and kills of all parts | None of 981 commits had part of a transaction. |
| `node trust-disks` | Five nodes, three old disks, and one node that returns later | No lost value stayed VALID. |
| Define on read | Recursive chains, deleted inputs and node kills | Right |

The earlier lookup gap of 18 s in `factd verify --seed 1` fits that seed's faults: it wipes one of three voters and kills another at once, so writes stop too until both have started.

## What failed

- **A wait can end early** while the leader of a blocked reader has not heard of its input's definition. The engine's author had predicted it, and the README lists it. The runs above could not
  find it, because they check no wait in a round with a first definition.
- **A fourteenth history timed out:** five nodes were not ready 90 s after a takeover scenario. A test suite with a higher priority ran on the same cores, and the restarted node had only just begun to listen.
  That is the likely cause, and it was not confirmed. The checker also reported wrong commits, but all were of the last 2 s, at two revisions whose writers were stopped before they had recorded them.

## Not tested

Zones, TLS under faults, a rolling upgrade, a resynchronization of the sink, and the Python SDK of 0.5.0.
