package dev.factd.bench.verify;

import static dev.factd.bench.run.DefineRetries.defineUntilKnown;

import dev.factd.bench.run.Run;
import dev.factd.bench.workload.Workload;
import dev.factd.checker.Rule;
import dev.factd.checker.Violation;
import dev.factd.client.FactdClient;
import dev.factd.protocol.Definition;
import dev.factd.protocol.Outcome;
import dev.factd.protocol.WorkerHello;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Sends the commits that the SDK suppresses, each for a new fact. The server must reject every one,
 * whatever fault is in effect. Owned by one thread.
 */
final class LeaseProbe {
  private static final String FUNCTION = "verify.lease";
  private static final int FUNCTION_VERSION = 2;
  private static final int SHORT_LIMIT_MILLIS = 200;
  private static final int HEARTBEAT_INTERVAL_MILLIS = 50;
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CHANGE_TIMEOUT = Duration.ofMinutes(5);

  private enum Defect {
    EXPIRED_LEASE,
    EXCEEDED_TIMEOUT,
    EARLIER_TERM,
    OLD_FUNCTION_VERSION,
    INVALIDATED_FACT
  }

  private final AtomicInteger rejectionCount = new AtomicInteger();

  int getRejectionCount() {
    return rejectionCount.get();
  }

  /** Returns at the end of the run's window, with all of its facts deleted. */
  void sendCommits(Run run) throws InterruptedException {
    try (FactdClient client =
        FactdClient.connect(run.createClientOptions().withTimeout(CHANGE_TIMEOUT))) {
      client.setFunctionVersion(FUNCTION, FUNCTION_VERSION);
      for (int round = 0; System.nanoTime() < run.getWindow().endNanos(); round++) {
        List<ManagedChannel> channels =
            run.getEndpoints().stream()
                .map(endpoint -> ManagedChannelBuilder.forTarget(endpoint).usePlaintext().build())
                .toList();
        try {
          for (Defect defect : Defect.values()) {
            String key = Workload.TRANSIENT_KEY_PREFIX + defect + "/" + round;
            defineUntilKnown(
                client,
                Definition.newBuilder().setKey(key).setFunction(FUNCTION).build(),
                CHANGE_TIMEOUT);
            // The idle worker has the current version, without which no repair would start.
            try (RawWorker _ = new RawWorker(channels, createHello(null), 0, key);
                RawWorker worker = new RawWorker(channels, createHello(defect), 1, key)) {
              sendCommit(run, client, worker, defect);
            }
            client.deleteFact(key);
          }
        } finally {
          channels.forEach(ManagedChannel::shutdownNow);
        }
      }
    }
  }

  private static WorkerHello createHello(@Nullable Defect defect) {
    WorkerHello.Builder hello =
        WorkerHello.newBuilder()
            .setWorkerName("verify-lease-probe")
            .setLeaseMs(defect == Defect.EXPIRED_LEASE ? SHORT_LIMIT_MILLIS : 0);
    hello
        .addFunctionsBuilder()
        .setFunction(FUNCTION)
        .setVersion(defect == Defect.OLD_FUNCTION_VERSION ? FUNCTION_VERSION - 1 : FUNCTION_VERSION)
        .setTimeoutMs(defect == Defect.EXCEEDED_TIMEOUT ? SHORT_LIMIT_MILLIS : 0);
    return hello.build();
  }

  private void sendCommit(Run run, FactdClient client, RawWorker worker, Defect defect)
      throws InterruptedException {
    RawWorker.Claim claim = worker.pollClaim(RESPONSE_TIMEOUT);
    if (claim == null) {
      return;
    }
    switch (defect) {
      case EXPIRED_LEASE -> Thread.sleep(2L * SHORT_LIMIT_MILLIS);
      case EXCEEDED_TIMEOUT -> {
        for (int count = 0; count < 2 * SHORT_LIMIT_MILLIS / HEARTBEAT_INTERVAL_MILLIS; count++) {
          worker.sendHeartbeat(claim);
          Thread.sleep(HEARTBEAT_INTERVAL_MILLIS);
        }
      }
      case INVALIDATED_FACT -> client.invalidate(claim.lease().getKey());
      case EARLIER_TERM, OLD_FUNCTION_VERSION -> {}
    }
    long term = defect == Defect.EARLIER_TERM ? claim.term() - 1 : claim.term();
    Outcome outcome = worker.sendCommit(claim, term, RESPONSE_TIMEOUT);
    if (outcome == Outcome.OUTCOME_ACCEPTED) {
      run.getMeasurements()
          .violations
          .add(
              new Violation(
                  Rule.P3_COMMIT,
                  claim.lease().getKey(),
                  "node " + claim.streamIndex() + " accepted a commit despite " + defect));
    } else if (outcome != null) {
      rejectionCount.incrementAndGet();
    }
  }
}
