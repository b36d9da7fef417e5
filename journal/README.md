# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. An entry describes the code of its time;
the [manual](../README.md#documentation) describes today's. [bugs/](bugs) has one file for each bug.

To understand the design, start with [sharding](sharding.md), [staleness detection](staleness-detection.md), [the barrier](barrier.md), [leases](leases.md) and [rejoin](rejoin.md).

## Data model and lookups

| Entry | Question |
| --- | --- |
| [Sharding](sharding.md) | How does one write make facts on every shard stale at once? |
| [Staleness detection](staleness-detection.md) | How does any replica know whether a transitive input has changed? |
| [The barrier](barrier.md) | Quorum reads, ReadIndex or read leases? |
| [The barrier's quorum](barrier-quorum.md) | Which voters does a barrier count? |
| [The lookup path](lookup-path.md) | Where do a lookup's latency and CPU time go? |
| [The age of a stale value](stale-age.md) | From when does the age count? |
| [Define on read](define-on-read.md) | How does one lookup create a fact and its inputs? |

## Writes

| Entry | Question |
| --- | --- |
| [The path of an evidence write](evidence-path.md) | What limits the write rate? |
| [Churn coalescing](coalescing.md) | How does a fact converge while its input changes 50 times a second? |
| [Writes that repeat a value](unchanged-writes.md) | When does a put keep the version? |
| [Evidence that expires](expiry.md) | Which clock ends a time to live? |
| [Late attempts](late-attempts.md) | What stops a delayed retry from undoing a later change? |

## Repairs and notices

| Entry | Question |
| --- | --- |
| [Leases](leases.md) | How do slots stay busy with one commit for each version set? |
| [Scheduling](scheduling.md) | In which order did repairs run up to 0.3.0? |
| [The repair engine of 0.4.0](repair-engine.md) | How do storms, churn and slow functions share the slots? |
| [Status rows](status-rows.md) | How can every fact be stale without filling the heap? |
| [Logged outcomes](logged-outcomes.md) | How does a failed run survive an election? |
| [No scan at an election](election-scan.md) | How does a new leader find its stale facts? |
| [Flat batches](flat-batches.md) | What does a commit cost at peak? |
| [Waiting lookups](waiting-lookups.md) | Why does a lookup wait so long for a stale fact? |
| [Where a storm's time goes](shapes.md) | Why do other graph shapes miss their limits? |
| [Dynamic, wide and deep graphs](dynamic-graphs.md) | What happens when a function's inputs are not the predicted ones? |
| [Early cutoff](early-cutoff.md) | When can a fact be committed without a run? |
| [Read counts](read-counts.md) | How does a leader learn which facts are popular? |
| [Gradual rollouts](rollouts.md) | How does a function change while its facts stay VALID? |
| [Waiting for repairs](repair-progress.md) | When are the dependents of one write done? |
| [Withdrawals](withdrawals.md) | How does a subscriber learn of a failure? |
| [The outbox](outbox.md) | How do notices survive failover and compaction? |
| [Notice delivery](notice-delivery.md) | What do many or stalled consumers cost? |

## Consensus

| Entry | Question |
| --- | --- |
| [Consensus library](consensus-library.md) | Why did releases up to 0.5.0 use SOFAJRaft? |
| [The cost of a small entry](raft-entry-cost.md) | Where did that library spend its time? |
| [The Raft core](raft-core.md) | Why and how does factd have its own Raft? |
| [The Raft gate](raft-gate.md) | Which tests did it have to pass? |
| [The Raft review](raft-review.md) | What did a comparison with the dissertation find? |
| [The Raft host](raft-host.md) | How does it run on real files and sockets? |
| [The log store](raft-log-store.md) | Segment files or an LSM tree, and one log or many? |

## Membership and recovery

| Entry | Question |
| --- | --- |
| [Rejoin](rejoin.md) | When may a node with an old or empty disk vote? |
| [Identity](identity.md) | What do demotion, empty storage and recovery epochs prevent? |
| [Incarnations](incarnations.md) | How is a replaced process fenced? |
| [Explicit founding](founding.md) | Why does a new cluster need `factd init`? |
| [Placement](placement.md) | How do the layout, the voters and the disks stay in agreement? |
| [Replica count](replica-count.md) | How does it rise while the cluster runs? |
| [Shard splits](shard-splits.md) | How does a split keep versions, tokens and cursors? |
| [Failover](failover.md) | What sets the gap after a crash or pause? |
| [Five root voters](root-voters.md) | How does the root group outlast two failures, and a planned stop? |
| [Takeover](takeover.md) | How does a shard continue when a second replica fails? |
| [One command after a power cycle](trust-disks.md) | How does an operator end a wait without a restart? |
| [Overlapping failures](overlapping-failures.md) | What happens in a zone loss or an upgrade, and which waits remain? |
| [Degraded nodes](degraded-nodes.md) | When does a slow node give up its leaderships? |
| [Backup and restore](backup.md) | How do copies of separate logs form one state? |

## Threads and network

| Entry | Question |
| --- | --- |
| [Event loops](event-loops.md) | How many threads should do the work? |
| [Connection loops](connection-loops.md) | Which thread owns a connection? |
| [Batching](batching.md), [pacing](pacing.md) | When does a stage wait to form a batch? |
| [Peer transport](peer-transport.md) | How do barriers avoid waiting behind log entries? |
| [The message load](message-load.md) | How do packets grow with the cluster? |
| [Broken links](broken-links.md) | What if two nodes cannot reach each other? |
| [Overload](overload.md) | Where do excess requests wait, and when are they refused? |

## Storage and memory

| Entry | Question |
| --- | --- |
| [Fact store](fact-store.md) | RocksDB or an off-heap table? |
| [Record format](record-format.md) | How small can a fact be? |
| [Memory limits](memory-limits.md), [counting memory](memory-accounting.md) | How does a node refuse growth before it runs out? |
| [The restart of a large node](restart.md) | Where does its time go? |
| [Limits that were missing](limits.md) | Which queues had no bound? |
| [JVM options](jvm-options.md), [the minimum heap](minimum-heap.md) | Which collector, compiler settings and heap? |

## Clients, connectors and access

| Entry | Question |
| --- | --- |
| [The Java call pipeline](sdk-calls.md) | How do calls share deadlines, retries and hedging? |
| [Batching in the SDKs](sdk-batching.md) | How do single calls and short functions reach high rates? |
| [Many small workers and clients](fleet.md) | What if almost no message holds a batch? |
| [One reachable endpoint](relay.md) | How does a worker run behind a port forward? |
| [The Python SDK](python-sdk.md) | Where does it differ from Java's? |
| [Resuming an import](import-resume.md) | How does an interrupted import continue? |
| [The PostgreSQL source](postgres-source.md) | How are transactions mirrored in order? |
| [The Kafka sink](kafka-sink.md) | How does a paused instance avoid publishing old values? |
| [Limited tokens](scoped-tokens.md) | How are a token's rights limited and audited? |
| [The status page](status-page.md) | How does one node show the whole cluster? |

## Testing

| Entry | Question |
| --- | --- |
| [Deterministic simulation](simulation.md) | How are rare races made repeatable? |
| [Scenario tests](scenario-tests.md) | Which faults run on real processes? |
| [The history checker](history-checker.md) | How is every operation of a large run checked? |
| [Coverage of the checks](verify-coverage.md) | Why did the checks miss bugs? |
| [Undetected recoveries](undetected-recoveries.md) | Which operator errors can no node notice? |
| [Independent review](review.md) | What did reading the code find? |
| Verification of [0.3.0](verification-0.3.0.md), [0.4.0](verification-0.4.0.md), [0.5.0](verification-0.5.0.md), [0.6.0](verification-0.6.0.md) and [0.7.0](verification-0.7.0.md) | Which runs checked each release? |
| Verification of [format 4](verification-format-4.md), [the redesign](verification-redesign.md) and [the evidence path](verification-evidence-path.md) | Which runs checked the changes of 0.6.0? |

## Measuring

| Entry | Question |
| --- | --- |
| [The benchmark](benchmark.md) | How does it check every answer without distorting the times? |
| [The virtual benchmark](virtual-benchmark.md) | How is a scheduling change measured without noise? |
| [The baseline](baseline.md), [performance history](performance-history.md) | How fast were earlier versions? |
| [Time breakdown](time-breakdown.md) | Where does a storm's time go on 24 servers, and why are the last servers last? |
| [The tail on 24 servers](tail-runs.md) | Where does it go after the changes below, and what still stands in the way? |
| [Leaderships by load](leader-balance.md) | How does repair work leave a slow server? |
| [The root leader's thread](root-thread.md) | What does a write cost there, and how do writers share it? |
| [The index at the limits](index-at-the-limits.md) | How do new and restarted leaders find stale facts at full size? |
| [Storms beside writes](storms-beside-writes.md), [remote inputs](remote-inputs.md) | What does a repair cost beside 100,000 writes a second? |
| [Saturation](saturation.md), [failover under overload](overload-failover.md) | What delays storms, failovers and restarts when the CPU is saturated? |
| [The budget of a task](task-budget.md) | How is a long task on a loop detected? |
| [Unexplained failures](bugs/unexplained-failures.md) | What caused the failures that 0.6.0 left untraced? |
| [Cost of the fixes](cost-of-fixes.md) | Did the bug fixes since 0.6.0 cost speed? |
| [Isolated gains](isolated-gains.md) | What did changes that landed together gain alone? |
| [The bottleneck at each size](scale.md) | What stopped larger clusters? |
| Scale runs [up to 0.3.0](scale-runs.md), and [with live writes](scale-live.md) | What was measured on separate machines? |
| [Unreleased speed work](unreleased-speed-work.md) | What was tried after 0.4.0, and why was it dropped? |
