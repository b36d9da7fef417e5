# Logged outcomes

## Problem

A failed or blocked run exists only on its leader's heap. An eviction or an election loses it, and a reader inherits at most 256 of its keys. Waits and listings then have to guess.

## Design

- A record's annotations get a `RunOutcome`: the run's closure, all its reads, the inputs that it asked for, its hints and its failure. Older records need no migration.
- A failure is logged at once, and any other outcome when its task leaves the heap. An equal outcome logs nothing.
- A reader merges the closure of a FAILED or blocked input. A wide closure becomes a segment whose id is a hash of its content, so a retry finds the same one.
- Around a cycle, a fact whose own superseded reads return stops passing them on until they are current. This replaces the distance of each key.
- Dependence is unknown only after a memory shortage, above 4 MiB of inherited segments, or for an old record without keys.

| Option not taken | Reason |
| --- | --- |
| Log only the edges to inputs, and follow them for each wait | The set of keys of one wait would grow with the number of failures. |
| Serialize tasks off the heap | An election would still lose them. |
| Replace cause revisions by a check of the merged closure | A retry or a first definition ends a failure without a revision. |

## Model

`core/model/check` runs Spin on one input and one reader, with 4 revisions and 3 elections: 928,164 states and no violation. It asserts that no wait succeeds early, that no
wake-up is lost, and that no follower returns an outdated outcome. Removing any of its six rules gives a violation. It has no cycles, batch reads, sweeps or splits.

In the simulation, a converged cluster must list every fact whose run reads a record, also through failed and parked inputs.

## A storm of failures

An unparsable rate took five times as long as a valid one. Each dependent waited for its failed input twice as a hint, ran, was parked by its read, and waited again.
If a function's other inputs are unchanged, it would stop at that read, so the leader now records that run without a worker (`TaskStarter.skipParkedRun`).
That needs a single missing input, and a commit without a segment. With several FAILED inputs, the task runs, but no longer waits a second time first.

The first version took the first of several missing inputs, and only the inputs before it. That relied on the order of reads in the last commit, which a worker
may fail to report. One seed in 16,000 then lost a dependent from a listing, and a wrong order could also have kept a fact FAILED.

One node and 64 slots on four cores of a busy machine; 60,000 facts of 2 ms, of which 50,000 read two facts that fail. Times are in seconds, and each cell lists its runs.

| Build | Storm of values | First storm of failures | Second |
| --- | --- | --- | --- |
| 0.5.0 | 2.5-3.7 | 6.7, 6.5, 9.0 | 3.9, 4.2, 5.5 |
| The first version | 2.4-2.7 | 5.1, 4.6 | 3.8, 3.0 |
| The present one, beside 0.5.0's third run | 2.6-3.1 | 10.6 | 4.0 |

A Fulwood quote has two inputs that fail through one rate, so that version never applied to it. If all missing inputs report the same failure, the run fails whichever it reads first. The leader now records
it as stopped by the first, with the reads of all in its closure. The first wait's requests stay open for the second. Three alternating runs of the same scenario, with the server's CPU seconds:

| Build | Storm of values | First storm of failures | Second |
| --- | --- | --- | --- |
| One missing input | 2.4 s/4, 2.5/4, 2.8/5 | 6.5/17, 7.2/20, 7.7/20 | 3.0/9, 3.5/12, 4.2/13 |
| Several | 2.5/3, 2.4/3, 3.0/4 | 4.2/12, 4.1/12, 5.1/15 | 2.8/8, 3.3/8, 3.6/10 |

**The target, a storm of failures as fast as one of values, is still missed:** it takes 1.1 to 1.4 times as long, or 1.7 times with cold code, and more than twice the CPU time. The profile is flat.
A failed reader is started twice, is logged as a withdrawal and as an outcome, and then becomes a row with a watch.

## Readers of a newly defined input

A fact that asked for an undefined input names only that input. Once it is defined and reads a written key, a wait for that write ended before the
fact had run again. An older test hid this behind a grace period of 100 ms. Such a fact now counts like one with an unlogged run: every wait covers it until it is VALID, FAILED or blocked again.

That left the moment before the reader's leader hears of the definition. The cause is more general: a blocked input can continue without a revision, also through a retry
or a worker's arrival, and a wait had already dropped its readers as independent. The fix has two parts:

- Each shard reports, for every shard in which it has a blocked input, through which fact version it has heard of the commits there. Only facts of unknown dependence did so before.
- A reader whose input continues is recorded in `UnblockedFacts`. A wait that began after that reader became stale collects its candidates again, which also raises the version that the next level of readers must reach.

The first version still failed one test. A task had become a row while the input's commit was on its way, so that commit found no request, and a version overtook the report of the new watch. An update now also applies to a watch.
Treating every blocked fact as a candidate would be simpler, but each unrelated wait would then read all their records. Counting every unblocking, whatever the reader's age, would let a stream of them keep a wait from ending.
Waits for one revision share their candidates, so a second wait still missed what had been defined since the first began. Documenting that as one wait was wrong: the answer depended on other clients.
The first poll of a wait now raises the required version, and has the candidates collected again if any run has ended or is under way. The SDKs poll in short calls, and mark the later ones with `is_continuation`.
A reader whose inherited reads were stale was exempt, so that churn of a failing record cannot keep unrelated waits from ending. That also exempted a chain behind a redefined input. Only a change of evidence exempts it now.
A listing is unchanged: it reports what the runs have read so far.
