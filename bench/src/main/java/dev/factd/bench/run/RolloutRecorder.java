package dev.factd.bench.run;

import dev.factd.bench.graph.Family;
import dev.factd.bench.report.Measurements;
import dev.factd.bench.timing.Interval;
import dev.factd.bench.workload.Event.RolloutFunction;
import dev.factd.checker.history.Event;
import dev.factd.checker.history.Event.WriteOutcome;
import dev.factd.client.FactdClient;
import dev.factd.client.RetryableException;
import dev.factd.client.UnknownOutcomeException;
import dev.factd.protocol.BucketRange;
import dev.factd.protocol.GetRolloutRequest;
import dev.factd.protocol.Rollout;
import dev.factd.protocol.RolloutChange;
import dev.factd.protocol.RolloutState;
import java.time.Duration;
import java.util.List;

/**
 * Runs one rollout to its end, and records each step as a write to its buckets. A step counts as
 * sent at the start of the last poll that did not show it, and as acknowledged by the first that
 * did.
 */
final class RolloutRecorder {
  private static final int CLIENT_ID = Integer.MAX_VALUE;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);

  /** A rollout that moves nothing for this long fails the run. */
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(3);

  private final Run run;
  private final String function;
  private final int version;
  private final List<Integer> versionIds;
  private int recordedCount;
  private long unchangedNanos = System.nanoTime();
  private long progressNanos = unchangedNanos;

  RolloutRecorder(Run run, Family family, int version) {
    this.run = run;
    this.function = family.name();
    this.version = version;
    versionIds = run.getGraph().listFunctionVersionIds(family);
  }

  /** Resumes the rollout whenever an injected fault has paused it. */
  Measurements.Rollout runRollout(RolloutFunction event) throws InterruptedException {
    long startNanos = System.nanoTime();
    int pauseCount = 0;
    RolloutState state = RolloutState.ROLLOUT_STATE_NONE;
    try (FactdClient client = FactdClient.connect(run.createClientOptions())) {
      while (state != RolloutState.ROLLOUT_STATE_COMPLETE) {
        if (System.nanoTime() - progressNanos > STALL_TIMEOUT.toNanos()) {
          throw new IllegalStateException(
              "The rollout has stalled: " + client.getRollout(function));
        }
        try {
          if (state != RolloutState.ROLLOUT_STATE_RUNNING) {
            client.changeRollout(
                RolloutChange.newBuilder().setFunction(function).setVersion(version).build());
          }
          state = pollRollout(client);
          pauseCount += state == RolloutState.ROLLOUT_STATE_PAUSED ? 1 : 0;
        } catch (RetryableException | UnknownOutcomeException _) {
          // A fault has interrupted the call, and both calls may be repeated.
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
    return new Measurements.Rollout(event, new Interval(startNanos, System.nanoTime()), pauseCount);
  }

  private RolloutState pollRollout(FactdClient client) {
    long startNanos = System.nanoTime();
    Rollout rollout =
        client.getRollout(
            GetRolloutRequest.newBuilder().setFunction(function).setIncludeRanges(true).build());
    long endNanos = System.nanoTime();
    for (BucketRange range : rollout.getRangesList()) {
      while (range.getRevision() > rollout.getStartRevision()
          && recordedCount < range.getEndBucket()) {
        run.getHistory()
            .append(
                new Event.Write(
                    versionIds.get(recordedCount++),
                    version,
                    CLIENT_ID,
                    version,
                    Event.ANY_NODE,
                    unchangedNanos,
                    endNanos,
                    WriteOutcome.APPLIED,
                    range.getRevision()));
        progressNanos = endNanos;
      }
    }
    unchangedNanos = startNanos;
    return rollout.getState();
  }
}
