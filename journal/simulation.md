# Deterministic simulation

## The problem

The promises depend on races that real processes hit rarely and never repeat. The state machines are free
of I/O, threads and clocks, so whole clusters can run under one seeded scheduler. The simulation was
written against the interfaces and the `.proto` comments, before the state machines existed.

## Decisions

- **Record at the node's API, not in the clients.** An operation starts on arrival and ends on emission.
  That is the tightest interval that a client could see, lost responses are still checked, and the
  scenario tests get the oracle without further code.
- **A black-box oracle.** Decoding the root log would give the order of writes within a revision, but
  would tie the oracle to the format that it should judge. The price is that a version with two writers
  that nobody read has an unknown value: 12,311 of 1,472,676 commits (0.8%) skip the value check.
- **A small message-passing Raft, not an abstract log.** It runs the production `Rejoin`, and deposed
  leaders and lost suffixes arise from partitions instead of being scripted. It has no pre-vote on purpose.
- **Convergence is first judged from notices.** A lookup creates a task for a stale fact, so polling with
  lookups would hide a lost wake-up.
- **Each seed enables a random subset of faults and load.** With everything on at once, little commits.
- **Mutants are compiled file by file**, ahead of the real classes on the class path. A Maven build for
  each would add about 15 s.

## Bugs found in the state machines

Seed numbers refer to the commit at which each was found.

| Found by | Symptom | Cause and fix |
| --- | --- | --- |
| `CLUSTER_CONVERGES`, about 1 seed in 25 | A fact stayed LEASED for ever | Closing a stream removed its offers and then revoked its leases, which listed the offers again. Leases of a removed worker are never checked for expiry. The leases now end first. |
| `EXPLAIN_MATCHES_COMMIT`, about 1 seed in 4 | Explain gave a tombstone's revision as the version of an absent input | Absence was inferred from the current row. Closure versions now carry an absent bit. |
| `P6_RECOVERING_NODE_REFUSES`, seed 77 | A restarted node returned VALID before its root replica had caught up | The answer was current, since the other voters supplied the entries, but P6 forbids it. A barrier now waits for the local replica. |
| `P5_MINORITY_REFUSES`, seed 344 | A stream opened after a partition got leases | A barrier that started before the partition finished late, and granted to every stream. A stream is now admitted by a barrier that starts after it arrives. |
| `CLUSTER_CONVERGES`, seed 17 | The only worker never got another lease | Its lease expired while its result waited for a barrier, and it was suspended until its next message. A worker without leases sends none. A suspension now ends after 10 s. |
| `MalformedRequestTest` | A result with `fact_id` 0 stopped the node | Hash 0 matched an empty slot that still held an old value. The empty check now comes first. |
| `STATUS_IS_JUSTIFIED`, seed 7186 | A deleted fact came back | A delayed copy of an answered define ran again. The same race let an old unsubscribe delete a new subscription, which breaks P4. Such calls now name a term, and run once in it. |
| `CLUSTER_CONVERGES`, seed 5116 | The facts of a cycle alternated between STALE and FAILED for ever | The start and the end of a failure followed each other around the cycle at the same speed. A failure that returns is now held down for a growing time. |
| `CLUSTER_CONVERGES`, seed 6381 | `tombstone_count` never reached 0 on one node | It counted queue entries, including those of keys written again. It now counts stored tombstones. |

After these fixes, seeds 200,001 to 220,000 (253,171 faults, 1,472,676 commits, 12,489,927 lookups) gave
one failure, the last false alarm below.

Later seed ranges found these:

| Check | Symptom | Cause and fix |
| --- | --- | --- |
| `CLUSTER_CONVERGES`, seed 44120 | A deleted fact came back for good | A new shard leader's root replica still had the redefinition that preceded the delete, so the leader created the fact again. It never saw the tombstone, which had been dropped. A root row at or below the shard's swept revision now creates no fact. |
| `CLUSTER_CONVERGES`, seed 22463 | A fact stayed FAILED after a delete had broken its cycle | A probe returned after the delete. The fact's required input never changed status, so nothing cleared the failure. A probe's failure now times out after 5 s, unless a required input reports a failure by then. |
| `CLUSTER_CONVERGES`, seed 30241 | The facts of a cycle did not stay FAILED | The probe's origin had a hint on another fact of the cycle. That hint's failure woke it before its required input had failed, and it cleared its own failure. It now keeps the failure while its required input is pending, until that timeout. |

`LaggingEvidenceTest` and `CycleTest` script these three bugs, and the two late ones and the deposed leader's watch in
[staleness-detection.md](staleness-detection.md). Each test was checked to fail with its fix reverted. Four first drafts
did not: the dropped row matters only to a closure that is wide enough for a segment, a probe is forwarded only by a fact
that is already parked, a hint survives parking only if it was VALID at the lease, and a deposed leader must know where to
send its answer.

