# N80: `status --until-valid` exited during a split

**Found by** an independent tester (a model).

**Symptom.** It printed `stale 0` and exited with 0, although a fact had never been computed.

**Cause.** No leader counts the facts that a split has frozen. A status also follows no barrier, so by reading a deposed leader could cause the same.

**Fix.** A leader that hands facts off reports its count as a lower bound. The command confirms a count of 0 by a listing of STALE and FAILED facts,
which follows a barrier and a leadership check.

**Cost.** One more call for each shard before the command exits.

**Test.** `SplitTest.staleCountIsALowerBoundWhileFactsAreFrozen`.
