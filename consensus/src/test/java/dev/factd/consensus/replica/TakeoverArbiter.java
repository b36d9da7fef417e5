package dev.factd.consensus.replica;

import dev.factd.consensus.Takeover;
import java.util.List;
import java.util.function.Supplier;

/** Stands in for the root group. It grants every offer that the record allows, however old. */
final class TakeoverArbiter {
  private static final int MAX_DELAY_MILLIS = 3_000;

  private final ScheduledGroup group;
  private final Supplier<List<Integer>> layoutVoters;

  TakeoverArbiter(ScheduledGroup group, Supplier<List<Integer>> layoutVoters) {
    this.group = group;
    this.layoutVoters = layoutVoters;
  }

  /** Exchanges a report and the record with each node, and schedules the next exchange. */
  void exchangeRecords() {
    for (NodeProcess process : group.listRunningProcesses()) {
      Takeover.Offer offer = process.replica.findTakeoverOffer();
      long leaderTerm = process.stateMachine.leaderTerm;
      Takeover record = group.takeover;
      runAfterDelay(() -> receiveReport(process.nodeId, offer, leaderTerm));
      runAfterDelay(() -> process.replica.followTakeover(record));
    }
    runAfterDelay(this::exchangeRecords);
  }

  private void runAfterDelay(Runnable task) {
    group.scheduler.scheduleTask(group.scheduler.drawNanos(MAX_DELAY_MILLIS), task);
  }

  private void receiveReport(int nodeId, Takeover.Offer offer, long leaderTerm) {
    Takeover record = group.takeover;
    if (record.isPending()
        && offer != null
        && nodeId == record.survivorId()
        && offer.term() > record.term()) {
      group.takeover = new Takeover(offer.term(), nodeId, record.partnerId(), record.stableTerm());
    } else if (record.isPending()) {
      group.takeover = leaderTerm >= record.term() ? new Takeover(0, 0, 0, leaderTerm) : record;
    } else if (offer != null && offer.lastEntryTerm() >= record.stableTerm()) {
      layoutVoters.get().stream()
          .filter(id -> id != nodeId && id != offer.failedVoterId())
          .findFirst()
          .ifPresent(
              id -> group.takeover = new Takeover(offer.term(), nodeId, id, record.stableTerm()));
    }
  }
}
