# A node that refused all reads was ready

**Found by** a developer (a model), as the remainder of [an earlier fix](outage-delays-expiry.md).

**Symptom.** While the root group could not commit a due expiry, a node refused every read, but `/readyz` succeeded and `factd status` did not name the cause.

**Cause.** Readiness followed the completed barrier rounds, and not their waiters.

**Fix.** The status has `has_overdue_record`, which clears `is_ready`. Heartbeats do not change, because demotions, takeovers and handovers must go on to end the outage.

No wait for readiness can block itself: the expiry needs only a root majority and no client, and a restarted node already waited for it.

**Cost.** One field in the status. The check of `--force-members` and of a restore for a *ready* node misses such a node; that for a majority of running root voters does not.

**Tests.** `OverdueRecordTest.nodeIsNotReadyUntilTheOverdueRecordHasExpired`, `ClusterSummaryTest.overdueRecordIsNamedAsTheCauseOfAnUnreadyNode`.
