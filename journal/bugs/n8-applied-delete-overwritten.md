# N8: a delete that took effect reported `is_overwritten`

**Found by** an independent tester (a model), in recorded histories.

**Symptom.** A `delete_fact` that shared its revision with a later `invalidate_fact` of the key reported `is_overwritten`. So did a
redefinition, an invalidation before a redefinition, and the first of two deletes of a fact.

**Cause.** Each of these later changes replaced the staged row, although it kept the earlier change's effect.

**Fix and cost.** Those of [N2](n2-overwritten-delete.md). An invalidation neither overwrites nor is overwritten.

**Test.** `RootStateTest.overwrittenFlagFollowsTheFinalRow`.
