# Independent review

A reviewer who wrote none of the code read `core`, `consensus`, `raft`, `transport` and the gRPC server, looking for what
the single-threaded simulation cannot see: data races, memory without a bound, and input that stops a node.

## Bugs found

All were found by reading.

| Bug | Evidence | Fix |
| --- | --- | --- |
| One shard entry deleted a subscription and created it again. The leader kept the old feed, which pointed before the trimmed outbox, and its node stopped. | `SubscriptionTest` failed with "the outbox lacks version 1". | A feed behind its subscription's cursor is replaced. |
| One write could merge 64 MiB of held writes into one root entry. The transport drops a message above 64 MiB, so that entry could never commit. | `WriteCoalescerTest` built an entry of 73,403,012 bytes. | At most 32 MiB are held. |
| A waiting lookup is sent again every second, and the shard leader kept every copy: up to 300 for each lookup, in a list with quadratic expiry. Answered calls stayed until their deadline. | `LeaderAnswerTest` counts the waiters. | A copy replaces the last, and an answer frees the call. |
| A waiting key kept its whole request, of which admission counted only that key. | Reading. | Only the forwarded keys are kept. |
| Failure messages did not count toward the size of a reply, which could pass 64 MiB. | Reading. | The encoded size counts. |
| The node loop could apply a delete during a define. The define removed the old fact and created a new one with an older revision, which the same delete then removed too. | Reading; it needs two threads. | The new fact takes the delete's revision. |
| SOFAJRaft replaces the handler of SIGUSR2, with which the JVM samples threads, and has no switch for that. | JFR recorded no samples, and now does. | The launchers set `_JAVA_SR_SIGNUM`. |

No other race was found in the tables, their snapshots, the segment cache or the order of reads around a sweep.

## Known gaps that were judged

| Gap | Verdict |
| --- | --- |
| Voters with empty disks found a second log. | It could give wrong answers: learners would go on serving the old state at a higher revision. Founding now needs an empty log on every founding node, so a new cluster starts only once all of them run. If every founding node is empty, nothing tells that from a new cluster; `--address` prevents it. A single voter still trusts its disk. |
| A compare-and-set on a shared revision overwrites the other write unseen. | A lost update. The response now has `is_overwritten`, also for a retry. Two revisions for one group were rejected: the second may not commit. See late-attempts.md for the later fix. |
| A damaged snapshot on a leader blocks downloads. | No wrong answer, but the group stayed one replica short. Stopping the leader was rejected: its restart discards its log while another replica is empty. It now writes a new snapshot from memory. |
| Unread responses are bounded for each stream only. | It could exhaust the heap, and lose nothing. Streams now share a budget. |

## Changed fault tests

| Change | Verdict |
| --- | --- |
| Checker: an overtaken write may be acknowledged with a later revision (149ccee). | As strict. It is excused only if it was unacknowledged when the later write was sent, and it leaves the timeline, so any read, input or final state that shows it is a violation. |
| Checker: lease expiry is checked for commits sent after the pause ended (7506b23). | As strict. The end is stamped before SIGCONT, so every commit stamped after the worker resumes is covered. A stamp inside the pause predates the stop, and proves nothing. |
| Simulation: P5 for a write needs a node that receives nothing. | Weaker: a node that could not send might have acknowledged a write that only it had received. That is now checked. |
| Simulation: both kinds of traffic must be dropped. | Right. A first tightening ignored the Raft channel, and seed 248 showed why that is wrong: the root leader replicated to a majority, which reported back. |
| Simulation: a minority must hold in every recent voter set. | As strict. The list starts with the set that was newest when the request arrived, so a node cannot rely on an older one. |
| Simulated Raft: joint consensus (seed 1842). | A correction of the model. SOFAJRaft's `NodeImpl` enters the joint stage for any change of voters (`nchanges > 0`). |
| Benchmark and `factd verify`: no P5 check during a membership change. | Weaker. A side too small for a majority of any voter set is now checked, and partitions extend to a new node before it joins. The other side is still unchecked meanwhile. One run with 3 partitions and 3 changes had no violation. |
| Simulation: P6 failed on a removed node (seeds 267 and 372). | The probe was wrong: it looked for a root replica that the node had destroyed. It now asks the replica that this run opened. |

## Second review

Another reviewer who wrote none of the code checked the last two changes to fault tests, and compared the manual with the tests.

