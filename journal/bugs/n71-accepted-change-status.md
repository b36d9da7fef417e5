# N71: `node remove` exited with "changed nothing", and the node was removed

**Found by** an independent tester (a model).

**Symptom.** The cluster was down during the command's wait.

**Cause.** The status was that of the poll that failed. `node add`, `node replace` and `split` share the code.

**Fix.** The wait goes on through an outage. Any other failure after the change was accepted says so, and exits with 1.

**Cost.** The command keeps waiting during an outage, until it is interrupted.

**Test.** `InterruptedCommandTest.acceptedRemovalOutlastsAnOutageOfTheCluster`.
