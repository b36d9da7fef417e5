# N30: old notices arrived after newer ones

**Found by** an independent tester (a model), on real processes.

**Symptom.** After a leader's pause of 1.3 s, a Python handler got that leader's queued batch after the new leader's, so a cache kept old
values.

**Cause.** The Python consumer and the TypeScript example kept no delivered version. The protocol page did not name that step.

**Fix.** Both skip the notices at or below a shard's delivered version, and still acknowledge the batch.

**Cost.** One version for each shard in each consumer.

**Tests.** `test_deposed_leader_delivers_no_older_notice` in `conformance/test_sdk_faults.py`, and
`examples/typescript/src/subscriber.test.ts`.