## False alarms

- A node whose messages were all dropped acknowledged a write. A retry had gone through another node, and
  this node still received the result. The P5 check of writes now requires that the node receives nothing.
- The same check fired when only peer messages were dropped (seed 1180): a Raft snapshot had told a learner
  which revisions were stable. That node was not partitioned from the root group, so the check now requires
  both kinds of traffic to be dropped. Leases and VALID results keep the stricter condition.
- Facts were VALID where FAILED was expected (seed 212,618). A paused node answered the read of a
  compare-and-set after the expected state had been computed, and the client then wrote. Clients now start
  no write after the load has stopped.

## Changes to the tests, checked independently

| Change | Verdict |
| --- | --- |
| The simulated Raft answers a rejected vote with its term | Right, and as strict. The production `RequestHandler` and SOFAJRaft answer every rejection so, and the simulation still stays silent when the rejoin rule refuses. No invariant or timeout changed, and all mutants are still caught. |
| `LeaderAnswerTest` waits 100 ms in its set-up | Right, and as strict. Node 1 could not win without the define's entry. The partition and the assertions are unchanged. |
| `ReopenedReplicaTest`, and the benchmark's `ServiceGap` | See [rejoin.md](rejoin.md#independent-review) and [failover.md](failover.md#decisions). |

## What the mutants taught

- Three of 20 survived the first run. Two were in fact caught, but by other invariants than the expected
  ones, which used up the limit on failures; `--failure-pattern` fixed that.
- The third removed the term check. The entry ordinal and the log's contract each guard the same thing,
  so removing one check changes nothing. With all three removed, it needs a leader that loses its term and
  wins another while its appends are queued. That became a fault of its own.
- The leadership check first needed 703 seeds. After re-elections, and a read right after each
  acknowledgement, were added together, it needed 23. Their separate effects were not measured.

## Large seed ranges

| Commit | Seeds | Failures |
| --- | --- | --- |
| `2e99144` | 1 to 100,000 | None |
| `5b4f587` | 20,000 from 1,000,001 | None |
| `bf341ea` | 2,286 from 2,000,001; stopped at the first failure | 2002277 |
| `956e052` | 300,000 from 3,000,001 | 3110978, 3112614 |
| `956e052` | 300,000 from 4,000,001 | 4013010, 4019373, 4116601, 4221933, 4258731 |
| `aaab202` | 300,000 from 5,000,001 | 5036571, and the 34 below |
| `5206769` | 60,000 from 6,000,001 | None |
| `c030699`, with the scheduler changes of `f3c38cc` | 70,110 between 7,000,001 and 7,185,000 | None |
| `06bb20c` | 30,000 from 8,000,001 | None |
| `f3c38cc` | 600,000 from 8,100,001 | 8450844 |
| `f6ce6cc` | 1,200,000 from 9,000,001 | 9265824, 9720632 |
| `a2f5096` | 1,200,000 from 11,000,001 | 11233398, 11593629 |
| `6c806d5`, which still had those bugs | 1,500,000 from 20,000,001 | None |
| The fixes for those two, with a temporary bias: membership changes in every seed, tiny graphs, and 31 faults a seed instead of 13, with more damaged disks, partitions and elections | 1 to 150,000 | None. The bias was not tried on the old code. |
| `2e4721f` | 1,200,000 from 22,000,001 | None |
| `c71db7f` | 570,000 from 24,000,001 | 24449586 |
| `11c2c30` | 1,000,000 from 26,000,001 | None |
| `d9e3267` | 600,000 from 28,000,001 | None |
| `7d8f309` | 1,204,000 from 30,000,001 | 31029983, 31116377 |
| `742314e` | 1,204,000 from 34,000,001 | None |

The wrong guess was that 20,000 to 100,000 clean seeds meant no bug. 80 cores run 300,000 seeds in 3.5 minutes, and each such range found something new.

