# `dependents` listed facts that had never read the key

**Found by** an independent tester's black-box checker (written by a model), in 7 of 24 histories.

**Symptom.** After an election or a split, a withdrawn fact was listed as a dependent of every key, with `is_dependence_unknown`. A caller that did not read that field got a wrong answer.

**Causes.** Under a new leader, a blocked input without a value reported its keys as truncated, although its record had all keys of its last failed run. Its readers then logged no keys at all.
And a listing returned every uncertain fact without being asked to.

**Fix.** Such an input reports `has_unlogged_runs`, and its readers are treated as it is: a wait covers them, and a listing uses their known keys. A page with a fact that is still uncertain
fails with `UNAVAILABLE`, unless the request has `include_unknown`.

**Cost.** While a fact is behind a FAILED or blocked input with more than 256 keys, `dependents` needs `--include-unknown` or a filter. An exact answer would need a search across shards for each such input.

**Tests.** `WaitCoverageTest.readerOfAnInputThatHasNotRunSinceAnElectionIsNoDependentOfOtherKeys` and `listingFailsWhileTheDependenceOfAMatchingFactIsUnknown`.
