# R22: tests that depended on chance, or had been weakened

**Found by** an independent reviewer (a model), by reading, and in one CI log with "Address already in use".

| Dependence | Change |
| --- | --- |
| A stall of 250 ms starts an election, which voids leases. | `Elections.runInOneTerm` repeats a scenario, up to five times, only for `UnplannedElectionException`. That is thrown for a rejection after a term has changed, or after the assertions that must hold across an election. It repeats only if `HostStallMonitor` also saw a stall of 100 ms. |
| A topology may come from a node that lags. | Tests ask the replicas for a leader, and assert on the topology that they waited for. |
| Another process takes a port between its probe and the node's start. | `startAndWait` moves a new cluster to other ports (`PortConflictTest`). Probes no longer listen, since a spawned process briefly holds a copy of each socket. |
| `ChurnTest` required progress in each 10 s. | A period is extended by the stalls that `HostStallMonitor` measures. Counting rounds of lookups was rejected: a slower product would have extended its own limit. |
| A storm of `BenchCommandTest` could be sent late in its fault. | The bound counts from the time at which it was due. |
| A handover has 5 s, a gray fault must start before its storm, and a slow refusal must precede a timeout. | `HostStalls.repeatAfterStall` repeats the step only after measured stalls of 2.5 s, 2 s and 5 s. |
| Two tests called `System.gc()` once. | They wait with Guava's `GcFinalization`. |
| An expected failure accepted any exception, also one of its set-up. | It accepts only `OpenBugException`. |
| `DemoTest` once saw the answer ACCEPTED. The zombie had lost its first lease early, and printed the release of a second, queued one. | It prints only the outcome of its commit. An extra pause of the zombie reproduced the failure without this change, and not with it. |
| A script's cleanup signalled the ids of jobs that had ended. | It signals running jobs only. |
| `NodeFaultTest` took any timeout as a refusal. | It sends single requests without an SDK, asserts the node's message, and repeats them as a control after the fault. |

| Missing test | Now |
| --- | --- |
| `ShardCallsTest`: the resends of a waiting lookup | `ForwardedLookupTest` |
| `NodeHealthTest`: a timeout shrinks again | `TickTimeoutTest` |
| The late withdrawal, the silent stream and the shed change of [0.4.0](../verification-0.4.0.md) | `WithdrawalTest`, `WorkerLossTest` and `WriteTest` |

**Cost.** None for the product. A repeated test takes longer, and `slowRefusal` waits 15 s in place of 6 s. The tests gain the module `test-support` and guava-testlib.

**Left as it is**

- A run of `factd verify` or `factd bench` must still check every operation. The checker gives up only after 20,000 explanations of one answer
  have failed, and a wrong answer would look the same.
- The three tests that repeat after a stall still depend on elapsed time. Each checks a timeout or a delay on the real clock, and neither the SDK nor a
  server process takes another clock. `LeadershipHandoverTest` checks the handover's 5 s in simulated time too, with the simulation's Raft.
- A node that restarts needs its old ports. The blocks are below Linux's default range of ephemeral ports.
