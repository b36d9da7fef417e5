# Waits and listings omitted the evicted readers of an input that had run since

**Found by** an independent tester (a model), with real processes.

**Symptom.** 97 new facts were evicted while their input had no worker. The input then read `rate` and failed. `dependents rate` omitted them, and `put rate --wait` exited with 0 while they were STALE.

**Cause.** The eviction logged the keys that the input had reported until then as complete. It also ended the subscription that would have brought later ones.

**Fix.** If a required input has not failed, the record says that its keys may be incomplete. A listing then treats the fact's dependence as unknown, and a wait covers the fact until it has run again.

**Cost.** While such facts are evicted, every wait lasts until their next retry, which is due every 30 s, and `dependents` needs `--include-unknown`.

**Test.** `TaskWindowTest.waitCoversReleasedReadersOfAnInputThatHasRunSince`.
