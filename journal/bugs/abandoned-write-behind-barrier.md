# A write that timed out behind a barrier could apply after a later write of a tested key

**Found by** an independent tester (a model), on real processes. It was a gap in [an earlier fix](abandoned-write-and-tested-key.md).

**Symptom.** A write that put `owner` if `lock` was absent timed out on a paused leader. The client had meanwhile sent another write that tested `lock`,
and then a delete of `lock`. The first write applied after that delete, in 8 of 8 rounds. Python had the same fault, and both had the reverse case.

**Cause.** The delete named only the barrier before it, so the timeout caused no new attempt of the delete, and its `last_abandoned_sequence` stayed 0.
The barrier was sent again, but two conditions on a key do not fence each other.

**Fix.** A barrier always gives its own sequence minus 1. Every earlier write of its keys has then been admitted before it or has failed, so this refuses
only abandoned ones. Sending the whole chain again would not do: the old attempt can be admitted first.

**Cost.** Each barrier takes an entry in the history of keys for every key that it changes or tests. A chain of compare-and-sets takes three a write instead of one.

**Test.** `test_write_that_times_out_behind_a_barrier_does_not_apply_after_its_successor` in `conformance/test_sdk.py`.
