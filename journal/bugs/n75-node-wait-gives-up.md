# N75: `node wait` without `--timeout` gave up

**Found by** an independent tester (a model).

**Symptom.** It exited with 3 after 20 s without an answer.

**Cause.** The connection and each poll had the default timeout of a call.

**Fix.** Both are repeated until the wait's own deadline, if it has one.

**Cost.** Without `--timeout`, wrong endpoints make the command wait indefinitely. It prints the cause.

**Test.** `InterruptedCommandTest.nodeWaitOutlastsTheDefaultTimeoutOfACall`.
