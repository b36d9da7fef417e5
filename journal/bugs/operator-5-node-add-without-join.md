# `node add` succeeded although the node never joined

**Found by** an independent tester (a model).

**Symptom.** With a wrong `--cluster-id` on the new node, the command exited with 0 after the dead node timeout, and no replica had moved.

**Cause.** Nothing is planned for a dead node, so the cluster looked balanced.

**Fix.** `node add` and `node replace` first wait until the new node is ready.

**Cost.** Changing the labels of a node that is down needs `--no-wait`.

**Test.** `InterruptedCommandTest.nodeAddWaitsForANodeThatCountsAsDead`.