| Seed | Symptom | Cause |
| --- | --- | --- |
| 2002277 | P2: a waiting lookup returned VALID for a stale fact | A deposed leader's wait ended after the next leader's sweep had let its node drop a tombstone, so its unmarked record looked current. The same bug had been fixed for watches only. Lookups, explains and scans now get no answer from a leader that lacks a sweep. |
| 3112614 | P1: two entries at one index | A replica that left a group and was opened again answered for the old configuration. Fixed; see [rejoin.md](rejoin.md#a-voter-that-lags-behind-a-membership-change). |
| 3110978, 4013010, 4019373, 4116601 | Dropped tombstones stayed in memory | A snapshot filled their queue in table order, so a newer one blocked older ones until the next sweep. The queue is now sorted after a load. |
| 4221933 | No root leader | The simulated Raft sends no vote rejection, so the only electable node stayed nine terms behind a lagging candidate. It now returns its term, as Raft does. |
| 4258731 | A joining node waits for ever for a removed voter | A survey never asks a restored voter again, so it never learns of the removal. Fixed; see rejoin.md. |
| 5036571 | P1: two entries at one index | The injector emptied two founders' disks at once, because it took the first, crashed and no longer a voter, as caught up. The injector is unchanged; the empty voters now wait for the learners. |
| 8450844 | A deleted fact came back | A deposed leader's reply completed a define whose copy for the next term was still queued. Fixed; see [late-attempts.md](late-attempts.md#definitions). |
| 9265824, 9720632 | A scan listed a deleted fact as STALE | A lookup first logs the fact's root row, and a scan did not. It now does so for its page. A fact that a redefinition creates is in no page until it is logged, so a scan could still omit it; see [below](#a-scan-that-omits-a-fact). |
| 11233398 | P1: two entries at one index | Node 2 was wiped just after it had left a shard's voters, node 1 got an old disk 65 ms later, and node 0 lagged behind the change. First judged beyond P1, wrongly: one of three voters had lost data. Fixed, with the injector unchanged; see [rejoin.md](rejoin.md#old-voters-that-forgot-their-replacement). |
| 11593629 | A shard with one replica has no leader during its move | The outgoing voter had the longest log and could not campaign. Fixed; see [placement.md](placement.md#an-outgoing-voter-with-the-longest-log). |
| 24449586 (`c71db7f`) | A shard has no leader after its move | A lagging voter and a wiped one opened their replicas just before the move ended and deleted the third. They asked the destination only once all old voters had replied. They now ask it from the start. |
| 31029983 | A fact stays FAILED with a cycle that no longer exists | A parked run's attempt outlived the tombstone of a record that it had read, and then looked current. A sweep now drops stale attempts. |
| 31116377 | P1: a read returned revision 76 after 78 was known | A restarted voter counted as caught up before it had applied its own log. It needs no membership change, yet the 4.9 million seeds before that range missed it. Fixed; see [rejoin.md](rejoin.md#caught-up-before-its-own-last-entry). |

The other 34 seeds of `aaab202` stalled because of the first fix for 3112614, which has been replaced.

## A scan that omits a fact

A redefinition of an absent fact is in no page until the shard has logged it. The oracle now checks that a scan lists every fact that must
exist. With the bug present, 4,000 seeds passed that check, and so did five drafts of a scenario test. The wrong guess was that any scan
directly after the write would do. But the write is acknowledged only after the shard's leader has checked the key for a collision, which logs
the fact. The bug needs that entry to be lost with its leader, and a scan before the next leader has read the root rows. `LaggingLeaderTest` does that.

| Option | Verdict |
| --- | --- |
| Log the root rows in each page's hash range | Not built. It needs no wait, but each shard's scan would read the rows of all shards. |
| Wait until `StaleFinder` has processed the revision | Not built. A scan would wait for every storm, and for a new leader's whole index. |
| **Wait only until it has passed the earlier deletes and redefinitions** | Chosen. It also replaces the check of each page's own facts. |

## Lasting faults and large graphs

Seeds demanded progress only after all faults had healed, and had at most 44 facts. So 1.2 million seeds passed while one
cut link stopped every repair on real machines. Each seed now ends with a storm under one fault that stays, and every 50th
has 1,000 to 6,000 facts.

| Run | Finding |
| --- | --- |
| 300 seeds, before the relay and the new engine | One seed's write got no response in 90 s with a cut link. One large graph kept 24 facts unrepaired for 90 s beside broken workers. |
| Expected: most seeds with a cut link would stall | Only 1 of about 60 did. The likely reason, not verified: the simulated Raft has no pre-votes, so a node that misses its leader deposes it, and leaderships move until work gets through. `factd verify` is the stronger test of this fault. |
| 4,000 seeds | One false P5 violation. A node that could not reach one of two voters forwarded a lookup to the other, which reached both. The oracle took a cut link for a partition; it now also requires that no third node connects the two. |
| The 150 fixed seeds | Commits whose value the oracle could not check rose to 1.5%, above the test's limit of 1%: one unresolved version affects hundreds of facts in a large graph. The oracle now excludes the value of a single put that was reported as overwritten. Treating a delete that was not reported as overwritten as the winner was wrong, because a delete of an absent record is never reported. |
| 3,000 seeds | One large graph missed the 90 s limit while still making progress: its functions needed 300 s, on one worker with one lease for each shard. In a large graph, only 2% of the facts may now be slow. |