| Change | Verdict |
| --- | --- |
| P5 for nodes that cannot send, and during membership changes (dfde3cc) | Stricter than its parent. The simulation keeps its old condition and adds one. The benchmark keeps every minority window that it recorded, and adds windows during a change. A side of at most half the old voters is a minority in every intermediate set, because a voter is added before one is removed. Still excused: a write that reached several nodes, even if none could send, and on real processes the node that is being removed. |
| P6 asks the root replica that the run opened (0f303fe) | As strict. It accepts one new case: a VALID answer from a node whose replica had caught up and was then destroyed by its removal. P6 allows that, and P2 and P5 still judge the answer. A restart begins without a replica, and a reopened replica must catch up again. The mutation in which a recovering voter answers still violates P6, at seed 3. |

| Finding | Evidence | Outcome |
| --- | --- | --- |
| No test had two keys with one hash. A write with both was acknowledged, and the second replaced the first. A condition on one key used the other's version. | A collision search found a pair in 2 s of CPU time, and `HashCollisionTest` failed twice. | Both are fixed. |
| A redefinition of the second key of such a pair is acknowledged and creates nothing, although the manual promised `HASH_COLLISION`. | Reading; `HashCollisionTest` shows that the first fact keeps its value. | Fixed later: see late-attempts.md. |
| The mutation of rule 10 no longer applied. The trusted-disk mutation inserted its line above the constructor's assignments, and survived. | `simulation/mutations/run`, which `bin/test` does not include. | Both are updated. All 20 are caught within 228 seeds. |
| Nothing asserted the effect of `max_hold_ms`, hold policies or the server's repair priorities. | A search of the tests. | `CoalescingTest` and `PriorityTest` do, and found no bug. The remaining gaps are in `docs/guarantees.md`. |

## The libraries' sources

A third reviewer, who wrote none of the code, read what `raft`, `transport` and the gRPC code assume against the sources of
SOFAJRaft 1.4.1, Netty 4.2.21 and grpc-java (1.85.0-SNAPSHOT, as 1.85.1 had no source jar). Nothing was found that loses data or gives a wrong answer.

| Finding | Outcome |
| --- | --- |
| `LogManagerImpl.setSnapshot` deletes the log only through the previous snapshot, so an idle group kept up to three times its state. | Fixed; see [raft-log-store.md](raft-log-store.md). `CompactionTest`. |
| `truncatePrefix` runs on the thread that appends, and synced the directory once for each segment. | Segments are deleted in the background. `reset` and `shutdown` wait for that. |
| Deleting a snapshot delayed the log's syncs by 40 ms. | Blocks are freed in steps. `DiskTest`. |
| `CompletableFuture.delayedExecutor` ran the blocking close of a deleted segment in the common pool. | It has its own threads. |
| gRPC limits neither the streams of a connection nor their sum of 8 MiB windows. | Left. A client without a valid token is refused at its headers. |
| gRPC itself reports RESOURCE_EXHAUSTED for a response above the client's limit, which the SDK reads as "not applied". | Left. Responses to changes are far smaller than the limit. |

| Assumption | What the source says |
| --- | --- |
| An acknowledgement follows the sync. | `FollowerStableClosure` runs after `appendEntries` and rechecks the term. A probe or a duplicate of an applied entry succeeds from memory, but the first is never counted toward a commit, and the second is already committed. |
| A vote follows the sync of the log and the term. | `getLastLogId(true)` drains the disk queue, and a failed `setVotedFor` refuses the vote. The drain also keeps an old term's write out of a new term's ballot. |
| No interrupt closes a shared `FileChannel`. | `cancel(true)` hits only timers, which hand their work to a pool. |
| The blocking queues cannot deadlock. | A cycle needs both queues of 2,048 events full. Leaders and `SendWindow` keep far fewer in flight. |
| A request's buffer is not reused while it waits in `SendWindow`. | It is recycled only in the response's callback. |
| A refused connection differs from a timeout. | Netty's `ConnectTimeoutException` extends `ConnectException`, and `OutboundLink` excludes it. |
| Small frames are not delayed, and a short timer does not spin. | `TCP_NODELAY` is Netty's default, and the selector rounds its timeout up. |
| The SDK alone retries. | It calls `disableRetry`, and replaces a failed channel, whose backoff grows from 1 s to 120 s. |
| Error descriptions fit the trailers. | 768 characters are at most 6,912 bytes when percent-encoded, of 8,192. |
| A cancelled stream does not throw in `onNext`. | Only with a cancel handler, which `ResponseStream` and `BackupService` set. |

## Left

