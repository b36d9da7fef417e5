package dev.factd.core.repair;

import dev.factd.core.log.LeaderTerm;
import dev.factd.core.repair.index.StaleFinder;
import dev.factd.core.repair.worker.FunctionState;
import dev.factd.core.repair.worker.FunctionTable;
import dev.factd.core.repair.worker.MoveCounter;
import dev.factd.core.root.Deployment;
import dev.factd.core.table.FunctionBuckets;
import dev.factd.core.table.KeyHash;
import dev.factd.core.wire.RolloutProgress;
import dev.factd.core.wire.RolloutQuery;

/** Answers the polls by which the root leader paces a rollout. */
record RolloutReporter(
    LeaderTerm term,
    FunctionTable functions,
    StaleFinder finder,
    CauseTable causes,
    LeaseTable leases,
    StarvedTasks starvedTasks) {
  RolloutProgress describeRollout(RolloutQuery query) {
    long functionHash = KeyHash.of(KeyHash.FUNCTION, query.getFunction());
    Deployment deployment = term.evidence().getDeployment(functionHash, query.getFunction());
    FunctionState next = functions.getFunction(query.getFunction(), deployment.getNextVersion());
    RolloutProgress.Builder progress =
        RolloutProgress.newBuilder()
            .setIsSearching(
                finder.isScanning()
                    || finder.getProcessedRevision() < query.getMovedRevision()
                    || term.store().getSplitState().isHandingOff())
            .setLacksWorker(next.getWorkerCount() == 0)
            .setNewStaleCount(next.getStaleCount())
            .setNewFailedCount(next.getFailedCount())
            .setOldFailedCount(
                functions.getVersions(query.getFunction()).stream()
                    .filter(function -> !function.equals(next))
                    .mapToLong(FunctionState::getFailedCount)
                    .sum())
            .setActiveCount(causes.getActiveCount(FunctionBuckets.getCauseKey(functionHash)))
            .setTotalActiveCount(causes.getTotalActiveCount())
            .setLeaseCount(leases.getCount())
            .setCommitCount(term.log().getNextVersion())
            .setFactCount(term.store().getTable().getSize())
            .setStarvedCount(starvedTasks.getCount());
    if (query.getStartRevision() != 0) {
      FunctionState old = functions.getFunction(query.getFunction(), deployment.getBaseVersion());
      progress.setLacksOldWorker(old.getStaleCount() > 0 && old.getWorkerCount() == 0);
    }
    MoveCounter moves = next.findMoveCounter(term.evidence());
    if (moves != null) {
      moves.fillProgress(progress, functionHash, term);
    }
    return progress.build();
  }
}
