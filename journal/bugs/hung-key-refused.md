# After one hung run, a Java worker failed a fact for ever

**Found by** an independent tester (a model), on real processes.

**Symptom.** A function ignored its interrupt for one bad input. The fact stayed FAILED after the input was corrected.

**Cause.** The worker refused every lease of a key while an earlier run of that key was still running.

**Fix.** `HungRuns` refuses only a repetition: the same function, parameters and inputs. It reads the inputs in the hung run's order, so the refusal
depends on them, and their change retries the fact at once. A repetition is allowed after a time that doubles, since a hang may be transient.
Without any refusal, each retry of one bad fact would cost a thread.

The Python worker had no refusal, and now has the same.

**Cost.** A fact may hang for every value of a changing input, so from 8 hung runs on the refusal ignores the inputs. A correction can then
take about as long as the fact has been hanging.
Each read takes an uncontended lock, which was not measured. A worker cannot see an invalidation, so that does not end a refusal.

**Tests.** `WorkerTest.hungKeyRunsAgainWhenItsInputHasChanged` `HungRunsTest` and `conformance/test_python_hung_runs.py`.
