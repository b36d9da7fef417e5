# A wait for a function version succeeded after a rollback

**Found by** an independent tester (a model). `function set-version quote 2 --wait` exited with 0 after version 1 was restored. The documented
next step stops the workers of version 1.

**Cause.** A wait counts any commit at or after its revision, so that it ends under churn. That is right for evidence, but a commit of a later function version says nothing about the deployed one.

**Fix.** `ReplacedDeployments` fails the wait if a function that it covers has a newer row. The node checks that before each poll's result and after
the final barrier, so the command, both SDKs and HTTP share it. A write that is overwritten within its entry now reports the reserved index before that
entry, as for evidence. Otherwise a deployment and its rollback could have one revision.

**Limits.** A wait without `keys` covers all writes of its revision, so it also fails for a put that shares its entry with such a deployment. A node that no
longer has the revision's keys consults each function's history, which has no entry for a write that repeated the current version.

**Test.** `ReplacedDeploymentTest`.
