# R14: a fact that crashes its workers did so without end under churn

**Found by** a developer (a model), by reading. In the simulation, a fact whose rate changed every 100 ms crashed a worker after every change.

**Cause.** The count of lost leases belonged to the attempt, which a change of any input drops. The fact thus never became a suspect or FAILED. Also, a
first lost lease counted toward FAILED even if the function had never started.

**Fix.** The task counts the attempts that have lost a started run. From the third on it is a suspect whatever its inputs are, and each loss makes it FAILED, which withdraws its value.
The withdrawal does not need the run's inputs to be current: an independent tester (a model) showed that a run of 2 s never has them under churn. Such a fact stays STALE.
A run that returns, a new function version or a redefinition clears that count. Only runs that are known to have started count toward FAILED.

**Option not taken.** Keeping the count across every change would make a corrected input wait for the suspects' turn, which comes every 30 s.

**What remains is inherent.** A worker may die before its report of a start leaves the process, so such a loss still counts toward the pacing of suspects. Without
that, every crashing fact would cost one more unpaced crash. And no leader can know that a fact crashes its worker before it has done so, nor tell it from the
runs beside it after one crash. So each such fact costs up to two crashes before it is paced, or six if its inputs keep changing.

With 20 such facts, two workers that restart within seconds, and a loaded machine, three storms of 50,000 facts took 6.7, 2.7 and 12.3 s, against 2.3 and 2.1 s without them. The workers
restarted 7 times. Only separate worker processes for that function avoid this.

**Failed attempt.** A storm of 200 facts takes 4.0 s in virtual time, on one worker that restarts in 2 s. With five crashing facts it takes 20.6 s. Queuing a first lost lease behind the rest of its storm made that 22.6 s:
the other leases of the crashed worker go there too, so the storm still ends after the second crashes. One crash for each fact would take 14 s, above the 8 s that `fewCrashingFactsDoNotDoubleTheTimeOfAStorm` asks for.

**Cost.** A function that kills its process at once is FAILED after four runs instead of three. If a fact has crashed on three different inputs, its
correction waits for the suspects' turn. As for a function that throws, FAILED lasts only until the next change of an input.

**Tests.** `CrashingFactTest` and `RunStartTest.onlyRunsThatHaveStartedFailAFact`.
