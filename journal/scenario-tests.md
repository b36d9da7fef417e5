# Scenario tests

Twelve kinds of fault that users of similar systems have met, the stated size limits and the main features each have a
test on real processes, written by someone other than the server's author. All passed their first run, with no wrong
answer. The bugs below showed in the tests' timings. Real-process times are from a shared 32-core machine at a load
average of 50 to 170, so they are only rough.

## A long chain starved under churn

A chain of ten 200 ms functions needed 50 to 55 s to become VALID four times while its rate changed every 20 ms. A log of
`held_ms` showed 26 s without one VALID answer, and holds that ended after 0 to 1.7 s, although they may grow to 16 s for
such a chain.

The root leader took 30 ms without a running repair to mean that the repairs were done. Between two steps of a chain
nothing runs: the commit is logged, and the next shard is told. On a busy machine or a slow network that takes more than
30 ms, and one such gap in nine ends the window.

| Option | Result |
| --- | --- |
| A longer silence for every key | Not built: it lengthens every hold. |
| A longer silence while the committed depth is below the stale depth | Not built: a shard drops a finished lane without reporting its last depth, so this is true after most windows. |
| 250 ms of silence once a shard reports dependents that wait, which it does only after an unfinished window | Chosen. |

In the simulation, with a mean message delay of 10 ms, the last fact's commits in 20 s of churn rose from 4, 0 and 1 to
6, 5 and 6 for three seeds (`CoalescingTest`). The cost: a hot key with a dependent that never finishes, such as a FAILED
one, may be held about 250 ms longer.

## Recovery from a cycle took 1 s

100 rounds of making and reverting a cycle took 88 s. After the revert, each fact still had the other as a hint, and both
waited for the 1 s hint timeout. A fact that failed through an input now ignores its hints when its own inputs change.
The rounds then took 43 s, and `RecoveryTest` in the simulation requires recovery within 500 simulated ms.

## A cycle stayed STALE for ever

Checking those two changes with more simulation seeds gave a cycle of three facts that was never reported. One fact was
parked on a required input and also waited for a hint. Its only timer was the cycle probe, so when the required input
arrived, the wait for the hint had no timeout. The hinted fact depended on it, and probes follow only required inputs. The
probe timer now wakes a fact that has no required input left to wait for. Only the random simulation covers this: it
appeared once in about 570 seeds, and not in 1,500 after the fix.

## Slow, and left alone

| Case | Time |
| --- | --- |
| A chain of 2,000 without hints: first load | 15 s, and 51 s at the highest load |
| The same chain: repair | 6.9 s, and 12.7 s. That is 3.4 ms a step at best, since each step waits for its log entry. |
| 20,000 facts on one fact with 10,000 inputs: load and repair | 4.7 s |
| 10,000 direct inputs: load and two repairs | 0.3 to 1.6 s |

The first load of the chain was not profiled. A guess is the cycle probes, which carry their whole path of keys.

## Test design

- A gRPC proxy rewrites the addresses in the topology, so the unmodified SDK does the retries under test.
- A lease test starts only after leaders are balanced, since a leadership transfer voids its lease.
- The compaction test commits until every node has deleted its first log segment, instead of guessing a count. It checks
  the shard's reported memory against the backlog, not the size of the process.

## Races in the tests

The quota test failed in CI after passing every local run. Every test with processes, threads or time was then read for
assumptions about who wins a race, and the suites were repeated on 14 cores at a load average of 50 to 150.

| Test | Assumption | How it was found | Now |
| --- | --- | --- | --- |
| `OutboxTest`, the quota | The outbox exceeds a quota of 1 MiB by less than 4 MiB. | CI. In 30 rounds on one cluster, 2,867 to 5,000 of 5,000 facts committed, and all of them in 3 rounds. | Other facts become stale after the quota is reached, and none of them may be repaired. |
| `WriteTest`, the publisher | Writes are sent in sequence order. Those that wait for the first topology are not. | 1 of 8 runs | Values must increase with the sequence, by which the server orders them. |
| `HttpApiTest`, an unknown subscription | The refusal precedes the first heartbeat, after 1 s. | One run under load | NOT_FOUND is a 404 before the heartbeat, and an event after it. |
| `VerifyTest` | A node fault starts within 70 s. | `bin/test` on 2 shared cores, which took 56 minutes | `factd verify` draws at least four faults. |
| `BenchCommandTest`, the peak phases | A lookup completes within a window of 3 s. | The same run | A phase that counts nothing says so, and is repeated. |
| Every lease test, and the tutorial's `factd status` | `is_rebalancing` covers leadership transfers. It covers only the layout. | Reading | `LocalCluster.waitUntilBalanced` waits for the preferred leaders. |
| Tests that restart a cluster on its ports | Nobody takes the block, one of 75, while no node listens. | Reading | `PortReservation` |
| `BackupUnderLoadTest` | Some fact is VALID in a backup, although a slow capture lets every rate change. | Reading | One rate is constant, and its fact must be VALID. |
| `LeaseExpiryTest` | A heartbeat thread never stalls for 500 ms in 30 s. | Reading | The newer lease is held briefly, and the simulation holds one for 30 s. |
| `MembershipTest` | All founders have caught up once two of them serve. | Reading | It waits for each. |

The first `PortReservation` added a race of its own, which failed the next full run: it probed a port, closed it and bound it
again, while a process that another test thread was spawning held a copy of the socket. `PortBlockTest` reproduces that
within 40 ms.

The first guess for the quota was a shard that names a subscription which no longer blocks. The outbox held 5.1 MB in the
failing rounds, so it did block. Counting leases and pending entries toward the quota would make it exact, but the excess
is bounded, and at most 32 MiB of log entries plus the leases are small against the default of 1 GiB.

Some tests still assume that no spurious election happens, which takes a leader that stalls for 1 s.
