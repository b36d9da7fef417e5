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
If a function's inputs before the failed one are unchanged, it would stop at that read, so the leader now records that run without a worker (`TaskStarter.skipParkedRun`).
It relies on the order of reads that the last commit reported. It does so only if all missing inputs are FAILED, and the commit has no segment.

## Readers of a newly defined input

A fact that asked for an undefined input names only that input. Once it is defined and reads a written key, a wait for that write ended before the
fact had run again. An older test hid this behind a grace period of 100 ms. Such a fact now counts like one with an unlogged run: every wait covers it until it is VALID, FAILED or blocked again.
A wait can still end in the moment before the reader's leader hears of the definition.