- Function names have no bound.
- An input's closure above 64 MiB is dropped between nodes, and its dependent stays stale.
- A replaced off-heap table is freed only when the garbage collector finds its owner, and off-heap use triggers no collection.

## Compact records, commit validation and log retention

A fourth reviewer, who wrote none of the code, read the changes since 47dea62 in `core`, `client`, `worker`, `raft` and the server's
gRPC and runtime packages against the design's rules. No wrong VALID answer, lost write, lost notice or unsafe memory access was found.

| Finding | Outcome |
| --- | --- |
| A task kept its decoded record until it ended, so every fact that had failed, was parked or lacked a worker held a heap copy of its value. Found by reading. | Fixed: a task drops the record when it stops running. `TaskTest`. The cost of reloading it after a wait was not measured. |
| No test compared the two shortcuts of the staleness check with a full check. | `StalenessCheckTest` does, also while a second thread overwrites the recent changes. It found no bug. |
| A commit that is validated by recent changes misses a change that the node loop has stored and not yet counted. | Left. That revision is incomplete on this node, so no barrier has passed it, and P3 allows an overlapping commit. The fact is then STALE, and its postings exist before the change is processed. |
| A define whose `base_revision` is 0 is not ordered against deletes. | Left. The SDK sends 0 only if it read the revision before the cluster's first entry. |
| Awaited results always precede other results in `ResultQueue`. | Left. A steady flow from other workers could delay a worker's results until its leases expire, which the fence makes safe. Not reproduced. |
| `Dispatcher` has 422 lines, the simulation's `Replica` 494 and `Participants` 405. | Left. `Node`, `RootReplica` and `ShardLeader` are below 400. |

| Argument | Why it holds |
| --- | --- |
| `FactRecord.findChangedEntry` skips fact keys and functions. | `newestDefinitionRevision` rises before a row is stored, and `validatedRevision` is read before validation. |
| `Computation.changeCount` | It is read before any version, every input is checked against the local table after it, and a change is counted after it is stored. A snapshot raises the count before the revision, which forces a full check. |
| A reader has the words of its record. | A word is logged before the record, and a reader loads the dictionary after the bytes. |
| `Task.record` is the latest record. | A commit, redefinition or delete ends the task, and a sweep clears the field. |
| Raw addresses | An arena frees nothing while its table is reachable, and a handle's address and length are one word. |
| A lookup is forwarded before its barrier, or overtakes queued tasks. | The leader runs its own barrier, reads the root row itself, and waits for a pending write. |
| The log is deleted through the newest snapshot. | The snapshot is durable first, so a wrong replicated index costs only a transfer. |

| Changed test | Verdict |
| --- | --- |
| `OutboxTest`: facts become stale after the quota is reached. | Stricter: one lease after the quota fails it. |
| `WriteTest`: values are ordered by sequence. | As strict: the server orders by sequence, and gaps and the overlap flag are now checked. |
| `HttpApiTest`: an unknown subscription may be an error event. | Weaker: a server that always answered 200 passed. Now 200 needs a heartbeat before the error. |
| `BackupUnderLoadTest`: one rate is constant. | A named fact must be VALID, which is stricter. That fact alone satisfies the old assertion, which depended on timing. Every VALID value is still checked. |
| `LeaseExpiryTest`: the second claim follows the pause. | The same assertions. A long lease beside an idle worker is now covered only in the simulation. |
| `GrpcServerTest` has no 30 s timeout. | No assertion changed; the global timeout detects a hang. |
| `VerifyTest`, and peak phases that repeat an empty window | The same assertions. The repetition has no test, and would hide a stall of up to nine windows from `BenchCommandTest`. |
| `EvidenceLog`, `RestoreTest`, `FactdClientTest`, `FeaturesTest` | As strict or stricter. |

## HTTP, backup, configuration, credentials and the command

A fifth reviewer, who wrote none of the code, read `server/{http,backup,config,security,runtime}`, `cli`, `launcher`, and the record format and
tables in `core`. About 90 malformed HTTP requests and commands went to a local cluster, and 54 variants of a CSV and a JSON Lines file to
`factd import`. The variants showed no fault, and nothing was found in `core` that gives a wrong answer.

