# A cycle kept its former keys, and its unknown dependence

**Found by** an independent tester (a model), with real processes and random programs.

**Symptom.** With no fault, the facts of a cycle stayed dependents of a key that no run read any more, so `put --wait` of that key exited with 7.
If one of them read several inputs at once, `dependents` failed for every key while the cycle existed, and after a rolling restart without the worker, every wait timed out.

**Cause.** A FAILED or blocked fact passes its keys, and a flag for missing keys, on to its readers. Around a cycle each fact inherited its own former keys and flags, so nothing was ever retracted.
A batch reader sets the flag until its inputs have reported. It also took an input's unlogged runs for missing keys, and then deleted its own logged keys.

**Fix.** Each key and flag has a distance: the number of inputs through which it was inherited. Every fact on a path is itself one of the keys, so a distance above the number of facts among them
repeats a fact, and expires. A batch reader inherits keys and flags as any other reader does.

Above 256 keys, the first version reset all distances. A second tester (a model) showed that 130 former and 130 present keys then stayed for ever. The nearest 256 now keep their distances.

**Not chosen.** A fact could drop the keys that it has sent itself, but those of a former member would still circulate. A probe could collect the keys, but it follows only each fact's first blocked input.

**Cost.** One byte for each inherited key. A former key circulates for one message for each fact among the cycle's keys, up to 256, and each lap also updates the cycle's readers.
While evidence keys counted too, the second tester saw 200 of them and 40,000 readers delay other repairs by up to 28 s. A cycle that reads 200 facts can still do that.

**Tests.** `CyclicDependenceTest`, `WaitCoverageTest.batchReaderOfAnInputThatHasNotRunSinceAnElectionIsNoDependentOfOtherKeys`, and `ReadKeysBuilderTest` for long chains and the fixed point.
