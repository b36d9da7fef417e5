# Leases

## Problem

400 slots finish a fact every 10 µs between them. They must never idle, no fact may have two commits for one
version set, and a paused worker must not hold a storm back for its 10 s lease.

## Decisions

- **Pushed, with a capacity for each shard.** A capacity for each node would be shared by several shard threads.
  The worker sets one number, and adapts it to about 20 ms of prefetch ([sdk-batching.md](sdk-batching.md)).
  Storms end within 3% of the sleep time that their window really contains, once the JVMs are warm.
- **The leader records what was read.** Reads go through the lease, and a result only names the attached inputs
  that were not read. A worker cannot misreport a version, and a result is little more than its value.
- **Any message renews all leases of its stream.** A gap longer than the lease is remembered, so a late heartbeat
  revives nothing. No heartbeat reaches a shard thread.
- **Leases are not logged.** The token holds the Raft term, and an election voids them all.
- **Silence ends a lease early** after 500 ms plus twice the function's typical time, if another worker offers the
  function. With 10% of the workers paused, a storm took 1.36 times its floor in one run, against 1.30 to 1.34
  without a fault on the same busy host.
- **The leader assigns versions when it writes an entry.** An entry carries its ordinal in the term, and is skipped
  if an earlier one is missing, so this equals numbering at apply. Replicas only copy bytes.

The inputs of the last run are only a guess. Waiting for them without limit would deadlock when the next run no
longer reads a failed or cyclic input. So that wait ends after 1 s, and only a real read parks a fact.

A worker's death says nothing about which of its leases caused it. From the second loss on, each of those facts
backs off with jitter, which separates the guilty one from the rest.

## Bugs

The simulation found that a closed stream got new leases, which never expired, that a new stream got leases on the
minority side, and that a suspended idle worker never got one again ([simulation.md](simulation.md)).
