# Churn coalescing

## Problem

A rate changes every 20 ms and its repairs take longer, so every commit is rejected. Hiding an acknowledged write
would break P2, so writes are held before they are acknowledged.

## Decisions

- **No state for a quiet key.** A key is hot only while a shard leader reports running repairs for it. Holding every
  repeated write until all shards had reported would have delayed a compare-and-set loop on a key with no dependents
  by two ticks for each write.
- **Holds are 1 s divided by a power of two**, and end at multiples of their length, so that several hot inputs of one
  fact leave a common window.
- **Lanes are linked.** A fact that is already stale through key A is in A's lane, so B would look finished and be
  published in every tick. B's lane now counts as running while A's is.
- **A hold passes 1 s only on evidence**: the deepest stale dependent got no commit in the window, or one repair was
  superseded twice. A stored estimate of each chain's time was rejected on paper, because one slow input that is not
  stale would have doubled the hold.

## Measurements

50 writes a second to a rate with 300,000 dependents, with an unrelated storm in the middle, one run on a busy host:

| Policy | Acknowledgement p99 | Longest stale | Wasted compute | Unrelated storm |
| --- | --- | --- | --- | --- |
| Equal turns for all lanes | 1,008 ms | 16.6 s | 3% | 3.58 times the floor |

The churning lane now yields two turns in three to the others; `docs/performance.md` has the result. Other limits of
the hold were not compared.

## Bugs

- A 30 ms gap between two steps of a chain ended the hold, and a 2 s chain was never VALID
  ([scenario-tests.md](scenario-tests.md)).
- A reader saw an intermediate value of a coalesced revision ([staleness-detection.md](staleness-detection.md)).
- Held writes could form an entry too large to replicate ([review.md](review.md)).