| Bug | How it was found | Fix and test |
| --- | --- | --- |
| HTTP ignored `If-Match`, so a conditional write overwrote the record. It also ignored `Content-Encoding`. | curl | Both are refused. `HttpApiTest` |
| A repeated CSV header with a byte order mark was imported as a record. | Concatenating two files | `InputFileTest` |
| An export to `*.tsv` had commas. | Trying it | `InputFileTest` |
| An export was renamed over the old file without a sync, and a signal left its partial file. Credentials were not synced either. | Reading | `DurableFiles` replaces five copies of the rename. The signal was checked by hand, and the syncs have no test. |
| After `node remove`, `cluster start` failed for good: the removed node's exit counted as a crash. | Trying it | `ClusterCommandTest` |
| A copied token file changed the role of the original token. `--extra-hosts fd00::1` became a DNS name. | Reading | `CredentialFilesTest` |
| JSON leaves U+007F to U+009F unescaped, so those control characters reached the terminal. | Reading | `CommandsTest` |
| The README's example left another definition of `quote/chair`, so the tutorial's define failed and `status --until-valid` never returned. The tutorial's test starts from an empty directory. | Following both in order on a fresh clone | The README cleans up. Checked by hand. |
| The protobuf generator keeps the source of a removed message, which broke the rebuild. | A build after removing one | `bin/factd` deletes the output after a `.proto` change. Checked by hand. The plugin cleans only with incremental generation off. Plain `mvn` still needs `clean`. |

Left:

- Keys without a common prefix, such as UUIDs, can fill a shard's dictionary. Later function names are then stored in each record.
- `node wait` has no overall timeout.

### Rolling upgrade from 0.1.0

CI has no old build, so this is a manual check. Three nodes of 05bdbc0 ran with TLS and `--snapshot-log-bytes 1048576`, and were upgraded by the
steps of `docs/operations.md`. Meanwhile `factd bench --endpoints` ran the graph of `smoke.json` with constant churn and a storm every 4 s,
for 90 or 130 s, on cores that other jobs were loading. No lookup was refused and no notice was missing in any run.

| Nodes | SDKs and checker | Also | Operations | Violations |
| --- | --- | --- | --- | --- |
| 05bdbc0 to 4cf11ae | 05bdbc0 | Backups before and during the upgrade | 1,053,457 | **34** |
| 05bdbc0 to 4cf11ae | 4cf11ae | The same | 926,550 | 0 |
| 4cf11ae, restarted | 05bdbc0 | The same | 824,502 | 0 |
| 05bdbc0 to 995f934 | 05bdbc0 | A node added after the first restart, and removed after the second | 1,400,807 | 0 |
| The same again | 05bdbc0 | The same | 1,426,664 | 0 |

The violations that were printed were all `P3_COMMIT`. The cause is inferred from the code and the next two rows: an old node took a
[reserved index](late-attempts.md) for a revision, so its notice had the revision of an overwritten write without reflecting that write. Since
51633d7 no index is reserved beside an old node. A backup that 05bdbc0 took was restored and served by 995f934. A downgrade was not tried.

Unpacking a release over the old one would leave both sets of jars on the class path, so `docs/install.md` now has the steps. They were not run under systemd.

## The SDKs, the command, the benchmark and the tests

A sixth review, independent of the code's authors, covered the main code of `client`, `worker`, `server`, `cli`, `bench` and `launcher`, the system tests,
most of the client's tests, and every change in 05bdbc0..074f883. It looked for bugs first, and then for repeated logic, dead code and files with two jobs.

| Bug | Evidence | Fix |
| --- | --- | --- |
| The SDK skipped notices and then acknowledged past them (P4), also in `watch` and over HTTP. When a stream ended, `removeIf` dropped its queued batches, but `LinkedBlockingQueue` releases its lock after every 64 elements, so the consumer could take a batch from behind the gap. | `NoticeConsumerTest` received 486, 1,655 and 2,562 of 100,000 notices. | No batch of an ended stream is delivered. `factd verify` now has a slow subscriber. |
| A compare-and-set overtook the same client's retried put or delete of that key. Its condition missed that write, and the server then dropped the write as the older one: a lost update. | `WriteTest` failed. | A conditional write waits for those writes. Serializing all overlapping conditional writes was rejected, because their holds add up. A rule in the state machine was rejected, because old nodes would apply the same log differently. |
| A write whose token was revoked while it was in flight was reported as denied, and was applied. | `GrpcServerTest` failed. | Its outcome is UNKNOWN. |
| A client whose known nodes had all been replaced never tried its configured endpoints again. | `FactdClientTest` failed. | It does when no known node is connected. |
| `watch --subscription X --from-current-state` failed for a subscription with a prefix, and created a durable one for an unknown name. | `CommandsTest` failed. | It uses the stored prefix, and creates nothing. |
| JSON output had an empty `value` for an absent record and for a scanned fact that is not VALID. | Reading | The field is omitted, by one mapping for HTTP and the command. |
| `cluster stop` returned when a node had lost its command line, before its ports were closed. | With a pre-touched heap of 6 GiB, the port was open after 5 of 5 stops, and now after none. `ClusterCommandTest` asserts it, but was not shown to fail with the default heap. | It waits until the ports are closed. |

