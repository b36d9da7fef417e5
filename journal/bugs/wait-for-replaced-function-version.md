# A wait for a function version succeeded after a rollback

**Found by** an independent tester (a model). `function set-version quote 2 --wait` exited with 0 after version 1 was restored. The documented
next step stops the workers of version 1.

**Cause.** A wait counts any commit at or after its revision, so that it ends under churn. That is right for evidence, but a commit of a later function version says nothing about the deployed one.

**Fix.** `ReplacedDeployments` fails the wait if a function that it covers has a newer row. The node checks that before each poll's result and after
the final barrier, so the command, both SDKs and HTTP share it.

**Two holes in the first fix.** A wait without `keys` covers all writes of its revision, so it also failed for a put that shared its entry with a replaced
deployment. And a node that no longer had the revision's keys consulted each function's history, which had no entry for a write that repeated the
current version, so that wait succeeded after a rollback. The root leader now gives each deployment an entry of its own, and the function's row lists the
last 256 repeats. For a revision before either list begins, such a node fails the wait.

**Test.** `ReplacedDeploymentTest`.
