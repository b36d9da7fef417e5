# The history checker

## Problem

Every operation of a run must be checked against P1 to P6: up to 40 million facts and 50 million lookups,
from processes that get killed, and sometimes on machines whose clocks cannot be compared. The checker was
written from the promises and the `.proto` files, without reading the server.

## Options

| Option | Verdict |
| --- | --- |
| Search for a linearization | Not built. The search is exponential in concurrent operations, and unnecessary: acknowledgements carry revisions, so the order of writes is known. |
| Compare returned values only | Kept only for versions without a notice. It cannot see a stale fact whose value happens to be unchanged, or two commits for one version set. |
| Recompute each commit at the revision in its notice | Chosen. One evaluation gives the value and the range of revisions with the same evidence version set, and most rules become a comparison with that range. |

Events stay in memory-mapped files. An index of 8 bytes an event groups them by fact, and each fact is decoded
and checked alone, so the validators use plain records and still run on all cores. Synthetic histories with 40 and
173 million operations took 6.3 s and 23.7 s (one run each, 32 cores, 16 GiB heap). No other layout was measured.

The high bits of each decoded time name its clock, and one comparison function returns false across clocks.
Separate machines therefore need no second code path: they only add the revisions and notices that a process knew of.

A write with an unknown outcome gets its revision from any read that saw its value. Otherwise it stays an
alternative until the same client's next write to that key, and alternatives are enumerated only when the plain
evaluation would report a violation.

## 400 million facts

That history has about 160 bytes a fact, or 70 GB, and the coordinator's disk had 24 GB free.

| Option | Verdict |
| --- | --- |
| Omit predictable digests, and check on one machine | Not built. An estimated 19 GB would still be left, and at 19 µs of CPU time a fact, 8 cores would need 16 minutes. |
| Check a sample of the facts | Rejected: every answer must be checked. |
| Partition by fact, and check on the workers (`--check-on-workers`) | Chosen. 1.46 billion operations took 45 s to distribute and 63 s to check on 80 machines of 3 cores. |

A fact's check needs more than its own events:

- **All evidence.** 30 million writes for each of 80 partitions would be 100 GB. A batch of the initial load is now one `Load` event, and the timeline of
  a record that was never changed is computed on demand. The coordinator checks the evidence itself.
- **The revisions of its inputs' commits.** A partition fetches them from their owner, one range of facts at a time. Ranges go to the partitions in
  turn, because a family that everybody reads would otherwise be on three machines.
- **What any worker saw of a write with an unknown outcome.** This is not exchanged. A partition that lacks it accepts both outcomes, as it does
  when a killed worker loses its records. So the option is off by default.

Every validator test also runs its history in three partitions and requires the same counts. The definitions and the final reads moved from the
coordinator to the load generators, since 400 million of each would have taken its link several minutes.

## Wrong guesses

- **An acknowledged write is its record's version at that revision.** The first two real runs reported 73
  violations, and 72 came from this assumption. When a client's later write overtakes an earlier one, the earlier one is
  acknowledged with a higher revision and changes nothing. That is linearizable, but the `.proto` did not say so.
  The checker now expects no effect, and reports a violation if anybody reads that write's value.
- **A commit stamped after a worker's pause began was sent after the pause.** SIGSTOP is asynchronous, so the
  stamp must follow the pause's end. Found by rereading, before any run.
- **Default limits suffice for a fault run.** With a 64 MiB snapshot interval no snapshot existed to corrupt, and a
  64 KiB outbox quota was not reached in 40 s. A fault now counts only if its precondition was observed.
- **A passing unit test shows that a rule is checked.** The SDK does not tell a worker which node granted a lease,
  so the minority rule for leases and commits matched nothing in real runs. `factd verify` now records each
  term's leader.

## Bugs found

- **One revision with two values.** The 73rd violation was real. Churn coalescing published several writes of a key
  as one revision, and a lease carried that version with an intermediate value. That commit happened to be
  rejected, so only the check of *rejected* attempts' inputs showed it. The next two seeds had accepted commits and
  wrong VALID answers on every node. It needed no fault, only churn on an overloaded machine (load average 200 on 32
  cores). Fixed by writing only a key's last value of a revision to the evidence table.

## A lease attributed to the wrong node

`factd verify --seed 1` once reported 144 violations of P5, all for one shard and term: leases and commits during a partition of node 0.
The history had node 0 as the leader of term 3 and, 3 s later, of term 4, when leadership returns to the shard's first leader. A status took
`is_leader` from the shard's loop and `term` from the Raft thread, so a leader that had just voted for its successor claimed the successor's
term. The recorder kept that first claim and ignored the second, so the history cannot name the true leader. A leader now reports the term
that it leads, and two claims of one term fail the run.

## Deletes and redefinitions

Until `c4c6ac2`, only the simulation had them under random faults.

| Option | Verdict |
| --- | --- |
| A client that checks its own answers, like `create_and_delete` | Rejected: it sees neither dependents, commits nor notices. |
| Change any fact, with unknown outcomes | Not built. Nobody reads a definition's version, so such a write would stay an alternative for the rest of the run. |
| Two more evidence ids for each fact, one writer for each key, and retries until the outcome is known | Chosen. P2 and P3 needed no new rule. |

A define has no revision. The history therefore gives the next definition's parameter to the delete's revision, and a separate event
has the times between which the fact may or must be absent. An answer with version 0 counts as the newest version before the next commit.

The first 36 runs had no violation. A sweep that marks no fact stale, which needs a delete to show, now gives 1,059 violations of P2 in one run.

## Mutations on real processes

