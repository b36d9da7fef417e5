# A wait ended while evicted readers of the repaired input were STALE

**Found by** an independent tester (a model), on a real node. [An earlier fix](evicted-blocked-facts-stop-waits.md) had introduced it.

**Symptom.** 100 new quotes read a total whose prices had no worker, and their tasks were evicted. The worker returned during a wait, which succeeded when the total committed. 59 quotes were still STALE.

**Cause.** An evicted fact counted as blocked until one of its keys changed. A worker ends a block without any revision.

**Fix.** The fact counts as blocked only if a local replica shows that its input has not committed since. An undefined fact that it needs must have no local commit either.

**Failed attempt.** The first fix skipped the check for any fact that needed an undefined one. A second tester (a model) showed the same wrong answer where only the total needed that fact, which was defined during the wait. The record now names the direct input too.

**Rejected.** An open request for each blocking input would keep that input's task, and nothing bounds their number.

**Cost.** If the node has no replica of the input, the wait cannot know, and goes on while the input is blocked. Each check probes every local replica, because a hash does not determine the shard.
A replica that lags by more than the wait's last 250 ms could still hide the commit, until [a later fix](wait-trusts-lagging-input-status.md).

**Tests.** In `StatusRowWaitTest`: `waitCoversReleasedReadersOnceTheirInputHasCommitted`, `waitCoversReleasedReadersOfAnInputThatNeededAnUndefinedFact` and `waitCoversReleasedReadersOfAnInputWithoutALocalReplica`.
