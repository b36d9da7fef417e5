# One write that redefined many large facts exhausted the heap of every node

**Found by** a developer (a model), in a search for the mistake of [the sweep](sweep-of-large-facts-exhausts-heap.md), on three real nodes with 512 MiB of heap.

**Symptom.** One write redefined 5,600 facts with values of 50 KB. All three nodes exited with `OutOfMemoryError`. A heap dump had 1,591 pending records.

**Cause.** A redefinition logs the whole record. One step of `StaleFinder` logged up to 1,024, and the collision query after the write logged all the others.

**Failed attempt.** With a limit in `StaleFinder` alone, the nodes still exited.

**Fix.** That step also ends when a logged change fills the log. While the log is full, the query skips a fact that already has the queried key, which cannot collide.
The same script then passed in two of two runs. So did 500 seeds of a build whose query always skipped such facts.

**Test.** `HeapBudgetTest.largeFactsAreRedefinedInStepsThatFitTheLog`.

**Cost.** With a full log, the write returns before the shard has logged each redefinition. The root log has them, and a lookup applies the root row first.

**Left.** A new leader's scan logs the redefinitions of up to 256 root rows in one step, whatever their size.
An independent tester (a model) exhausted a new leader's 512 MiB just after a redefinition of 240 values of 1 MB.
Two simulated elections stayed within the limit, so that cause is unconfirmed, and there is no test.