One run each caught 12 of 18 mutations. These passed: an unstable revision revealed, no leadership check, a lease that never expires, an ignored
function timeout, an ignored token term, and notices dropped at the quota (that run drew `full_outbox` too late to fill it).
The simulation catches each of them, so real runs do not replace it.

The nineteenth run found a fault in the launcher: a paused node still renamed a file while its directory was copied, because SIGSTOP is asynchronous.

Code review, not a run, found that the SDK could skip notices when a stream ended with more than 64 batches queued. Both subscribers always kept up.
One that blocked for 1.5 s of every 4 s missed the unfixed bug in three runs: the handler has to take a batch while the queue is being filtered.
With 2 ms for each batch, one of four runs caught it, with 798 violations of P4.

Seed 2 (five nodes) on 2 cores of a busy machine exceeded the rejoin timeout twice, at 180 s and at 60 s, with no violation. Every node was ready before each run ended,
and even the first start took 57 s, so the likely cause is a lack of CPU time. The tests therefore use two seeds of three nodes.

## Earlier runs

None had a violation, and all converged except those [below](#runs-with-many-membership-changes). [docs/verification.md](../docs/verification.md) has the method and the present figures.
Three runs were stopped unfinished when a fix superseded their commit: seeds 305 and 306, and 326.

| Commit | `factd verify` seeds | Minutes | Node and outbox faults | Operations checked |
| --- | --- | --- | --- | --- |
| `a719deb` | 101 to 120 | 60 | 239 | 11,438,309 |
| `6e22e89` | 121 to 124 | 8 | 46 | 2,310,999 |
| `5b4f587` | 201 to 212 | 24 | 140 | 6,865,226 |
| `bf341ea` | 301 to 304 | 8 | not summed | not summed |
| `956e052` | 321 to 325, 327, 328 | 14 | not summed | not summed |
| `aaab202` | 341 to 348 | 16 | 43 | 2,161,943 |
| `06bb20c` | 501 to 506 | 12 | 43 | 2,039,915 |
| `deb1765` | 507, 508, with membership faults | 4 | not summed | not summed |
| `f6ce6cc` | 601 to 631; 507 and 701 to 716 with membership faults | 96 | 600 | 30,290,932 |
| `a2f5096` | 801 to 825; 901 to 916 with membership faults; 7 repeated | 96 | 700 | 34,551,252 |
| `6c806d5` | 1001 to 1032; 1101 to 1132 with membership faults | 128 | 909 | 48,225,943 |
| About `c4c6ac2` and `df72b1b` | 1201 to 1216, 1233 to 1236; 1217 to 1228, 905, 914, 1115 and 1121 with membership faults | 72 | 511 | 31,897,261 |
| `2e4721f` | 1401 to 1428; 1501 to 1528 with membership faults | 112 | 793 | 50,799,968 |
| `c71db7f` | 1601 to 1624; 1625 to 1640 with membership faults | 80 | 531 | 34,702,261 |
| `d9e3267` | 1701 to 1714; 1715 to 1724 with membership faults | 48 | 322 | 20,603,981 |
| `7d8f309` | 2001 to 2028; 2101 to 2120 with membership faults; 5 repeated | 106 | 725 | 47,360,744 |

| Commit | Seed on separate machines | Operations checked |
| --- | --- | --- |
| `addbce7` | 101 | 11,422,287 |
| `2cb8de0` | 202 | 11,404,798 |
| `bf341ea` | 401 | 14,379,185 |
| `956e052` | 403, 404, 405 | 15,422,928; 15,109,832; 16,306,441 |
| `aaab202` | 407, 408 | 15,377,801; 16,527,168 |
| `f3c38cc` | 511 | 12,910,051 |
| `f6ce6cc` | 521 | 10,872,925 |
| `a2f5096` | 523, 524 | 12,164,447; 13,044,381 |
| `df72b1b` | 531 | 15,100,886 |
| `7d8f309` | 533, 534 | 13,358,566; 13,440,592 |

The code from `5b4f587` to `bf341ea` had a P2 bug and a P1 bug that none of these runs found, and `7d8f309` had another P1 bug. Only [large ranges of simulation seeds](simulation.md#large-seed-ranges) did.

## Runs with many membership changes

The default mix has 1.5 membership changes in 120 s. `--faults add_node,remove_node,wipe_node,rollback_node,kill_node,partition` has five, and its first seed failed.

| Seed, commit | Symptom | Cause |
| --- | --- | --- |
| 507, `deb1765` | A shard never elected a leader | Only the new voter had the last entries, and the two others had configurations without it. SOFAJRaft refuses a pre-vote from outside the receiver's configuration. One partition and one dead node suffice. The simulated Raft grants such votes, so no seed could find it. `RaftNode` now grants the pre-vote to a newer log. |
| 613, 623, 703, 706, 709, 716, `f6ce6cc` | A new node's port was in use | Those machines take ephemeral ports from 16384 to 32767, where local clusters have theirs. Later runs used a network namespace with Linux's default range, with the same seeds and options, and passed. |
| 905, `a2f5096` | No fact converged | The run had removed every founding node, and the final read timed out on a founder's address. Its client started from the founders' endpoints. Seeds 1115 and 1121 at `6c806d5` failed likewise. Participants now learn added endpoints. The SDK's long-lived clients follow the topology, and were not affected. |
| 914, `a2f5096` | Node 5 never became ready | It was partitioned for 4 s, during which shard 6 elected a leader, and restarted with an old disk 4 s later. Its replica of that shard adopted the leader's term, so it had a floor. It then got no entry and began no download for 170 s, while its nine other groups caught up. No log has a warning. A [stall of the replicator](consensus-library.md#followers-that-never-caught-up) with these symptoms was later reproduced and fixed. That this run had that cause is unproven: the seed passed once before the fix. |