| Restructuring | Check |
| --- | --- |
| `CoalescedTask` replaces 11 copies of "set a flag, queue a task, clear the flag". `LeaseReads` keeps its flag, which is per lease. | Simulation seeds 1 to 300 ran the same 14,949,962 events. |
| `StatusReader` and `SubscriptionCalls` left `Node`, `Heartbeats` and `MessageRouter` left `Member`, and `ReplicaStatuses` left `RootReplica`. | The same event counts |
| The command and the benchmark share `Leaders`. The factd and PostgreSQL benchmarks share their key selection. | Their tests |

A count of every declared name found no dead code, and every test has an assertion. `duplicates` reported 240 pairs, of which 238 match only in shape.

These assumptions were read against grpc-java 1.88.0-SNAPSHOT. The project uses 1.85.1.

| Assumption | What the source says |
| --- | --- |
| A header that is added later, such as the cluster's id, is sent. | The attaching interceptor merges its `Metadata` at the start of each call. |
| A fixed flow-control window stays fixed. | `flowControlWindow` turns off automatic tuning and its pings. |
| Sending on a stream that the server has ended does not throw. | `sendMessage` throws only after the caller's own cancel or half-close, which `NodeStream` excludes. |
| No response is lost before an error. | Trailers are delivered after all earlier messages. |
| The server's budget counts unread responses. | The close handler runs only after the last write has completed. |
| Cancelled calls do not end a connection. | The limit on RST_STREAM frames is off by default. |
| RESOURCE_EXHAUSTED means "not applied". | ENHANCE_YOUR_CALM also maps to it, for calls in flight. It needs too many pings or 10,000 queued control frames. Left. |

Left:

- A compare-and-set that is delayed can be overtaken by the same client's later put. Its condition then fails, which is linearizable.
- `bench`, `verify` and `credentials generate` have no `--json`. `hold set` accepts more than 16 s.
- The SDK does not reject unpaired surrogates in a condition's key, a subscription's name or a function's name.

### The changes in 074f883..c48d2ff

The same review read the others' changes to code and tests. It found no wrong answer, no lost write and no weakened assertion. The figures are
single runs on three nodes and three shared cores.

| Finding | Evidence | Outcome |
| --- | --- | --- |
| A preempted lease no longer counted against its worker's capacity, although its function kept the slot. One fact could hold nine slots. | Three facts of a 10 s function and eight writes filled all 8 slots. A waiting lookup of an unrelated fact took 8,141 ms, and 92 ms without preemption. | A task has at most one superseded run. The same case took 6 slots and 59 ms. `PreemptionTest` |
| The slot count no longer bounds the outstanding reads of a worker. | 6,000 facts without hints read one 1 MiB record on 32 slots. In one run, 574 reads were outstanding, and the node ended the stream at 128 MiB. All facts still committed. | That run already counted reads toward the prefetch size, which is a mean and misses a first burst. Left, and stated in `docs/java-sdk.md`. |
| The position that shards exchange under churn has a new scale. | Reading | Left. During a rolling upgrade, old leaders may pause a lane more often. |
| A batch whose only result has overtaken it gets an empty `OutcomeBatch`. | Reading | Left. |

## Release 0.4.0

A model that wrote none of this release's code read `core/repair`, `core/log`, the barrier and its relays, shard splits, demotion,
recovery epochs, shared and consistent lookups, notice delivery, the client's call pipeline, the gRPC relay, the HTTP server and the
batching of Raft messages. It did not read the transport's relays, the memory limits or the Python SDK.

### Bugs found

