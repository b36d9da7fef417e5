# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed.
[bugs/](bugs) has one file for each bug.

## Consensus and membership

- [Consensus library](consensus-library.md)
- [The cost of a small Raft entry](raft-entry-cost.md)
- [Raft log store](raft-log-store.md)
- [Raft gate](raft-gate.md): the replica layer that production and the simulation share, and the tests that the new core must pass.
- [A Raft core without threads or I/O](raft-core.md)
- [The production host of the Raft core](raft-host.md)
- [Five root voters, and planned stops](root-voters.md)
- [The independent review of the Raft core](raft-review.md)
- [Rejoin with an old or empty disk](rejoin.md)
- [One command after a power cycle](trust-disks.md)
- [Takeover](takeover.md): a shard continues when a second replica fails.
- [Zone loss, upgrades and the remaining waits](overlapping-failures.md)
- [Demotion, empty storage and recovery epochs](identity.md)
- [Incarnations](incarnations.md)
- [Event loops](event-loops.md)
- [Connections that change their thread](connection-loops.md)
- [One pacing rule](pacing.md)
- [Failover](failover.md)
- [Membership and placement](placement.md)
- [Explicit founding](founding.md)
- [Raising the replica count](replica-count.md)
- [Sharding](sharding.md)
- [Shard splits](shard-splits.md)
- [Degraded nodes](degraded-nodes.md)
- [Backup and restore](backup.md)

## Network

- [Peer transport and the server's threads](peer-transport.md)
- [Broken links](broken-links.md)
- [One reachable endpoint](relay.md)
- [The message load](message-load.md)
- [Batching](batching.md)
- [Overload in the server](overload.md)

## Lookups and writes

- [The path of an evidence write](evidence-path.md): five steps with their gains, the retry history, where one copy on each node ends, and a design for 400 million records.
- [The barrier](barrier.md)
- [The barrier counts Raft's voters](barrier-quorum.md)
- [The lookup path](lookup-path.md)
- [Read counts](read-counts.md)
- [Churn coalescing](coalescing.md)
- [Writes that repeat a value](unchanged-writes.md)
- [Evidence that expires](expiry.md)
- [Gradual rollouts](rollouts.md)
- [The age of a stale value](stale-age.md)
- [Define on read](define-on-read.md)
- [Late attempts, shared revisions and cluster identity](late-attempts.md)

## Repairs

- [The repair engine of 0.4.0](repair-engine.md)
- [Logged outcomes](logged-outcomes.md)
- [Status rows](status-rows.md)
- [Where a storm's time goes](shapes.md)
- [Staleness detection](staleness-detection.md)
- [Scheduling](scheduling.md)
- [Leases](leases.md)
- [Flat batches](flat-batches.md)
- [Dynamic, wide and deep graphs](dynamic-graphs.md)
- [Early cutoff](early-cutoff.md)
- [Withdrawals](withdrawals.md)
- [Waiting for the repairs of one write](repair-progress.md)

## Notices

- [The outbox](outbox.md)
- [Delivery to many or stalled consumers](notice-delivery.md)

## Storage and memory

- [Fact store](fact-store.md)
- [Record format](record-format.md)
- [Memory limits](memory-limits.md)
- [Counting memory](memory-accounting.md)
- [The minimum heap](minimum-heap.md)
- [Limits that were missing](limits.md)
- [JVM options](jvm-options.md)

## Clients

- [One call pipeline in the Java SDK](sdk-calls.md)
- [Batching, hedging and prefetch in the SDKs](sdk-batching.md)
- [The Python SDK](python-sdk.md)
- [Resuming an import](import-resume.md)

## Testing

- [Deterministic simulation](simulation.md)
- [Scenario tests](scenario-tests.md)
- [The history checker](history-checker.md)
- [Making the checks see more faults](verify-coverage.md)
- [Independent review](review.md)
- [Verification runs of release 0.3.0](verification-0.3.0.md)
- [Verification of release 0.4.0](verification-0.4.0.md)
- [Verification of release 0.5.0](verification-0.5.0.md)
- [Verification of the fixes in format 4](verification-format-4.md)
- [Verification of the new Raft, engine and features](verification-redesign.md)
- [Verification of the evidence path, the waits and the smaller engine](verification-evidence-path.md)

## Measuring

- [Measuring without distorting](benchmark.md)
- [A benchmark in virtual time](virtual-benchmark.md)
- [The first working version as a baseline](baseline.md)
- [Performance history](performance-history.md)
- [Scale: the bottleneck at each size](scale.md)
- [Scale: preparing the run with live stock writes](scale-live.md)
- [Scale: the runs up to release 0.3.0](scale-runs.md)
- [Speed work after 0.4.0 that was not released](unreleased-speed-work.md)

## The redesign after 0.5.0

- [Finding stale facts after an election](election-scan.md)
- [Many small workers and clients](fleet.md)

## Connectors

- [Limited tokens and the audit log](scoped-tokens.md)
- [The status page, and HTTP calls between nodes](status-page.md)
- [The Kafka sink](kafka-sink.md)
- [The PostgreSQL source](postgres-source.md), with staged writes and guards