| Bug | Evidence | Fix |
| --- | --- | --- |
| A recovery lost a split, but the new shard's files stayed. The next split took them as complete, and the parent deleted facts that were defined after the recovery. | `RecoveryTest` fails without the fix. | The files move to `orphaned/` if the parent reports that it has not split. `damaged/` would have prevented the founding of the group. |
| A recovery epoch in an importing shard raised its last version, from which the import resumes. It skipped the parent's unacknowledged notices, even if the recovery had lost nothing. | Reading; `SplitExportTest` | The version rises when the import completes. |
| A running node deleted its replica if the recovered layout lacked the move that brought it. | Reading; `ReplicaManagerTest` | The first layout after an epoch moves such files to `orphaned/`. |
| A running node kept a shard that the recovered layout lacked, and would stop with an exception if it led that shard. | Reading; `ReplicaManagerTest` | It closes the replica and keeps the files. |
| A malformed request on a relayed stream left the stream to the target open. gRPC reports the server's own close as `onComplete`, not `onCancel`. | `GrpcServerTest` fails without the fix. | The relayed call closes both sides. |
| A node relayed health checks, which need no token. | `GrpcServerTest` fails without the fix. `Watch` is unimplemented, so such a call could not hold a stream open. | A node relays only calls that it has authorized. |
| The snapshot readers allocated a dictionary of any stated size, and accepted a missing last entry as null. | Reading; the file's checksum covers both. | Both throw an exception. |

A wrong guess: a relayed unary call seemed to buffer any number of requests. The test showed that grpc-java 1.85.1 cancels the call at
the second one. The test stays, because the relay depends on that.

### Still open

A recovery that lost a split in the root group made the moved facts unavailable. [Shard splits](shard-splits.md#a-split-that-a-recovery-loses)
describes the fix and its limits.

A shard that has imported part of its parent's dictionary keeps those words, even if a recovery makes the parent lose them. No test covers that.

### Libraries

| Library | What was checked |
| --- | --- |
| Netty 4.2.21, from its sources | A request that is cut off never yields its last content. `Content-Length` with `Transfer-Encoding` is refused. At most 128 requests are pipelined. |
| grpc-java 1.85.1, from the bytecode of `ServerCallImpl` and by tests | The two behaviours above. The source jar was not available. |
| Protocol Buffers 4.36.2, by a test only | `parseDelimitedFrom` returns null at the end of its input. The source jar was not available. |

### Changed tests

| Change | Verdict |
| --- | --- |
| The oracle and the checker: unchanged puts, withdrawals, consistent lookups, slow nodes | As strict or stricter. Each exception applies only to a new kind of event. |
| `RepairTest` compares the commit's version | As strict. It now also requires the withdrawal. |
| `WorkerTest` expects slots; `WriteTest`, `NoticeConsumerTest`, `RestoreTest`, `LeaderAnswerTest`, `MembershipTest` | As strict. They follow new fields or behaviour. |
| The setup of `VoterChangeTest`, `LaggingEvidenceTest`, `ReplicationTest` and `RejoinSimulationTest` | The fault and the assertions remain. `VoterChangeTest` expects the demotion. |
| `QueueLimitsTest` allows 1,000 writes of margin, not 100 | Looser by 0.1% of the history, because of probe writes. |
| The simulation restarts an empty node with `--trust-disk` | Weaker liveness, by design: that wait prevents a return of dropped nodes. |
| `PriorityTest`'s overtaking result, the barrier variants, the planner's lagging voter, and the unit tests of the old engine were deleted | Their mechanisms are gone. The promotion of a lease is still tested. |
| `ShardCallsTest` was deleted | Strictness was lost. `ShardForwarderTest` checks the same resend schedule, but only as a function. |
| `NodeHealthTest` no longer checks that a timeout shrinks again | Strictness was lost, and is not restored. |

The files of snapshots and logs already had seeded fuzz tests. `ShardDecodingTest` and `RootDecodingTest` now also change bytes in the contents
of snapshots and in root entries. They leave out the stated table sizes, which are allocated at once, and the root snapshot's header and write history.

### Compatibility with 0.3.0

Three nodes of 0.3.0 had 2,007 facts, with snapshots and logs. A client, a consumer and three workers ran on the 0.3.0 jars, among them
both programs of its tutorial. All nodes were stopped and started on 0.4.0 under that load, once.

| Check | Result |
| --- | --- |
| Writes | 425 acknowledged, none lost, no error; the longest gap was 4.9 s |
| Lookups | 425,116 VALID, none wrong, and each version that was read had its notice |
| A backup of 0.3.0 | Verified and restored with the same definitions. The old workers repaired its facts. |
| A backup of 0.4.0 | 0.3.0 refuses it by its format version. |

No row under "Not promised" hides a wrong result or a loss within the tolerated faults. The two rows that allow old data under default
settings need more lost disks than a minority, or a single replica.
